"""While one rack's uplink is slow, every key has two healthy homes, so no request may fail.

75 small-profile nodes, so that the clients use relays. The packets from rack b to the other racks get
4 Mbit/s; the clients' links and those between racks a and c are unchanged. In the same run, the same
packets are then dropped altogether, which must not cost less. The control leaves out the limit.
Needs about 8 CPUs and 8 GB.
"""

from harness.checks import HarnessError, log_message
from harness.load import Load, count_failures
from harness.network import drop_matching_packets, heal_network, limit_bandwidth, remove_bandwidth_limit

NODE_COUNT = 75
SLOW_RACK, OTHER_RACKS = "127.1.1.0/24", ["127.1.0.0/24", "127.1.2.0/24"]


def reproduce_bug(cluster, is_control):
    cluster.start_nodes(NODE_COUNT, options=["--profile", "small"], memory_limit="128m")
    load = Load(cluster, clients=6, write_rate=12_000, read_rate=1000, batch=500, read_batch=200).start()
    load.wait_until_stable(10)
    if not is_control:
        limit_bandwidth("4mbit", SLOW_RACK, OTHER_RACKS)
    early = load.measure_seconds(12, "no limit" if is_control else "slow uplink")
    late = load.measure_seconds(12, "no limit" if is_control else "slow uplink")
    if not is_control:
        remove_bandwidth_limit()
    load.wait_until_stable(6)
    drop_matching_packets(f"ip saddr {SLOW_RACK} ip daddr {{ {', '.join(OTHER_RACKS)} }}")
    dead = load.measure_seconds(15, "dead uplink")
    heal_network()
    wrong_count = load.stop()
    slow_count, dead_count = count_failures(early + late), count_failures(dead)
    log_message("expected: no failure, because every key has two healthy homes")
    log_message(f"got: {slow_count} failures in {sum(name.startswith('set_') for name in early + late)} "
                f"replica sets with the slow uplink, and {dead_count} with the dead one")
    if dead_count > slow_count:
        raise HarnessError("the reference phase has more failures; the machine is probably too busy")
    return slow_count > 100 + 2 * dead_count or wrong_count > 0
