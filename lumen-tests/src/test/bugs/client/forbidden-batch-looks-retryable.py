"""putAll with the read token must throw RefusedException. The control has only small batches."""

import collections

from harness.checks import log_message
from harness.java import JavaProgram

# (timeout_millis, thread_count, record_count). Each stays below the backpressure limit of 32 MiB.
SCENARIOS = [(5000, 13, 10_000), (2000, 1, 100_000), (1500, 1, 100_000)]
CONTROL_SCENARIOS = [(5000, 13, 100), (2000, 1, 100)]


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    cluster.start_nodes()
    log_message("Expected: every putAll with the read token throws RefusedException")
    for timeout_millis, thread_count, record_count in CONTROL_SCENARIOS if is_control else SCENARIOS:
        log_message(f"{thread_count} x putAll of {record_count} records, timeout {timeout_millis} ms")
        for role in ("write", "read"):
            program = JavaProgram(
                "ForbiddenBatch", cluster.nodes[0].address, cluster.credentials,
                role, timeout_millis, thread_count, record_count)
            results = [program.read_value("BATCH") for _ in range(thread_count)]
            for result, count in collections.Counter(results).items():
                log_message(f"  Got with the {role} token: {count} x {result}")
            if role == "read" and any(result.startswith("returned") for result in results):
                return True
    return False
