#!/usr/bin/env python3
"""Compares TCP_USER_TIMEOUT with the counters of TCP_INFO, for a paused and a lost receiver.

Usage: unshare --net --map-root-user ./user_timeout.py   (needs iproute2 and nftables)
See journal/decisions/dead-connections.md.
"""
import contextlib
import socket
import subprocess
import time

USER_TIMEOUT_MILLIS = 1500
MAX_UNANSWERED_COUNT = 3
DURATION_SECONDS = 8


def drop_packets(port: int) -> None:
    rules = f"""table inet port{port} {{
        chain input {{ type filter hook input priority 0; tcp dport {port} drop; }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def is_declared_dead(sender: socket.socket, uses_user_timeout: bool) -> bool:
    if uses_user_timeout:
        return sender.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) != 0
    _, _, retransmit_count, probe_count = sender.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 4)
    return max(retransmit_count, probe_count) >= MAX_UNANSWERED_COUNT


def run_case(uses_user_timeout: bool, is_lost: bool) -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        with socket.create_connection(server.getsockname()) as sender, server.accept()[0]:
            if uses_user_timeout:
                sender.setsockopt(socket.SOL_TCP, socket.TCP_USER_TIMEOUT, USER_TIMEOUT_MILLIS)
            if is_lost:
                drop_packets(server.getsockname()[1])
            sender.setblocking(False)
            start_seconds = time.monotonic()
            while (elapsed_seconds := time.monotonic() - start_seconds) < DURATION_SECONDS:
                if is_declared_dead(sender, uses_user_timeout):
                    return f"closed after {elapsed_seconds:.2f} s"
                with contextlib.suppress(BlockingIOError):
                    sender.send(bytes(100_000))
                time.sleep(0.01)
    return f"open after {DURATION_SECONDS} s"


def main() -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for uses_user_timeout in (True, False):
        for is_lost in (False, True):
            print("TCP_USER_TIMEOUT" if uses_user_timeout else "TCP_INFO",
                  "packets dropped:" if is_lost else "receiver paused:",
                  run_case(uses_user_timeout, is_lost))


if __name__ == "__main__":
    main()
