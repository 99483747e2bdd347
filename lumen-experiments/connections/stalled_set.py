#!/usr/bin/env python3
"""Times RESP batches of a healthy replica set while other connections wait for a stalled one.

Two homes of one set of six nodes are paused. See journal/decisions/gateway-isolation.md.
"""
import asyncio
import itertools
import os
import re
import signal
import ssl
import statistics
import time
from collections.abc import Awaitable, Callable

from local_cluster import Cluster, create_parser, start_cluster

STALLED_CONNECTION_COUNT = 100
BATCH_SIZE = 100
DURATION_SECONDS = 12
INTERVAL_SECONDS = 0.05


async def connect(cluster: Cluster) -> Callable[[str], Awaitable[str]]:
    """Returns a function that runs an inline command on node 0."""
    credentials = cluster.get_credentials_directory()
    reader, writer = await asyncio.open_connection(
        "127.0.0.1", cluster.get_nodes()[0]["resp_port"], ssl=ssl.create_default_context(cafile=credentials / "ca.crt"))

    async def run_command(command: str) -> str:
        writer.write(f"{command}\r\nPING\r\n".encode())
        return (await reader.readuntil(b"+PONG\r\n")).decode()

    await run_command("AUTH " + (credentials / "admin.token").read_text().strip())
    return run_command


def create_commands(tag: int) -> list[str]:
    keys = [f"{{{tag}}}{index}" for index in range(BATCH_SIZE)]
    return ["METER.MPUT " + " ".join(f"{key} 1 {'v' * 200}" for key in keys), "METER.MGET " + " ".join(keys)]


async def repeat_command(cluster: Cluster, command: str) -> None:
    run_command = await connect(cluster)
    while True:
        await run_command(command)
        await asyncio.sleep(10 * INTERVAL_SECONDS)


async def measure_latency(cluster: Cluster) -> None:
    run_command = await connect(cluster)
    homes_by_tag = [re.findall(r"node-(\d)", await run_command(f"METER.LOCATE {tag}")) for tag in range(20)]
    healthy_tag = next(tag for tag, homes in enumerate(homes_by_tag) if "0" in homes)
    stalled_tag = next(tag for tag, homes in enumerate(homes_by_tag) if "0" not in homes)
    for command in 50 * (create_commands(healthy_tag) + create_commands(stalled_tag)):
        await run_command(command)
    for home in homes_by_tag[stalled_tag][:2]:
        os.kill(cluster.get_nodes()[int(home)]["pid"], signal.SIGSTOP)
    stalled_commands = create_commands(stalled_tag) * (STALLED_CONNECTION_COUNT // 2)
    tasks = [asyncio.create_task(repeat_command(cluster, command)) for command in stalled_commands]
    start_seconds = time.monotonic()
    latencies = []
    error_count = 0
    commands = itertools.cycle(create_commands(healthy_tag))
    for index in range(int(DURATION_SECONDS / INTERVAL_SECONDS)):
        due_seconds = start_seconds + index * INTERVAL_SECONDS
        await asyncio.sleep(due_seconds - time.monotonic())
        error_count += bool(re.search("TIMEOUT|OVERLOADED|UNAVAILABLE|ERR", await run_command(next(commands))))
        latencies.append(1000 * (time.monotonic() - due_seconds))
        if time.monotonic() - start_seconds > DURATION_SECONDS:
            for task in tasks:
                task.cancel()
    print(f"p50_ms={statistics.median(latencies):.0f}, max_ms={max(latencies):.0f}, {error_count=}")


if __name__ == "__main__":
    with start_cluster(create_parser(__doc__).parse_args(), node_count=6) as started_cluster:
        asyncio.run(measure_latency(started_cluster))
