#!/usr/bin/env python3
"""Runs a client through proxies that refuse DBSIZE and SCAN by each policy, and prints its results.

Usage: compare_policies.py RESP_PORT,RESP_PORT,... COMMAND...

COMMAND gets the arguments `standalone` or `cluster`, and a port. The nodes must listen on loopback.
journal/decisions/cluster-client-counts.md has the commands and the results.
"""

import asyncio
import contextlib
import functools
import socket
import sys

HOST = "127.0.0.1"
TIMEOUT_SECONDS = 60
POLICIES = {
    "none": "refuses nothing",
    "history": "refuses on a connection that has sent a CLUSTER command",
    "second-port": "advertises a second port, and refuses there",
    "blocked-second-port": "the same, if the client can reach only the first port",
}


def bind_free_port() -> socket.socket:
    listener = socket.socket()
    listener.bind((HOST, 0))
    return listener


async def read_command(reader: asyncio.StreamReader) -> list[bytes]:
    words = []
    for _ in range(int((await reader.readuntil())[1:])):
        length = int((await reader.readuntil())[1:])
        words.append((await reader.readexactly(length + 2))[:-2])
    return words


async def forward_replies(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, advertised_ports: dict[int, int]
) -> None:
    """The replies with ports are short, so one read returns each of them whole."""
    while replies := await reader.read(1 << 20):
        for port, advertised_port in advertised_ports.items():
            for template in (b":%d\r\n", b":%d@"):
                replies = replies.replace(template % port, template % advertised_port)
        writer.write(replies)


async def serve_connection(
    node_port: int,
    policy: str,
    advertised_ports: dict[int, int],
    histories: set[str],
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
) -> None:
    """Adds to `histories` the commands that precede the connection's first DBSIZE or SCAN."""
    node_reader, node_writer = await asyncio.open_connection(HOST, node_port)
    replies = asyncio.create_task(forward_replies(node_reader, writer, advertised_ports))
    history = []
    has_counted = False
    with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
        while True:
            words = await read_command(reader)
            if words[0].upper() not in (b"DBSIZE", b"SCAN"):
                history.append(b" ".join(words).decode())
            else:
                if not has_counted:
                    histories.add("; ".join(history))
                has_counted = True
                has_sent_cluster = any(command.upper().startswith("CLUSTER") for command in history)
                if policy == "second-port" or (policy == "history" and has_sent_cluster):
                    words = [b"REFUSED"]
            node_writer.write(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words))
    replies.cancel()
    node_writer.close()
    writer.close()


async def run_client(node_ports: list[int], command: list[str], mode: str, policy: str) -> None:
    first_listeners = {port: bind_free_port() for port in node_ports}
    second_listeners = {port: bind_free_port() for port in node_ports}
    advertised = second_listeners if policy.endswith("second-port") else first_listeners
    advertised_ports = {port: listener.getsockname()[1] for port, listener in advertised.items()}
    histories = set()
    endpoints = [(first_listeners, "history" if policy == "history" else "none")]
    if policy == "second-port":
        endpoints.append((second_listeners, policy))
    servers = [
        await asyncio.start_server(
            functools.partial(serve_connection, port, endpoint_policy, advertised_ports, histories), sock=listener
        )
        for listeners, endpoint_policy in endpoints
        for port, listener in listeners.items()
    ]
    seed_port = first_listeners[node_ports[0]].getsockname()[1]
    process = await asyncio.create_subprocess_exec(
        "timeout", str(TIMEOUT_SECONDS), *command, mode, str(seed_port),
        stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.DEVNULL,
    )
    output, _ = await process.communicate()
    print(f"{mode}, {policy}: {output.decode().split()[-2:]}, exit code {process.returncode}")
    if policy == "none":
        for history in sorted(histories):
            print(f"    connection: {history}")
    for server in servers:
        server.close()


async def compare_policies(node_ports: list[int], command: list[str]) -> None:
    await run_client(node_ports, command, "standalone", "none")
    for policy in POLICIES:
        await run_client(node_ports, command, "cluster", policy)


asyncio.run(compare_policies([int(port) for port in sys.argv[1].split(",")], sys.argv[2:]))
