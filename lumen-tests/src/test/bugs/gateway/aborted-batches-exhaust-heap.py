"""Valid batchGet requests that their clients abort exhaust the heap of a default-profile node.

The clients have only the read token. Each sends a complete request and then resets its connection.
In the control, the same clients wait for each response.
"""

import fcntl
import http.client
import json
import socket
import ssl
import struct
import termios
import threading
import time

from harness.checks import log_message, require_condition
from harness.release import HTTP_PORT

CLIENT_COUNT = 8
DURATION_SECONDS = 45


def count_unacknowledged_bytes(connection):
    return struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, b"\0" * 4))[0]


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    cluster.start_nodes(memory_limit="128m")
    context = ssl.create_default_context(cafile="credentials/ca.crt")
    with open("credentials/read.token") as token_file:
        token = token_file.readline().strip()

    # 10,000 keys of 256 bytes, both at the documented limit. json.dumps escapes non-ASCII text.
    body = json.dumps({"keys": [f"{index:06}" + "ä" * 125 for index in range(10_000)]}).encode()
    request = (f"POST /v1/meters:batchGet HTTP/1.1\r\nHost: localhost\r\n"
               f"Authorization: Bearer {token}\r\nContent-Type: application/json\r\n"
               f"Content-Length: {len(body)}\r\n\r\n").encode() + body

    def send_request(is_aborted):
        plain_socket = socket.create_connection((cluster.nodes[0].host, HTTP_PORT), 30)
        with context.wrap_socket(plain_socket, server_hostname="localhost") as connection:
            connection.sendall(request)
            if not is_aborted:
                response = http.client.HTTPResponse(connection)
                response.begin()
                response.read()
                return response.status
            while count_unacknowledged_bytes(connection) > 0 and is_running():
                time.sleep(0.001)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            return "aborted"

    def is_running():
        return time.monotonic() < start_time + DURATION_SECONDS and cluster.nodes[0].process.poll() is None

    def run_client():
        while is_running():
            try:
                outcomes.append(send_request(not is_control))
            except (OSError, http.client.HTTPException):
                outcomes.append("connection error")
                time.sleep(0.1)

    require_condition(send_request(False) == 200, "the node does not answer the request with status 200")
    outcomes = []
    start_time = time.monotonic()
    threads = [threading.Thread(target=run_client) for _ in range(CLIENT_COUNT)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    counts = {outcome: outcomes.count(outcome) for outcome in set(outcomes)}
    log_message(f"{CLIENT_COUNT} clients, bodies of {len(body)} bytes, "
                f"{time.monotonic() - start_time:.1f} s: {counts}")
    time.sleep(2)
    log_message("Expected: node-0 keeps running")
    log_message(f"Got: exit_code={cluster.nodes[0].process.poll()}")
    cluster.nodes[0].print_errors(1)
    return not cluster.nodes[0].is_running()
