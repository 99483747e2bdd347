"""700 new Java clients in a new JVM must recover from their start, at a load that they can serve.

75 small-profile nodes with TLS, without a CPU limit. First the clients begin one after another over
30 s, and their JVM is then limited to 1.4 CPUs (cgroup), which shows that this serves the load without a
failure. Then those of another JVM with that limit begin at once (their first calls are spread over 12 s),
and seconds 25 to 45 are judged. The control runs only the first load. Needs about 8 CPUs and 14 GB.
"""

from harness.checks import HarnessError, log_message
from harness.cpu import CpuLimit
from harness.load import Load, count_failures

WRITE_RATE = 9000
CLIENT_CPU_PERCENT = 140
OPTIONS = {"clients": 700, "write_rate": WRITE_RATE, "read_rate": 1500, "batch": 150,
           "read_batch": 100, "keys": 200_000, "heap": "5g"}


def measure_load(cluster, label, unjudged_seconds, judged_seconds, ramp_millis):
    """Returns the goodput as a fraction of the offered writes, the failures and the wrong answers."""
    load = Load(cluster, ramp_ms=ramp_millis, **OPTIONS)
    limit = CpuLimit(cluster, load.program.process)
    limit.set_percent(None if ramp_millis else CLIENT_CPU_PERCENT)
    load.start().measure_seconds(unjudged_seconds, label)
    limit.set_percent(CLIENT_CPU_PERCENT)
    counts = load.measure_seconds(judged_seconds, label)
    states = {entry["state"] for entry in cluster.nodes[4].get_status().get("nodes", [])}
    log_message(f"{label}: node states: {sorted(states)}")
    limit.set_percent(None)
    return counts["write_ok"] / (WRITE_RATE * judged_seconds), count_failures(counts), load.stop()


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    cluster.start_nodes(75, options=["--profile", "small"], memory_limit="128m")
    warm_up = Load(cluster, clients=8, write_rate=WRITE_RATE, read_rate=1500, batch=500).start()
    warm_up.wait_until_stable(6)
    warm_up.stop()
    reference_goodput, reference_failure_count, wrong_count = measure_load(cluster, "ramp", 42, 12, 30_000)
    if reference_failure_count > 0 or reference_goodput < 0.9:
        raise HarnessError("the reference load failed; the machine is too busy or too small")
    if is_control:
        return wrong_count > 0
    goodput, failure_count, later_wrong_count = measure_load(cluster, "at once", 25, 20, 0)
    log_message("expected: from second 25 on, the whole load succeeds, as it does after a ramp")
    log_message(f"got: goodput {goodput:.0%} and {failure_count} failures; after a ramp, "
                f"{reference_goodput:.0%} and {reference_failure_count}")
    return goodput < 0.8 or failure_count > WRITE_RATE or wrong_count + later_wrong_count > 0
