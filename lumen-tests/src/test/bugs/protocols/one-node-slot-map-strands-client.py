"""After a power failure, RedisCluster knows only the first node that returned, and fails with it.

The client is given all three nodes as seeds. All nodes crash, node-0
returns first, and then the others. Once the cluster is healthy, node-0 is stopped with SIGTERM.
The control makes no call while only node-0 is running.
"""

import time

import redis

from harness.checks import log_message, require_condition, wait_until
from harness.release import RESP_PORT

OBSERVATION_SECONDS = 15


def try_write(client, sequence):
    """Returns the reply, or the text of the exception."""
    try:
        return client.execute_command("METER.PUT", f"meter-{sequence}", sequence, "7.5")
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        return f"{type(error).__name__}: {error}"


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    seeds = [redis.cluster.ClusterNode(cluster.nodes[index].host, RESP_PORT) for index in range(3)]
    client = redis.RedisCluster(startup_nodes=seeds, decode_responses=True)
    require_condition(all(try_write(client, sequence) == "SAVED" for sequence in range(20)), "a first write failed")

    for index in range(3):
        cluster.nodes[index].kill()
    cluster.nodes[0].start()
    wait_until(cluster.nodes[0].is_listening, "node-0 listens")
    if not is_control:
        for sequence in range(20, 40):
            try_write(client, sequence)
            time.sleep(0.1)
    cluster.nodes[1].start()
    cluster.nodes[2].start()
    cluster.wait_until_healthy()
    wait_until(lambda: all(try_write(client, sequence) == "SAVED" for sequence in range(40, 60)),
               "the client writes again")
    log_message("With three healthy nodes, the client knows", sorted(node.host for node in client.get_nodes()))

    wait_until(lambda: cluster.run_command("check-stop", "node-0").returncode == 0, "check-stop node-0")
    cluster.nodes[0].stop()
    require_condition(cluster.nodes[1].open_client().execute_with_retry("METER.PUT", "probe", 1, "v") == "SAVED",
                      "no quorum")
    log_message("Expected: with node-1 and node-2 running, the client's writes are SAVED")
    replies, deadline = [], time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        replies.append(try_write(client, 100 + len(replies)))
        time.sleep(0.1)
    log_message(f"Got: {replies.count('SAVED')} of {len(replies)} writes SAVED in {OBSERVATION_SECONDS} s; "
                f"the last reply: {replies[-1]}")
    return replies[-1] != "SAVED"
