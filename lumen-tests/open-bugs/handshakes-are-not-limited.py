"""A node completes any number of TLS handshakes for one address that never authenticates. There is no control."""

import socket
import ssl

from harness.checks import log_message
from harness.release import RESP_PORT

HANDSHAKE_COUNT = 2000


def reproduce_bug(cluster, _):
    cluster.create_credentials()
    node = cluster.start_nodes(memory_limit="64m")[0]
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(cluster.directory / "credentials/ca.crt")
    completed_count = 0
    for _ in range(HANDSHAKE_COUNT):
        try:
            with socket.create_connection((node.host, RESP_PORT), timeout=60) as connection:
                context.wrap_socket(connection, server_hostname="node.lumen.internal").close()
            completed_count += 1
        except OSError:
            pass
    log_message(f"completed_count={completed_count} of {HANDSHAKE_COUNT}")
    return completed_count > HANDSHAKE_COUNT / 2
