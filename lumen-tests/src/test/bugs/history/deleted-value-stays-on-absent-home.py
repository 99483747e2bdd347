"""A home that was cut off during a delete keeps the deleted value in its files.

The control has no partition.
"""

import os
import time

from harness.checks import log_message, poll_until, require_condition
from harness.network import heal_network, isolate_node

DELETED_VALUE = b"personal-data-" + os.urandom(12).hex().encode()
ERASURE_SECONDS = 600


def list_holder_names(cluster):
    return [node.name for node in cluster.nodes if node.has_bytes_on_disk(DELETED_VALUE)]


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    gateway, _, absent_home = cluster.nodes
    require_condition(gateway.execute_command("METER.PUT", "meter", 1, DELETED_VALUE) == "SAVED",
                      "the first write failed")
    require_condition(poll_until(lambda: len(list_holder_names(cluster)) == 3, 10), "the value is not on three homes")
    if not is_control:
        isolate_node(absent_home)
    time.sleep(5)
    require_condition(gateway.execute_with_retry("METER.DELETE", "meter", 1) == "SAVED", "the delete failed")
    log_message("METER.DELETE meter: SAVED")
    time.sleep(1)
    heal_network()
    time.sleep(3)
    require_condition(gateway.execute_with_retry("METER.PUT", "meter", 2, "next tenant") == "SAVED",
                      "the second write failed")
    absent_home.wait_until_ready()
    log_message("METER.PUT meter 2: SAVED; all nodes are ready")
    is_erased = poll_until(lambda: not list_holder_names(cluster), ERASURE_SECONDS + 20, 10)
    log_message(f"Expected: no file has the deleted value after {ERASURE_SECONDS} s")
    log_message(f"Got: nodes with the value: {list_holder_names(cluster)}; nodes that logged the erasure: "
                f"{[node.name for node in cluster.nodes if 'Erased the deleted values' in node.read_log()]}")
    return not is_erased
