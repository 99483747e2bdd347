"""check-stop approves a stop although the two remaining homes cannot reach each other."""

import time

from harness.checks import HarnessError, log_message
from harness.network import drop_packets
from harness.records import create_keys, write_records


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    first, second, stopped = cluster.nodes
    if not is_control:
        drop_packets([first], [second], "ip protocol tcp")
    keys = create_keys(0, 100)
    time.sleep(35)
    before = write_records(first, keys, 1) + write_records(second, keys, 1)
    log_message("Writes before the stop:", dict(before))
    if set(before) != {"SAVED"}:
        raise HarnessError("writes fail before the stop")
    log_message(cluster.run_command("status", seed=stopped).stdout)
    check = cluster.run_command("check-stop", stopped.name, seed=stopped)
    log_message(f"check-stop {stopped.name}: exit code {check.returncode}: {check.stdout.strip()}")
    log_message("Expected: check-stop exits 1, or no write fails after the stop.")
    if check.returncode != 0:
        return False
    stopped.stop()
    time.sleep(2)
    after = write_records(first, keys, 2) + write_records(second, keys, 2)
    log_message("Got: writes after the stop:", dict(after))
    log_message("Partitions in /v1/status:", first.get_status()["partitions"],
                "ready:", first.is_ready(), second.is_ready())
    command = cluster.run_command("put", "meter-cli", 1, "value")
    log_message("lumen put:", command.returncode, command.stdout.strip(), command.stderr.strip())
    return set(after) != {"SAVED"}
