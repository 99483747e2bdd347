"""One node process: its life cycle, its files, and its HTTP port."""

import http.client
import json
import shutil
import signal

from harness.checks import log_message
from harness.release import HTTP_PORT, PEER_PORT, start_lumen


def parse_metrics(text):
    """Returns each sample by its name and labels."""
    samples = (line.rsplit(" ", 1) for line in text.splitlines() if line and not line.startswith("#"))
    return {name: float(value) for name, value in samples}


class Node:
    """The attributes take effect at the next start."""

    def __init__(self, cluster, name, rack, host, seeds):
        self.cluster = cluster
        self.name = name
        self.rack = rack
        self.host = host
        self.seeds = seeds
        self.data_directory = cluster.directory / f"{name}-{host}"
        self.log_path = cluster.directory / f"{name}-{host}.log"
        self.memory_limit = cluster.memory_limit
        self.options = list(cluster.node_options)
        self.environment = dict(cluster.node_environment)
        self.warm_up = "0"
        self.process = None
        self.credentials = cluster.credentials and shutil.copytree(
            cluster.credentials, cluster.directory / f"{name}-{host}-credentials",
            ignore=shutil.ignore_patterns("ca.key"))

    @property
    def address(self):
        return f"{self.host}:{PEER_PORT}"

    def start(self):
        credentials_options = ["--credentials", self.credentials] if self.credentials else []
        with open(self.log_path, "ab") as log_file:
            self.process = start_lumen(
                "node", "--name", self.name, "--rack", self.rack, "--host", self.host,
                "--data-directory", self.data_directory, "--seeds", ",".join(self.seeds),
                "--warm-up", self.warm_up, "--memory-limit", self.memory_limit, *credentials_options, *self.options,
                environment=self.environment, stdout=log_file, stderr=log_file)
        return self

    def stop(self, signal_number=signal.SIGTERM):
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait(120)

    def kill(self):
        self.stop(signal.SIGKILL)

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def read_log(self):
        return self.log_path.read_text(errors="replace") if self.log_path.exists() else ""

    def find_log_lines(self, *fragments):
        return [line for line in self.read_log().splitlines() if any(fragment in line for fragment in fragments)]

    def print_errors(self, line_count=2):
        for line in self.find_log_lines("ERROR", "OutOfMemoryError", "lumen node:", "Cannot ")[-line_count:]:
            log_message(f"  {self.name} log: {line[:420]}")

    def send_request(self, method, path):
        """Returns the HTTP status and body. The status is 0 after a connection error."""
        headers = {}
        options = {"timeout": 15, "source_address": ("127.0.0.1", 0)}
        if self.cluster.tls_context:
            headers["Authorization"] = "Bearer " + self.cluster.token
            connection = http.client.HTTPSConnection(self.host, HTTP_PORT, context=self.cluster.tls_context, **options)
        else:
            connection = http.client.HTTPConnection(self.host, HTTP_PORT, **options)
        try:
            connection.request(method, path, headers=headers)
            response = connection.getresponse()
            return response.status, response.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def fetch_json(self, path):
        """Returns an empty dictionary unless the HTTP status is 200."""
        status, body = self.send_request("GET", path)
        return json.loads(body) if status == 200 else {}

    def get_metric(self, name):
        return parse_metrics(self.send_request("GET", "/metrics")[1])[name]

    def read_audit_entries(self):
        return [json.loads(line) for line in (self.data_directory / "audit.log").read_text().splitlines()]

    def get_status(self):
        return self.fetch_json("/v1/status")

    def is_ready(self):
        return self.send_request("GET", "/health/ready")[0] == 200
