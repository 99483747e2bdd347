"""Full disks refuse overwrites after a change from the small to the default profile. The control keeps the profile."""

from harness.checks import log_message, poll_until, require_condition, wait_until
from harness.file_systems import create_volume, fill_volume
from harness.records import create_keys, save_records, write_records


def reproduce_bug(cluster, is_control):
    cluster.node_options += ["--profile", "small"]
    nodes = cluster.create_nodes()
    for node in nodes:
        node.data_directory = create_volume(cluster, node.name, 64, "mkfs.ext4", "-m", "0", "-b", "4096") / "data"
    cluster.start_ring(nodes)
    save_records(nodes[0], create_keys(0, 11000), 1, 1000)
    for node in nodes:
        fill_volume(node.data_directory.parent)
    outcome_counts = write_records(nodes[0], create_keys(20000, 20300), 1, 60000)
    require_condition("OVERLOADED" in outcome_counts, "the disks are not full")

    for node in nodes:
        node.options = node.options if is_control else []
        node.stop()
        wait_until(node.start().is_voting, f"{node.name} votes")

    keys = create_keys(0, 1000)
    is_saved = poll_until(lambda: set(write_records(nodes[0], keys, 2, 1000)) == {"SAVED"}, 15)
    log_message(f"Expected: overwrites of the same size are SAVED. Got: {write_records(nodes[0], keys, 3, 1000)}")
    return not is_saved
