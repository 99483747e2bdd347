"""A node that is paused for 2 s in every 5 s must not become SLOW or be evicted.

docs/failure-detection.md: "recurring pauses are never SLOW". In the same run, a node of another
replica set is paused for 2 s in every 10 s, which is the manual's own case.
The control leaves out the pauses of node-5.
"""

import threading

from harness.checks import log_message
from harness.load import Load, count_failures
from harness.pauses import collect_verdicts, find_unrelated_node, start_pauses

PAUSE_SECONDS = 2
PERIOD_SECONDS = 5
WRITE_RATE = 6000
EVICTION_DELAY_SECONDS = 20
DURATION_SECONDS = 70 + EVICTION_DELAY_SECONDS


def reproduce_bug(cluster, is_control):
    nodes = cluster.start_nodes(6, options=["--eviction-delay", f"{EVICTION_DELAY_SECONDS}s"])
    load = Load(cluster, clients=2, write_rate=WRITE_RATE, read_rate=WRITE_RATE // 7,
                keys=WRITE_RATE * 10).start()
    load.measure_seconds(8, "no pause")
    observer, subject = nodes[1], nodes[5]
    reference = find_unrelated_node(subject)
    stop_event = threading.Event()
    schedules = [(reference, 2, 10, 0)] + ([] if is_control else [(subject, PAUSE_SECONDS, PERIOD_SECONDS, 0)])
    threads = [start_pauses(*schedule, stop_event) for schedule in schedules]
    findings = collect_verdicts(observer, DURATION_SECONDS)
    stop_event.set()
    for thread in threads:
        thread.join()
    wrong_count = load.stop()
    for line in subject.find_log_lines("has the problem", "delays the ring changes"):
        log_message(line)
    log_message("expected: no node is SLOW, DOWN or EVICTED")
    log_message(f"got: seconds until each verdict: {findings}; failed requests: {count_failures(load.totals)}")
    return bool(findings) or wrong_count > 0
