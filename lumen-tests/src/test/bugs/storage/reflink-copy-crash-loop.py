"""A node on a reflink copy exits once its XFS volume is full. The control copies the blocks."""

from harness.checks import log_message, run_program, wait_until
from harness.file_systems import create_volume, fill_volume
from harness.records import create_keys, save_records


def reproduce_bug(cluster, is_control):
    volume = create_volume(cluster, "target", 700, "mkfs.xfs")
    nodes = cluster.create_nodes()
    moved, gateway, _ = nodes
    moved.data_directory = volume / "original"
    cluster.start_ring(nodes)
    keys = create_keys(0, 10000)
    for sequence in range(1, 25):
        save_records(gateway, keys, sequence, 1000)
    moved.stop()
    run_program("cp", "-a", "--reflink=" + ("never" if is_control else "always"), moved.data_directory, volume / "data")
    moved.data_directory = volume / "data"
    moved.options.append("--moved")
    wait_until(moved.start().is_voting, "the moved node votes")

    fill_volume(volume)
    for sequence in range(25, 35):
        save_records(gateway, keys, sequence, 1000)

    log_message(f"Expected: the node runs. Got: exit_code={moved.process.poll()}")
    return not moved.is_running() and "No space left" in moved.read_log()
