"""On a link of limited bandwidth, a mirror discards its replies as late, and its lag grows without bound.

The writes need a third of the link. The mirror is stopped for 20 s, except in the control. It depends on timing.
"""

import subprocess
import time

from harness.checks import log_message, require_condition
from harness.faults import limit_bandwidth
from harness.mirror import Mirror


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    mirror = Mirror(cluster, "256m", {"LUMEN_JAVA_OPTIONS": "-Xmx1g"})
    limit_bandwidth("match ip src 127.1.0.0/16 match ip dst 127.0.0.1/32", 100)
    load = cluster.start_command("bench", "--meters", 250_000, "--write-rate", 12_000, "--read-rate", 0,
                                 "--batch-delay", "20ms", "--duration", 200, stdout=subprocess.DEVNULL,
                                 stderr=subprocess.DEVNULL)
    time.sleep(30)
    require_condition(mirror.get_lag_seconds() < 10, "the mirror does not keep up before the trigger")
    if not is_control:
        mirror.process.kill()
        time.sleep(20)
        mirror.start_process()
    time.sleep(60)
    require_condition(load.poll() is None, "bench has exited")
    lag_seconds = mirror.get_lag_seconds()
    log_message(f"lag_seconds={lag_seconds}")
    return lag_seconds > 30
