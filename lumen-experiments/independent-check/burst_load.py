"""The process of BurstLoad.java, whose report becomes an entry of the history."""

import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

from history import Recorder
from java_adapter import GROUP_IDS, create_java_command
from workload import SCANNED_KEYS, Target

REPORT_TIMEOUT_SECONDS = 120


class BurstLoad:
    def __init__(self, target: Target, client_count: int, keys_per_client: int) -> None:
        self.target = target
        self.client_count = client_count
        self.keys_per_client = keys_per_client
        self.process: subprocess.Popen[str] | None = None

    def check_cutoff(self, cutoff: int, closing_start: float) -> None:
        """Makes the process read `cutoff` in place of the previous one. Both times are in Unix seconds."""
        if self.process:
            print(cutoff, closing_start, file=self.process.stdin, flush=True)

    @contextmanager
    def run_load(self) -> Iterator[None]:
        seeds, start = self.target.endpoints[:3], time.monotonic()
        command = [
            "nice",  # A node uses no workers while its event loop waits for a CPU.
            *create_java_command(self.target.installation, "BurstLoad.java", f"-DkeysPerClient={self.keys_per_client}"),
            ",".join(f"{seed.host}:{seed.port}" for seed in seeds),
            self.target.output_directory / "writer-credentials",
            *map(str, (self.client_count, *SCANNED_KEYS[1:])),
        ]
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True, group=GROUP_IDS["java"])
        try:
            if (line := self.process.stdout.readline()) != "connected\n":
                raise RuntimeError(f"BurstLoad did not start: line={line!r}")
            yield
            output, _ = self.process.communicate(timeout=REPORT_TIMEOUT_SECONDS)
        finally:
            self.process.kill()
        if self.process.returncode != 0:
            raise RuntimeError(f"BurstLoad exited with exit_code={self.process.returncode}")
        report: dict[str, dict] = defaultdict(dict, outcomes={}, checks={}, violation_counts={})
        for section, name, value in (line.split("\t") for line in output.splitlines()):
            report[section][name] = value if section == "violation_examples" else int(value)
        Recorder(self.target.output_directory, "burst").append_entry("burst", start, **report)
