"""Records requests and replies as JSON Lines, timed by one machine's monotonic clock.

Every entry has `type`, `start` and `end`. A version is (key, sequence, variant): the
value is a function of all three, so that every returned byte can be checked.
"""

import binascii
import hashlib
import json
import threading
import time
from pathlib import Path
from typing import Any

from clients import Client, RespClient, ServerError, Version

Entry = dict[str, Any]
VersionId = tuple[str, int, int]
PipelineCommand = VersionId | str  # A version to write, or a key to read.
ABSENT = -1
CORRUPT_VARIANT = -1
LAST_PARTITION = 16383
NO_REPLY = "NO_REPLY"
READ_OK = "READ_OK"
REFUSED = ("UNAVAILABLE", "OVERLOADED")
READ_FAILURES = (*REFUSED, "TIMEOUT", NO_REPLY)
ORDERED = "ordered"
BULK = "bulk"
FIXED_SIZE = "fixed"  # Prefix of the keys whose overwrites never grow.
LIFE_CYCLE = "cycle"  # Prefix of the keys that are deleted and reset.
SILENT_SECONDS = 10
BULK_VALUE_SIZES = (3000, 200, 6000, 1000)
SEQUENCES_PER_BULK_SIZE = 12


def compute_partition(key: str) -> int:
    return binascii.crc_hqx(key.encode(), 0) % (LAST_PARTITION + 1)


def create_value(key: str, sequence: int, variant: int) -> bytes:
    """Returns 200 bytes, or for one version in 256 up to 65,536 bytes.

    The size of a bulk key's value depends on `sequence`, so the keys move between size
    classes together, and the table acquires and releases whole pages.
    """
    if key.startswith(LIFE_CYCLE):
        return f"{key} {sequence} {variant}".encode()
    digest = hashlib.shake_128(f"{key} {sequence} {variant}".encode())
    if key.startswith(FIXED_SIZE):
        return digest.digest(200)
    if key.startswith(BULK):
        size_index = sequence // SEQUENCES_PER_BULK_SIZE % len(BULK_VALUE_SIZES)
        return digest.digest(BULK_VALUE_SIZES[size_index])
    selector, size_selector = digest.digest(2)
    return digest.digest(200 if selector else 256 * (size_selector + 1))


def identify_version(key: str, version: Version) -> VersionId:
    if version is None:
        return key, ABSENT, 0
    sequence, value = version
    suffix = value.rpartition(b" ")[2]
    variants = [0, 1, int(suffix)] if suffix.isdigit() else [0, 1]
    matches = (v for v in variants if value == create_value(key, sequence, v))
    return key, sequence, next(matches, CORRUPT_VARIANT)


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

    def append_entry(self, entry_type: str, start: float, **fields: Any) -> None:
        times = {"start": start, "end": time.monotonic()}
        fields |= vars(self.thread_fields)
        line = json.dumps({"type": entry_type, "client": self.name} | times | fields)
        with self.lock:
            self.file.write(line + "\n")

    def write_versions(self, client: Client, versions: list[VersionId]) -> list[str]:
        records = [(k, s, create_value(k, s, variant)) for k, s, variant in versions]
        start = time.monotonic()
        try:
            outcomes = client.put_records(records)
        except (OSError, ServerError) as error:
            outcomes = [describe_failure(error)] * len(versions)
            raise
        finally:
            self.append_entry("write", start, versions=versions, outcomes=outcomes)
        return outcomes

    def read_keys(self, client: Client, keys: list[str]) -> None:
        start = time.monotonic()
        try:
            pairs = zip(keys, client.get_versions(keys), strict=True)
        except (OSError, ServerError) as error:
            self.append_entry("failed_read", start, outcome=describe_failure(error))
            raise
        self.append_entry("read", start, versions=[identify_version(*p) for p in pairs])

    def run_pipeline(self, client: RespClient, commands: list[PipelineCommand]) -> None:
        """Records the writes and reads as concurrent, and once more in their order."""
        requests = [
            (
                ("METER.GET", c)
                if isinstance(c, str)
                else ("METER.PUT", c[0], c[1], create_value(*c))
            )
            for c in commands
        ]
        writes = [command for command in commands if not isinstance(command, str)]
        start = time.monotonic()
        try:
            replies = client.call_pipeline(requests)
        except OSError:
            outcomes = [NO_REPLY] * len(writes)
            self.append_entry("write", start, versions=writes, outcomes=outcomes)
            raise
        outcomes, reads, steps = [], [], []
        for command, reply in zip(commands, replies, strict=True):
            if not isinstance(command, str):
                outcome = reply.outcome if isinstance(reply, ServerError) else reply
                outcomes.append(outcome)
                steps.append((command[0], command[1], outcome))
            elif isinstance(reply, ServerError):
                self.append_entry("failed_read", start, outcome=reply.outcome)
            else:
                version = reply and (int(reply[0]), reply[1])
                reads.append(identify_version(command, version))
                steps.append((command, reads[-1][1], READ_OK))
        self.append_entry("write", start, versions=writes, outcomes=outcomes)
        self.append_entry("read", start, versions=reads)
        self.append_entry("pipeline", start, steps=steps)

    def scan_partitions(self, client: Client, last_partition: int) -> None:
        """Records each page as a read, and the keys of a complete scan once more."""
        scan_start, cursor, keys = time.monotonic(), "0", []
        while True:
            start = time.monotonic()
            try:
                cursor, records = client.scan_page(cursor, last_partition)
            except (OSError, ServerError) as error:
                self.append_entry("failed_read", start, outcome=describe_failure(error))
                raise
            versions = [identify_version(k, (s, value)) for k, s, value in records]
            self.append_entry("read", start, versions=versions)
            keys += [key for key, _, _ in records]
            if cursor == "0":
                break
        self.append_entry("scan", scan_start, keys=keys, last_partition=last_partition)

    def list_silent(self, client: Client, last_partition: int) -> None:
        start = time.monotonic()
        try:
            rows = client.list_silent(SILENT_SECONDS, last_partition)
        except (OSError, ServerError) as error:
            self.append_entry("failed_read", start, outcome=describe_failure(error))
            raise
        self.append_entry(
            "silent",
            start,
            rows=rows,
            last_partition=last_partition,
            clock_offset=time.time() - time.monotonic(),
        )

    def record_assertion(self, rule: str, is_met: bool, details: Any = None) -> None:
        fields = {"rule": rule, "is_met": is_met, "details": details}
        self.append_entry("assertion", time.monotonic(), **fields)

    def locate_keys(self, client: RespClient, keys: list[str], **fields: Any) -> None:
        start = time.monotonic()
        homes = dict(zip(keys, client.locate_keys(keys), strict=True))
        self.append_entry("locate", start, homes=homes, **fields)
