"""Records requests and replies as JSON Lines, timed by one machine's monotonic clock.

Every entry has `type`, `start` and `end`. A value is a function of its key, version and
variant, and begins with them, so that every returned byte can be checked.
"""

import hashlib
import json
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

from clients import Client, RespClient, ServerError, create_resp_command, parse_resp_outcome, parse_resp_reading
from records import KeyFilter, Record, parse_version

Entry = dict[str, Any]
CORRUPT_VARIANT = -1
NO_REPLY = "NO_REPLY"
READ_OK = "READ_OK"
COMMITTED = "COMMITTED"  # The Kafka sink has committed the offset.
ACKNOWLEDGED = ("SAVED", "SUPERSEDED", COMMITTED)
REFUSED = ("UNAVAILABLE", "OVERLOADED")
FAILURES = (*REFUSED, "TIMEOUT", NO_REPLY)
BULK = "bulk"
BURST = "burst"  # Prefix of the keys that BurstLoad.java writes and checks.
FIXED_SIZE = "fixed"  # Prefix of the keys whose overwrites never grow.
BULK_VALUE_SIZES = (3000, 200, 6000, 1000)
SEQUENCES_PER_BULK_SIZE = 6


class Row(NamedTuple):
    """A written or returned record. A reply has None for each field that it lacks.

    A reply without `version` says that the key has no reading.
    """

    key: str
    version: str | None
    variant: int | None = 0
    time: int | None = None

    def create_record(self) -> Record:
        version = parse_version(self.version)
        value = create_value(self.key, self.version, self.variant) if version.has_reading else None
        return Record(self.key, version.sequence, value, version.generation, self.time)


def create_value(key: str, version: str, variant: int) -> bytes:
    """Returns 200 bytes, or for one version in 256 up to 65,536 bytes.

    The size of a bulk key's value depends on its sequence, so the keys move between size
    classes together, and the table acquires and releases whole pages.
    """
    header = f"<{key} {version} {variant}>".encode()
    digest = hashlib.shake_128(header)
    selector, size_selector = digest.digest(2)
    size = 200 if selector or key.startswith(FIXED_SIZE) else 256 * (size_selector + 1)
    if key.startswith(BULK):
        size_index = parse_version(version).sequence // SEQUENCES_PER_BULK_SIZE
        size = BULK_VALUE_SIZES[size_index % len(BULK_VALUE_SIZES)]
    return header + digest.digest(size - len(header))


def identify_record(key: str, record: Record | None) -> Row:
    """Takes the generation from the value if `record` has none."""
    if record is None or record.value is None:
        return Row(key, record and str(record.version), None)
    if record.generation is None:
        generation = record.value.partition(b" ")[2].partition(b":")[0]
        record = record._replace(generation=int(generation) if generation.isdigit() else 0)
    version = str(record.version)
    variants = (v for v in (0, 1) if record.key == key and record.value == create_value(key, version, v))
    return Row(key, version, next(variants, CORRUPT_VARIANT), record.time)


def identify_records(records: list[Record]) -> list[Row]:
    return [identify_record(r.key, r) for r in records if not r.key.startswith(BURST)]


def describe_failure(error: Exception) -> str:
    return error.outcome if isinstance(error, ServerError) else NO_REPLY


def read_history(directory: Path) -> list[Entry]:
    paths = sorted(directory.glob("history-*.jsonl"))
    return [json.loads(line) for p in paths for line in p.read_text().splitlines()]


class Recorder:
    """Thread-safe. A request method records a failure, and then raises it."""

    def __init__(self, directory: Path, name: str) -> None:
        self.name = name
        self.file = (directory / f"history-{name}.jsonl").open("a", buffering=1)
        self.lock = threading.Lock()
        self.thread_fields = threading.local()  # Added to each entry of the thread.
        self.append_entry("clock", time.monotonic(), offset=time.time() - time.monotonic())

    def append_entry(self, entry_type: str, start: float, **fields: Any) -> None:
        times = {"start": start, "end": time.monotonic()}
        fields |= vars(self.thread_fields)
        line = json.dumps({"type": entry_type, "client": self.name} | times | fields)
        with self.lock:
            self.file.write(line + "\n")

    @contextmanager
    def record_failure(self, request: str) -> Iterator[float]:
        """Yields the start time of a read request."""
        start = time.monotonic()
        try:
            yield start
        except (OSError, ServerError) as error:
            fields = {"request": request, "outcome": describe_failure(error), "message": str(error)}
            self.append_entry("failed_read", start, **fields)
            raise

    def write_rows(self, client: Client, rows: list[Row], deletes_current: bool = False) -> list[str]:
        """With `deletes_current`, the one row is the expected result of a delete without a version."""
        records, start = [row.create_record() for row in rows], time.monotonic()
        try:
            outcomes = [client.delete_current(rows[0].key)] if deletes_current else client.put_records(records)
        except (OSError, ServerError) as error:
            self.append_entry("write", start, rows=rows, outcomes=[describe_failure(error)] * len(rows))
            raise
        self.append_entry("write", start, rows=rows, outcomes=outcomes)
        return outcomes

    def read_keys(self, client: Client, keys: list[str], cutoff: int | None = None) -> None:
        with self.record_failure("cut-off read" if cutoff else "read") as start:
            pairs = zip(keys, client.get_records(keys, cutoff), strict=True)
        self.append_entry("read", start, rows=[identify_record(*pair) for pair in pairs], cutoff=cutoff)

    def read_version(self, client: Client, key: str) -> None:
        with self.record_failure("read") as start:
            version = client.get_version(key)
        self.append_entry("read", start, rows=[Row(key, str(version), None)])

    def run_pipeline(self, client: RespClient, commands: list[Row | str]) -> None:
        """Writes each Row, and reads each key: its value at an even index, else its version."""
        requests = [
            create_resp_command(c.create_record()) if isinstance(c, Row) else (("METER.GET", "METER.VERSION")[i % 2], c)
            for i, c in enumerate(commands)
        ]
        writes, start = [command for command in commands if isinstance(command, Row)], time.monotonic()
        try:
            replies = client.call_pipeline(requests)
        except OSError:
            self.append_entry("write", start, rows=writes, outcomes=[NO_REPLY] * len(writes))
            raise
        outcomes, reads, steps = [], [], []
        for command, reply in zip(commands, replies, strict=True):
            if isinstance(command, Row):
                outcomes.append(parse_resp_outcome(reply))
                steps.append((command.key, command.version, outcomes[-1]))
            elif isinstance(reply, ServerError):
                self.append_entry("failed_read", start, request="read", outcome=reply.outcome)
            else:
                if isinstance(reply, bytes):
                    reads.append(Row(command, reply.decode(), None))
                else:
                    reads.append(identify_record(command, parse_resp_reading(command, reply)))
                steps.append((command, reads[-1].version, READ_OK))
        self.append_entry("write", start, rows=writes, outcomes=outcomes, steps=steps)
        self.append_entry("read", start, rows=reads)

    def scan_keys(self, client: Client, keys: KeyFilter, cutoff: int | None = None) -> None:
        """Records each page as a read, and the keys of a complete scan once more."""
        scan_start, cursor, returned_keys = time.monotonic(), None, []
        while cursor != "0":
            with self.record_failure("cut-off scan" if cutoff else "scan") as start:
                cursor, records = client.scan_page(cursor or "0", keys, cutoff)
            rows = identify_records(records)
            self.append_entry("read", start, rows=rows, cutoff=cutoff)
            returned_keys += [row.key for row in rows]
        self.append_entry("scan", scan_start, keys=returned_keys, filter=keys, cutoff=cutoff)

    def poll_changes(self, client: Client, cursor: str, keys: KeyFilter) -> tuple[str, bool]:
        """Returns the next cursor, and whether a round ended. A recorder has one feed for each filter."""
        with self.record_failure("feed") as start:
            cursor, records, has_ended = client.poll_changes(cursor, keys)
        self.append_entry("changes", start, rows=identify_records(records), filter=keys, has_ended=has_ended)
        return cursor, has_ended

    def list_silent(self, client: Client, seconds: int, keys: KeyFilter) -> None:
        with self.record_failure("silent") as start:
            records = client.list_silent(seconds, keys)
        rows = [Row(r.key, str(r.version), None, r.time) for r in records if not r.key.startswith(BURST)]
        self.append_entry("silent", start, rows=rows, filter=keys, seconds=seconds)

    def count_silent(self, client: Client, seconds: int, prefix: str) -> None:
        with self.record_failure("count") as start:
            counts = client.count_silent(seconds, prefix)
        self.append_entry("count", start, counts=counts, filter=KeyFilter(prefix), seconds=seconds)

    def record_assertion(self, rule: str, is_met: bool, details: Any = None) -> None:
        fields = {"rule": rule, "is_met": is_met, "details": details}
        self.append_entry("assertion", time.monotonic(), **fields)

    def locate_keys(self, client: RespClient, keys: list[str], **fields: Any) -> None:
        start = time.monotonic()
        homes = dict(zip(keys, client.locate_keys(keys), strict=True))
        self.append_entry("locate", start, homes=homes, **fields)
