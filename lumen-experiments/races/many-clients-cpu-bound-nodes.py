"""Nodes that serve a load from 4 clients must serve it from 200, or refuse the excess as OVERLOADED.

3 warm nodes with TLS get 10% of a CPU each (cgroup). The same calls at the same total rate come first
from 4 clients and then from 200 new ones, in a warm JVM. Seconds 20 to 45 of the 200 clients are judged.
The control leaves out the nodes' CPU limit for the 200 clients, which shows that their JVM is not the limit.
Needs about 8 CPUs.
"""

from harness.checks import HarnessError, log_message
from cpu import CpuLimit
from load import Load, count_failures

NODE_CPU_PERCENT = 10
CLIENT_COUNT = 200
WRITE_RATE = 15_000
OPTIONS = {"write_rate": WRITE_RATE, "read_rate": WRITE_RATE * 4 // 27, "batch": 10, "read_batch": 2}


def limit_nodes(limits, percent):
    for limit in limits:
        limit.set_percent(percent)


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    nodes = cluster.create_nodes()
    for node in nodes:
        node.environment["LUMEN_JAVA_OPTIONS"] = "-Xmx300m -XX:ActiveProcessorCount=1"
    cluster.start_ring(nodes)
    limits = [CpuLimit(cluster, node.process) for node in nodes]
    warm_up = Load(cluster, clients=40, write_rate=40_000, read_rate=6000, batch=10, read_batch=2).start()
    warm_up.measure_seconds(15)
    wrong_count = warm_up.stop(keeps_jvm=True)

    few = Load(cluster, previous_load=warm_up, clients=4, **OPTIONS).start()
    few.measure_seconds(3)
    limit_nodes(limits, NODE_CPU_PERCENT)
    few.measure_seconds(5, "4 clients")
    reference = few.measure_seconds(12, "4 clients")
    limit_nodes(limits, None)
    wrong_count += few.stop(keeps_jvm=True)
    if count_failures(reference) > 0 or reference["write_ok"] < 0.9 * 12 * WRITE_RATE:
        raise HarnessError("4 clients did not get the whole load; the machine is too busy or too slow")

    many = Load(cluster, previous_load=few, clients=CLIENT_COUNT, **OPTIONS)
    limit_nodes(limits, None if is_control else NODE_CPU_PERCENT)
    many.start()
    for _ in range(9):
        many.measure_seconds(5, f"{CLIENT_COUNT} clients")
    counts = many.sum_seconds(20, 45)
    verdicts = [line for node in nodes for line in node.find_log_lines(" is SLOW", " is DOWN", "has the problem")]
    limit_nodes(limits, None)
    wrong_count += many.stop()
    for line in verdicts:
        log_message(line)
    goodput = counts["write_ok"] / (25 * WRITE_RATE)
    unexpected_count = count_failures(counts) - counts["write_OVERLOADED"] - counts["read_OVERLOADED"]
    log_message("expected: from second 20 on, a goodput of 90% or more, and no TIMEOUT or UNAVAILABLE")
    log_message(f"got: goodput {goodput:.0%}, and {unexpected_count} TIMEOUT or UNAVAILABLE; "
                f"4 clients had {reference['write_ok'] / (12 * WRITE_RATE):.0%} and 0")
    return goodput < 0.8 or unexpected_count > 1000 or wrong_count > 0
