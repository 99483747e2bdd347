"""Runs `lumen mirror` and `lumen watch` through the faults, and checks their final states."""

import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from typing import Self

from backups import export_records, read_export
from clients import RespClient
from history import Recorder, read_history
from local_cluster import LocalCluster, get_endpoint, wait_until
from records import KeyFilter, Record
from workload import SILENT_SECONDS

SECOND_SITE_PORT = 7500
WATCHED_KEYS = KeyFilter("active-")
WATCH_TIMEOUT_SECONDS = 40


class Mirror:
    def __init__(self, cluster: LocalCluster, recorder: Recorder) -> None:
        self.cluster = cluster
        self.recorder = recorder
        self.site_directory = cluster.directory / "second-site"
        self.seed = f"127.0.0.1:{SECOND_SITE_PORT}"

    def run_lumen(self, *arguments: str) -> None:
        subprocess.run([self.cluster.launcher, *arguments], check=True, capture_output=True)

    def start_process(self) -> None:
        directory = self.cluster.directory
        options = [f"--from={self.cluster.format_seeds()}", f"--to={self.seed}"]
        options += [f"--{side}-credentials={directory}/credentials" for side in ("from", "to")]
        with (directory / "mirror.log").open("a") as log:
            command = [self.cluster.launcher, "mirror", *options, f"--cursor-file={directory}/mirror.cursor"]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def restart_process(self, _: int) -> None:
        self.process.kill()
        self.process.wait()
        self.start_process()

    def check_equality(self) -> None:
        """Two values of one version stay different, and a time that no writer stated may."""
        writes = (e["rows"] for e in read_history(self.cluster.directory) if e["type"] == "write")
        conflicts = {(key, version) for rows in writes for key, version, variant, _ in rows if variant == 1}

        def index_records(records: list[Record]) -> set[tuple]:
            return {(r.key, r.version, None if (r.key, str(r.version)) in conflicts else r.value) for r in records}

        def is_equal() -> bool:
            path = self.cluster.directory / "export-second-site.jsonl"
            self.run_lumen("export", str(path), f"--seed={self.seed}")
            differences[:] = expected ^ index_records(read_export(path))
            return not differences

        expected, differences = index_records(export_records(self.cluster, self.recorder, "first-site")), []
        with suppress(TimeoutError):
            wait_until(is_equal, "equal sites")
        self.recorder.record_assertion("second site differs", not differences, str(differences[:5]))
        self.recorder.append_entry("counts", 0, counts={"records at the second site": len(expected)})

    @contextmanager
    def run_mirror(self) -> Iterator[Self]:
        options = f"--directory={self.site_directory}", f"--port={SECOND_SITE_PORT}", "--profile=small"
        self.run_lumen("cluster", "start", *options)
        self.start_process()
        try:
            yield self
            self.check_equality()
        finally:
            self.process.kill()
            self.run_lumen("cluster", "stop", options[0])


@contextmanager
def watch_silence(cluster: LocalCluster, recorder: Recorder) -> Iterator[None]:
    """The events of a key must alternate, and end in the state that a listing shows."""

    def find_silent_keys(is_recorded: bool) -> set[str]:
        keys: set[str] = set()
        for event in map(json.loads, path.read_text().split("\n")[:-1]):
            if event["event"] != "unknown":
                if is_recorded:
                    is_met = (event["event"] == "silent") != (event["key"] in keys)
                    recorder.record_assertion("watch event out of order", is_met, event)
                (keys.add if event["event"] == "silent" else keys.discard)(event["key"])
        return keys

    path = cluster.directory / "watch.jsonl"
    options = f"--silent-for={SILENT_SECONDS}s", f"--match={WATCHED_KEYS.pattern}", f"--seed={cluster.format_seeds()}"
    with path.open("w") as output:
        process = subprocess.Popen([cluster.launcher, "watch", *options], stdout=output)
    try:
        yield
        time.sleep(SILENT_SECONDS + 5)
        with closing(RespClient(get_endpoint(cluster.members[0]))) as client:
            expected = {record.key for record in client.list_silent(SILENT_SECONDS, WATCHED_KEYS)}
        with suppress(TimeoutError):
            wait_until(lambda: find_silent_keys(False) == expected, "equal silent keys", WATCH_TIMEOUT_SECONDS)
        differences = find_silent_keys(True) ^ expected
        recorder.record_assertion("watch differs from the listing", not differences, list(differences)[:5])
    finally:
        process.kill()
