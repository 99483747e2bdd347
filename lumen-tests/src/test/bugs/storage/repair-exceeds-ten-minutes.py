"""A node misses 30,000 new records of 4 KiB in a partition. Does it converge in 10 minutes under 5 reads/s?

The control writes the same bytes as 512-byte values, with the same reads.
A run ends early once its rate so far would deliver less than half of the records in that time.
"""

import time

from harness.checks import log_message, poll_until, require_condition
from harness.network import heal_network, isolate_node
from harness.records import create_keys, save_records

TOTAL_VALUE_BYTES = 30_000 * 4096
CONVERGENCE_TIMEOUT_SECONDS = 600
MIN_PROJECTION_SECONDS = 90


def reproduce_bug(cluster, is_control):
    value_bytes = 512 if is_control else 4096
    keys = create_keys(0, TOTAL_VALUE_BYTES // value_bytes)
    nodes = cluster.start_nodes(memory_limit="256m")
    lagging_node = nodes[2]
    save_records(nodes[0], ["dashboard"], 1, 200)
    require_condition(poll_until(lambda: lagging_node.get_metric("lumen_records") == 1, 30), "No third copy")
    isolate_node(lagging_node)
    time.sleep(10)
    save_records(nodes[0], keys, 1, value_bytes)
    time.sleep(6)
    heal_network()
    heal_time = time.monotonic()
    log_message(f"Healed; {lagging_node.name} missed {len(keys)} records of {value_bytes} bytes")

    next_report_seconds = 0
    with lagging_node.open_client() as client:
        while (elapsed_seconds := time.monotonic() - heal_time) < CONVERGENCE_TIMEOUT_SECONDS:
            for _ in range(5):
                client.execute_command("METER.GET", "dashboard")
                time.sleep(0.2)
            record_count = lagging_node.get_metric("lumen_records")
            is_too_slow = record_count / len(keys) < elapsed_seconds / CONVERGENCE_TIMEOUT_SECONDS / 2
            if record_count == len(keys) + 1 or (is_too_slow and elapsed_seconds > MIN_PROJECTION_SECONDS):
                break
            if elapsed_seconds >= next_report_seconds:
                log_message(f"{elapsed_seconds:.0f} s after the heal: {record_count} of {len(keys) + 1} records")
                next_report_seconds += 60
        sample = keys[::len(keys) // 200]
        missing_count = sum(client.locate_key(key)[lagging_node.name] != "1" for key in sample)
    log_message(f"Expected: all {len(keys) + 1} records at {lagging_node.name} within 600 s")
    log_message(f"Got: {record_count} records after {elapsed_seconds:.0f} s; METER.LOCATE finds {missing_count} of "
                f"{len(sample)} sampled keys missing there; ready={lagging_node.is_ready()}")
    return missing_count > 0
