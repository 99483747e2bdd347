"""An idle node with the small profile and 1.7 GB of records takes more than 10 minutes to erase a deleted value.

It needs 12 GB of disk space. The control has 1/20 of the records.
"""

import concurrent.futures

from harness.checks import log_message, poll_until, require_condition, wait_until
from harness.records import create_keys, save_records

VALUE_BYTES = 4000
RECORD_COUNT = 420_000
WRITER_COUNT = 4
PROMISED_SECONDS = 600
MARKER = b"value-to-erase;" * 10


def reproduce_bug(cluster, is_control):
    nodes = cluster.start_nodes(options=["--profile", "small"], memory_limit="2g")
    keys = create_keys(0, RECORD_COUNT // 20 if is_control else RECORD_COUNT)
    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(lambda index: save_records(nodes[index % 3], keys[index::WRITER_COUNT], 1, VALUE_BYTES),
                          range(WRITER_COUNT)))
    wait_until(lambda: all(node.get_metric("lumen_records") == len(keys) for node in nodes), "all homes are complete")
    require_condition(nodes[0].execute_with_retry("METER.PUT", "marked", 1, MARKER) == "SAVED", "the write failed")
    wait_until(lambda: all(node.has_bytes_on_disk(MARKER) for node in nodes), "the value is on three homes")
    require_condition(nodes[0].execute_with_retry("METER.DELETE", "marked", 1) == "SAVED", "the delete failed")
    log_message(f"Stored {len(keys)} records of {VALUE_BYTES} bytes, and deleted one more key")

    poll_until(lambda: all(node.find_log_lines("Erased the deleted values") for node in nodes), PROMISED_SECONDS, 2)
    holder_names = [node.name for node in nodes if node.has_bytes_on_disk(MARKER)]
    log_message(f"Expected: no file holds a deleted value {PROMISED_SECONDS} s after its delete")
    log_message(f"Got: holder_names={holder_names}")
    return bool(holder_names)
