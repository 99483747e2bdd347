"""After two racks become silent, no partition has a quorum, but /metrics goes on counting healthy ones.

The control kills the same nodes instead, so that their kernels refuse connections.
"""

import time

from harness.checks import log_message
from harness.network import power_off_nodes
from harness.records import create_keys, write_records

NODE_COUNT, OBSERVATION_SECONDS = 30, 75


def reproduce_bug(cluster, is_control):
    cluster.start_nodes(NODE_COUNT, options=["--profile", "small"], memory_limit="64m")
    time.sleep(10)
    survivors = cluster.nodes[::3]
    failed = [node for node in cluster.nodes if node not in survivors]
    if not is_control:
        power_off_nodes(failed)
    for node in failed:
        node.kill()
    time.sleep(OBSERVATION_SECONDS)
    log_message("Writes:", dict(write_records(survivors[0], create_keys(0, 200), 1)))
    healthy_counts = [node.get_metric('lumen_partitions{state="healthy"}') for node in survivors]
    log_message(f"Expected: 0 healthy partitions in each survivor's /metrics, {OBSERVATION_SECONDS} s after the fault.")
    log_message("Got: healthy:", healthy_counts)
    log_message("     unavailable:", [node.get_metric('lumen_partitions{state="unavailable"}') for node in survivors])
    log_message(f"     DOWN nodes, of {len(failed)}:",
                [node.get_metric('lumen_nodes{state="DOWN"}') for node in survivors])
    log_message("/v1/status:", survivors[0].get_status()["partitions"])
    return any(healthy_counts)
