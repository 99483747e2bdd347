"""A restarted node does not vote while a co-replica's TCP is blocked, so two healthy homes have no quorum."""

from harness.checks import log_message, poll_until, wait_until
from harness.network import drop_packets
from harness.records import create_keys, save_records, write_records

TIMEOUT_SECONDS = 45


def reproduce_bug(cluster, is_control):
    nodes = a0, b0, c0 = cluster.create_nodes(names="a0 b0 c0")
    cluster.start_ring(nodes)
    keys = create_keys(0, 100)
    save_records(a0, keys, 1)
    drop_packets([c0], [a0, b0], "ip protocol tcp")
    wait_until(lambda: b0.get_states().get("c0") == "SLOW", "c0 is SLOW")
    save_records(b0, keys, 2)
    if not is_control:
        a0.kill()
        a0.start()

    is_available = poll_until(lambda: write_records(b0, keys, 3)["SAVED"] == len(keys), TIMEOUT_SECONDS, 1)
    log_message(f"Expected: a0 and b0 save writes within {TIMEOUT_SECONDS} s")
    log_message(f"Got: {write_records(b0, keys, 4)}")
    if not is_available:
        c0.kill()
        wait_until(a0.is_voting, "a0 votes after c0 is stopped")
        log_message(f"After c0 is stopped: {write_records(b0, keys, 5)}")
    return not is_available
