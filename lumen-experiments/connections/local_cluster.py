"""A new local cluster with TLS, shared by the experiments of this directory."""
import argparse
import contextlib
import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any


@dataclass
class Cluster:
    launcher: str
    directory: Path

    def get_credentials_directory(self) -> Path:
        return self.directory / "credentials"

    def get_nodes(self) -> list[dict[str, Any]]:
        return json.loads((self.directory / "cluster/cluster.json").read_text())["nodes"]

    def run_cluster_command(self, *arguments: str, core: int | None = None) -> None:
        pinning = [] if core is None else ["taskset", "--cpu-list", str(core)]
        command = [*pinning, self.launcher, "cluster", *arguments, f"--directory={self.directory}/cluster"]
        subprocess.run(command, check=True, capture_output=True)

    def get_connection_arguments(self) -> list[str]:
        return [f"--seed=127.0.0.1:{self.get_nodes()[0]['peer_port']}",
                f"--credentials={self.get_credentials_directory()}"]

    def recreate_pinned(self) -> None:
        """Replaces the nodes with empty ones on one core each; `--only` needs an existing directory."""
        self.run_cluster_command("stop")
        for index, node in enumerate(self.get_nodes()):
            shutil.rmtree(node["data_directory"])
            self.run_cluster_command("start", f"--only={node['name']}", "--no-wait", core=index)
        command = [self.launcher, "init", "--nodes=3", *self.get_connection_arguments()]
        subprocess.run(command, check=True, capture_output=True)
        self.run_cluster_command("start")

    def start_bench(self, *arguments: str) -> subprocess.Popen[bytes]:
        """Starts load. Its standard output is the JSON report."""
        command = [self.launcher, "bench", "--json", "--timeline", *arguments, *self.get_connection_arguments()]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--launcher", default=str(Path(__file__).parents[2] / "bin/lumen"))
    parser.add_argument("--port", type=int, default=17400)
    parser.add_argument("--one-core", action="store_true", help="pin each node to a core of its own")
    return parser


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace, node_count: int = 3) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(options.launcher, Path(directory))
        credentials = cluster.get_credentials_directory()
        subprocess.run([options.launcher, "credentials", "create", f"--directory={credentials}"],
                       check=True, capture_output=True)
        try:
            cluster.run_cluster_command(
                "start", f"--nodes={node_count}", f"--port={options.port}", f"--credentials={credentials}")
            if options.one_core:
                cluster.recreate_pinned()
            yield cluster
        finally:
            cluster.run_cluster_command("stop")


def read_cpu_seconds(pid: int, thread_prefix: str) -> float:
    """Returns the CPU time of the process's live threads whose name has this prefix."""
    tick_count = 0
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            name, _, fields = path.read_text().partition("(")[2].rpartition(")")
            if name.startswith(thread_prefix):
                tick_count += sum(map(int, fields.split()[11:13]))
    return tick_count / os.sysconf("SC_CLK_TCK")
