"""A RESP pipeline of about 200 KB exhausts the heap of a node with the default profile.

The control puts a PING between the write and the last read, so they do not overlap.
"""

import time
from collections import Counter

from harness.checks import log_message
from harness.resp import RespError, encode_command

KEY_COUNT = 10_000
ATTEMPT_COUNT = 40


def reproduce_bug(cluster, is_control):
    cluster.start_nodes(memory_limit="128m")
    log_message("Expected: MGET gets its values or OVERLOADED, and node-0 keeps running")
    outcome_counts = Counter()
    for attempt in range(ATTEMPT_COUNT):
        key = f"meter-{attempt}"
        client = cluster.nodes[0].open_client()
        client.save_records([(key, 1, "small")])
        # The write waits for the first read; the last read starts at once and finds the small value.
        commands = [("GET", key), ("METER.PUT", key, 2, b"v" * 60_000)]
        commands += [("PING",)] if is_control else []
        commands += [("MGET", *[key] * KEY_COUNT)]
        byte_count = sum(len(encode_command(*command)) for command in commands)
        try:
            client.send_commands(commands)
            last_reply = [client.read_reply() for _ in commands][-1]
            outcome = last_reply if isinstance(last_reply, RespError) else f"{len(last_reply)} values"
        except OSError as error:
            outcome = repr(error)
            time.sleep(3)
        outcome_counts[outcome] += 1
        client.close()
        if cluster.nodes[0].process.poll() is not None:
            break
    log_message(f"{attempt + 1} pipelines of about {byte_count} bytes: {dict(outcome_counts)}")
    log_message(f"Got: exit_code={cluster.nodes[0].process.poll()}")
    cluster.nodes[0].print_errors(1)
    return not cluster.nodes[0].is_running()
