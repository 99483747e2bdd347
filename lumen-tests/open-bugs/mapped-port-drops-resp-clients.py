"""Without credentials, the port that slot maps name closes a connection that sends nothing for 30 s.

The control connects to the RESP port.
"""

import socket

from harness.release import HTTP_PORT

IDLE_SECONDS = 45


def reproduce_bug(cluster, is_control):
    node = cluster.start_nodes(memory_limit="64m")[0]
    with socket.create_connection((node.host, HTTP_PORT - 1 if is_control else HTTP_PORT)) as connection:
        connection.settimeout(IDLE_SECONDS)
        try:
            return connection.recv(1) == b""
        except TimeoutError:
            return False
