"""A node that reaches no peer fails every request, but /health/ready stays 200."""

import time
from collections import Counter

from harness.checks import log_message
from harness.network import isolate_node

OBSERVATION_SECONDS = 60


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    isolated, *peers = cluster.nodes
    isolated.put_over_http("meter", 1)
    if not is_control:
        isolate_node(isolated)
    time.sleep(OBSERVATION_SECONDS)
    samples = Counter()
    for sequence in range(2, 7):
        samples[(isolated.send_request("GET", "/health/ready")[0],
                 isolated.put_over_http("meter", sequence),
                 isolated.send_request("GET", "/v1/meters/meter")[0])] += 1
        time.sleep(1)
    metrics = isolated.send_request("GET", "/metrics")[1].splitlines()
    log_message("Own metrics:", [line for line in metrics
                                 if line.startswith(("lumen_ready", "lumen_voting", "lumen_partitions"))
                                 or (line.startswith("lumen_problems") and not line.endswith((" 0", " 0.0")))])
    log_message("State at a peer:", [node["state"] for node in peers[0].get_status()["nodes"]
                                     if node["name"] == isolated.name])
    log_message(f"Expected: {OBSERVATION_SECONDS} s after the cut, /health/ready is 503, or requests succeed.")
    log_message("Got: counts of the HTTP statuses (ready, PUT, GET):", dict(samples))
    return all(ready == 200 and put != 200 for ready, put, _ in samples)
