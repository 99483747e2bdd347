"""Load through a Kafka broker, a Connect worker and the tarball's sink.

A record counts as acknowledged once the sink has committed its offset, and is then read.
"""

import random
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from clients import RespClient, ServerError
from history import COMMITTED, Recorder, Row
from java_adapter import GROUP_IDS
from local_cluster import wait_until
from records import NEVER_WRITTEN, Version
from workload import Target

BROKER = "127.0.0.1:9092"
CONVERTER = "org.apache.kafka.connect.converters.ByteArrayConverter"
INVALID_RECORD = "invalid,0,no-sequence,1,00"
BROKER_SETTINGS = f"""
process.roles=broker,controller
node.id=1
controller.quorum.voters=1@127.0.0.1:9093
controller.listener.names=CONTROLLER
listeners=PLAINTEXT://{BROKER},CONTROLLER://127.0.0.1:9093
num.partitions=4
offsets.topic.num.partitions=1
offsets.topic.replication.factor=1
transaction.state.log.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
"""
CONVERTER_SETTINGS = f"""
key.converter={CONVERTER}
value.converter={CONVERTER}
header.converter={CONVERTER}
"""
WORKER_SETTINGS = f"""{CONVERTER_SETTINGS}
bootstrap.servers={BROKER}
listeners=http://127.0.0.1:8083
plugin.discovery=service_load
offset.flush.interval.ms=500
consumer.session.timeout.ms=10000
"""
CONNECTOR_SETTINGS = f"""{CONVERTER_SETTINGS}
name=lumen
connector.class=io.lumen.kafka.LumenSinkConnector
topics=readings
tasks.max=2
lumen.delete.enabled=true
lumen.time.source=header
consumer.override.isolation.level=read_committed
errors.tolerance=all
errors.deadletterqueue.topic.name=readings-rejected
errors.deadletterqueue.topic.replication.factor=1
"""


def parse_offsets(line: str) -> list[tuple[int, ...]]:
    return [tuple(map(int, word.split(","))) for word in line.split()]


def format_row(row: Row) -> str:
    key, sequence, value, generation, stated_time = row.create_record()
    return f"{key},{generation},{sequence},{stated_time},{(value or b'').hex()}"


class KafkaLoad:
    def __init__(self, target: Target, class_path: str) -> None:
        self.target = target
        self.class_path = class_path
        self.directory = target.output_directory / "kafka"
        self.recorder = Recorder(target.output_directory, "kafka")
        self.processes: list[subprocess.Popen[str]] = []
        self.has_committed = threading.Event()
        self.is_stopping = threading.Event()
        self.versions: dict[str, Version] = {}

    def write_settings(self, name: str, *lines: str) -> Path:
        path = self.directory / f"{name}.properties"
        path.write_text("\n".join(lines))
        return path

    def start_java(self, *arguments: str | Path, jars: str = "") -> subprocess.Popen[str]:
        find_jdk = self.target.installation / "bin/find-jdk"
        java = subprocess.check_output([find_jdk], text=True).strip() + "/bin/java"
        options = ["-Xmx1g", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
        with (self.directory / "java.log").open("a") as log:
            process = subprocess.Popen(
                [java, *options, "-cp", self.class_path + jars, *arguments],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE if jars else log,
                stderr=log,
                text=True,
                group=GROUP_IDS["java"],  # Faults cut the sink off with that client.
            )
        self.processes.append(process)
        return process

    def start_broker(self) -> None:
        log_setting = f"log.dirs={self.directory}/data"
        path = self.write_settings("broker", BROKER_SETTINGS, log_setting)
        options = ["--cluster-id", "independentCheckKafkaA", "--config", path]
        self.start_java("kafka.tools.StorageTool", "format", *options).wait()
        self.broker = self.start_java("kafka.Kafka", path)

    def kill_broker(self, _: int) -> None:
        self.broker.kill()
        self.broker.wait()
        time.sleep(2)
        self.has_committed.clear()
        self.broker = self.start_java("kafka.Kafka", self.directory / "broker.properties")
        wait_until(self.has_committed.is_set, "committed offset")

    def start_worker(self) -> None:
        seeds = ",".join(f"{e.host}:{e.port}" for e in self.target.endpoints[:3])
        credentials = self.target.output_directory / "writer-credentials"
        self.worker = self.start_java(
            "org.apache.kafka.connect.cli.ConnectStandalone",
            self.write_settings(
                "worker",
                WORKER_SETTINGS,
                f"plugin.path={self.directory}/plugins",
                f"offset.storage.file.filename={self.directory}/offsets",
            ),
            self.write_settings(
                "connector", CONNECTOR_SETTINGS, f"lumen.seeds={seeds}", f"lumen.credentials.directory={credentials}"
            ),
        )

    def kill_worker(self, _: int) -> None:
        self.worker.kill()
        self.worker.wait()
        time.sleep(2)
        self.has_committed.clear()
        self.start_worker()
        wait_until(self.has_committed.is_set, "committed offset")

    def pause_worker(self, _: int) -> None:
        """Outlasts the consumer's session, so that the group rebalances."""
        self.worker.send_signal(SIGSTOP)
        time.sleep(12)
        self.worker.send_signal(SIGCONT)

    def list_faults(self) -> dict[str, Callable[[int], None]]:
        return {
            "kill-kafka-worker": self.kill_worker,
            "pause-kafka-worker": self.pause_worker,
            "kill-kafka-broker": self.kill_broker,
        }

    def create_row(self) -> Row:
        """Chooses from a sliding window of keys, so that no later write hides a loss."""
        key = f"kafka-{len(self.versions) + random.randrange(-60, 20)}"
        generation, sequence, _ = self.versions.get(key, NEVER_WRITTEN)
        if random.random() < 0.1:
            generation, sequence = max(generation + 1, int(1000 * time.time())), -1
        self.versions[key] = Version(generation, sequence + 1, random.random() < 0.2)
        return Row(key, str(self.versions[key]), 0, int(time.time()))

    def produce_rows(self, adapter: subprocess.Popen[str]) -> None:
        pending: dict[tuple[int, ...], tuple[float, Row]] = {}
        invalid_offsets: list[tuple[int, ...]] = []
        while pending or not self.is_stopping.is_set():
            start, count = time.monotonic(), 0 if self.is_stopping.is_set() else 50
            rows = [self.create_row() for _ in range(count)]
            words = [*map(format_row, rows), INVALID_RECORD]
            print(*words, file=adapter.stdin, flush=True)
            offsets = parse_offsets(adapter.stdout.readline())
            pending |= {o: (start, row) for o, row in zip(offsets, rows)}
            committed, keys = dict(parse_offsets(adapter.stdout.readline())), set()
            invalid_offsets.append(offsets[-1])
            expected = sum(o[1] < committed.get(o[0], 0) for o in invalid_offsets)
            actual = int(adapter.stdout.readline())
            details = (actual, expected)
            self.recorder.record_assertion("dead letter lost", actual >= expected, details)
            for offset in [o for o in pending if o[1] < committed.get(o[0], 0)]:
                start, row = pending.pop(offset)
                self.recorder.append_entry("write", start, rows=[row], outcomes=[COMMITTED])
                keys.add(row.key)
            if keys:
                self.has_committed.set()
                self.read_keys(sorted(keys))
            time.sleep(0.2)

    def read_keys(self, keys: list[str]) -> None:
        for endpoint in random.sample(self.target.endpoints, 4):
            with suppress(OSError, ServerError):
                with closing(RespClient(endpoint, 1)) as client:
                    return self.recorder.read_keys(client, keys[:10000])

    @contextmanager
    def run_load(self) -> Iterator[None]:
        """On exit, waits until the sink has committed every record."""
        (archive,) = self.target.installation.glob("kafka/*-plugin.zip")
        shutil.unpack_archive(archive, self.directory / "plugins")
        jars = "".join(f":{jar}" for jar in self.directory.rglob("*.jar"))
        source = Path(__file__).with_name("KafkaAdapter.java")
        with ThreadPoolExecutor(1) as executor:
            try:
                self.start_broker()
                self.start_worker()
                adapter = self.start_java(source, BROKER, jars=jars)
                producer = executor.submit(self.produce_rows, adapter)
                wait_until(self.has_committed.is_set, "committed offset")
                yield
                self.is_stopping.set()
                wait_until(producer.done, "commit of the last offsets")
                producer.result()
            finally:
                for process in self.processes:
                    process.kill()
