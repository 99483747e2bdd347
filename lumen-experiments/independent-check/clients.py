"""RESP, HTTP and Java clients with one interface, written from the manual alone."""

import base64
import http.client
import json
import socket
import ssl
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any, Protocol
from urllib.parse import quote

Record = tuple[str, int, bytes]
Version = tuple[int, bytes] | None
SilentKey = tuple[str, int, int]  # The key, its sequence and its receive time.
HTTP_OUTCOMES = {409: "CONFLICT", 429: "OVERLOADED", 503: "UNAVAILABLE", 504: "TIMEOUT"}
SERVER_NAME = "node.lumen.internal"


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
    def put_records(self, records: list[Record]) -> list[str]: ...

    def get_versions(self, keys: list[str]) -> list[Version]: ...

    def scan_page(
        self, cursor: str, last_partition: int
    ) -> tuple[str, list[Record]]: ...

    def delete_key(self, key: str, sequence: int | None) -> str: ...

    def reset_key(self, key: str) -> None: ...

    def list_silent(self, seconds: int, last_partition: int) -> list[SilentKey]: ...

    def close(self) -> None: ...


def format_delete(version: str, sequence: int | None) -> str:
    """Returns `generation:sequence`. The default is the sequence of `version`, or 0."""
    generation, stored_sequence, *_ = version.split(":")
    if sequence is None:
        sequence = int(stored_sequence) if stored_sequence.isdigit() else 0
    return f"{generation}:{sequence}"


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
        """Sends an even number of records as one batch, and an odd one pipelined."""
        if len(records) % 2 == 0:
            return self.call_command("METER.MPUT", *(x for r in records for x in r))
        replies = self.call_pipeline([("METER.PUT", *record) for record in records])
        return [r.outcome if isinstance(r, ServerError) else r for r in replies]

    def get_versions(self, keys: list[str]) -> list[Version]:
        if len(keys) == 1:
            replies = [self.call_command("METER.GET", keys[0])]
        else:
            replies = self.call_command("METER.MGET", *keys)
        return [reply and (int(reply[0]), reply[1]) for reply in replies]

    def scan_page(self, cursor: str, last_partition: int) -> tuple[str, list[Record]]:
        next_cursor, rows = self.call_command(
            "METER.SCAN", cursor, "PARTITIONS", 0, last_partition
        )
        return next_cursor.decode(), [(k.decode(), int(s), v) for k, s, v in rows]

    def delete_key(self, key: str, sequence: int | None) -> str:
        version = self.call_command("METER.VERSION", key).decode()
        return self.call_command("METER.DELETE", key, format_delete(version, sequence))

    def reset_key(self, key: str) -> None:
        self.call_command("METER.RESET", key, self.call_command("METER.VERSION", key))

    def list_silent(self, seconds: int, last_partition: int) -> list[SilentKey]:
        cursor, keys = None, []
        while cursor != b"0":
            cursor, rows = self.call_command(
                "METER.SILENT", cursor or 0, seconds, "PARTITIONS", 0, last_partition
            )
            keys += [(k.decode(), int(s), int(received)) for k, s, received in rows]
        return keys

    def locate_keys(self, keys: list[str]) -> list[dict[str, int | None]]:
        """Maps each home's name to its sequence: -1 if absent, None if unreachable."""
        locations = []
        for reply in self.call_pipeline([("METER.LOCATE", key) for key in keys]):
            if isinstance(reply, ServerError):
                raise reply
            locations.append({n.decode(): parse_home_sequence(s) for n, s in reply})
        return locations


def parse_home_sequence(reply: bytes | str | None) -> int | None:
    if reply in (b"UNREACHABLE", "UNREACHABLE"):
        return None
    return -1 if reply is None else int(reply)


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
        if len(records) == 1:
            key, sequence, value = records[0]
            status, _, data = self.send_request(
                "PUT", f"/v1/meters/{quote(key)}", value, Lumen_Sequence=str(sequence)
            )
            return [parse_json_response(status, data)["outcome"]]
        rows = [
            {"key": key, "sequence": str(sequence), "value_base64": encode_base64(v)}
            for key, sequence, v in records
        ]
        return self.request_json("/v1/meters:batchPut", {"records": rows})["outcomes"]

    def get_versions(self, keys: list[str]) -> list[Version]:
        if len(keys) > 1:
            rows = self.request_json("/v1/meters:batchGet", {"keys": keys})["records"]
            return [row and parse_json_record(row)[1:] for row in rows]
        status, headers, data = self.send_request("GET", f"/v1/meters/{quote(keys[0])}")
        if status not in (200, 404):
            parse_json_response(status, data)
        return [(int(headers["Lumen-Sequence"]), data) if status == 200 else None]

    def scan_page(self, cursor: str, last_partition: int) -> tuple[str, list[Record]]:
        query = f"cursor={cursor}&last_partition={last_partition}"
        page = self.request_json(f"/v1/meters?{query}")
        return page["cursor"], [parse_json_record(row) for row in page["records"]]

    def delete_key(self, key: str, sequence: int | None) -> str:
        path = f"/v1/meters/{quote(key)}"
        argument = format_delete(self.fetch_version(path), sequence)
        status, _, data = self.send_request("DELETE", path, Lumen_Sequence=argument)
        return parse_json_response(status, data)["outcome"]

    def fetch_version(self, path: str) -> str:
        status, headers, data = self.send_request("GET", path)
        if status not in (200, 404):
            parse_json_response(status, data)
        return headers["Lumen-Version"]

    def reset_key(self, key: str) -> None:
        path = f"/v1/meters/{quote(key)}"
        status, _, data = self.send_request(
            "POST", f"{path}:reset", Lumen_Version=self.fetch_version(path)
        )
        parse_json_response(status, data)

    def list_silent(self, seconds: int, last_partition: int) -> list[SilentKey]:
        path = f"/v1/meters:silent?seconds={seconds}&last_partition={last_partition}"
        cursor, rows = None, []
        while cursor != "0":
            page = self.request_json(f"{path}&cursor={cursor or 0}")
            cursor, rows = page["cursor"], rows + page["records"]
        return [(r["key"], int(r["sequence"]), r["received_at"]) for r in rows]


def encode_base64(value: bytes) -> str:
    return base64.b64encode(value).decode()


def parse_json_record(row: dict[str, str]) -> Record:
    return row["key"], int(row["sequence"]), base64.b64decode(row["value_base64"])


def parse_json_response(status: int, data: bytes) -> Any:
    if status == 200:
        return json.loads(data)
    outcome = HTTP_OUTCOMES.get(status)
    if outcome is None or json.loads(data).get("outcome") != outcome:
        raise ServerError(f"HTTP_{status} {data!r}")
    raise ServerError(outcome)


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

    def call_method(self, *words: str) -> list[str]:
        self.stream.sendall(" ".join(words).encode() + b"\n")
        line = self.reader.readline()
        if not line.endswith("\n"):
            raise ConnectionError("the adapter closed the connection inside a reply")
        status, *results = line.split()
        if status != "OK":
            raise ServerError(" ".join([status, *results]))
        return results

    def put_records(self, records: list[Record]) -> list[str]:
        return self.call_method("put", *(f"{k},{s},{v.hex()}" for k, s, v in records))

    def get_versions(self, keys: list[str]) -> list[Version]:
        words = self.call_method("get", *keys)
        return [None if word == "-" else parse_word(word)[1:] for word in words]

    def scan_page(self, cursor: str, last_partition: int) -> tuple[str, list[Record]]:
        next_cursor, *words = self.call_method("scan", cursor, str(last_partition))
        return next_cursor, [parse_word(word) for word in words]

    def delete_key(self, key: str, sequence: int | None) -> str:
        arguments = [] if sequence is None else [str(sequence)]
        return self.call_method("delete", key, *arguments)[0]

    def reset_key(self, key: str) -> None:
        self.call_method("reset", key)

    def list_silent(self, seconds: int, last_partition: int) -> list[SilentKey]:
        words = self.call_method("silent", str(seconds), str(last_partition))
        rows = (word.split(",") for word in words)
        return [(key, int(sequence), int(received)) for key, sequence, received in rows]


def parse_word(word: str) -> Record:
    key, sequence, value = word.split(",")
    return key, int(sequence), bytes.fromhex(value)
