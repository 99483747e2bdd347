"""A delete that throws AuthenticationException ("Nothing was written") must not be applied.

The writer's token is revoked while it deletes keys. The control revokes another token.
"""

import secrets
import signal
import time

from harness.checks import log_message
from harness.java import JavaProgram

ROUND_COUNT = 3


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    token_path = cluster.credentials / "write.token"
    permanent_token = token_path.read_text().strip()
    tokens = [secrets.token_hex(24) for _ in range(ROUND_COUNT)]
    token_path.write_text("\n".join([permanent_token, *tokens]) + "\n")
    cluster.start_nodes()
    log_message("Expected: every key whose delete was refused still has its reading")
    for round_index in range(ROUND_COUNT):
        revoked_token = tokens.pop()
        program = JavaProgram(
            "RevokedDelete", cluster.nodes[0].address, cluster.credentials,
            permanent_token if is_control else revoked_token, round_index + 1)
        program.read_value("RUNNING")
        for node in cluster.nodes:
            (node.credentials / "write.token").write_text("\n".join([permanent_token, *tokens]) + "\n")
            node.process.send_signal(signal.SIGHUP)
        time.sleep(2)
        program.send_line()
        refused_count, deleted_count = map(int, program.read_value("COUNTS").split())
        log_message(f"Got: {deleted_count} of the {refused_count} keys with a refused delete are deleted")
        if deleted_count:
            return True
    return False
