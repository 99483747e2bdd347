"""A node refuses its only stream with 429, because four closed streams still count as filters.

A viewer closes each feeder's stream after 1 s. In the control, it reopens the same feeder. It depends on timing.
"""

import http.client
import time

from harness.checks import log_message
from harness.release import HTTP_PORT


def reproduce_bug(cluster, is_control):
    node = cluster.start_nodes(memory_limit="64m")[0]
    status_codes = []
    for index in range(10):
        connection = http.client.HTTPConnection(node.host, HTTP_PORT, timeout=30)
        connection.request("GET", f"/v1/meters:watchSilent?seconds=900&match=f{0 if is_control else index:03d}-*")
        with connection.getresponse() as response:
            status_codes.append(response.status)
            time.sleep(1)
            response.read1()
        connection.close()
    log_message(f"status_codes={status_codes}")
    return 429 in status_codes
