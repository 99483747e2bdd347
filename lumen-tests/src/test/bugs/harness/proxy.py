"""A TCP proxy that adds latency."""

import queue
import socket
import threading
import time

from harness.release import PEER_PORT


class LatencyProxy:
    """Forwards TCP to a node's peer port, and delays each direction by half of round_trip_seconds."""

    def __init__(self, target_host, round_trip_seconds):
        self.target_host = target_host
        self.delay_seconds = round_trip_seconds / 2
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        start_thread(self.accept_connections)

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            server = socket.create_connection((self.target_host, PEER_PORT))
            for source, target in ((client, server), (server, client)):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.Queue()
                start_thread(self.receive_chunks, source, chunks)
                start_thread(self.send_chunks, target, chunks)

    def receive_chunks(self, source, chunks):
        while True:
            try:
                data = source.recv(65536)
            except OSError:
                data = b""
            chunks.put((time.monotonic() + self.delay_seconds, data))
            if not data:
                return

    def send_chunks(self, target, chunks):
        try:
            while True:
                due_time, data = chunks.get()
                time.sleep(max(0, due_time - time.monotonic()))
                if not data:
                    target.shutdown(socket.SHUT_WR)
                    return
                target.sendall(data)
        except OSError:
            return


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()
