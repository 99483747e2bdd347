"""Full volumes."""

import subprocess


def fill_volume(directory):
    """Writes a file into directory until its volume is full."""
    subprocess.run(["dd", "if=/dev/zero", f"of={directory}/filler", "bs=4K"], stderr=subprocess.DEVNULL)
