"""A second cluster, and the `lumen mirror` that writes to it."""

import math
import time
import urllib.request

from harness.checks import require_condition, wait_until
from harness.cluster import Cluster
from harness.node import parse_metrics
from harness.release import start_lumen

METRICS_PORT = 7499


class Mirror:
    """Starts a target cluster of three nodes. The constructor returns after the mirror's first complete round."""

    def __init__(self, source, target_memory_limit, environment=None):
        self.source = source
        self.target = Cluster(source.directory, subnet=2)
        self.target.start_nodes(memory_limit=target_memory_limit)
        self.environment = environment
        self.start_process()
        start_time = time.monotonic()
        wait_until(lambda: time.monotonic() - self.get_lag_seconds() > start_time, "a complete round of the mirror")

    def start_process(self):
        with open("mirror.log", "ab") as log_file:
            self.process = start_lumen(
                "mirror", "--from", ",".join(self.source.seeds), "--to", ",".join(self.target.seeds),
                "--cursor-file", "mirror.cursor", "--metrics-port", METRICS_PORT,
                environment=self.environment, stdout=log_file, stderr=log_file)

    def get_lag_seconds(self):
        """Returns infinity while the mirror does not listen."""
        require_condition(self.process.poll() is None, f"the mirror has exited: exit_code={self.process.poll()}")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://127.0.0.1:{METRICS_PORT}/metrics", timeout=5) as response:
                return parse_metrics(response.read().decode()).get("lumen_mirror_lag_seconds", math.inf)
        except OSError:
            return math.inf
