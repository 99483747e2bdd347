"""Three client processes that overload three nodes must get equal shares.

3 warm nodes with TLS get 15% of a CPU each (cgroup). Three new JVMs then offer 70,000 writes/s each, and
seconds 10 to 25 are judged. The control leaves out the CPU limit, and shows the first seconds of new clients.
"""

from harness.checks import HarnessError, log_message
from cpu import CpuLimit
from load import Load, count_failures

NODE_CPU_PERCENT = 15
WRITE_RATE = 70_000
MIN_SHARE = 0.8


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    cluster.start_nodes(3, memory_limit="512m")
    warm_up = Load(cluster, clients=3, write_rate=2 * WRITE_RATE, batch=500).start()
    warm_up.measure_seconds(15, "warm-up")
    wrong_count = warm_up.stop()
    loads = [Load(cluster, heap="2g", write_rate=WRITE_RATE, batch=500, blocking=0) for _ in range(3)]
    limits = [CpuLimit(cluster, node.process) for node in cluster.nodes]
    for limit in limits:
        limit.set_percent(None if is_control else NODE_CPU_PERCENT)
    for load in loads:
        load.start()
    loads[-1].measure_seconds(26, "last client")
    for limit in limits:
        limit.set_percent(None)
    saved_counts = [load.sum_seconds(10, 25)["write_ok"] for load in loads]
    wrong_count += sum(load.stop() for load in loads)
    failure_count = sum(count_failures(load.totals) for load in loads)
    if not is_control and failure_count == 0:
        raise HarnessError("the nodes were not overloaded")
    shares = [round(3 * count / sum(saved_counts), 2) for count in saved_counts]
    log_message(f"expected: shares of at least {MIN_SHARE}; got: {shares} of {sum(saved_counts) // 15} writes/s, "
                f"and {failure_count} failures")
    return min(shares) < MIN_SHARE or wrong_count > 0 or (is_control and failure_count > 0)
