#!/usr/bin/env python3
"""Records load through RESP, HTTP and the Java client, then audits and checks it.

The load runs until the file `stop` appears in the output directory. Active keys are
read and overwritten throughout. A silent key is written a few times and, unless its
partition is scanned, never read before the audit has inspected its replicas.
"""

import argparse
import itertools
import multiprocessing
import random
import shutil
import sys
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import TypeVar

from checker import check_directory
from clients import UNREACHABLE, Client, Endpoint, HttpClient, JavaClient, RespClient, ServerError
from history import BULK, FIXED_SIZE, Recorder, Row, read_history
from java_adapter import FAULTY_JAVA, GROUP_IDS, JavaAdapter
from meters import Meters
from records import KeyFilter, Version

PROTOCOLS = ("resp", "http", "java", FAULTY_JAVA)
PIPELINE = "pipeline"  # RESP too, with deep pipelines of single-key commands.
WRITER_COUNT = 4
READER_COUNT = 4
MAX_THREAD_COUNT = 32
ACTIVE_KEYS_PER_WRITER = 100
SILENT_KEY_WINDOW = 8
SCANNED_KEYS = KeyFilter("", 7680, 8703)  # Spans two replica sets of 6 nodes.
ACTIVE_KEYS = KeyFilter("active-")
SILENT_SECONDS = 10
# The last consumer's cursor ages through restarts, ring changes and the cleaning of the logs.
FEED_INTERVAL_SECONDS = {SCANNED_KEYS: 0.7, ACTIVE_KEYS: 0.7, SCANNED_KEYS._replace(prefix="silent-"): 40}
REQUEST_INTERVAL_SECONDS = 0.04
PIPELINE_INTERVAL_SECONDS = 1
COLD_KEYS_PER_WRITER = 500
BULK_KEYS_PER_WRITER = 4000
BULK_INTERVAL_SECONDS = 0.5
CONVERGENCE_TIMEOUT_SECONDS = 600
CHUNK_KEY_COUNT = 250
AUDIT_CONNECTION_COUNT = 32
T = TypeVar("T")
Operation = Callable[[Client], object]


@dataclass(frozen=True)
class Target:
    installation: Path
    output_directory: Path
    endpoints: list[Endpoint]
    has_bulk_load: bool

    def open_client(self, protocol: str, endpoint: Endpoint, timeout: float) -> Client:
        if protocol in GROUP_IDS:
            return JavaClient(self.output_directory / f"{protocol}.socket")
        return (HttpClient if protocol == "http" else RespClient)(endpoint, timeout)


def choose_active_key(generator: random.Random, protocol: str, writer_index: int) -> str:
    """Returns a key with a log-uniform index, so that a few keys are hot."""
    index = int(ACTIVE_KEYS_PER_WRITER ** generator.random())
    return f"active-{protocol}-{writer_index}-{index}"


def generate_pipelines(writer_index: int) -> Iterator[list[Row | str]]:
    """Yields up to 1,500 commands with repeated keys, of which up to 20% are reads."""
    meters = Meters(f"{PIPELINE} {writer_index}")
    generator = meters.generator
    for pipeline_index in itertools.count():
        read_fraction = generator.choice((0, 0.03, 0.2))
        commands: list[Row | str] = [*meters.create_batch([])]
        for _ in range(generator.choice((20, 200, 1500))):
            selector = generator.random()
            if selector < 0.3:
                key = choose_active_key(generator, PIPELINE, writer_index)
            elif selector < 0.99:
                key = f"cold-{writer_index}-{generator.randrange(COLD_KEYS_PER_WRITER)}"
            else:
                key = f"silent-{PIPELINE}-{writer_index}-{pipeline_index}-{len(commands)}"
            is_read = selector < 0.99 and generator.random() < read_fraction
            commands.append(key if is_read else meters.choose_row(key))
        yield commands


def generate_batches(protocol: str, writer_index: int) -> Iterator[list[Row]]:
    """Yields single writes, and batches in which the hot keys repeat."""
    meters = Meters(f"{protocol} {writer_index}")
    generator = meters.generator
    for batch_index in itertools.count():
        keys = [choose_active_key(generator, protocol, writer_index) for _ in range(12)]
        for offset in generator.sample(range(SILENT_KEY_WINDOW), 3):
            keys.append(f"silent-{protocol}-{writer_index}-{batch_index // 2 + offset}")
        yield meters.create_batch(generator.sample(keys, generator.choice((1, 14, 15))))


def choose_bulk_key(generator: random.Random, protocol: str) -> str:
    """Returns one of 20 hot keys with probability 0.3. Keys have 12 to 80 bytes."""
    index = generator.randrange(20 if generator.random() < 0.3 else BULK_KEYS_PER_WRITER)
    return f"{BULK}-{protocol}-{index}-".ljust(index % 81, "k")


def generate_bulk_batches(protocol: str) -> Iterator[list[Row]]:
    """Yields batches of up to 800 records and about 2 MiB, with repeated keys."""
    meters = Meters(f"{BULK} {protocol}")
    while True:
        record_count = meters.generator.choice((20, 200, 800))
        yield meters.create_batch([choose_bulk_key(meters.generator, protocol) for _ in range(record_count)])


def generate_ordered_batches(protocol: str) -> Iterator[list[Row]]:
    """Yields increasing sequences of one key. The larger batches span several frames."""
    generator = random.Random(f"ordered {protocol}")
    sequences = itertools.count(1)
    while True:
        key = f"ordered-{protocol}-{generator.randrange(20)}"
        yield [Row(key, f"0:{next(sequences)}") for _ in range(generator.choice((20, 21, 21, 400, 401)))]


def generate_fixed_size_batches(protocol: str) -> Iterator[list[Row]]:
    for sequence in itertools.count(1):
        yield [Row(f"{FIXED_SIZE}-{protocol}-{index}", f"0:{sequence}") for index in range(50)]


class ProtocolLoad:
    """The writer, reader and scanner threads of one protocol."""

    def __init__(self, target: Target, protocol: str) -> None:
        self.target = target
        self.protocol = protocol
        self.recorder = Recorder(target.output_directory, protocol)
        self.in_flight: list[Endpoint] = []
        self.cursors = dict.fromkeys(FEED_INTERVAL_SECONDS, "0")
        self.retired_indexes = itertools.count()

    def repeat_operation(self, operation: Operation, interval: float) -> None:
        """Prefers nodes with few requests in flight, so a pause blocks few threads."""
        clients: dict[Endpoint, Client] = {}
        endpoints = self.target.endpoints[: 1 if self.protocol in GROUP_IDS else None]
        stop_path = self.target.output_directory / "stop"
        while not stop_path.exists():
            endpoint = min(random.choices(endpoints, k=3), key=self.in_flight.count)
            self.in_flight.append(endpoint)
            self.recorder.thread_fields.node = endpoints.index(endpoint)
            try:
                if endpoint not in clients:
                    timeout = random.choice((1, 8))
                    clients[endpoint] = self.target.open_client(self.protocol, endpoint, timeout)
                operation(clients[endpoint])
            except ServerError:
                pass  # The recorder has the outcome, and the connection stays usable.
            except OSError:
                if endpoint in clients:
                    clients.pop(endpoint).close()
            except Exception:
                message = traceback.format_exc()
                self.recorder.append_entry("driver_failure", 0, message=message)
                raise
            self.in_flight.remove(endpoint)
            deadline = time.monotonic() + random.uniform(0, 2 * interval)
            while time.monotonic() < deadline - 1 and not stop_path.exists():
                time.sleep(1)
            time.sleep(min(1, max(0, deadline - time.monotonic())))

    def run_writer(self, writer_index: int) -> None:
        batches = generate_batches(self.protocol, writer_index)
        self.repeat_operation(lambda client: self.recorder.write_rows(client, next(batches)), REQUEST_INTERVAL_SECONDS)

    def run_pipeline_writer(self, writer_index: int) -> None:
        pipelines = generate_pipelines(writer_index)
        self.repeat_operation(
            lambda client: self.recorder.run_pipeline(client, next(pipelines)), PIPELINE_INTERVAL_SECONDS
        )

    def run_large_batch_writer(self, batches: Iterator[list[Row]]) -> None:
        self.repeat_operation(lambda client: self.recorder.write_rows(client, next(batches)), BULK_INTERVAL_SECONDS)

    def read_bulk_keys(self, client: Client) -> None:
        generator = random.Random()
        protocols = generator.choices(PROTOCOLS, k=100)
        keys = [choose_bulk_key(generator, protocol) for protocol in protocols]
        self.recorder.read_keys(client, keys)

    def read_active_keys(self, client: Client) -> None:
        generator = random.Random()
        keys = [
            choose_active_key(generator, generator.choice((*PROTOCOLS, PIPELINE)), generator.randrange(WRITER_COUNT))
            for _ in range(generator.choice((1, 4, 24)))
        ]
        if generator.random() < 0.15:
            self.recorder.read_version(client, keys[0])
        else:
            self.recorder.read_keys(client, keys)

    def scan_range(self, client: Client) -> None:
        self.recorder.scan_keys(client, SCANNED_KEYS)
        self.recorder.list_silent(client, SILENT_SECONDS, SCANNED_KEYS)
        self.recorder.count_silent(client, SILENT_SECONDS, f"active-{random.choice(PROTOCOLS)}-")

    def follow_feed(self, keys: KeyFilter, client: Client) -> None:
        """Often returns within a round, so that the round continues on another node."""
        for _ in range(random.choice((3, 100))):
            self.cursors[keys], has_ended = self.recorder.poll_changes(client, self.cursors[keys], keys)
            if has_ended:
                return

    def retire_meter(self, client: JavaClient) -> None:
        """Deletes without a version, which is known only once the key's single write is saved."""
        key = f"retired-{self.protocol}-{next(self.retired_indexes)}"
        version = Version(random.choice((0, int(1000 * time.time()))), 7)
        if self.recorder.write_rows(client, [Row(key, str(version))]) == ["SAVED"]:
            self.recorder.write_rows(client, [Row(key, str(version._replace(is_deleted=True)))], deletes_current=True)
            self.recorder.read_keys(client, [key])


def run_protocol(target: Target, protocol: str) -> None:
    load = ProtocolLoad(target, protocol)
    with ThreadPoolExecutor(MAX_THREAD_COUNT) as executor:
        if protocol == PIPELINE:
            executor.map(load.run_pipeline_writer, range(WRITER_COUNT))
            return
        for writer_index in range(WRITER_COUNT):
            executor.submit(load.run_writer, writer_index)
        for _ in range(READER_COUNT):
            executor.submit(load.repeat_operation, load.read_active_keys, REQUEST_INTERVAL_SECONDS)
        executor.submit(load.repeat_operation, load.scan_range, 2)
        executor.submit(load.run_large_batch_writer, generate_ordered_batches(protocol))
        executor.submit(load.run_large_batch_writer, generate_fixed_size_batches(protocol))
        for keys, interval in FEED_INTERVAL_SECONDS.items():
            executor.submit(load.repeat_operation, partial(load.follow_feed, keys), interval)
        if protocol in GROUP_IDS:
            executor.submit(load.repeat_operation, load.retire_meter, 5 * REQUEST_INTERVAL_SECONDS)
        if target.has_bulk_load:
            executor.submit(load.run_large_batch_writer, generate_bulk_batches(protocol))
            executor.submit(load.repeat_operation, load.read_bulk_keys, BULK_INTERVAL_SECONDS)


@contextmanager
def run_java_adapters(target: Target) -> Iterator[JavaAdapter]:
    """Runs both Java clients, and yields the one that faults may pause and kill.

    That one has the admin role, and the other has the write role.
    """
    create_adapter = partial(JavaAdapter, target.installation, target.output_directory)
    seeds = writer_seeds = target.endpoints[:3]
    if credentials := seeds[0].credentials:
        writer_credentials = target.output_directory / "writer-credentials"
        writer_credentials.mkdir(0o700)
        shutil.copy(credentials / "ca.crt", writer_credentials)
        token_path = Path(shutil.copy(credentials / "write.token", writer_credentials))
        token_path.write_text(token_path.read_text().split()[-1])
        writer_seeds = [replace(s, credentials=writer_credentials) for s in seeds]
    with closing(create_adapter(writer_seeds, "java")), closing(create_adapter(seeds, FAULTY_JAVA)) as faulty_adapter:
        yield faulty_adapter


@contextmanager
def run_load(target: Target) -> Iterator[None]:
    processes = [
        multiprocessing.Process(target=run_protocol, args=(target, protocol)) for protocol in (*PROTOCOLS, PIPELINE)
    ]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        (target.output_directory / "stop").touch()
        for process in processes:
            process.join()


def map_key_chunks(endpoint: Endpoint, keys: list[str], function: Callable[[RespClient, list[str]], T]) -> list[T]:
    """Applies `function` to chunks of `keys` in parallel, one connection for each."""

    def process_chunk(first_index: int) -> T:
        with closing(RespClient(endpoint, 60)) as client:
            return function(client, keys[first_index:][:CHUNK_KEY_COUNT])

    with ThreadPoolExecutor(AUDIT_CONNECTION_COUNT) as executor:
        return list(executor.map(process_chunk, range(0, len(keys), CHUNK_KEY_COUNT)))


def find_unequal_keys(client: RespClient, keys: list[str]) -> list[str]:
    return [
        key
        for key, homes in zip(keys, client.locate_keys(keys), strict=True)
        if len(homes) != 3 or len(set(homes.values())) != 1 or UNREACHABLE in homes.values()
    ]


def audit_cluster(target: Target, endpoint: Endpoint) -> None:
    """Waits for convergence without reading, then reads and scans every key."""
    start = time.monotonic()
    entries = read_history(target.output_directory)
    writes = [entry for entry in entries if entry["type"] == "write"]
    keys = sorted({row[0] for entry in writes for row in entry["rows"]})
    recorder = Recorder(target.output_directory, "audit")
    unequal_keys = keys
    while unequal_keys and time.monotonic() - start < CONVERGENCE_TIMEOUT_SECONDS:
        chunks = map_key_chunks(endpoint, unequal_keys, find_unequal_keys)
        unequal_keys = [key for chunk in chunks for key in chunk]
        elapsed = time.monotonic() - start
        print(f"audit {elapsed:.0f} s: {len(unequal_keys)} of {len(keys)} unequal")
        time.sleep(3 if unequal_keys else 0)
    map_key_chunks(endpoint, keys, partial(recorder.locate_keys, is_final=True))
    map_key_chunks(endpoint, keys, recorder.read_keys)
    for protocol in PROTOCOLS[:3]:
        with closing(target.open_client(protocol, endpoint, 60)) as client:
            recorder.scan_keys(client, KeyFilter())
            recorder.list_silent(client, SILENT_SECONDS, KeyFilter("silent-"))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--installation", type=Path, required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--credentials", type=Path)
    parser.add_argument("--bulk", action="store_true", help="add large batches")
    parser.add_argument("nodes", nargs="+", metavar="HOST:PORT", help="peer addresses")
    options = parser.parse_args()
    addresses = [node.split(":") for node in options.nodes]
    endpoints = [Endpoint(h, int(port), options.credentials) for h, port in addresses]
    options.output_directory.mkdir(parents=True)
    target = Target(options.installation, options.output_directory, endpoints, options.bulk)
    with run_java_adapters(target):
        with run_load(target):
            while not (target.output_directory / "stop").exists():
                time.sleep(0.2)
        audit_cluster(target, endpoints[0])
    return check_directory(target.output_directory)


if __name__ == "__main__":
    sys.exit(main())
