"""Slow uploads fill the pool for large input, and a batch of 1 MB from a fast client waits until they end.

Each upload grows by 64 KiB/s, so none counts as stalled. In the control they stall, and the node closes them.
"""

import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import log_message, require_condition
from harness.release import RESP_PORT
from harness.resp import encode_command

UPLOAD_COUNT = 8
INITIAL_BYTES = 12 << 20
CHUNK_BYTES = 16 << 10
CHUNK_INTERVAL_SECONDS = 0.25
MAX_WAIT_SECONDS = 12


def create_batch(key_prefix, record_count):
    return "METER.MPUT", *(field for index in range(record_count)
                           for field in (f"{key_prefix}-{index}", 1, b"v" * 65_536))


class Upload:
    """An incomplete METER.MPUT of 16 MB."""

    def __init__(self, host, key_prefix):
        self.unsent = memoryview(encode_command(*create_batch(key_prefix, 250)))
        self.connection = socket.create_connection((host, RESP_PORT), 0.5)
        self.send_bytes(INITIAL_BYTES)
        self.connection.setblocking(False)

    def send_bytes(self, byte_count):
        """Sends less if the node has stopped reading, or has closed the connection."""
        with contextlib.suppress(OSError):
            while byte_count and self.unsent:
                sent_count = self.connection.send(self.unsent[:byte_count])
                self.unsent = self.unsent[sent_count:]
                byte_count -= sent_count


def reproduce_bug(cluster, is_control):
    node = cluster.start_nodes(memory_limit="128m")[0]
    with ThreadPoolExecutor(UPLOAD_COUNT) as executor:
        uploads = list(executor.map(lambda index: Upload(node.host, f"slow-{index}"), range(UPLOAD_COUNT)))
        start_time = time.monotonic()
        batch = executor.submit(node.execute_command, *create_batch("fast", 16))
        while not batch.done() and time.monotonic() - start_time < MAX_WAIT_SECONDS:
            for upload in uploads:
                upload.send_bytes(0 if is_control else CHUNK_BYTES)
            time.sleep(CHUNK_INTERVAL_SECONDS)
        has_bug = not batch.done()
        log_message(f"Expected: a reply within {MAX_WAIT_SECONDS} s")
        log_message(f"Got: {'no' if has_bug else 'a'} reply after {time.monotonic() - start_time:.1f} s")
        for upload in uploads:
            upload.connection.close()
        require_condition(set(batch.result()) == {"SAVED"}, f"the batch failed: {batch.result()}")
    return has_bug
