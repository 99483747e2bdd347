"""After the shared admin token is revoked, an empty node waits 30 s, and then starts without its warm-up.

The control keeps admin.token.
"""

from harness.checks import log_message, run_program, wait_until
from harness.release import LAUNCHER


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    run_program(LAUNCHER, "credentials", "add-token", "operator", "--role", "admin",
                "--directory", cluster.credentials, "--output", "client")
    if not is_control:
        (cluster.credentials / "admin.token").unlink()
    node = cluster.create_nodes(1)[0]
    node.warm_up = "5s"
    node.start()
    wait_until(lambda: node.send_request("GET", "/health/live")[0] != 0, "the node listens")
    warnings = node.find_log_lines("without a warm-up")
    log_message(f"warnings={warnings}")
    return bool(warnings)
