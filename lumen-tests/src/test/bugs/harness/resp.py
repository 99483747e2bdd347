"""A RESP client. Bulk strings are decoded as Latin-1, which keeps every byte."""

import socket
import time

from harness.checks import require_condition
from harness.release import RESP_PORT

RETRYABLE_OUTCOMES = ("UNAVAILABLE", "OVERLOADED", "TIMEOUT")
RETRY_SECONDS = 60


class RespError(str):
    """An error reply."""


def encode_command(*arguments):
    parts = [argument if isinstance(argument, bytes) else str(argument).encode() for argument in arguments]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(part), part) for part in parts)


class RespClient:
    def __init__(self, host, tls_context=None, token=None):
        # The source address is no node's, so that partitions between nodes do not affect the client.
        self.socket = socket.create_connection((host, RESP_PORT), 60, ("127.0.0.1", 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket)
        self.reader = self.socket.makefile("rb")
        if token:
            self.execute_command("AUTH", token)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def close(self):
        self.reader.close()
        self.socket.close()

    def send_commands(self, commands):
        self.socket.sendall(b"".join(encode_command(*command) for command in commands))

    def read_reply(self):
        line = self.reader.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the node closed the connection")
        kind, text = line[:1], line[1:-2].decode(errors="replace")
        if kind in b"+-":
            return text if kind == b"+" else RespError(text)
        number = int(text)
        if kind == b":":
            return number
        if number < 0:
            return None
        if kind == b"*":
            return [self.read_reply() for _ in range(number)]
        data = self.reader.read(number + 2)
        if len(data) != number + 2:
            raise ConnectionError("the node closed the connection inside a reply")
        return data[:-2].decode("latin-1")

    def execute_pipeline(self, commands):
        self.send_commands(commands)
        return [self.read_reply() for _ in commands]

    def execute_command(self, *arguments):
        return self.execute_pipeline([arguments])[0]

    def execute_with_retry(self, *arguments):
        """Repeats the command while it gets a retryable error. Any other error is a HarnessError."""
        deadline = time.monotonic() + RETRY_SECONDS
        while isinstance(reply := self.execute_command(*arguments), RespError):
            require_condition(reply.startswith(RETRYABLE_OUTCOMES) and time.monotonic() < deadline,
                              f"{arguments[0]} failed: {reply}")
            time.sleep(0.1)
        return reply

    def put_records(self, records):
        """Writes (key, sequence, value) tuples in one METER.MPUT, and returns the name of each outcome."""
        reply = self.execute_command("METER.MPUT", *(field for record in records for field in record))
        return [outcome.split()[0] for outcome in ([reply] * len(records) if isinstance(reply, RespError) else reply)]

    def save_records(self, records):
        """Writes (key, sequence, value) tuples, and retries until each is SAVED."""
        for batch in split_batches(records):
            deadline = time.monotonic() + RETRY_SECONDS
            while set(outcomes := self.put_records(batch)) != {"SAVED"}:
                require_condition(time.monotonic() < deadline, f"METER.MPUT failed: outcomes={set(outcomes)}")
                batch = [record for record, outcome in zip(batch, outcomes) if outcome != "SAVED"]
                time.sleep(0.1)


def split_batches(records):
    """Returns batches of at most 1,000 records and about 256 KiB, for values as large as the first."""
    batch_size = max(1, min(1000, 256 * 1024 // (len(records[0][2]) + 40))) if records else 1
    return [records[start:start + batch_size] for start in range(0, len(records), batch_size)]
