"""A RESP pipeline that writes and reads a hot key runs one command at a time once that key was reset.

The control omits the reset. The verdict compares two keys on one cluster. The documented cost of a
reset is a factor of 3, so the threshold is a factor of 20 and at least 2 s.
"""

import time

from harness.checks import log_message, require_condition

ROUND_COUNT = 1000


def measure_pipeline(client, hot_key, first_sequence):
    """Returns the seconds for ROUND_COUNT rounds of: write hot_key, read it, write another key."""
    commands = []
    for sequence in range(first_sequence, first_sequence + ROUND_COUNT):
        commands += [("METER.PUT", hot_key, sequence, "v"), ("METER.GET", hot_key),
                     ("METER.PUT", f"{hot_key}-other-{sequence}", 1, "v")]
    start_time = time.monotonic()
    client.send_commands(commands)
    replies = [client.read_reply() for _ in commands]
    seconds = time.monotonic() - start_time
    for index in range(ROUND_COUNT):
        expected = ["SAVED", [str(first_sequence + index), "v"], "SAVED"]
        actual = replies[3 * index:3 * index + 3]
        require_condition(actual == expected, f"round {index}: expected {expected}, got {actual}")
    return seconds


def reproduce_bug(cluster, is_control):
    cluster.start_nodes(memory_limit="128m")
    client = cluster.nodes[0].open_client()
    client.save_records([("plain", 1, "v"), ("replaced", 1, "v")])
    if not is_control:
        cluster.check_command("reset", "replaced")
    client.save_records([("plain", 2, "v"), ("replaced", 2, "v")])
    seconds_by_key = {key: min(measure_pipeline(client, key, start) for start in (10_000, 20_000))
                      for key in ("plain", "replaced")}
    ratio = seconds_by_key["replaced"] / seconds_by_key["plain"]
    log_message(f"Expected: {3 * ROUND_COUNT} commands take about equally long, or 3 times as long after a reset")
    log_message(f"Got: {seconds_by_key['plain']:.3f} s with the key 'plain', "
                f"{seconds_by_key['replaced']:.3f} s with the key 'replaced': a factor of {ratio:.0f}")
    return ratio > 20 and seconds_by_key["replaced"] > 2
