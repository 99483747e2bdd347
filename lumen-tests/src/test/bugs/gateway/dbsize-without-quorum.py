"""DBSIZE on a node that is cut off from both other homes returns a stale count, and no error.

The control omits the network partition.
"""

import time

from harness.checks import log_message
from harness.network import isolate_node
from harness.resp import RespError


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    minority_client, majority_client = cluster.nodes[0].open_client(), cluster.nodes[1].open_client()
    majority_client.save_records([(f"meter-{index}", 1, "v") for index in range(1000)])
    time.sleep(2)
    if not is_control:
        isolate_node(cluster.nodes[0])
    majority_client.save_records([(f"meter-{index}", 1, "v") for index in range(1000, 3000)])
    log_message("Expected: DBSIZE is 3000 or an error")
    has_bug = False
    for delay_seconds in (2, 10, 10):
        time.sleep(delay_seconds)
        counts = [minority_client.execute_command("DBSIZE"), majority_client.execute_command("DBSIZE")]
        has_bug |= any(not isinstance(count, RespError) and count != 3000 for count in counts)
        log_message(f"Got: DBSIZE on node-0 {counts[0]!r}, on node-1 {counts[1]!r}; "
                    f"GET on node-0 {minority_client.execute_command('GET', 'meter-0')!r}")
    log_message("CLUSTER INFO on node-0:", minority_client.execute_command("CLUSTER", "INFO").split()[0])
    return has_bug
