"""A request target with a raw "#" must not change the key that precedes the "#". The control sends %23."""

from harness.checks import log_message


def reproduce_bug(cluster, is_control):
    node = cluster.start_nodes()[0]
    client = node.open_client()
    keys = ["house-1", "house-2"]
    client.save_records([(key, 5, "own") for key in keys])
    suffix = "%232" if is_control else "#2"
    for method, key, body in (("PUT", keys[0], "other"), ("DELETE", keys[1], None)):
        target = f"/v1/meters/{key}{suffix}"
        log_message(method, target, node.send_request(method, target, body, {"Lumen-Sequence": "900"}))
    readings = [client.get_reading(key) for key in keys]
    log_message(f"Expected: {keys} keep (5, 'own')")
    log_message(f"Got: {readings}")
    return readings != [(5, "own")] * 2
