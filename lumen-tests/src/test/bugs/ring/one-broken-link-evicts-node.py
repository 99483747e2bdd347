"""Blocked TCP between two co-replicas makes one of them SLOW, and it is evicted."""

import time

from harness.checks import HarnessError, log_message
from harness.network import drop_packets
from harness.records import create_keys, save_records, write_records

EVICTION_DELAY_SECONDS = 20
TIMEOUT_SECONDS = 90


def reproduce_bug(cluster, is_control):
    cluster.node_options = ["--eviction-delay", f"{EVICTION_DELAY_SECONDS}s"]
    nodes = a0, b0, c0, _, _, _ = cluster.create_nodes(names="a0 b0 c0 a1 b1 c1")
    cluster.start_ring(nodes)
    keys = create_keys(0, 200)
    save_records(a0, keys, 1)
    if not any({"a0", "b0"} <= set(a0.get_home_names(key)) for key in keys[:20]):
        raise HarnessError("a0 and b0 are not co-replicas")
    if not is_control:
        log_message("TCP is dropped between a0 and b0; all other paths work")
        drop_packets([a0], [b0], "ip protocol tcp")

    deadline = time.monotonic() + TIMEOUT_SECONDS
    sequence = 1
    failure_count = 0
    previous_report = None
    while time.monotonic() < deadline and not c0.get_evicted_names():
        for _ in range(10):
            sequence += 1
            failure_count += len(keys) - write_records(a0, keys, sequence)["SAVED"]
            time.sleep(0.1)
        report = {entry["name"]: (entry["state"], [problem["code"] for problem in entry["problems"]])
                  for entry in c0.get_status()["nodes"] if entry["problems"]}
        if report != previous_report:
            log_message(f"Problems: {report}")
            previous_report = report
    evicted_names = c0.get_evicted_names()
    log_message(f"Expected: no eviction in {TIMEOUT_SECONDS} s")
    log_message(f"Got: evicted={evicted_names}, write_count={(sequence - 1) * len(keys)}, "
                f"failure_count={failure_count}")
    for line in c0.find_log_lines("delays the ring changes"):
        log_message(line)
    return bool(evicted_names)
