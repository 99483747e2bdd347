"""A dead node is never evicted while a replacement that lacks the capacity waits."""

from harness.checks import log_message, poll_until, wait_until
from harness.records import create_keys, save_records

EVICTION_DELAY_SECONDS = 15
TIMEOUT_SECONDS = 75


def reproduce_bug(cluster, is_control):
    cluster.node_options = ["--eviction-delay", f"{EVICTION_DELAY_SECONDS}s"]
    nodes = a0, _, _, _, _, c1 = cluster.create_nodes(names="a0 b0 c0 a1 b1 c1")
    cluster.start_ring(nodes)
    save_records(a0, create_keys(0, 200_000), 1)

    log_message("c1 loses its disk")
    c1.destroy_disk()
    if not is_control:
        c1.memory_limit = "4m"
        c1.start()
        wait_until(lambda: "lacks the memory" in c1.get_status().get("activity", ""), "c1 is refused")
        log_message(f"The replacement: {c1.get_status()['activity']}")
    is_evicted = poll_until(lambda: "c1" in a0.get_evicted_names(), TIMEOUT_SECONDS)
    log_message(f"Expected: c1 is evicted about {EVICTION_DELAY_SECONDS} s after it is DOWN")
    log_message(f"Got: evicted={a0.get_evicted_names()}, states={a0.get_states()}, "
                f"partitions={a0.get_status()['partitions']}")
    return not is_evicted
