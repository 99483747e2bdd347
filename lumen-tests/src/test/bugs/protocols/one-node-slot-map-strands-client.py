"""After a power failure, the first node that returns gives out a slot map that names only itself.

redis-py replaces its seeds with the nodes of that map. Lumen never sends MOVED, so the client keeps it, and fails for
as long as that node is down. An error reply is correct. The control asks once all nodes have returned.
"""

from harness.checks import log_message, wait_until
from harness.resp import RespError


def reproduce_bug(cluster, is_control):
    first, *others = cluster.start_nodes()
    for node in cluster.nodes:
        node.kill()
    first.start()
    wait_until(lambda: first.get_status().get("epoch"), f"{first.name} has read its ring")
    if is_control:
        for node in others:
            node.start()
        cluster.wait_until_healthy()
    slots = first.execute_command("CLUSTER", "SLOTS")
    log_message("Expected: an error, or a map with more than one node")
    if isinstance(slots, RespError):
        log_message("Got:", slots)
        return False
    hosts = {entry[0] for slot_range in slots for entry in slot_range[2:]}
    log_message(f"Got: hosts={hosts}")
    return len(hosts) == 1
