"""A write that was answered TIMEOUT appears after a later `lumen delete` without a sequence has succeeded.

The only home that has the write is unreachable during the delete. The control has no
partition, so the write is SAVED before the delete.
"""

import time

from harness.checks import log_message, poll_until, require_condition
from harness.network import drop_matching_packets, heal_network, isolate_node

KEYS = ["first-write", "later-write"]


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    gateway, second, _ = cluster.nodes
    require_condition(gateway.execute_command("METER.PUT", "later-write", 6, "earlier") == "SAVED",
                      "the first write failed")
    time.sleep(1)
    client = gateway.open_client()
    if not is_control:
        isolate_node(gateway)
    replies = client.execute_pipeline([("METER.PUT", key, 7, "secret") for key in KEYS])
    log_message(f"METER.PUT with sequence 7 of {KEYS}: {replies}")
    if not is_control:
        drop_matching_packets(f"ip daddr {gateway.host}")
    deleted_keys = [key for key in KEYS if cluster.run_command("delete", key, seed=second).returncode == 0]
    require_condition(deleted_keys, "no delete succeeded")
    log_message(f"Deleted through {second.name}: {deleted_keys}")
    heal_network()

    def read_deleted_keys():
        return {key: second.execute_with_retry("METER.GET", key) for key in deleted_keys}

    poll_until(lambda: all(read_deleted_keys().values()), 60, 0.5)
    results = read_deleted_keys()
    log_message("Expected: each key whose delete was SAVED stays absent")
    log_message(f"Got: {results}")
    return any(results.values())
