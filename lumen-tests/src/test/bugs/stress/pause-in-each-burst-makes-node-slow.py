"""A node that is paused for 1 s in every 15 s must not become SLOW or be evicted.

The meters report together: the writes of each 15 s period are sent in its first 3 s. Node node-5 is paused
1 s into each burst. In the same run, a node of the other replica set gets the same pause between the
bursts. The control leaves out the pauses of node-5.
"""

import threading

from harness.checks import log_message
from harness.load import Load, count_failures
from harness.pauses import collect_verdicts, find_unrelated_node, start_pauses

PAUSE_SECONDS = 1
WRITE_RATE = 4000
EVICTION_DELAY_SECONDS = 20
PERIOD_SECONDS = 15


def reproduce_bug(cluster, is_control):
    nodes = cluster.start_nodes(6, options=["--eviction-delay", f"{EVICTION_DELAY_SECONDS}s"])
    observer, subject = nodes[1], nodes[5]
    reference = find_unrelated_node(subject)
    load = Load(cluster, clients=2, write_rate=WRITE_RATE, read_rate=500, burst_ms=3000,
                keys=WRITE_RATE * PERIOD_SECONDS).start()
    stop_event = threading.Event()
    schedules = [(reference, PAUSE_SECONDS, PERIOD_SECONDS, PERIOD_SECONDS + 8)]
    if not is_control:
        schedules.append((subject, PAUSE_SECONDS, PERIOD_SECONDS, PERIOD_SECONDS + 1))
    threads = [start_pauses(*schedule, stop_event) for schedule in schedules]
    load.measure_seconds(PERIOD_SECONDS, "no pause")
    findings = collect_verdicts(observer, 75 + EVICTION_DELAY_SECONDS * 5 // 4)
    stop_event.set()
    for thread in threads:
        thread.join()
    wrong_count = load.stop()
    for line in subject.find_log_lines("has the problem", "delays the ring changes"):
        log_message(line)
    log_message("expected: no node is SLOW, DOWN or EVICTED")
    log_message(f"got: seconds until each verdict: {findings}; failed requests: {count_failures(load.totals)}")
    return bool(findings) or wrong_count > 0
