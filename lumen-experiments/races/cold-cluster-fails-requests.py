"""New nodes must serve from the first second a load that they serve later with the same CPU.

9 new small-profile nodes with TLS get 5% of a CPU each (cgroup), as when 600 share 30 cores. The failures
up to the first 3 s without any are judged. The control leaves out the CPU limit.
"""

from harness.checks import log_message
from cpu import CpuLimit
from load import Load, count_failures

NODE_CPU_PERCENT = 5


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    cluster.start_nodes(9, options=["--profile", "small"], memory_limit="128m")
    load = Load(cluster, clients=8, write_rate=1000, read_rate=160, batch=50, keys=10_000)
    limits = [CpuLimit(cluster, node.process) for node in cluster.nodes]
    for limit in limits:
        limit.set_percent(None if is_control else NODE_CPU_PERCENT)
    load.start().measure_seconds(8, "cold nodes")
    load.wait_until_stable(3)
    failure_count = count_failures(load.sum_seconds(0, len(load.counts_by_second)))
    for limit in limits:
        limit.set_percent(None)
    wrong_count = load.stop()
    log_message(f"expected: no failure; got: {failure_count}")
    return failure_count > 0 or wrong_count > 0
