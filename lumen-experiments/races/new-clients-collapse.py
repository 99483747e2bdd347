"""700 Java clients that start at once in a new JVM must fail no request, at a load that they serve later.

75 small-profile nodes with TLS, without a CPU limit. The clients' JVM is limited to 1.4 CPUs (cgroup), their first
calls are spread over 12 s, and the first 45 s are judged. In the control, they begin one after another over 30 s,
the limit applies from second 42, and the next 12 s are judged. Needs about 8 CPUs and 14 GB.
"""

from harness.checks import log_message
from cpu import CpuLimit
from load import Load, count_failures

WRITE_RATE = 9000
CLIENT_CPU_PERCENT = 140
OPTIONS = {"clients": 700, "write_rate": WRITE_RATE, "read_rate": 1500, "batch": 150,
           "read_batch": 100, "keys": 200_000, "heap": "5g"}


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    cluster.start_nodes(75, options=["--profile", "small"], memory_limit="128m")
    warm_up = Load(cluster, clients=8, write_rate=WRITE_RATE, read_rate=1500, batch=500).start()
    warm_up.wait_until_stable(6)
    warm_up.stop()
    load = Load(cluster, ramp_ms=30_000 if is_control else 0, **OPTIONS)
    limit = CpuLimit(cluster, load.program.process)
    limit.set_percent(None if is_control else CLIENT_CPU_PERCENT)
    startup_seconds, steady_seconds, min_goodput = (42, 12, 0.9) if is_control else (25, 20, 0.8)
    startup_counts = load.start().measure_seconds(startup_seconds, "startup")
    limit.set_percent(CLIENT_CPU_PERCENT)
    steady_counts = load.measure_seconds(steady_seconds, "steady state")
    limit.set_percent(None)
    failure_count = count_failures(steady_counts if is_control else startup_counts + steady_counts)
    goodput = steady_counts["write_ok"] / (WRITE_RATE * steady_seconds)
    log_message(f"expected: no failure, and goodput of {min_goodput:.0%} from second {startup_seconds} on; "
                f"got: {failure_count} failures, and {goodput:.0%}")
    # The read-back is last, because it can time out after a collapse.
    return failure_count > 0 or goodput < min_goodput or load.stop() > 0
