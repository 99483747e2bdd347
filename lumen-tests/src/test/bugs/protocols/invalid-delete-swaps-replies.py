"""The ERR of a METER.DELETE with an invalid sequence overtakes the replies of earlier deletes.

The control puts a PING before the invalid delete, which makes it wait.
"""

from harness.checks import log_message


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    reader = cluster.nodes[1].open_client()
    client = cluster.nodes[0].open_client()
    log_message("Expected: the replies SAVED, SUPERSEDED, ERR; a key has no reading if and only if its reply is SAVED")
    wrong_count = 0
    for index in range(20):
        keys = [f"{name}-{index}" for name in ("retired", "active", "invalid")]
        reader.save_records(list(zip(keys, (5, 9, 5), ("a", "b", "c"))))
        commands = [("METER.DELETE", keys[0], 5), ("METER.DELETE", keys[1], 5)]
        commands += [("PING",)] if is_control else []
        commands += [("METER.DELETE", keys[2], "5.0")]
        replies = [reply.split()[0] for reply in client.execute_pipeline(commands) if reply != "PONG"]
        readings = [reader.get_reading(key) for key in keys]
        is_wrong = any((reply == "SAVED") != (reading is None) for reply, reading in zip(replies, readings))
        wrong_count += is_wrong
        if index == 0:
            for key, reply, reading in zip(keys, replies, readings):
                log_message(f"Got: METER.DELETE {key} replied {reply}; METER.GET then returns {reading}")
    log_message(f"Got: {wrong_count} of 20 pipelines have replies that belong to other commands")
    return wrong_count > 0
