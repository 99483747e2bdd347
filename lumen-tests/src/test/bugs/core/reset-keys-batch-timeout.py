"""A small batch for keys that were reset must be SAVED, whatever the size of their stored values.

The control does not reset the keys.
"""

from harness.checks import log_message
from harness.java import JavaProgram


def reproduce_bug(cluster, is_control):
    cluster.start_nodes(memory_limit="512m")
    program = JavaProgram("ResetKeysBatch", cluster.nodes[0].address, not is_control)
    log_message("Expected: {SAVED=1000} for each batch")
    has_bug = False
    for description in ("1,000 readings of 200 bytes", "1,000 deletions"):
        result = program.read_value("BATCH")
        log_message(f"Got for {description}: {result}")
        has_bug |= not result.startswith("{SAVED=1000}")
    return has_bug
