"""A paused home stamps its copies late. After a disk replacement that time wins, and the silent list omits the keys."""

import time

from harness.checks import log_message, require_condition

KEYS = [f"meter-{index}" for index in range(100)]
PAUSE_SECONDS = 25


def fetch_receive_time(node):
    with node.open_client() as client:
        return client.list_silent_keys(0)[KEYS[0]]


def count_silent_keys(node, seconds):
    with node.open_client() as client:
        return len(client.list_silent_keys(seconds).keys() & set(KEYS))


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    replaced, paused, gateway = cluster.nodes
    require_condition(gateway.execute_command("METER.PUT", "warm-up", 1, "v") == "SAVED", "the first write failed")
    time.sleep(1)
    if not is_control:
        paused.pause()
    outcomes = gateway.execute_command("METER.MPUT", *(word for key in KEYS for word in (key, 1, "the last reading")))
    saved_time = time.time()
    require_condition(set(outcomes) == {"SAVED"}, f"the writes got {set(outcomes)}")
    time.sleep(PAUSE_SECONDS)
    first_receive_time = fetch_receive_time(gateway)
    paused.resume()
    time.sleep(1)
    silent_count = count_silent_keys(gateway, PAUSE_SECONDS - 2)
    log_message(f"Before the replacement: {silent_count} of {len(KEYS)} keys are silent")
    replaced.destroy_disk()
    replaced.start()
    replaced.wait_until_ready()
    seconds = int(time.time() - saved_time) - 2
    shifts = {node.name: fetch_receive_time(node) - first_receive_time for node in cluster.nodes}
    counts = {node.name: count_silent_keys(node, seconds) for node in cluster.nodes}
    log_message(f"Expected: the receive time is unchanged, "
                f"and every node lists {len(KEYS)} keys as silent for {seconds} s")
    log_message(f"Got: the receive time is later by {shifts} s; silent keys: {counts}")
    return not (max(shifts.values()) <= 1 and set(counts.values()) == {len(KEYS)})
