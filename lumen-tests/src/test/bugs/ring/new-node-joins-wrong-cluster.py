"""A new node at the address of another cluster's dead member joins that cluster, not that of its seeds."""

from harness.checks import log_message, wait_until
from harness.records import count_reads, create_keys, save_records, write_records

KEY_COUNT = 1000
MAX_ATTEMPT_COUNT = 12


def reproduce_bug(cluster, is_control):
    foreign_seed, _, dead_node = foreign_nodes = cluster.create_nodes(names="a0 b0 c0")
    cluster.start_ring(foreign_nodes)
    cluster.seeds = []
    own_seed, _, _ = own_nodes = cluster.create_nodes(names="a1 b1 c1")
    cluster.start_ring(own_nodes)
    keys = create_keys(0, KEY_COUNT)
    save_records(own_seed, keys, 1)
    dead_node.destroy_disk()
    wait_until(lambda: foreign_seed.get_states()["c0"] == "DOWN", "c0 is DOWN")

    expected_id = own_seed.get_status()["cluster_id"]
    log_message(f"Expected: each new node has the cluster ID of its seeds, {expected_id}")
    for attempt_index in range(MAX_ATTEMPT_COUNT):
        node = cluster.create_node(f"c{attempt_index + 2}")
        if not is_control:
            node.host = dead_node.host
        node.start()
        cluster_id = wait_until(lambda: node.get_status().get("cluster_id"), "it has a ring")
        log_message(f"Got: {node.name} has cluster_id={cluster_id}")
        wait_until(node.is_ready, f"{node.name} is ready")
        if cluster_id != expected_id:
            log_message(f"It is ready; reads of its own cluster's keys: {count_reads(node, keys)}")
            outcomes = write_records(node, keys, 2)
            log_message(f"{outcomes['SAVED']} writes of sequence 2 are SAVED through it: "
                        f"own_cluster={count_reads(own_seed, keys)}, "
                        f"foreign_cluster={count_reads(foreign_seed, keys)}")
            return True
        cluster.run_command("remove", node.name, seed=own_seed)
        node.kill()
    return False
