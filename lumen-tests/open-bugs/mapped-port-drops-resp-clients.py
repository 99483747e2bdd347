"""The port that slot maps name answers an inline RESP command with an HTTP error.

The control sends it to the RESP port.
"""

import socket

from harness.checks import log_message
from harness.release import HTTP_PORT


def reproduce_bug(cluster, is_control):
    node = cluster.start_nodes(memory_limit="64m")[0]
    with socket.create_connection((node.host, HTTP_PORT - 1 if is_control else HTTP_PORT), timeout=60) as connection:
        connection.sendall(b"PING\r\n")
        reply = connection.makefile("rb").readline()
    log_message(f"reply={reply}")
    return reply != b"+PONG\r\n"
