"""A table is 78% full, and 95% of its keys get a value that is 32 bytes shorter. Does a restart stay in the limit?

In the control the new values have the same size.
"""

import re
from pathlib import Path

from harness.checks import log_message, poll_until, require_condition
from harness.records import KIB, MIB, create_keys, save_records

LIMIT_MIB = 256
KEY_COUNT = 195_000


def get_table_mib(node):
    return node.get_metric("lumen_table_memory_bytes") / MIB


def get_peak_resident_mib(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) // KIB


def reproduce_bug(cluster, is_control):
    nodes = cluster.start_nodes(memory_limit=f"{LIMIT_MIB}m")
    node = nodes[2]
    keys = create_keys(0, KEY_COUNT)
    reporting_keys = [key for index, key in enumerate(keys) if index % 20]
    peak_table_mib = 0
    for sequence, round_keys, value_bytes in ((1, keys, 1000), (2, reporting_keys, 1000 if is_control else 968)):
        for start in range(0, len(round_keys), 2000):
            for offset in range(start, min(start + 2000, len(round_keys)), 50):
                save_records(node, round_keys[offset:offset + 50], sequence, value_bytes)
            peak_table_mib = max(peak_table_mib, get_table_mib(node))
    require_condition(peak_table_mib <= LIMIT_MIB, f"The limit was exceeded before the restart: {peak_table_mib} MiB")
    log_message(f"Before: table MiB={get_table_mib(node):.0f} (peak {peak_table_mib:.0f}) of {LIMIT_MIB}, "
                f"peak resident MiB={get_peak_resident_mib(node)}, ready={node.is_ready()}")
    node.stop()
    node.start()
    is_voting = poll_until(node.is_voting, 60)
    is_ready = poll_until(node.is_ready, 30)
    log_message(f"Expected: after a clean restart, a table of at most {LIMIT_MIB} MiB, and a ready node")
    if not is_voting:
        log_message(f"Got: no vote, exit code={node.process.poll()}")
        return True
    log_message(f"Got: table MiB={get_table_mib(node):.0f}, peak resident MiB={get_peak_resident_mib(node)}, "
                f"ready={is_ready}, MEMORY_FULL logged={bool(node.find_log_lines('MEMORY_FULL'))}")
    return get_table_mib(node) > LIMIT_MIB or not is_ready
