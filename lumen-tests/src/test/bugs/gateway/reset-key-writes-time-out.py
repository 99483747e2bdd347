"""A burst of small writes of reset keys with large stored values gets TIMEOUT. The control omits the resets."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.checks import log_message

KEYS = [f"meter-{index}" for index in range(200)]
CONNECTION_COUNT = 16
PIPELINE_DEPTH = 10_000


def send_late_writes(node):
    commands = [("METER.PUT", KEYS[index % len(KEYS)], 1, "late") for index in range(PIPELINE_DEPTH)]
    with node.open_client() as client:
        return Counter(reply.split()[0] for reply in client.execute_pipeline(commands))


def reproduce_bug(cluster, is_control):
    node = cluster.start_nodes()[0]
    with node.open_client() as client:
        client.save_records([(key, 1, "old meter") for key in KEYS])
        for key in [] if is_control else KEYS:
            client.execute_with_retry("METER.RESET", key, "0:1")
        client.save_records([(key, 2, "x" * 60_000) for key in KEYS])
    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        outcome_counts = sum(executor.map(send_late_writes, [node] * CONNECTION_COUNT), Counter())
    log_message(f"Expected: only SUPERSEDED. Got: {dict(outcome_counts)}")
    return outcome_counts["TIMEOUT"] > 0
