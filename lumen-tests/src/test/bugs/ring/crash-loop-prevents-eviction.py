"""A node whose commits fail, and that its supervisor restarts, is never evicted."""

import time

from harness.checks import log_message
from harness.records import create_keys, save_records, write_records
from harness.supervisor import Supervisor
from harness.sync_faults import SyncFaults

EVICTION_DELAY_SECONDS = 20
TIMEOUT_SECONDS = 90


def reproduce_bug(cluster, is_control):
    cluster.node_options = ["--eviction-delay", f"{EVICTION_DELAY_SECONDS}s"]
    nodes = a0, _, _, _, _, c1 = cluster.create_nodes(names="a0 b0 c0 a1 b1 c1")
    faults = SyncFaults(c1)
    cluster.start_ring(nodes)
    keys = create_keys(0, 200)
    save_records(a0, keys, 1)

    log_message("fdatasync fails with EIO on c1")
    faults.start_fault("failure")
    deadline = time.monotonic() + TIMEOUT_SECONDS
    sequence = 1
    supervisor = Supervisor(c1, is_restart_enabled=not is_control)
    while time.monotonic() < deadline and not a0.get_evicted_names():
        sequence += 1
        write_records(a0, keys, sequence)
        time.sleep(0.2)
    supervisor.disable_restarts()
    evicted_names = a0.get_evicted_names()
    log_message(f"The log of c1: {c1.find_log_lines('lumen node:')[-1:]}")
    log_message(f"Expected: c1 is evicted within {TIMEOUT_SECONDS} s")
    log_message(f"Got: evicted={evicted_names}, exit_codes={dict(supervisor.exit_codes)}, "
                f"voting_run_count={len(c1.find_log_lines('c1 is voting')) - 1}, "
                f"partitions={a0.get_status()['partitions']}")
    return "c1" not in evicted_names
