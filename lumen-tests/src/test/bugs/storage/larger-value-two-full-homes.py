"""Two homes are at their memory limit, and the third has room. Do larger values get OVERLOADED, with no effect?

The control writes the same values to new keys.
"""

import collections
import time

from harness.checks import log_message, require_condition
from harness.records import MIB, create_keys, write_records

LARGE_VALUE_BYTES = 60_000


def reproduce_bug(cluster, is_control):
    nodes = cluster.create_nodes()
    nodes[0].memory_limit = nodes[1].memory_limit = "16m"
    cluster.start_ring(nodes)
    keys = create_keys(0, 20_000)
    require_condition(write_records(nodes[2], keys, 1, 1000)["OVERLOADED"] > 0, "The tables are not full")
    # Twenty larger values use up the space between the limits for new keys and for larger values.
    with nodes[2].open_client() as client:
        for key in keys[:20]:
            client.put_record(key, 2, b"v" * LARGE_VALUE_BYTES)
        time.sleep(3)
        log_message(f"Table MiB: {[round(node.get_metric('lumen_table_memory_bytes') / MIB, 1) for node in nodes]}")
        test_keys = create_keys(0, 200, "new") if is_control else keys[100:300]
        outcomes = collections.Counter(client.put_record(key, 2, b"v" * LARGE_VALUE_BYTES) for key in test_keys)
        stored_count = sum("2" in client.locate_key(key).values() for key in test_keys)
        visible_count = sum(client.execute_command("METER.GET", key) == ["2", "v" * LARGE_VALUE_BYTES]
                            for key in test_keys)
    table_mib = [round(node.get_metric("lumen_table_memory_bytes") / MIB, 1) for node in nodes]
    log_message(f"Expected: {len(test_keys)} times OVERLOADED, stored on no home")
    log_message(f"Got: {dict(outcomes)}; stored on a home: {stored_count}; returned by a read: {visible_count}; "
                f"table MiB after the reads: {table_mib} with the limits [16, 16, 256]")
    return set(outcomes) - {"OVERLOADED", "SAVED"} != set() or stored_count > outcomes["SAVED"]
