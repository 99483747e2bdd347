"""With two full disks and all homes voting, a scan fails through the only ready node.

The control fills the same disks, but sends no new keys. It depends on timing.
"""

import time

from harness.checks import log_message, require_condition, run_program
from harness.faults import fill_volume
from harness.resp import RespConnection, RespError


def can_scan(node):
    """Returns whether a scan ends, with three attempts for each page."""
    connection, cursor, failure_count = RespConnection(node), "0", 0
    while failure_count < 3:
        reply = connection.run_command("METER.SCAN", cursor)
        if isinstance(reply, RespError):
            log_message(f"{node.name}: {reply}")
            failure_count += 1
        elif reply[0] == "0":
            return True
        else:
            cursor, failure_count = reply[0], 0
    return False


def reproduce_bug(cluster, is_control):
    cluster.memory_limit, cluster.node_options = "128m", ["--profile", "small"]
    ready_node, *full_nodes = cluster.create_nodes()
    for node in full_nodes:
        node.data_directory.mkdir()
        run_program("mount", "-t", "tmpfs", "-o", "size=200m", "none", node.data_directory)
    cluster.start_ring(cluster.nodes)
    connection = RespConnection(ready_node)
    connection.save_records([(f"f017-{index}", 1, "v" * 200) for index in range(20_000)])
    for node in full_nodes:
        fill_volume(node.data_directory)
    outcomes = set()
    for batch_index in range(0 if is_control else 4):
        outcomes.update(connection.put_records(
            [(f"f018-{batch_index}-{index}", 1, "v" * 1000) for index in range(10_000)]))
    require_condition(is_control or "TIMEOUT" in outcomes, f"no write of a new key timed out: outcomes={outcomes}")
    time.sleep(30)
    return not can_scan(ready_node)
