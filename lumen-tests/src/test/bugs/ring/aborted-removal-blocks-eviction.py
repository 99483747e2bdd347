"""After abort-change has ended the removal of a node, that node is not evicted when it dies."""

from harness.checks import HarnessError, describe_result, log_message, poll_until, wait_until
from harness.records import create_keys, save_records
from harness.release import finish_command
from harness.sync_faults import SyncFaults

EVICTION_DELAY_SECONDS = 10
TIMEOUT_SECONDS = 50


def reproduce_bug(cluster, is_control):
    cluster.node_options = ["--eviction-delay", f"{EVICTION_DELAY_SECONDS}s"]
    nodes = a0, _, c0, _, _, c1 = cluster.create_nodes(names="a0 b0 c0 a1 b1 c1")
    faults = SyncFaults(c0)
    cluster.start_ring(nodes)
    save_records(a0, create_keys(0, 2000), 1)

    # The receiver's fsync is delayed only so that the removal lasts until abort-change has run.
    faults.start_fault("hang")
    if not is_control:
        removal = cluster.start_command("remove", "c1", seed=a0)
        wait_until(lambda: a0.get_status()["ring_kind"] == "JOINT", "the removal has begun")
        log_message(f"abort-change: {describe_result(cluster.run_command('abort-change', seed=a0))}")
        log_message(f"remove: {describe_result(finish_command(removal))}")
        if removal.returncode == 0:
            raise HarnessError("the removal ended before the abort")
    faults.end_fault("hang")
    cluster.wait_until_healthy(nodes)

    log_message("The cluster is healthy; c1 is killed")
    c1.kill()
    is_evicted = poll_until(lambda: "c1" in a0.get_evicted_names(), TIMEOUT_SECONDS)
    status = a0.get_status()
    log_message(f"Expected: c1 is evicted about {EVICTION_DELAY_SECONDS} s after it is DOWN")
    log_message(f"Got: evicted={a0.get_evicted_names()}, states={a0.get_states()}, "
                f"partitions={status['partitions']}")
    log_message(f"Log lines 'A ring change is blocked': "
                f"{sum(len(node.find_log_lines('A ring change is blocked')) for node in nodes)}")
    return not is_evicted
