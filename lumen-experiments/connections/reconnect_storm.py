#!/usr/bin/env python3
"""Makes many TLS clients reconnect to one node, beside other load. See journal/decisions/handshake-thread.md.

Each client authenticates, and then sends PING every few seconds. After a failure or a timeout of 2 s
it reconnects, with a random backoff of up to 1 s.
"""
import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from local_cluster import Cluster, create_parser, read_cpu_seconds, start_cluster

# Every client times out: the longest interval between its requests, plus its timeout.
PAUSE_SECONDS = 5
MAX_WAIT_SECONDS = 40
BASELINE_SECONDS = 15


def start_clients(cluster: Cluster, client_count: int) -> subprocess.Popen[str]:
    """Runs the clients on the node's own JDK and class path."""
    node = cluster.get_nodes()[0]
    node_command = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")
    command = [node_command[0], "--enable-native-access=ALL-UNNAMED", "-Xmx1g",
               "-cp", node_command[node_command.index("-cp") + 1], Path(__file__).with_name("StormClients.java"),
               str(node["resp_port"]), str(client_count), cluster.get_credentials_directory() / "read.token"]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def wait_for_logins(clients: subprocess.Popen[str], client_count: int) -> int:
    """Waits until every client is authenticated; returns how many are."""
    deadline_seconds = time.time() + MAX_WAIT_SECONDS
    while True:
        print(file=clients.stdin, flush=True)
        login_count = int(clients.stdout.readline())
        if login_count == client_count or time.time() > deadline_seconds:
            return login_count
        time.sleep(0.1)


def inject_fault(cluster: Cluster, fault: str, core: int | None) -> None:
    pid = cluster.get_nodes()[0]["pid"]
    if fault == "pause":
        os.kill(pid, signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        os.kill(pid, signal.SIGCONT)
    else:
        os.kill(pid, signal.SIGKILL)
        cluster.run_cluster_command("start", "--no-wait", core=core)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--connections", type=int, default=10_000)
    parser.add_argument("--fault", choices=("restart", "pause"), default="restart")
    options = parser.parse_args()
    with start_cluster(options) as cluster, contextlib.ExitStack() as cleanup:
        clients = start_clients(cluster, options.connections)
        cleanup.callback(clients.kill)
        print("connected at first:", wait_for_logins(clients, options.connections))
        bench = cluster.start_bench("--write-rate=27000", f"--duration={BASELINE_SECONDS + 20}")
        time.sleep(BASELINE_SECONDS)
        fault_seconds = time.time()
        inject_fault(cluster, options.fault, 0 if options.one_core else None)
        listening_seconds = time.time()
        login_count = wait_for_logins(clients, options.connections)
        print(f"node back after {listening_seconds - fault_seconds:.1f} s,",
              f"{login_count} clients after {time.time() - fault_seconds:.1f} s;",
              "CPU seconds of the handshake thread:",
              read_cpu_seconds(cluster.get_nodes()[0]["pid"], "lumen-handshake"),
              f"load average: {os.getloadavg()[0]:.0f}")
        report = json.loads(bench.communicate()[0])
    print("errors of the other load:", report["error_count"])
    print("its write p99 in ms, for each second from 5 s before the fault:",
          *(round(row["write_p99_ms"]) for row in report["timeline"] if row["unix_second"] >= int(fault_seconds) - 5))


if __name__ == "__main__":
    main()
