"""A home whose link carries an eighth of its copies becomes SLOW late, or never.

The control does not limit the link, and expects no verdict.
"""

import itertools
import time

from harness.checks import log_message
from harness.network import limit_bandwidth
from harness.records import create_keys, write_records

TIMEOUT_SECONDS = 50


def reproduce_bug(cluster, is_control):
    _, coordinator, _, slow_node = cluster.start_nodes(4)
    keys = create_keys(0, 500)
    sequences = itertools.count(1)

    def write_until_slow(timeout_seconds):
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            for _ in range(20):
                write_records(coordinator, keys, next(sequences), 1000)
                time.sleep(0.05)
            if coordinator.get_states().get(slow_node.name) == "SLOW":
                return True
        return False

    write_until_slow(10)
    if not is_control:
        limit_bandwidth("4mbit", "127.1.0.0/16", [slow_node.host + "/32"])
    is_slow = write_until_slow(TIMEOUT_SECONDS)
    log_message(f"Expected within {TIMEOUT_SECONDS} s: is_slow={not is_control}")
    log_message(f"Got: {is_slow=}")
    return is_slow == is_control
