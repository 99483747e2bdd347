"""connect must succeed while the first seed is silent and other seeds are up.

The control has the same faults, but lists a running seed first.
"""

from harness.checks import log_message, require_condition
from harness.java import JavaProgram
from harness.network import drop_matching_packets
from harness.release import PEER_PORT


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    addresses = [node.address for node in cluster.nodes]
    seeds = ",".join(reversed(addresses) if is_control else addresses)
    program = JavaProgram("Connect")

    def try_connect(description, timeout_millis):
        program.send_line(f"{seeds} {timeout_millis}")
        result = program.read_value("CONNECT")
        log_message(f"{description}, timeout {timeout_millis} ms: {result}")
        return result.startswith("succeeded")

    require_condition(try_connect("No fault", 5000), "connect fails with no fault")
    log_message("Expected: every connect succeeds, because 2 of the 3 seeds answer within milliseconds")
    cluster.nodes[0].pause()
    results = [try_connect("node-0 paused", millis) for millis in (1000, 1000, 1500, 5000)]
    drop_matching_packets(f"ip daddr {cluster.nodes[0].host} tcp dport {PEER_PORT}")
    results += [try_connect("node-0 drops packets", millis) for millis in (1000, 1000, 5000)]
    log_message(f"Got: {results.count(False)} of {len(results)} calls of connect failed")
    return not all(results)
