"""A node misses more new keys than its full disk holds, and restarts. Does it vote again?

In the control, its disk has room for them.
"""

from harness.checks import log_message, poll_until, require_condition
from harness.file_systems import create_file_system
from harness.records import MIB, create_keys, save_records

TIMEOUT_SECONDS = 30


def reproduce_bug(cluster, is_control):
    mount_point = create_file_system(cluster, "ext4", (400 if is_control else 32) * MIB, ["-b", "4096"])
    gateway, _, node = cluster.start_nodes(options=["--profile", "small"], directories={2: mount_point / "data"})
    node.stop()
    save_records(gateway, create_keys(0, 8000), 1, 4000)
    node.start()
    is_voting = poll_until(node.is_voting, TIMEOUT_SECONDS)
    require_condition(node.is_running(), f"{node.name} has exited")
    log_message(f"Expected: {node.name} votes within {TIMEOUT_SECONDS} s")
    log_message(f"Got: is_voting={is_voting}, record_count={node.get_metric('lumen_records')}")
    return not is_voting
