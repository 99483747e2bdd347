"""connect must use its whole timeout on a link with high latency.

A TLS seed is behind a proxy with a round trip of 600 ms, as on a satellite link; the control has
50 ms. The proxy does not delay the TCP handshake, so a real link needs one more round trip.
"""

from harness.checks import log_message, require_condition
from harness.java import JavaProgram
from harness.proxy import LatencyProxy

TIMEOUT_MILLIS = 20_000


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    cluster.start_nodes()
    round_trip_seconds = 0.05 if is_control else 0.6
    proxy = LatencyProxy(cluster.nodes[0].host, round_trip_seconds)
    status = cluster.run_command("status", seed=proxy).stdout
    log_message("`lumen status` through the proxy:", status.partition("\n")[0])
    program = JavaProgram("Connect", cluster.credentials)
    program.send_line(f"{cluster.nodes[0].address} {TIMEOUT_MILLIS}")
    require_condition(program.read_value("CONNECT").startswith("succeeded"), "direct connect failed")
    log_message(f"Expected: connect succeeds with a round trip of {round_trip_seconds * 1000:.0f} ms"
                f" and a timeout of {TIMEOUT_MILLIS} ms")
    program.send_line(f"{proxy.address} {TIMEOUT_MILLIS}")
    result = program.read_value("CONNECT")
    log_message("Got: connect", result)
    return not result.startswith("succeeded")
