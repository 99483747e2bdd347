"""reset must end by its deadline of 5 s.

All nodes are paused at the call. One resumes after 4.5 s, and the others after 6.3 s. The control
calls delete(key), which also reads and then writes, under the same pauses.
"""

import time

from harness.checks import log_message, require_condition
from harness.java import JavaProgram

MAX_DURATION_MILLIS = 5500


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    method = "delete" if is_control else "reset"
    program = JavaProgram("TimedCall", cluster.nodes[0].address, method)
    require_condition(program.read_value("READY") == "SAVED", "the first write was not saved")
    for node in cluster.nodes:
        node.pause()
    program.send_line()
    program.read_value("STARTED")
    time.sleep(4.5)
    cluster.nodes[0].resume()
    time.sleep(1.8)
    for node in cluster.nodes[1:]:
        node.resume()
    duration_millis, result = program.read_value("ENDED").split()
    log_message(f"Expected: {method} ends within its timeout of 5000 ms")
    log_message(f"Got: {result} after {duration_millis} ms")
    return int(duration_millis) > MAX_DURATION_MILLIS
