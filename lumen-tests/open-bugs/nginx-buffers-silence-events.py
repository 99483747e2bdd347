"""An event stream lacks the header without which nginx, by default, buffers its events. There is no control."""

import http.client

from harness.checks import require_condition
from harness.release import HTTP_PORT


def reproduce_bug(cluster, _):
    connection = http.client.HTTPConnection(cluster.start_nodes(memory_limit="64m")[0].host, HTTP_PORT, timeout=30)
    connection.request("GET", "/v1/meters:watchSilent?seconds=900")
    response = connection.getresponse()
    require_condition(response.status == 200, f"status={response.status}")
    return response.getheader("X-Accel-Buffering") != "no"
