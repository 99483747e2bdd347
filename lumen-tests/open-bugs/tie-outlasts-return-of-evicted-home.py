"""A key with two values keeps failing with CONFLICT after its evicted third home has returned.

Two writers race while that home is dead, so it lacks the version. The control restarts it without an eviction.
It depends on timing.
"""

import time

from harness.checks import log_message, poll_until, require_condition, wait_until
from harness.cluster import Cluster
from harness.node import Node
from harness.resp import RespConnection, RespError, encode_command

KEYS = [f"meter-{index}" for index in range(200)]


def list_conflict_keys(connection: RespConnection) -> list[str]:
    replies = connection.run_pipeline([("METER.GET", key) for key in KEYS])
    return [key for key, reply in zip(KEYS, replies) if isinstance(reply, RespError)]


def is_member(observer: Node, node: Node) -> bool:
    return any(entry["name"] == node.name and entry["in_ring"] for entry in observer.get_status()["nodes"])


def reproduce_bug(cluster: Cluster, is_control: bool) -> bool:
    cluster.memory_limit = "64m"
    cluster.node_options += [] if is_control else ["--eviction-delay=10s"]
    _, b1, c1, a2 = cluster.start_ring(cluster.create_nodes(names="a1 b1 c1 a2"))
    connections = [RespConnection(b1), RespConnection(c1)]
    connections[0].save_records([(key, 1, "first") for key in KEYS])
    own_keys = [key for key in KEYS if any(home[0] == "a2" for home in connections[0].run_command("METER.LOCATE", key))]
    a2.kill()
    time.sleep(3)
    for key in own_keys[:60]:
        for connection, value in zip(connections, "AB"):
            connection.socket.sendall(encode_command(("METER.PUT", key, 2, value)))
        for connection in connections:
            connection.read_reply()
    conflict_keys = list_conflict_keys(connections[0])
    log_message(f"while a2 is dead: conflict_count={len(conflict_keys)}")
    require_condition(conflict_keys, "no race has split the two live homes")
    if not is_control:
        wait_until(lambda: not is_member(b1, a2) and b1.get_status()["ring_kind"] == "STABLE", "a2 is evicted", 180)
        log_message(f"after the eviction: conflict_count={len(list_conflict_keys(connections[0]))}")
    a2.start()
    cluster.wait_until_healthy()
    poll_until(lambda: not list_conflict_keys(connections[0]), 30, 1)
    conflict_keys = list_conflict_keys(connections[0])
    log_message(f"a2 is a voting member again: conflict_count={len(conflict_keys)}")
    for key in conflict_keys[:1]:
        log_message(key, connections[0].run_command("METER.GET", key), connections[0].run_command("METER.LOCATE", key))
    return bool(conflict_keys)
