"""A node holds a RESP reply back, counts it as unread, and disconnects the client as a slow reader.

One of two replica sets is paused for 4 s, while six uploads exhaust the input quota. The observed
client sends GET (healthy set), METER.PUT (paused set) and PING in one packet, and reads all the time.
The control omits the GET, so the node has no reply to hold back.
"""

import socket
import threading
import time

from harness.checks import HarnessError, log_message
from harness.release import RESP_PORT
from harness.resp import encode_command

PAUSE_SECONDS = 4
UPLOAD_COUNT = 6


def find_keys(client):
    """Returns a key of node-0's set, a key of the set with other homes, and those homes' indexes."""
    keys_by_homes = {}
    for index in range(200):
        homes = frozenset(int(name.split("-")[1]) for name in client.locate_key(f"m{index}"))
        keys_by_homes[homes] = f"m{index}"
    for healthy_homes, healthy_key in keys_by_homes.items():
        for paused_homes, paused_key in keys_by_homes.items():
            if 0 in healthy_homes and not healthy_homes & paused_homes:
                return healthy_key, paused_key, paused_homes
    raise HarnessError(f"no two disjoint replica sets: {keys_by_homes}")


def start_upload(host, upload_index):
    """Sends most of a valid METER.MPUT of 15 MB, as a client on a slow link does."""
    fields = [field for index in range(230) for field in (f"u{upload_index}-{index}", 1, b"v" * 65_536)]
    request = memoryview(encode_command("METER.MPUT", *fields))
    connection = socket.create_connection((host, RESP_PORT), 0.5)
    offset = 0
    try:
        while offset < len(request) - 1000:
            offset += connection.send(request[offset:-1000])
    except TimeoutError:
        pass  # The node has stopped reading this socket.
    return connection


def reproduce_bug(cluster, is_control):
    cluster.start_nodes(6, memory_limit="128m")
    client = cluster.nodes[0].open_client()
    healthy_key, paused_key, paused_homes = find_keys(client)
    client.save_records([(healthy_key, 1, "v"), (paused_key, 1, "v")])
    uploads = [start_upload(cluster.nodes[0].host, index) for index in range(UPLOAD_COUNT)]

    commands = [] if is_control else [("GET", healthy_key)]
    commands += [("METER.PUT", paused_key, 2, "v"), ("PING",)]
    for index in paused_homes:
        cluster.nodes[index].pause()
    resume_timer = threading.Timer(
        PAUSE_SECONDS, lambda: [cluster.nodes[index].resume() for index in paused_homes])
    resume_timer.start()
    start_time = time.monotonic()
    client.send_commands(commands)
    log_message(f"Expected: {len(commands)} replies")
    has_bug = False
    try:
        for command in commands:
            reply = client.read_reply()
            log_message(f"Got: {command[0]} -> {reply!r} after {time.monotonic() - start_time:.1f} s")
    except ConnectionError as error:
        has_bug = True
        log_message(f"Got: {error!r} after {time.monotonic() - start_time:.1f} s")
    resume_timer.join()
    for upload in uploads:
        upload.close()
    information = cluster.nodes[0].open_client().execute_command("INFO").split()
    log_message("INFO:", [line for line in information if line.startswith("evicted_clients")])
    log_message("Log:", cluster.nodes[0].find_log_lines("closing a connection"))
    return has_bug
