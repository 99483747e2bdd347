"""A node on a full XFS volume is stopped with SIGTERM, and its directory is moved to a volume with space.

Does it start with --moved, and keep its disk ID? In the control, 64 MiB of the volume stay free.
"""

from harness.checks import log_message, poll_until, run_program
from harness.file_systems import create_file_system, fill_file_system, get_free_bytes
from harness.records import MIB, create_keys, save_records


def reproduce_bug(cluster, is_control):
    mount_point = create_file_system(cluster, "xfs", 1024 * MIB)
    nodes = cluster.start_nodes(memory_limit="64m", directories={2: mount_point / "data"})
    node = nodes[2]
    save_records(nodes[0], create_keys(0, 10_000), 1, 200)
    old_disk_id = node.get_disk_id()
    fill_file_system(mount_point, 64 * MIB if is_control else 0)
    node.stop()
    log_message(f"SIGTERM with {get_free_bytes(mount_point)} free bytes: exit code={node.process.returncode}, "
                f"clean-stop exists={(node.data_directory / 'clean-stop').exists()}")
    node.print_errors()

    new_directory = cluster.directory / "moved"
    run_program("mv", node.data_directory, new_directory)
    node.data_directory = new_directory
    node.options.append("--moved")
    node.start()
    poll_until(lambda: not node.is_running() or node.is_voting(), 60)
    new_disk_id = node.get_disk_id()
    log_message(f"Expected: the node starts with --moved, and votes with the disk ID {old_disk_id}")
    log_message(f"Got: exit code={node.process.poll()}, voting={node.is_voting()}, disk ID={new_disk_id}")
    node.print_errors(1)
    return not node.is_voting() or new_disk_id != old_disk_id
