"""Checked load at a fixed rate from many Java clients, with drivers/Load.java."""

import collections
import itertools
import json
import threading
import time

from harness.checks import log_message, require_condition, wait_until
from java import JavaProgram
from harness.release import HOME_DIRECTORY

LOAD_INDEXES = itertools.count()


def count_failures(counts):
    return sum(count for name, count in counts.items()
               if name.startswith(("write_", "read_")) and not name.endswith("_ok"))


def format_counts(counts):
    return " ".join(f"{name}={count}" for name, count in sorted(counts.items()) if not name.startswith("set_"))


class Load:
    """One load, in a new JVM or in that of previous_load. The constructor returns when its clients have the ring."""

    def __init__(self, cluster, heap="3g", previous_load=None, **options):
        options |= {"seeds": ",".join(cluster.seeds), "prefix": f"meter{next(LOAD_INDEXES)}"}
        if cluster.credentials:
            options["credentials"] = cluster.credentials
        self.counts_by_second = []
        self.totals = collections.Counter()
        self.read_back_counts = None
        arguments = [f"{name}={value}" for name, value in options.items()]
        if previous_load:
            self.program = previous_load.program
            self.program.send_line(" ".join(arguments))
        else:
            self.program = JavaProgram("Load", *arguments, class_path=f"{HOME_DIRECTORY}/lib/*", jvm_options=[
                f"@{HOME_DIRECTORY}/lib/jvm/common.options", "-XX:+UseParallelGC", "-XX:ActiveProcessorCount=4",
                f"-Xmx{heap}", "-Xms1g", "-XX:MaxDirectMemorySize=12g"])
        self.program.read_value("READY")
        self.reader = threading.Thread(target=self.read_counts, daemon=True)
        self.reader.start()

    def read_counts(self):
        for line in iter(self.program.lines.get, None):
            label, _, content = line.partition(" ")
            if label == "FINAL":
                self.read_back_counts = collections.Counter(json.loads(content))
                return
            if label in ("SECOND", "DRAIN"):
                self.totals.update(json.loads(content))
            if label == "SECOND":
                self.counts_by_second.append(collections.Counter(json.loads(content)))

    def start(self):
        self.program.send_line()
        return self

    def sum_seconds(self, start_index, end_index):
        return sum(self.counts_by_second[start_index:end_index], collections.Counter())

    def measure_seconds(self, seconds, label="load"):
        """Logs and returns the counts of the next seconds."""
        start_index = len(self.counts_by_second)
        while len(self.counts_by_second) < start_index + seconds:
            require_condition(self.program.process.poll() is None, "Load.java has exited")
            time.sleep(0.02)
        counts = self.sum_seconds(start_index, start_index + seconds)
        log_message(f"{label}, seconds {start_index} to {start_index + seconds}: {format_counts(counts)}")
        return counts

    def wait_until_stable(self, seconds):
        """Returns after this many consecutive seconds with successes and without a failure."""
        wait_until(lambda: len(self.counts_by_second) >= seconds and all(
            counts["write_ok"] and not count_failures(counts) for counts in self.counts_by_second[-seconds:]),
            f"{seconds} s of load without a failure", 60)

    def stop(self, keeps_jvm=False):
        """Reads all keys back, and returns the number of wrong answers of the whole load."""
        self.program.send_line()
        self.reader.join(120)
        if not keeps_jvm:
            self.program.process.kill()
        require_condition(self.read_back_counts is not None, "Load.java did not read the keys back")
        wrong_count = sum(count for name, count in (self.totals + self.read_back_counts).items()
                          if name.startswith("wrong_"))
        log_message(f"total: {format_counts(self.totals)}; read-back: {format_counts(self.read_back_counts)}; "
                    f"wrong answers: {wrong_count}")
        return wrong_count
