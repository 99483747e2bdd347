"""A blocking RESP client."""

import socket

from harness.checks import require_condition, wait_until
from harness.release import RESP_PORT

PIPELINE_DEPTH = 1000


class RespError(str):
    """An error reply."""


class RespConnection:
    """Uses TLS and the admin token if the node's cluster has credentials."""

    def __init__(self, node):
        self.socket = socket.create_connection((node.host, RESP_PORT), 30)
        if node.cluster.tls_context:
            self.socket = node.cluster.tls_context.wrap_socket(self.socket)
        self.reader = self.socket.makefile("rb")
        if node.cluster.token:
            require_condition(self.run_command("AUTH", node.cluster.token) == "OK", "AUTH failed")

    def read_reply(self):
        line = self.reader.readline()
        require_condition(line.endswith(b"\r\n"), "the node closed the RESP connection")
        kind, text = line[:1], line[1:-2].decode()
        if kind == b"*":
            return None if text == "-1" else [self.read_reply() for _ in range(int(text))]
        if kind == b"$":
            return None if text == "-1" else self.reader.read(int(text) + 2)[:-2].decode()
        return RespError(text) if kind == b"-" else int(text) if kind == b":" else text

    def run_pipeline(self, commands):
        replies = []
        for start_index in range(0, len(commands), PIPELINE_DEPTH):
            batch = commands[start_index:start_index + PIPELINE_DEPTH]
            self.socket.sendall(b"".join(map(encode_command, batch)))
            replies += [self.read_reply() for _ in batch]
        return replies

    def run_command(self, *arguments):
        return self.run_pipeline([arguments])[0]

    def put_records(self, records):
        """Sends (key, version, value) tuples once, and returns the outcome of each."""
        reply = self.run_command("METER.MPUT", *(field for record in records for field in record))
        return reply if isinstance(reply, list) else [reply] * len(records)

    def save_records(self, records, batch_size=1000):
        """Repeats each batch until all its records are SAVED."""
        for start_index in range(0, len(records), batch_size):
            batch = records[start_index:start_index + batch_size]
            wait_until(lambda: set(self.put_records(batch)) == {"SAVED"}, f"the batch of {batch[0][0]} is SAVED", 60)


def encode_command(arguments):
    fields = [str(argument).encode() for argument in arguments]
    return b"*%d\r\n" % len(fields) + b"".join(b"$%d\r\n%s\r\n" % (len(field), field) for field in fields)
