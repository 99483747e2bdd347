"""With a full table, a batch that repeats one new key's reading is answered only at its deadline.

The control gives the records increasing sequences.
"""

import collections
import time

from harness.checks import log_message, require_condition

VALUE = "v" * 200
MAX_FILL_BATCH_COUNT = 200
MAX_REPLY_SECONDS = 1


def reproduce_bug(cluster, is_control):
    client = cluster.start_nodes(memory_limit="24m")[0].open_client()
    client.save_records([("first", 1, VALUE)])
    for batch_index in range(MAX_FILL_BATCH_COUNT):
        outcomes = client.put_records([(f"fill-{batch_index}-{index}", 1, VALUE) for index in range(2000)])
        if set(outcomes) == {"OVERLOADED"}:
            break
    start_time = time.monotonic()
    outcomes = client.put_records([("new", index if is_control else 1, VALUE) for index in range(2000)])
    reply_seconds = time.monotonic() - start_time
    require_condition(set(outcomes) == {"OVERLOADED"}, f"the table is not full: outcomes={set(outcomes)}")
    log_message(f"Expected: a reply within {MAX_REPLY_SECONDS} s")
    log_message(f"Got: {dict(collections.Counter(outcomes))} after {reply_seconds:.2f} s")
    return reply_seconds > MAX_REPLY_SECONDS
