"""10,000 meters report values that shrink from 1,000 to 200 bytes. After each round, one meter falls silent.

Are new keys accepted, with 2.4 MB of records under a memory limit of 64 MiB? In the control no meter falls silent.
"""

import time

from harness.checks import log_message
from harness.records import MIB, create_keys, save_records, write_records


def reproduce_bug(cluster, is_control):
    nodes = cluster.start_nodes(memory_limit="64m")
    keys = create_keys(0, 10_000)
    for round_index, value_bytes in enumerate(range(1000, 199, -16)):
        reporting_keys = keys if is_control else keys[round_index:]
        save_records(nodes[0], reporting_keys, round_index + 1, value_bytes)
    # Overwrites of the same size and refused writes give compaction 30 s.
    for attempt in range(30):
        save_records(nodes[0], reporting_keys[:2000], 100 + attempt, value_bytes)
        outcomes = write_records(nodes[0], create_keys(100 * attempt, 100 * attempt + 100, "new"), 1, 200)
        if set(outcomes) == {"SAVED"}:
            break
        time.sleep(1)
    log_message("Expected: 100 new keys are SAVED")
    log_message(f"Got: {dict(outcomes)} in attempt {attempt + 1}")
    for node in nodes:
        log_message(f"  {node.name}: records={node.get_metric('lumen_records')}, "
                    f"record MiB={node.get_metric('lumen_record_bytes') / MIB:.1f}, "
                    f"table MiB={node.get_metric('lumen_table_memory_bytes') / MIB:.1f} of 64, ready={node.is_ready()}")
    return set(outcomes) != {"SAVED"}
