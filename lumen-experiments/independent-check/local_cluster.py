"""Node processes on separate loopback addresses, with their disks and packet filter."""

import os
import secrets
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from clients import Endpoint, HttpClient

PORT = 7400
RECOVERY_TIMEOUT_SECONDS = 120
STATUS_THREAD_COUNT = 8


def wait_until(condition: Callable[[], bool], description: str, timeout: float = RECOVERY_TIMEOUT_SECONDS) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} in {timeout} s")
        time.sleep(0.05)


def get_endpoint(index: int) -> Endpoint:
    return Endpoint(f"127.1.0.{index + 1}", PORT, Path(os.environ["LUMEN_CREDENTIALS"]))


def get_status(index: int) -> dict[str, Any]:
    with closing(HttpClient(get_endpoint(index))) as client:
        return client.request_json("/v1/status")


def get_node_status(observer_index: int, index: int) -> dict[str, Any]:
    nodes = get_status(observer_index)["nodes"]
    return next(node for node in nodes if node["name"] == f"node-{index}")


def is_full(node: dict[str, Any]) -> bool:
    return any(p["code"] in ("DISK_FULL", "MEMORY_FULL") for p in node["problems"])


def get_health_status(index: int) -> int | None:
    try:
        with closing(HttpClient(get_endpoint(index), 2)) as client:
            return client.send_request("GET", "/health/ready")[0]
    except OSError:
        return None


def is_ready(index: int) -> bool:
    """A full node is never ready, so it counts once it votes."""
    health_status = get_health_status(index)
    if health_status != 503:
        return health_status == 200
    status = get_status(index)
    nodes = [node for node in status["nodes"] if node["name"] == status["name"]]
    return status["voting"] and any(map(is_full, nodes))


def read_worker_cpu_seconds(pid: int) -> float:
    """Returns the CPU time of the threads that a node uses only while it is saturated."""
    nanoseconds = 0
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with suppress(OSError):
            if (task / "comm").read_text().startswith("lumen-worker"):
                nanoseconds += int((task / "schedstat").read_text().split()[0])
    return nanoseconds / 1e9


def format_addresses(indexes: Iterable[int]) -> str:
    return "{" + ",".join(get_endpoint(index).host for index in indexes) + "}"


def add_filter_rule(hook: str, rule: str) -> None:
    chain = f"chain {hook} {{ type filter hook {hook} priority 0; {rule}; }}"
    script = f"table ip faults {{ {chain}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class LocalCluster:
    """Node `index` is in rack `index % 3`. Requires a private network namespace."""

    def __init__(self, installation: Path, directory: Path, node_count: int, small_rack_count: int) -> None:
        if len(subprocess.check_output(["ip", "-o", "link", "show", "up"])) > 0:
            raise RuntimeError("a network link is up; run this under `unshare --net`")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.installation = installation
        self.launcher = installation / "bin/lumen"
        self.directory = directory
        self.members = list(range(node_count))
        self.small_rack_count = small_rack_count
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.node_variables: dict[str, str] = {}
        self.worker_cpu_seconds = 0.0
        credentials = str(directory / "credentials")
        command = [self.launcher, "credentials", "create", "--directory", credentials]
        subprocess.run(command, check=True, capture_output=True)
        os.environ["LUMEN_CREDENTIALS"] = credentials
        token_path = Path(credentials, "write.token")
        java_token = secrets.token_hex(32)  # Its rotation affects no other client.
        token_path.write_text(f"{token_path.read_text().strip()}\n{java_token}\n")

    def mount_volumes(self) -> None:
        """Gives each node a tmpfs that can be filled, and preloads slow-disk.c."""
        for volume in map(self.get_volume, self.members):
            volume.mkdir()
            command = ["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", volume]
            subprocess.run(command, check=True)
        source = Path(__file__).parent / "../overload/slow-disk.c"
        library = self.directory / "slow-disk.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        self.node_variables["LD_PRELOAD"] = str(library)

    def limit_disks(self, indexes: list[int], megabytes_per_second: float) -> None:
        """A rate of 0 removes the limit."""
        for path in map(self.get_data_directory, indexes):
            path.with_suffix(".disk").write_text(str(megabytes_per_second))

    def fill_volumes(self) -> None:
        for volume in map(self.get_volume, self.members):
            if not volume.is_mount():
                raise RuntimeError(f"volume={volume} is not mounted; use --volumes")
            with (volume / "filler").open("wb", 0) as file, suppress(OSError):
                while True:
                    file.write(bytes(1 << 20))

    def get_volume(self, index: int) -> Path:
        return self.directory / f"volume-{index}"

    def get_rack(self, rack_index: int) -> list[int]:
        return [index for index in self.members if index % 3 == rack_index % 3]

    def get_data_directory(self, index: int) -> Path:
        return self.get_volume(index) / "data"

    def get_snapshot_directory(self, index: int) -> Path:
        return self.directory / f"snapshot-{index}"

    def format_seeds(self) -> str:
        return ",".join(f"{get_endpoint(index).host}:{PORT}" for index in self.members)

    def try_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [self.launcher, *arguments, f"--seed={self.format_seeds()}"]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def run_command(self, *arguments: str) -> str:
        result = self.try_command(*arguments)
        if result.returncode != 0:
            raise RuntimeError(f"lumen {arguments}: {result.stdout}{result.stderr}")
        return result.stdout

    def start_nodes(self, indexes: Iterable[int]) -> None:
        for index in indexes:
            command = [
                self.launcher,
                "node",
                f"--name=node-{index}",
                f"--rack=rack-{index % 3}",
                f"--data-directory={self.get_data_directory(index)}",
                f"--host={get_endpoint(index).host}",
                f"--seeds={self.format_seeds()}",
            ]
            if index % 3 < self.small_rack_count:
                command.append("--profile=small")
            with (self.directory / f"node-{index}.log").open("a") as log:
                self.processes[index] = subprocess.Popen(
                    command, stdout=log, stderr=log, env=os.environ | self.node_variables
                )

    def initialize_ring(self) -> None:
        self.start_nodes(self.members)
        wait_until(lambda: set(map(get_health_status, self.members)) == {503}, "start")
        self.run_command("init", f"--nodes={len(self.members)}")
        wait_until(self.is_stable, "stable ring")

    def signal_nodes(self, indexes: Iterable[int], number: signal.Signals) -> None:
        """Returns when the processes have exited or stopped, if `number` does that."""
        processes = [self.processes[index] for index in indexes]
        if number in (signal.SIGKILL, signal.SIGTERM):
            self.worker_cpu_seconds += sum(read_worker_cpu_seconds(p.pid) for p in processes if p.poll() is None)
        for process in processes:
            process.send_signal(number)
        if number == signal.SIGSTOP:
            time.sleep(0.3)
        elif number != signal.SIGCONT:
            for process in processes:
                process.wait(RECOVERY_TIMEOUT_SECONDS)

    def is_stable(self) -> bool:
        """Returns whether all members are ready, and agree on a ring of themselves."""
        expected = sorted(f"node-{index}" for index in self.members)
        for index in self.members:
            if (exit_code := self.processes[index].poll()) is not None:
                raise RuntimeError(f"node-{index} exited with exit_code={exit_code}")

        def has_expected_ring(index: int) -> bool:
            status = get_status(index)
            names = sorted(n["name"] for n in status["nodes"] if n["voting"])
            return status["ring_kind"] == "STABLE" and names == expected

        with ThreadPoolExecutor(STATUS_THREAD_COUNT) as executor:
            return all(executor.map(is_ready, self.members)) and all(executor.map(has_expected_ring, self.members))

    def drop_packets(self, sources: list[int], destinations: list[int], percent: int = 100) -> None:
        """Drops on input, so that the sender's system call succeeds."""
        rule = (
            f"ip saddr {format_addresses(sources)} "
            f"ip daddr {format_addresses(destinations)} "
            f"numgen random mod 100 <= {percent - 1} drop"
        )
        add_filter_rule("input", rule)

    def drop_client_packets(self, group_id: int, destinations: list[int]) -> None:
        """Drops what the process with `group_id` sends to `destinations`."""
        addresses = format_addresses(destinations)
        add_filter_rule("output", f"meta skgid {group_id} meta mark set {group_id}")
        add_filter_rule("input", f"meta mark {group_id} ip daddr {addresses} drop")

    def isolate_nodes(self, indexes: list[int]) -> None:
        """Clients still reach both sides."""
        others = [index for index in self.members if index not in indexes]
        self.drop_packets(indexes, others)
        self.drop_packets(others, indexes)

    def heal_network(self) -> None:
        subprocess.run(["nft", "delete", "table", "ip", "faults"], check=True)

    def take_snapshots(self, indexes: list[int]) -> None:
        self.signal_nodes(indexes, signal.SIGSTOP)
        for index in indexes:
            source = self.get_data_directory(index)
            shutil.copytree(source, self.get_snapshot_directory(index))
        self.signal_nodes(indexes, signal.SIGCONT)

    def erase_disk(self, index: int) -> None:
        shutil.rmtree(self.get_data_directory(index))

    def restore_copy(self, index: int) -> None:
        self.erase_disk(index)
        self.get_snapshot_directory(index).rename(self.get_data_directory(index))

    def restore_in_place(self, index: int) -> None:
        """Keeps the inodes and birth times, like a block-level rollback."""
        snapshot, target = (self.get_snapshot_directory(index), self.get_data_directory(index))
        for path in target.iterdir():
            if not (snapshot / path.name).exists():
                path.unlink()
        for path in snapshot.iterdir():
            shutil.copyfile(path, target / path.name)
        shutil.rmtree(snapshot)

    def corrupt_disk(self, index: int) -> None:
        """Inverts one byte in every MiB of every segment."""
        for path in self.get_data_directory(index).glob("segment-*.log"):
            with path.open("r+b") as file:
                for offset in range(60, path.stat().st_size, 1 << 20):
                    file.seek(offset)
                    inverted = bytes([file.read(1)[0] ^ 0xFF])
                    file.seek(offset)
                    file.write(inverted)
