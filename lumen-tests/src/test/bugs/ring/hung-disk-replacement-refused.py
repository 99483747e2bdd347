"""The replacement of a node that is DOWN with a hung disk exits with code 3."""

from harness.checks import log_message, poll_until, wait_until
from harness.records import create_keys, save_records
from harness.sync_faults import SyncFaults

KEY_COUNT = 1000


def reproduce_bug(cluster, is_control):
    a0, b0, c0 = cluster.create_nodes(names="a0 b0 c0")
    faults = SyncFaults(c0)
    cluster.start_ring([a0, b0, c0])
    keys = create_keys(0, KEY_COUNT)
    save_records(a0, keys, 1)

    log_message("fsync hangs on c0")
    faults.start_fault("hang")
    save_records(a0, keys, 2)
    wait_until(lambda: all(node.get_states().get("c0") == "DOWN" for node in (a0, b0)), "c0 is DOWN")
    evidence = [entry["evidence"] for entry in a0.get_status()["nodes"] if entry["name"] == "c0"]
    log_message(f"c0 is DOWN: {evidence}")
    if is_control:
        c0.kill()

    replacement = cluster.create_node("c0").start()
    poll_until(lambda: replacement.is_ready() or not replacement.is_running(), 60)
    log_message("Expected: the replacement on another machine becomes ready")
    log_message(f"Got: is_ready={replacement.is_ready()}, exit_code={replacement.process.poll()}, "
                f"partitions={a0.get_status()['partitions']}")
    if replacement.is_ready():
        return False
    log_message(f"Its log: {replacement.find_log_lines('Ring epoch', 'lumen node:')}")
    poll_until(lambda: not c0.is_running(), 15)
    log_message(f"The old node: exit_code={c0.process.poll()}, log={c0.find_log_lines('lumen node:')}")
    return True
