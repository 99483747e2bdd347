"""A node on a full XFS volume cannot start after its audit log was archived. The control keeps the file.

It depends on timing, because XFS frees preallocated blocks in the background.
"""

import shutil
import time

from harness.checks import UnsupportedError, log_message, run_program, wait_until
from harness.faults import fill_volume


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    node = cluster.create_nodes()[2]
    volume_directory = cluster.directory / "xfs"
    volume_directory.mkdir()
    run_program("truncate", "--size", "400M", "xfs.img")
    run_program("mkfs.xfs", "-q", "xfs.img")
    run_program("mount", "-o", "loop", "xfs.img", volume_directory, error_type=UnsupportedError)
    node.data_directory = volume_directory / "data"
    cluster.start_ring(cluster.nodes)
    cluster.check_command("put", "meter-1", 1, "230.1")
    time.sleep(2)
    fill_volume(volume_directory)
    if not is_control:
        shutil.move(node.data_directory / "audit.log", "archived-audit.log")
    node.stop()
    node.start()
    wait_until(lambda: not node.is_running() or node.is_ready(), "the node exits or is ready")
    log_message(f"exit_code={node.process.poll()}, log={node.read_log().splitlines()[-1]}")
    return not node.is_running() and bool(node.find_log_lines("Cannot write the audit log"))
