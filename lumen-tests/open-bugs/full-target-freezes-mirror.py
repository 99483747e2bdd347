"""Once a full target refuses new keys, a mirror also stops delivering the overwrites and deletes that it accepts.

In the control, the new keys fit. It depends on timing.
"""

import time

from harness.checks import log_message, require_condition, wait_until
from harness.mirror import Mirror
from harness.resp import RespConnection

KEYS = [f"f017-{index}" for index in range(2000)]
VALUE = "v" * 200
CHANGES = [("METER.PUT", key, 2, VALUE) for key in KEYS[:1000]] + [("METER.DELETE", key, 1) for key in KEYS[1000:]]


def reproduce_bug(cluster, is_control):
    source = RespConnection(cluster.start_nodes(memory_limit="64m")[0])
    source.save_records([(key, 1, VALUE) for key in KEYS])
    target = RespConnection(Mirror(cluster, "64m" if is_control else "16m").target.nodes[0])
    source.save_records([(f"f018-{index}", 1, VALUE) for index in range(80_000)])
    time.sleep(10)
    wait_until(lambda: set(source.run_pipeline(CHANGES)) == {"SAVED"}, "the source saves the changes")
    time.sleep(30)
    stale_count = target.run_pipeline([("METER.VERSION", key) for key in KEYS]).count("0:1")
    log_message(f"stale_count={stale_count} of {len(KEYS)}")
    require_condition(set(target.run_pipeline(CHANGES)) == {"SAVED"}, "the target refuses overwrites or deletes")
    return stale_count > 0
