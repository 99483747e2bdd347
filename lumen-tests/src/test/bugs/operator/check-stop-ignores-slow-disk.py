"""check-stop approves a stop although one remaining home needs 4 s for each fsync.

The control leaves the delay off.
"""

import threading
import time
from collections import Counter

from harness.checks import HarnessError, log_message
from harness.records import write_records
from harness.sync_faults import SyncFaults


def write_periodically(node, sequence, seconds):
    """Sends one write a second, open loop, and returns the counts of the outcomes."""
    outcomes, threads = [], []
    for index in range(seconds):
        keys = [f"meter-{index}"]
        threads.append(threading.Thread(
            target=lambda keys=keys: outcomes.extend(write_records(node, keys, sequence))))
        threads[-1].start()
        time.sleep(1)
    for thread in threads:
        thread.join()
    return Counter(outcomes)


def reproduce_bug(cluster, is_control):
    coordinator, slow, stopped = cluster.create_nodes()
    faults = SyncFaults(slow)
    cluster.start_ring(cluster.nodes)
    if not is_control:
        faults.start_fault("delay")
    before = write_periodically(coordinator, 1, 60)
    log_message("Writes in the 60 s before the stop:", dict(before))
    if set(before) != {"SAVED"}:
        raise HarnessError("writes fail before the stop")
    background = threading.Thread(target=write_periodically, args=(coordinator, 2, 6))
    background.start()
    status = cluster.run_command("status", "--check")
    log_message(status.stdout,
                f"status --check: exit code {status.returncode}; {slow.name} is ready: {slow.is_ready()}")
    check = cluster.run_command("check-stop", stopped.name)
    log_message(f"check-stop {stopped.name}: exit code {check.returncode}: {check.stdout.strip()}")
    background.join()
    log_message("Expected: check-stop exits 1, or no write fails after the stop.")
    if check.returncode != 0:
        return False
    stopped.stop()
    after = write_periodically(coordinator, 3, 12)
    log_message("Got: writes in the 12 s after the stop:", dict(after))
    return set(after) != {"SAVED"}
