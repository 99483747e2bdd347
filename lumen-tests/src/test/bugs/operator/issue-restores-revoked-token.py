"""A certificate renewal by the manual restores a revoked token, and revokes its successor.

The control also edits the token in the offline directory, which the manual does not ask for.
"""

import secrets
import shutil

from harness.checks import HarnessError, log_message
from harness.release import run_lumen


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    cluster.start_nodes()
    old_token, new_token = cluster.token, secrets.token_hex(32)

    def send_resets(token):
        return [node.send_request("POST", "/v1/meters/meter:reset", token=token)[0] for node in cluster.nodes]

    # "Rotate a token": add a line to the nodes' file; move the clients; delete the old line.
    for tokens in ([old_token, new_token], [new_token]):
        for node in cluster.nodes:
            (node.credentials / "admin.token").write_text("".join(it + "\n" for it in tokens))
            node.reload_credentials()
    if is_control:
        (cluster.credentials / "admin.token").write_text(new_token + "\n")
    before = send_resets(old_token), send_resets(new_token)
    log_message("After the rotation: HTTP statuses of a reset with the old and the new admin token:", *before)
    if set(before[0]) != {401} or 401 in before[1]:
        raise HarnessError("the rotation did not take effect")

    # "Renew the certificate": issue from the directory with ca.key, and deploy NEW.
    renewed = cluster.directory / "NEW"
    result = run_lumen("credentials", "issue", "--from", cluster.credentials, "--directory", renewed)
    log_message("credentials issue:", result.returncode, result.stderr.strip())
    log_message("Expected: the renewal changes no token, or it is refused.")
    if result.returncode != 0:
        return False
    log_message("Files in NEW:", sorted(path.name for path in renewed.iterdir()))
    for node in cluster.nodes:
        shutil.copytree(renewed, node.credentials, dirs_exist_ok=True)
        log_message(node.name, "logs a successful reload:", node.reload_credentials())
    after = send_resets(old_token), send_resets(new_token)
    log_message("Got: HTTP statuses of a reset with the revoked and the current admin token:", *after)
    return set(after[0]) != {401} or 401 in after[1]
