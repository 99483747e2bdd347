"""A key's only writer sends increasing sequences on one RESP connection, and some are answered SUPERSEDED.

The keys were reset once, and there is no fault. The control omits the reset.
"""

import collections
import time

from harness.checks import log_message

LOAD_SECONDS = 20


def reproduce_bug(cluster, is_control):
    cluster.start_nodes(6)
    client = cluster.nodes[0].open_client()
    keys = [f"meter-{index}" for index in range(8)]
    if not is_control:
        for key in keys:
            cluster.check_command("reset", key)
    for sequence in range(2000):  # Opens the links and warms the nodes up.
        client.execute_pipeline([("METER.PUT", f"warm-up-{index}", sequence, "v") for index in range(8)])
    outcome_counts = collections.Counter()
    sequence = 0
    deadline = time.monotonic() + LOAD_SECONDS
    while time.monotonic() < deadline:
        commands = []
        for _ in range(8):
            sequence += 1
            packet = [("METER.PUT", key, sequence, f"v{sequence}") for key in keys]
            client.send_commands(packet)
            commands += packet
            time.sleep(0.001)
        for command in commands:
            outcome = client.read_reply()
            if outcome == "SUPERSEDED" and not outcome_counts[outcome]:
                log_message(f"First: {command} got SUPERSEDED; every higher sequence was sent after it")
            outcome_counts[outcome] += 1
    log_message("Expected: no SUPERSEDED")
    log_message(f"Got: {dict(outcome_counts)}")
    return outcome_counts["SUPERSEDED"] > 0
