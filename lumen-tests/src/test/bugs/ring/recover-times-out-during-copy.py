"""recover fails with "no progress" although its copy advances."""

import time

from harness.checks import describe_result, log_message, wait_until
from harness.network import limit_bandwidth
from harness.records import create_keys, save_records
from harness.release import finish_command

KEY_COUNT = 200_000


def reproduce_bug(cluster, is_control):
    a0, b0, c0 = cluster.create_nodes(names="a0 b0 c0")
    cluster.start_ring([a0, b0, c0])
    save_records(a0, create_keys(0, KEY_COUNT), 1)
    wait_until(lambda: a0.get_status()["record_count"] == KEY_COUNT, "a0 holds every record")
    for node in (b0, c0):
        node.destroy_disk()
    for node in (b0, c0):
        node.start()
    wait_until(lambda: all(node.get_status().get("epoch") for node in (b0, c0)), "they have the ring")
    wait_until(lambda: list(a0.get_states().values()).count("DOWN") == 2, "the old disks are DOWN")
    if not is_control:
        limit_bandwidth("4mbit")

    recovery = cluster.start_command("recover", "--accept-data-loss", "--timeout", "15s", seed=a0)
    record_counts = []
    while recovery.poll() is None and len(record_counts) < 40:
        time.sleep(3)
        record_counts.append(b0.get_status().get("record_count", 0) + c0.get_status().get("record_count", 0))
    result = finish_command(recovery)
    log_message(f"Records on the replacements, every 3 s: {record_counts}")
    log_message("Expected: exit_code=0")
    log_message(f"Got: {describe_result(result)}")
    return result.returncode != 0
