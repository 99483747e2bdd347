"""Two replica sets that have declared each other DOWN stay apart if the seed address is unused."""

import time

from harness.checks import HarnessError, log_message, poll_until, wait_until
from harness.network import drop_packets, heal_network
from harness.records import count_reads, create_keys, save_records

TIMEOUT_SECONDS = 60


def reproduce_bug(cluster, is_control):
    nodes = cluster.create_nodes(names="a0 b0 c0 a1 b1 c1", seed_count=1)
    cluster.start_ring(nodes)
    keys = create_keys(0, 20)
    save_records(nodes[0], keys, 1)

    if not is_control:
        log_message("The machine of the seed, a0, is replaced by one with another address")
        nodes[0].destroy_disk()
        wait_until(lambda: nodes[1].get_states()["a0"] == "DOWN", "a0 is DOWN")
        nodes[0] = cluster.create_node("a0", seeds=[nodes[1].address]).start()
        cluster.wait_until_healthy(nodes)

    replica_sets = sorted({tuple(nodes[0].get_home_names(key)) for key in keys})
    first_group, second_group = [], []
    for node in nodes:
        (first_group if node.name in replica_sets[0] else second_group).append(node)
    if len(replica_sets) != 2 or set(replica_sets[0]) & set(replica_sets[1]):
        raise HarnessError(f"expected two disjoint replica sets: replica_sets={replica_sets}")
    log_message(f"The cluster is healthy; {replica_sets[0]} is cut off from {replica_sets[1]}")
    drop_packets(first_group, second_group)
    wait_until(lambda: all(list(node.get_states().values()).count("DOWN") == 3 for node in nodes),
               "each group shows the other as DOWN")
    time.sleep(10)
    heal_network()
    log_message("The network is healed")

    is_healed = poll_until(
        lambda: not any("DOWN" in node.get_states().values() for node in nodes), TIMEOUT_SECONDS, 1)
    log_message(f"Expected within {TIMEOUT_SECONDS} s: no node is DOWN")
    for node in (first_group[0], second_group[0]):
        log_message(f"Got from {node.name}: states={node.get_states()}, "
                    f"partitions={node.get_status()['partitions']}, reads={count_reads(node, keys, 1)}")
    return not is_healed
