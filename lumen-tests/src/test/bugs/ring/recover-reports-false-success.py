"""recover exits 0 and does nothing while the lost members are SUSPECT instead of DOWN."""

import time

from harness.checks import describe_result, log_message, poll_until, wait_until
from harness.network import power_off_nodes
from harness.records import count_reads, create_keys, save_records

KEY_COUNT = 1000


def reproduce_bug(cluster, is_control):
    a0, b0, c0 = cluster.create_nodes(names="a0 b0 c0")
    cluster.start_ring([a0, b0, c0])
    keys = create_keys(0, KEY_COUNT)
    save_records(a0, keys, 1)
    wait_until(lambda: a0.get_status()["record_count"] == KEY_COUNT, "a0 holds every record")

    log_message("The machines of b0 and c0 are lost, and answer no packet")
    power_off_nodes([b0, c0])
    time.sleep(20)
    log_message(f"After 20 s: states={a0.get_states()}, partitions={a0.get_status()['partitions']}")

    replacements = [cluster.create_node(name).start() for name in ("b0", "c0")]
    wait_until(lambda: all(node.get_status().get("epoch") for node in replacements),
               "the replacements have the ring")
    if is_control:
        wait_until(lambda: list(a0.get_states().values()).count("DOWN") == 2, "b0 and c0 are DOWN")
    log_message(f"The replacements run at new addresses: states={a0.get_states()}")
    result = cluster.run_command("recover", "--accept-data-loss", "--timeout", "40s", seed=a0)
    log_message(f"recover: {describe_result(result)}")
    if result.returncode != 0:
        return False

    expected = {"sequence 1": KEY_COUNT}
    poll_until(lambda: count_reads(a0, keys) == expected, 40, 1)
    counts = count_reads(a0, keys)
    status = a0.get_status()
    log_message(f"Expected within 40 s of exit code 0: {expected}")
    log_message(f"Got: {counts}, epoch={status['epoch']}, partitions={status['partitions']}")
    return counts != expected
