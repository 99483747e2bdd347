"""Creates, closes, reads and drops billing cut-offs in turn, while the faults run."""

import json
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress

from backups import export_records, format_time
from clients import ServerError
from history import Recorder
from local_cluster import LocalCluster, get_endpoint
from records import KeyFilter
from workload import PIPELINE, PROTOCOLS, WRITER_COUNT, Target, choose_active_key

LEAD_SECONDS = 21
MAX_OPEN_SECONDS = (20, 20, 20, 120)  # A long one spans several faults.
COMMAND_TIMEOUT_SECONDS = 300
RETRY_SECONDS = 2
READ_INTERVAL_SECONDS = 0.5
SCANNED_PREFIXES = ("active-", "silent-", "cold-", "marker-", "retired-", "kafka-", "ordered-")


class CutoffLoad:
    """Keeps `unclosed_count` cut-offs scheduled or open, and reads the last closed one.

    `on_closed` gets a cut-off's time and the start of its closing.
    """

    def __init__(
        self, target: Target, cluster: LocalCluster, unclosed_count: int, on_closed: Callable[[int, float], None]
    ) -> None:
        self.target = target
        self.cluster = cluster
        self.unclosed_count = unclosed_count
        self.on_closed = on_closed
        self.recorder = Recorder(target.output_directory, "cutoff")
        self.is_stopping = threading.Event()
        self.read_lock = threading.Lock()  # No cut-off is dropped during a read.
        self.closed_cutoff: int | None = None

    def try_command(self, *arguments: str) -> str | None:
        """Returns the standard output, or None after a failure."""
        result = self.cluster.try_command("cutoff", *arguments)
        summary = (result.stdout or result.stderr).strip().rpartition("\n")[2]
        print(f"\n  {time.strftime('%T')} cutoff {arguments[0]}: {summary}")
        return result.stdout if result.returncode == 0 else None

    def list_cutoffs(self) -> dict[int, dict]:
        deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
        while (result := self.cluster.try_command("cutoff", "list", "--json")).returncode != 0:
            if time.monotonic() > deadline:
                raise TimeoutError(f"lumen cutoff list: {result.stderr}")
            time.sleep(RETRY_SECONDS)
        return {cutoff["time"]: cutoff for cutoff in json.loads(result.stdout)["cutoffs"]}

    def close_cutoff(self, cutoff: int) -> bool:
        start, wall_start = time.monotonic(), time.time()
        while self.try_command("close", format_time(cutoff)) is None:
            state = self.list_cutoffs().get(cutoff, {"state": "missing"})
            if state["state"] in ("failed", "missing") or time.monotonic() > start + COMMAND_TIMEOUT_SECONDS:
                self.recorder.append_entry("failed_closing", start, state=state)
                return False
            time.sleep(RETRY_SECONDS)
        self.recorder.append_entry("closing", start, cutoff=cutoff)
        self.on_closed(cutoff, wall_start)
        return True

    def drop_cutoffs(self, *kept_cutoffs: int | None) -> None:
        for cutoff in self.list_cutoffs().keys() - set(kept_cutoffs):
            self.try_command("drop", format_time(cutoff))

    def rotate_cutoffs(self) -> None:
        cutoffs: list[int] = []
        while not self.is_stopping.is_set():
            while len(cutoffs) < self.unclosed_count and not self.is_stopping.is_set():
                cutoff = max([int(time.time()) + LEAD_SECONDS, *(t + random.randint(1, 15) for t in cutoffs)])
                if self.try_command("create", f"--at={format_time(cutoff)}") is not None:
                    cutoffs.append(cutoff)
                else:
                    self.is_stopping.wait(RETRY_SECONDS)
                    break
            if cutoffs:
                cutoff = cutoffs.pop(0)
                self.is_stopping.wait(cutoff + random.uniform(1, random.choice(MAX_OPEN_SECONDS)) - time.time())
                if self.close_cutoff(cutoff):
                    with self.read_lock:
                        self.closed_cutoff = cutoff
            self.drop_cutoffs(self.closed_cutoff, *cutoffs)

    def read_cutoff(self, cutoff: int) -> None:
        generator, endpoint = random.Random(), get_endpoint(random.choice(self.cluster.members))
        with closing(self.target.open_client(generator.choice(PROTOCOLS), endpoint, 8)) as client:
            if generator.random() < 0.3:
                self.recorder.scan_keys(client, KeyFilter(generator.choice(SCANNED_PREFIXES)), cutoff)
                return
            writer = generator.choice((*PROTOCOLS, PIPELINE)), generator.randrange(WRITER_COUNT)
            keys = [choose_active_key(generator, *writer) for _ in range(generator.choice((1, 50)))]
            self.recorder.read_keys(client, keys, cutoff)

    def repeat_reads(self) -> None:
        while not self.is_stopping.wait(READ_INTERVAL_SECONDS):
            with self.read_lock, suppress(OSError, ServerError):
                if self.closed_cutoff:
                    self.read_cutoff(self.closed_cutoff)

    @contextmanager
    def run_load(self) -> Iterator[None]:
        """On exit, closes one more cut-off and exports it."""
        with ThreadPoolExecutor(2) as executor:
            futures = [executor.submit(self.rotate_cutoffs), executor.submit(self.repeat_reads)]
            try:
                yield
            finally:
                self.is_stopping.set()
        for future in futures:
            future.result()
        if self.closed_cutoff:
            export_records(self.cluster, self.recorder, "cutoff", self.closed_cutoff)
