"""CPU limits of processes."""

import uuid
from pathlib import Path

from harness.checks import UnsupportedError, poll_until

PERIOD_MICROS = 20_000


def find_own_cgroup():
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if "cpu" in controllers.split(","):
            return Path("/sys/fs/cgroup/cpu" + path)
    raise UnsupportedError("a CPU limit needs the cpu controller of cgroup v1")


class CpuLimit:
    """A cgroup for one process, below that of the test."""

    def __init__(self, cluster, process):
        self.process = process
        self.directory = find_own_cgroup() / f"lumen-test-{uuid.uuid4()}"
        try:
            self.directory.mkdir()
            cluster.resources.callback(self.remove_cgroup)
            (self.directory / "cpu.cfs_period_us").write_text(str(PERIOD_MICROS))
            (self.directory / "cgroup.procs").write_text(str(process.pid))
        except OSError as error:
            raise UnsupportedError(f"cannot create the cgroup {self.directory}: {error}") from error

    def set_percent(self, percent):
        """Limits the process to this percentage of one CPU. None removes the limit."""
        (self.directory / "cpu.cfs_quota_us").write_text(str(PERIOD_MICROS * percent // 100 if percent else -1))

    def remove_cgroup(self):
        self.process.kill()
        self.process.wait()
        poll_until(lambda: not (self.directory / "tasks").read_text(), 10)
        self.directory.rmdir()
