"""check-stop approves the restart of a full node, and overwrites of saved keys then time out.

node-0 fills first, so the later keys are only on node-1 and node-2. Then node-1 fills.
The control overwrites the earliest keys instead, which all three homes hold.
"""

import time

from harness.checks import HarnessError, log_message
from harness.records import write_records

VALUE_BYTES = 1000


def reproduce_bug(cluster, is_control):
    smallest, stopped, largest = cluster.create_nodes()
    smallest.memory_limit, stopped.memory_limit = "32m", "40m"
    cluster.start_ring(cluster.nodes)
    saved_keys = []
    for batch_index in range(200):
        keys = [f"meter-{batch_index}-{index}" for index in range(500)]
        outcomes = write_records(largest, keys, 1, VALUE_BYTES)
        if set(outcomes) != {"SAVED"}:
            break
        saved_keys += keys
    else:
        raise HarnessError("the tables did not fill")
    time.sleep(8)
    status = largest.get_status()
    log_message("Records and problems:",
                [(it["name"], it["record_count"], [problem["code"] for problem in it["problems"]])
                 for it in status["nodes"]])
    keys = saved_keys[:500] if is_control else saved_keys[-1000:-500]
    before = write_records(largest, keys, 2, VALUE_BYTES)
    log_message("Overwrites of the same size before the stop:", dict(before))
    if set(before) != {"SAVED"}:
        raise HarnessError("overwrites fail before the stop")
    check = cluster.run_command("check-stop", stopped.name)
    log_message(f"check-stop {stopped.name}: exit code {check.returncode}: {check.stdout.strip()}")
    log_message("Expected: check-stop exits 1, or no overwrite fails after the stop.")
    if check.returncode != 0:
        return False
    stopped.stop()
    time.sleep(2)
    after = write_records(largest, keys, 3, VALUE_BYTES)
    log_message("Got: overwrites after the stop:", dict(after))
    command = cluster.run_command("put", keys[0], 4, "v" * VALUE_BYTES)
    log_message("lumen put: exit code", command.returncode, command.stdout.strip())
    return set(after) != {"SAVED"}
