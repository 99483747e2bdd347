"""A backward step of the mirror's wall clock makes the lag of a stalled mirror negative.

In the control, the clock does not step. It depends on timing.
"""

import time
from pathlib import Path

from harness.checks import log_message, run_program
from harness.mirror import Mirror
from harness.resp import RespConnection

STALL_SECONDS = 15


def reproduce_bug(cluster, is_control):
    source = RespConnection(cluster.start_nodes(memory_limit="64m")[0])
    offset_path = Path("clock-offset").resolve()
    offset_path.write_text("+3600\n")
    # libfaketime names its semaphores by PID, which collide between PID namespaces that share /dev/shm.
    run_program("mount", "-t", "tmpfs", "none", "/dev/shm")
    mirror = Mirror(cluster, "64m", {
        "LD_PRELOAD": run_program("faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD").strip(),
        "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "FAKETIME_TIMESTAMP_FILE": str(offset_path), "FAKETIME_CACHE_DURATION": "1"})
    for node in mirror.target.nodes:
        node.kill()
    source.save_records([(f"meter-{index}", 1, "7.5") for index in range(1000)])
    time.sleep(3)
    if not is_control:
        offset_path.write_text("+0\n")
    time.sleep(STALL_SECONDS)
    lag_seconds = mirror.get_lag_seconds()
    log_message(f"lag_seconds={lag_seconds}, expected at least {STALL_SECONDS}")
    return lag_seconds < STALL_SECONDS
