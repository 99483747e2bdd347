"""The first write after an acknowledged reset is stored, but a RESP pipeline answers it SUPERSEDED."""

import time

from harness.checks import log_message, poll_until, require_condition


def reproduce_bug(cluster, is_control):
    cluster.start_nodes(6)
    homes = cluster.find_homes("meter")
    other_key = next(key for key in (f"other-{index}" for index in range(100))
                     if not set(cluster.find_homes(key)) & set(homes))
    stalled_nodes = [] if is_control else cluster.find_homes(other_key)[:2]
    gateway = homes[0]
    client = gateway.open_client()
    require_condition(client.execute_pipeline([("METER.PUT", key, 99, "v") for key in ("meter",
                                                                                       other_key)]) == ["SAVED"] * 2,
                      "the first writes failed")
    for node in stalled_nodes:
        node.pause()
    client.send_commands([("METER.PUT", "meter", 100, "old meter"), ("METER.GET", other_key), ("METER.GET", "meter")])
    require_condition(poll_until(lambda: homes[1].execute_command("METER.GET", "meter")[0] == "100", 2, 0.05),
                      "sequence 100 was not stored")
    time.sleep(0.1)
    version = homes[1].execute_command("METER.VERSION", "meter")
    require_condition(homes[1].execute_command("METER.RESET", "meter", version) == "OK", "the reset failed")
    log_message("Sequence 100 is stored, and then METER.RESET on another connection returns OK")
    client.send_commands([("METER.PUT", "meter", 1, "new meter")])
    time.sleep(0.3)
    for node in stalled_nodes:
        node.resume()
    replies = [client.read_reply() for _ in range(4)]
    log_message("Expected: the write of sequence 1 is SAVED")
    log_message(f"Got: {replies[3]}; the earlier replies: {replies[:3]}; "
                f"METER.GET now: {homes[1].execute_command('METER.GET', 'meter')}")
    return replies[3] == "SUPERSEDED"
