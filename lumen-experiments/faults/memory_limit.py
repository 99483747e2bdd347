"""Runs three TLS nodes, each in a memory cgroup of its own, under bursts, pauses and slow readers.

Usage: memory_limit.py LIMIT_MIB [--lumen PATH] [--phases NAME ...]

Needs root and the cgroup v1 memory controller. The cgroups are children of the caller's, and are
removed at the end. The table is filled first. Prints each phase's peak memory, and exits with 1 if
a node has died, or has reached the limit together with its socket buffers, as cgroup v2 counts.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
from collections.abc import Callable, Coroutine
from pathlib import Path

HOST = "127.0.0.1"
CLUSTER_SIZE = 3
PORTS_PER_NODE = 3
LARGE_VALUE = "v" * 65_000
LARGE_KEYS = [f"large-{index}" for index in range(100)]
Load = Coroutine[None, None, None]


def find_free_ports(count: int) -> int:
    for _ in range(100):
        first_port = random.randrange(12_000, 19_000)
        with contextlib.suppress(OSError):
            for port in range(first_port, first_port + count):
                socket.create_server((HOST, port)).close()
            return first_port
    raise OSError(f"no {count} consecutive ports are free")


def encode_resp(*words: str) -> bytes:
    return (f"*{len(words)}\r\n" + "".join(f"${len(it)}\r\n{it}\r\n" for it in words)).encode()


class Cluster:
    def __init__(self, lumen: str, limit_mib: int, cleanup: contextlib.ExitStack) -> None:
        self.lumen = lumen
        self.limit_mib = limit_mib
        self.directory = Path(tempfile.mkdtemp(prefix="lumen-memory-"))
        self.port = find_free_ports(CLUSTER_SIZE * PORTS_PER_NODE)
        credentials = self.directory / "credentials"
        self.run_command("credentials", "create", "--directory", str(credentials))
        self.token = (credentials / "admin.token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=credentials / "ca.crt")
        self.client_options = [f"--seed={HOST}:{self.port}", f"--credentials={credentials}"]
        self.counts: collections.Counter[str] = collections.Counter()
        own_cgroup = Path("/proc/self/cgroup").read_text().split(":memory:")[1].split()[0]
        self.cgroups: list[Path] = []
        self.nodes: list[subprocess.Popen[bytes]] = []
        for index in range(CLUSTER_SIZE):
            cgroup = Path(f"/sys/fs/cgroup/memory{own_cgroup}/{self.directory.name}-{index}")
            cgroup.mkdir()
            cleanup.callback(cgroup.rmdir)
            (cgroup / "memory.limit_in_bytes").write_text(f"{limit_mib}M")
            # Version 1 counts socket buffers separately, and only once they have a limit.
            (cgroup / "memory.kmem.tcp.limit_in_bytes").write_text(f"{limit_mib}M")
            data_directory = self.directory / f"node-{index}"
            cleanup.callback(shutil.rmtree, data_directory, ignore_errors=True)
            node = subprocess.Popen(
                ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', str(cgroup), lumen]
                + ["node", f"--name=node-{index}", f"--rack=rack-{index}"]
                + [f"--data-directory={data_directory}", f"--credentials={credentials}"]
                + [f"--port={self.port + PORTS_PER_NODE * index}", f"--seeds={HOST}:{self.port}"],
                stderr=cleanup.enter_context((self.directory / f"node-{index}.log").open("w")),
            )
            cleanup.callback(node.wait)
            cleanup.callback(node.kill)
            self.cgroups.append(cgroup)
            self.nodes.append(node)
        self.run_command("init", f"--nodes={CLUSTER_SIZE}", *self.client_options)

    def run_command(self, *arguments: str) -> None:
        subprocess.run([self.lumen, *arguments], check=True, capture_output=True)

    def encode_http(self, operation: str, body: object) -> bytes:
        text = json.dumps(body)
        return (
            f"POST /v1/meters:{operation} HTTP/1.1\r\nAuthorization: Bearer {self.token}\r\n"
            f"Connection: close\r\nContent-Length: {len(text)}\r\n\r\n{text}"
        ).encode()

    async def send_request(self, request: bytes, is_reading: bool) -> None:
        """Sends on a new connection to node 0, and reads until it closes, or never reads."""
        is_http = request.startswith(b"POST")
        writer = None
        try:
            reader, writer = await asyncio.open_connection(
                HOST, self.port + (2 if is_http else 1), ssl=self.tls
            )
            writer.write(b"" if is_http else encode_resp("AUTH", self.token))
            for offset in range(0, len(request), 1 << 18):
                writer.write(request[offset:offset + (1 << 18)])
                await writer.drain()
            if not is_reading:
                await asyncio.sleep(8)
                return
            writer.write(b"" if is_http else encode_resp("QUIT"))
            result = "answered"
            while reply := await reader.read(1 << 20):
                if any(word in reply for word in (b"OVERLOADED", b"TIMEOUT", b"UNAVAILABLE")):
                    result = "failed"
            self.counts[result] += 1
        except OSError:
            self.counts["disconnected"] += is_reading
            await asyncio.sleep(1)
        finally:
            if writer:
                writer.transport.abort()

    async def repeat_request(self, count: int, request: bytes, is_reading: bool = True) -> None:
        async def run_client() -> None:
            while True:
                await self.send_request(request, is_reading)

        await asyncio.gather(*(run_client() for _ in range(count)))

    async def run_bench(self, options: str, is_paused: bool = False) -> None:
        process = await asyncio.create_subprocess_exec(
            *[self.lumen, "bench", *self.client_options, "--duration=300", *options.split()],
            stdout=subprocess.DEVNULL,
            stderr=(self.directory / "bench.log").open("a"),
        )
        try:
            await (pause_repeatedly([process.send_signal]) if is_paused else process.wait())
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()

    def measure_memory(self) -> tuple[int, int]:
        """Returns the highest anonymous memory of a node, alone and with its sockets, in MiB."""
        samples = []
        for cgroup in self.cgroups:
            lines = (cgroup / "memory.stat").read_text().splitlines()
            rss_bytes = int(dict(map(str.split, lines))["rss"])
            socket_bytes = int((cgroup / "memory.kmem.tcp.usage_in_bytes").read_text())
            samples.append((rss_bytes >> 20, (rss_bytes + socket_bytes) >> 20))
        return max(it[0] for it in samples), max(it[1] for it in samples)


async def pause_repeatedly(signal_senders: list[Callable[[int], None]]) -> None:
    with contextlib.suppress(ProcessLookupError):
        while True:
            for send_signal in signal_senders:
                await asyncio.sleep(4)
                send_signal(signal.SIGSTOP)
                try:
                    await asyncio.sleep(2)
                finally:
                    send_signal(signal.SIGCONT)


def create_phases(cluster: Cluster) -> dict[str, Callable[[], list[Load]]]:
    keys = (LARGE_KEYS * 3)[:250]
    resp_write = encode_resp("METER.MPUT", *(it for key in keys for it in (key, "1", LARGE_VALUE)))
    records = [{"key": key, "sequence": 1, "value": LARGE_VALUE} for key in keys]
    writes = [resp_write, cluster.encode_http("batchPut", {"records": records})]
    reads = [
        b"".join(encode_resp("GET", key) for key in keys),
        encode_resp("METER.MGET", *LARGE_KEYS),
        cluster.encode_http("batchGet", {"keys": LARGE_KEYS}),
    ]
    saturation = "--meters=4000000 --write-rate=0"
    large_reads = "--meters=200 --value-size=60000 --write-rate=200 --read-rate=20000"
    phases: dict[str, Callable[[], list[Load]]] = {
        "uploads": lambda: [cluster.repeat_request(20, request) for request in writes],
        "java-readers": lambda: [cluster.run_bench(large_reads, is_paused=True)],
        "fill": lambda: [cluster.run_bench(saturation)],
        "pauses": lambda: [
            cluster.run_bench(saturation + " --protocol=resp_seed"),
            pause_repeatedly([node.send_signal for node in reversed(cluster.nodes)]),
        ],
        "read-burst": lambda: [cluster.repeat_request(20, request) for request in reads],
        "slow-readers": lambda: [cluster.repeat_request(40, it, is_reading=False) for it in reads],
        "connections": lambda: [
            cluster.repeat_request(1000, resp_write[:60_000], is_reading=False),
            cluster.repeat_request(1000, encode_resp("METER.PUT", keys[0], "1", LARGE_VALUE) * 4),
        ],
    }
    parts = list(phases.values())
    phases["mixed"] = lambda: [load for part in parts[:-1] for load in part()]
    phases["all"] = lambda: [load for part in parts for load in part()]
    return phases


async def run_phases(cluster: Cluster, names: list[str] | None, seconds: int) -> bool:
    phases = create_phases(cluster)
    for name in names or phases:
        cluster.counts.clear()
        tasks = [asyncio.create_task(load) for load in phases[name]()]
        samples = []
        deadline = asyncio.get_running_loop().time() + seconds
        while asyncio.get_running_loop().time() < deadline:
            await asyncio.sleep(0.05)
            samples.append(cluster.measure_memory())
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        rss_mib, total_mib = map(max, zip(*samples))
        exit_codes = [node.poll() for node in cluster.nodes]
        print(f"{name}: {rss_mib=}, {total_mib=}, {exit_codes=}", dict(cluster.counts), flush=True)
        if exit_codes != [None] * CLUSTER_SIZE or total_mib >= cluster.limit_mib:
            return False
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("limit_mib", type=int)
    parser.add_argument("--lumen", default=str(Path(__file__).resolve().parents[2] / "bin/lumen"))
    parser.add_argument("--phases", nargs="+")
    parser.add_argument("--seconds", type=int, default=20, help="the duration of each phase")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        cluster = Cluster(arguments.lumen, arguments.limit_mib, cleanup)
        print("The logs are in", cluster.directory, flush=True)
        return 0 if asyncio.run(run_phases(cluster, arguments.phases, arguments.seconds)) else 1


if __name__ == "__main__":
    sys.exit(main())
