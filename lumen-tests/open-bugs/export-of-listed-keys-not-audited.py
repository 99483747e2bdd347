"""`lumen export --keys` leaves no entry in any audit log. The control uses `--match`."""

import time
from pathlib import Path

from harness.checks import log_message
from harness.resp import RespConnection

KEYS = [f"meter-{index}" for index in range(1000)]


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    RespConnection(cluster.start_nodes(memory_limit="64m")[0]).save_records([(key, 1, "7.5") for key in KEYS])
    Path("keys.txt").write_text("\n".join(KEYS))
    cluster.check_command("export", "listed.csv", *(("--match", "meter-*") if is_control else ("--keys", "keys.txt")))
    time.sleep(3)
    actions = {entry["action"] for node in cluster.nodes for entry in node.read_audit_entries()}
    log_message(f"actions={sorted(actions)}")
    return not actions & {"export", "scan"}
