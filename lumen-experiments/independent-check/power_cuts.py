"""Power cuts of all nodes, each with ext4 on a loop device of power-cut-disks.c."""

import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from signal import SIGKILL

from local_cluster import LocalCluster, wait_until

SOURCE = Path(__file__).parent / "../../lumen-tests/src/test/resources/power-cut-disks.c"
SECTOR_COUNT = 1 << 21  # The source's 128 MiB are too few for the default profile.


class VolatileDisks:
    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.directory = cluster.directory / "images"
        self.volumes = {self.directory / f"disk-{index}": cluster.get_volume(index) for index in cluster.members}

    @contextmanager
    def serve_disks(self) -> Iterator[None]:
        program = self.cluster.directory / "power-cut-disks"
        source = SOURCE.read_text().replace("1 << 18", str(SECTOR_COUNT))
        source = source.replace("DISK_COUNT = 3", f"DISK_COUNT = {len(self.volumes)}")
        command = ["cc", "-O2", "-o", program, "-x", "c", "-", "-lfuse3"]
        subprocess.run(command, input=source, text=True, check=True)
        self.directory.mkdir()
        with subprocess.Popen([program, "-f", "-s", self.directory]) as process:
            try:
                wait_until((self.directory / "control").exists, "FUSE mount")
                for image, volume in self.volumes.items():
                    options = ["-q", "-b", "4096", "-E", "nodiscard"]
                    subprocess.run(["mkfs.ext4", *options, image], check=True)
                    volume.mkdir()
                self.mount_disks()
                yield
            finally:
                self.kill_and_unmount()
                process.terminate()

    def mount_disks(self) -> None:
        for image, volume in self.volumes.items():
            subprocess.run(["mount", "-o", "loop", image, volume], check=True)

    def kill_and_unmount(self) -> None:
        """Waits until each loop device is detached, so that its cache is not reused."""
        self.cluster.signal_nodes(self.cluster.processes, SIGKILL)
        for image, volume in self.volumes.items():
            subprocess.run(["umount", "--lazy", volume], check=False)
            command = ["losetup", "--associated", image]
            wait_until(lambda: not subprocess.check_output(command), "loop detachment")

    def send_command(self, command: str) -> None:
        with (self.directory / "control").open("r+b", 0) as file:
            file.write(command.encode())

    def cut_power(self, survival_percent: int, erases_disk: bool, index: int) -> None:
        self.send_command(f"cut {survival_percent}")
        time.sleep(1)
        self.kill_and_unmount()
        self.send_command("restore")
        self.mount_disks()
        if erases_disk:
            self.cluster.erase_disk(index)
        self.cluster.start_nodes(self.cluster.members)

    def ignore_flushes(self, index: int) -> None:
        """A negative control: the disks lose acknowledged writes."""
        self.send_command("ignore-flushes")
        time.sleep(3)
        self.cut_power(0, False, index)

    def list_faults(self) -> dict[str, Callable[[int], None]]:
        return {
            "power-cut": partial(self.cut_power, 0, False),
            "power-cut-torn": partial(self.cut_power, 70, False),
            "power-cut-and-erase": partial(self.cut_power, 30, True),
            "power-cut-negative-control": self.ignore_flushes,
        }
