"""After an old snapshot of a node has run for a moment, the intact node is declared rolled back at its next reconnect.

In the control, the snapshot is never started.
"""

import time

from harness.checks import log_message, poll_until, require_condition, run_program
from harness.file_systems import create_file_system, mount_volume
from harness.network import heal_network, isolate_node
from harness.records import MIB, count_reads, create_keys, save_records

PARTITION_SECONDS = 12


def take_snapshot(cluster, mount_point):
    """Copies the volume block by block, mounts the copy, and returns its mount point."""
    run_program("fsfreeze", "--freeze", mount_point)
    try:
        run_program("cp", "volume.img", "snapshot.img")
    finally:
        run_program("fsfreeze", "--unfreeze", mount_point)
    return mount_volume(cluster, "snapshot.img", cluster.directory / "snapshot", "-o", "loop")


def reproduce_bug(cluster, is_control):
    mount_point = create_file_system(cluster, "ext4", 400 * MIB, ["-b", "4096"])
    original, witness, third = cluster.start_nodes(memory_limit="64m", directories={0: mount_point / "data"})
    disk_id = original.get_disk_id()
    keys = create_keys(0, 1000)
    save_records(witness, keys, 1, 200)
    snapshot_mount_point = take_snapshot(cluster, mount_point)
    for sequence in range(2, 21):
        save_records(witness, keys, sequence, 200)
    time.sleep(2)

    if not is_control:
        clone = cluster.create_node()
        clone.name, clone.data_directory = original.name, snapshot_mount_point / "data"
        clone.start()
        require_condition(poll_until(lambda: not clone.is_running(), 40), "The snapshot's process did not exit")
        log_message(f"The snapshot's process was exposed: exitCode={clone.process.returncode}")
    time.sleep(10)
    log_message(f"10 s later: reads={count_reads(witness, keys)},"
                f" hasKeptDiskId={original.get_disk_id() == disk_id}")

    log_message(f"Killing {third.name}, and cutting {original.name} off for {PARTITION_SECONDS} s")
    third.kill()
    isolate_node(original)
    time.sleep(PARTITION_SECONDS)
    heal_network()
    is_readable = poll_until(lambda: count_reads(witness, keys) == {"sequence 20": len(keys)}, 30, 1)

    log_message("Expected: the intact node keeps its disk ID, and all keys are readable after the partition heals")
    log_message(f"Got: hasKeptDiskId={original.get_disk_id() == disk_id},"
                f" reads={count_reads(witness, keys)}")
    for line in original.find_log_lines("rolled back") + witness.find_log_lines("A ring change is blocked"):
        log_message(f"  log: {line[:260]}")
    return not is_readable or original.get_disk_id() != disk_id
