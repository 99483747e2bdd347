"""RESP, HTTP and Java clients with one interface, written from the manual alone."""

import base64
import http.client
import json
import random
import socket
import ssl
from dataclasses import dataclass
from functools import cache
from itertools import groupby
from pathlib import Path
from typing import Any, Protocol
from urllib.parse import quote

from records import NO_SEQUENCE, KeyFilter, Record, Version, parse_version

Page = tuple[str, list[Record]]
ChangePage = tuple[str, list[Record], bool]  # The last field is whether a round ended.
HTTP_OUTCOMES = {409: ("CONFLICT", "STALE_GENERATION"), 429: ("OVERLOADED",), 503: ("UNAVAILABLE",), 504: ("TIMEOUT",)}
SERVER_NAME = "node.lumen.internal"
UNREACHABLE = "UNREACHABLE"


class ServerError(Exception):
    """An error reply. `outcome` is its first word."""

    @property
    def outcome(self) -> str:
        return str(self).split(" ")[0]


@cache
def create_tls_context(credentials: Path) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=credentials / "ca.crt")


@dataclass(frozen=True)
class Endpoint:
    """A node's peer address, and the credentials directory if it uses TLS."""

    host: str
    port: int
    credentials: Path | None = None
    role: str | None = "write"

    def read_token(self) -> str | None:
        if self.credentials is None or self.role is None:
            return None
        return (self.credentials / f"{self.role}.token").read_text().split()[0]

    def open_socket(self, port_offset: int, timeout: float) -> socket.socket:
        stream = socket.create_connection((self.host, self.port + port_offset), timeout)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.credentials is None:
            return stream
        context = create_tls_context(self.credentials)
        return context.wrap_socket(stream, server_hostname=SERVER_NAME)


class Client(Protocol):
    """A `cutoff` is in Unix seconds; None selects the live records."""

    def put_records(self, records: list[Record]) -> list[str]: ...

    def get_records(self, keys: list[str], cutoff: int | None = None) -> list[Record | None]: ...

    def get_version(self, key: str) -> Version: ...

    def scan_page(self, cursor: str, keys: KeyFilter, cutoff: int | None = None) -> Page: ...

    def poll_changes(self, cursor: str, keys: KeyFilter) -> ChangePage: ...

    def list_silent(self, seconds: int, keys: KeyFilter) -> list[Record]: ...

    def count_silent(self, seconds: int, prefix: str) -> dict[str, int]:
        """Counts by prefixes of 256 bytes, which are whole keys."""

    def close(self) -> None: ...


def create_resp_command(record: Record) -> tuple[Any, ...]:
    key, sequence, value, generation, time = record
    version = f"{generation}:{sequence}" if generation else sequence
    if sequence == NO_SEQUENCE:
        return "METER.RESET", key, generation
    if value is None:
        return "METER.DELETE", key, version
    return ("METER.PUT", key, version, value) if time is None else ("METER.PUTAT", key, version, time, value)


def parse_resp_outcome(reply: str | ServerError) -> str:
    return reply.outcome if isinstance(reply, ServerError) else "SAVED" if reply == "OK" else reply


def parse_resp_reading(key: str, reply: list[bytes] | None) -> Record | None:
    return reply and Record(key, int(reply[0]), reply[1], None)


def create_record(key: str, version: str, value: bytes | None, time: int | None) -> Record:
    """Raises ValueError if `value` is present and `version` is a tombstone."""
    parsed = parse_version(version)
    if value is not None and not parsed.has_reading:
        raise ValueError(f"key={key} has a value with version={version}")
    return Record(key, parsed.sequence, (value or b"") if parsed.has_reading else None, parsed.generation, time)


class RespClient:
    def __init__(self, endpoint: Endpoint, timeout: float = 10) -> None:
        self.stream = endpoint.open_socket(1, timeout)
        self.reader = self.stream.makefile("rb")
        if token := endpoint.read_token():
            self.call_command("AUTH", token)

    def close(self) -> None:
        self.reader.close()
        self.stream.close()

    def call_pipeline(self, commands: list[tuple[Any, ...]]) -> list[Any]:
        """Returns one reply per command; an error reply is a ServerError value."""
        chunks = []
        for command in commands:
            chunks.append(b"*%d\r\n" % len(command))
            for item in command:
                data = item if isinstance(item, bytes) else str(item).encode()
                chunks.append(b"$%d\r\n%b\r\n" % (len(data), data))
        self.stream.sendall(b"".join(chunks))
        return [self.read_reply() for _ in commands]

    def call_command(self, *command: Any) -> Any:
        (reply,) = self.call_pipeline([command])
        if isinstance(reply, ServerError):
            raise reply
        return reply

    def read_reply(self) -> Any:
        line = self.reader.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("connection closed inside a reply")
        kind, text = line[:1], line[1:-2].decode(errors="replace")
        if kind == b"+":
            return text
        if kind == b"-":
            return ServerError(text)
        if kind == b"_" or (kind in b"$*" and text == "-1"):
            return None
        if kind == b":":
            return int(text)
        if kind in b"$=":
            data = self.reader.read(int(text) + 2)
            if len(data) != int(text) + 2:
                raise ConnectionError("connection closed inside a bulk string")
            return data[:-2]
        if kind == b"%":
            return {self.read_reply(): self.read_reply() for _ in range(int(text))}
        if kind == b"*":
            return [self.read_reply() for _ in range(int(text))]
        raise ValueError(f"unknown RESP type in line={line!r}")

    def put_records(self, records: list[Record]) -> list[str]:
        """Pipelines the records. For an even number, adjacent readings are one batch."""
        commands = list(map(create_resp_command, records))
        if len(records) % 2 == 1:
            return list(map(parse_resp_outcome, self.call_pipeline(commands)))
        batches, sizes, outcomes = [], [], []
        for name, iterator in groupby(commands, lambda command: command[0]):
            group = list(iterator)
            if "PUT" in name:
                batches.append((name.replace("PUT", "MPUT"), *(x for c in group for x in c[1:])))
                sizes.append(len(group))
            else:
                batches += group
                sizes += [1] * len(group)
        for size, reply in zip(sizes, self.call_pipeline(batches), strict=True):
            outcomes += reply if isinstance(reply, list) else [parse_resp_outcome(reply)] * size
        return outcomes

    def get_records(self, keys: list[str], cutoff: int | None = None) -> list[Record | None]:
        if cutoff is None and len(keys) > 1:
            replies = self.call_command("METER.MGET", *keys)
        else:
            options = () if cutoff is None else ("CUTOFF", cutoff)
            replies = self.call_checked_pipeline([("METER.GET", key, *options) for key in keys])
        return [parse_resp_reading(*pair) for pair in zip(keys, replies, strict=True)]

    def call_checked_pipeline(self, commands: list[tuple[Any, ...]]) -> list[Any]:
        """Raises the first error reply."""
        replies = self.call_pipeline(commands)
        for reply in replies:
            if isinstance(reply, ServerError):
                raise reply
        return replies

    def get_version(self, key: str) -> Version:
        return parse_version(self.call_command("METER.VERSION", key).decode())

    def scan_page(self, cursor: str, keys: KeyFilter, cutoff: int | None = None) -> Page:
        options = () if cutoff is None else ("CUTOFF", cutoff, "MATCH", keys.pattern)
        next_cursor, rows = self.call_command("METER.SCAN", cursor, "PARTITIONS", *keys[1:], "VERSIONS", *options)
        return next_cursor.decode(), [create_record(k.decode(), v.decode(), value, None) for k, v, value in rows]

    def poll_changes(self, cursor: str, keys: KeyFilter) -> ChangePage:
        options = ("PARTITIONS", *keys[1:], "MATCH", keys.pattern, "COUNT", random.choice((20, 1000)))
        next_cursor, rows, has_ended = self.call_command("METER.CHANGES", cursor, *options)
        records = [create_record(k.decode(), v.decode(), value, int(time)) for k, v, time, value in rows]
        return next_cursor.decode(), records, bool(int(has_ended))

    def list_silent(self, seconds: int, keys: KeyFilter) -> list[Record]:
        cursor, records = None, []
        options = ("PARTITIONS", *keys[1:], "MATCH", keys.pattern, "VERSIONS")
        while cursor != b"0":
            cursor, rows = self.call_command("METER.SILENT", cursor or 0, seconds, *options)
            records += [create_record(k.decode(), v.decode(), None, int(time)) for k, v, time in rows]
        return records

    def count_silent(self, seconds: int, prefix: str) -> dict[str, int]:
        rows = self.call_command("METER.SILENTCOUNT", seconds, "MATCH", f"{prefix}*", "PREFIX", 256)
        return {key.decode(): int(count) for key, count in rows}

    def locate_keys(self, keys: list[str]) -> list[dict[str, str]]:
        """Maps each home's name to its version, or to UNREACHABLE."""
        replies = self.call_checked_pipeline([("METER.LOCATE", key, "VERSIONS") for key in keys])
        return [{name.decode(): parse_home_version(version) for name, version in reply} for reply in replies]


def parse_home_version(reply: bytes | str | None) -> str:
    return reply.decode() if isinstance(reply, bytes) else reply or "0:none"


class HttpClient:
    def __init__(self, endpoint: Endpoint, timeout: float = 10) -> None:
        self.connection = http.client.HTTPConnection(endpoint.host, endpoint.port + 2)
        self.connection.auto_open = False
        self.connection.sock = endpoint.open_socket(2, timeout)
        token = endpoint.read_token()
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}

    def close(self) -> None:
        self.connection.close()

    def send_request(
        self, method: str, path: str, body: bytes | None = None, **headers: str
    ) -> tuple[int, http.client.HTTPMessage, bytes]:
        named_headers = {name.replace("_", "-"): v for name, v in headers.items()}
        try:
            self.connection.request(method, path, body, self.headers | named_headers)
            response = self.connection.getresponse()
            return response.status, response.headers, response.read()
        except http.client.HTTPException as error:
            raise ConnectionError(repr(error)) from error

    def request_json(self, path: str, body: Any = None) -> Any:
        status, _, data = self.send_request(
            "GET" if body is None else "POST",
            path,
            None if body is None else json.dumps(body).encode(),
            Content_Type="application/json",
        )
        return parse_json_response(status, data)

    def put_records(self, records: list[Record]) -> list[str]:
        """Sends adjacent readings as one batch, and each tombstone alone, in order."""
        outcomes = []
        for is_reading, iterator in groupby(records, lambda record: record.value is not None):
            group = list(iterator)
            for batch in [group] if is_reading else [[record] for record in group]:
                try:
                    outcomes += self.put_batch(batch) if len(batch) > 1 else [self.put_record(batch[0])]
                except ServerError as error:
                    outcomes += [error.outcome] * len(batch)
        return outcomes

    def put_record(self, record: Record) -> str:
        key, sequence, value, generation, time = record
        path, headers = f"/v1/meters/{quote(key)}", {"Lumen_Sequence": f"{generation}:{sequence}"}
        if time is not None:
            headers["Lumen_Time"] = str(time)
        if sequence == NO_SEQUENCE:
            status, _, data = self.send_request("POST", f"{path}:reset", Lumen_Generation=str(generation))
        else:
            status, _, data = self.send_request("DELETE" if value is None else "PUT", path, value, **headers)
        return parse_json_response(status, data)["outcome"]

    def put_batch(self, records: list[Record]) -> list[str]:
        rows = [
            {"key": key, "sequence": str(sequence), "value_base64": base64.b64encode(value).decode()}
            | ({"generation": str(generation)} if generation else {})
            | ({} if time is None else {"time": time})
            for key, sequence, value, generation, time in records
        ]
        return self.request_json("/v1/meters:batchPut", {"records": rows})["outcomes"]

    def get_records(self, keys: list[str], cutoff: int | None = None) -> list[Record | None]:
        query = "" if cutoff is None else f"?cutoff={cutoff}"
        if len(keys) > 1:
            rows = self.request_json(f"/v1/meters:batchGet{query}", {"keys": keys})["records"]
            return [row and parse_json_record(row) for row in rows]
        status, headers, data = self.send_request("GET", f"/v1/meters/{quote(keys[0])}{query}")
        if status == 404:
            return [None if cutoff else create_record(keys[0], headers["Lumen-Version"], None, None)]
        if status != 200:
            parse_json_response(status, data)
        return [create_record(keys[0], headers["Lumen-Version"], data, int(headers["Lumen-Received-At"]))]

    def get_version(self, key: str) -> Version:
        return self.get_records([key])[0].version

    def scan_page(self, cursor: str, keys: KeyFilter, cutoff: int | None = None) -> Page:
        options = "" if cutoff is None else f"&cutoff={cutoff}&match={quote(keys.pattern)}"
        page = self.request_json(f"/v1/meters?cursor={cursor}&{format_range(keys)}{options}")
        return page["cursor"], [parse_json_record(row) for row in page["records"]]

    def poll_changes(self, cursor: str, keys: KeyFilter) -> ChangePage:
        query = f"match={quote(keys.pattern)}&{format_range(keys)}&count={random.choice((20, 1000))}"
        status, _, data = self.send_request("POST", f"/v1/meters:changes?{query}", cursor.encode())
        page = parse_json_response(status, data)
        records = [create_record(r["key"], r["version"], decode_value(r), r["time"]) for r in page["records"]]
        return page["cursor"], records, page["round_ended"]

    def list_silent(self, seconds: int, keys: KeyFilter) -> list[Record]:
        path = f"/v1/meters:silent?seconds={seconds}&match={quote(keys.pattern)}&{format_range(keys)}"
        cursor, records = None, []
        while cursor != "0":
            page = self.request_json(f"{path}&cursor={cursor or 0}")
            cursor = page["cursor"]
            records += map(parse_json_record, page["records"])
        return records

    def count_silent(self, seconds: int, prefix: str) -> dict[str, int]:
        query = f"seconds={seconds}&match={quote(prefix)}*&prefix_length=256"
        return {row["prefix"]: row["count"] for row in self.request_json(f"/v1/meters:silentCount?{query}")["prefixes"]}


def format_range(keys: KeyFilter) -> str:
    return f"first_partition={keys.first_partition}&last_partition={keys.last_partition}"


def decode_value(row: dict[str, Any]) -> bytes | None:
    return base64.b64decode(row["value_base64"]) if "value_base64" in row else None


def parse_json_record(row: dict[str, Any]) -> Record:
    version = f"{row.get('generation', 0)}:{row['sequence']}"
    return create_record(row["key"], version, decode_value(row), row["received_at"])


def parse_json_response(status: int, data: bytes) -> Any:
    body = json.loads(data)
    if status == 200:
        return body
    if body.get("outcome") not in HTTP_OUTCOMES.get(status, ()):
        raise ServerError(f"HTTP_{status} {data!r}")
    raise ServerError(f"{body['outcome']} {body['error']}")


class JavaClient:
    """A connection to JavaClientAdapter.java, which calls one shared LumenClient."""

    def __init__(self, socket_path: Path) -> None:
        self.stream = socket.socket(socket.AF_UNIX)
        self.stream.settimeout(30)
        self.stream.connect(str(socket_path))
        self.reader = self.stream.makefile("r")

    def close(self) -> None:
        self.reader.close()
        self.stream.close()

    def call_method(self, *words: object) -> list[str]:
        self.stream.sendall(" ".join(map(str, words)).encode() + b"\n")
        line = self.reader.readline()
        if not line.endswith("\n"):
            raise ConnectionError("the adapter closed the connection inside a reply")
        status, *results = line.split()
        if status != "OK":
            raise ServerError(" ".join([status, *results]))
        return results

    def put_records(self, records: list[Record]) -> list[str]:
        words = (f"{r.key},{r.version},{(r.value or b'').hex()},{r.time or ''}" for r in records)
        return self.call_method("put", *words)

    def delete_current(self, key: str) -> str:
        return self.call_method("delete", key)[0]

    def get_records(self, keys: list[str], cutoff: int | None = None) -> list[Record | None]:
        words = self.call_method("get", cutoff or 0, *keys)
        return [None if word == "-" else parse_word(word) for word in words]

    def get_version(self, key: str) -> Version:
        return parse_version(self.call_method("version", key)[0])

    def scan_page(self, cursor: str, keys: KeyFilter, cutoff: int | None = None) -> Page:
        next_cursor, *words = self.call_method("scan", keys.pattern, *keys[1:], cursor, cutoff or 0)
        return next_cursor, list(map(parse_word, words))

    def poll_changes(self, cursor: str, keys: KeyFilter) -> ChangePage:
        count = random.choice((20, 1000))
        next_cursor, has_ended, *words = self.call_method("changes", keys.pattern, *keys[1:], cursor, count)
        return next_cursor, list(map(parse_word, words)), has_ended == "true"

    def list_silent(self, seconds: int, keys: KeyFilter) -> list[Record]:
        return list(map(parse_word, self.call_method("silent", keys.pattern, *keys[1:], seconds)))

    def count_silent(self, seconds: int, prefix: str) -> dict[str, int]:
        rows = (word.split(",") for word in self.call_method("count", f"{prefix}*", seconds))
        return {key: int(count) for key, count in rows}


def parse_word(word: str) -> Record:
    key, version, value, time = word.split(",")
    return create_record(key, version, bytes.fromhex(value) or None, int(time))
