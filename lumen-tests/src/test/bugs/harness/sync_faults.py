"""Faults of a node's fsync and fdatasync calls."""

from pathlib import Path

from harness.checks import run_program


class SyncFaults:
    """Preloads sync_faults.c at the node's next start.

    The faults are "hang" (both calls block) and "failure" (fdatasync returns EIO).
    """

    def __init__(self, node):
        self.directory = Path(f"{node.log_path}.faults")
        self.directory.mkdir()
        library_path = self.directory / "sync_faults.so"
        run_program("cc", "-shared", "-fPIC", "-o", library_path, Path(__file__).with_suffix(".c"))
        node.environment |= {"LD_PRELOAD": str(library_path), "SYNC_FAULT_DIRECTORY": str(self.directory)}

    def start_fault(self, name):
        (self.directory / name).touch()

    def end_fault(self, name):
        (self.directory / name).unlink()
