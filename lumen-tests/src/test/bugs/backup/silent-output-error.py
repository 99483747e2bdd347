"""Commands exit with 0 although a full disk has truncated their standard output.

In the control, the file system has enough space.
"""

import os
import time

from harness.checks import log_message, require_condition
from harness.file_systems import mount_volume

KEY_COUNT = 5000


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    keys = [f"meter-{index:05}" for index in range(KEY_COUNT)]
    cluster.nodes[0].open_client().save_records([(key, 1, "230.1 V") for key in keys])
    time.sleep(3)
    size_option = "size=16m" if is_control else "size=16k"
    mount_volume(cluster, "tmpfs", cluster.directory / "output", "-t", "tmpfs", "-o", size_option)
    log_message("Expected: the complete output, or an exit code other than 0")
    has_bug = False
    for arguments in (["silent", "--for", "1s"], ["silent", "--for", "1s", "--json"],
                      ["get", *keys], ["export"]):
        with open("output/result", "wb") as output_file:
            result = cluster.run_command(*arguments, stdout=output_file)
        with open("output/result", "rb") as output_file:
            written_count = output_file.read().count(b"meter-")
        os.remove("output/result")
        require_condition(not is_control or result.returncode == 0, result.stderr)
        has_bug |= result.returncode == 0 and written_count != KEY_COUNT
        log_message(f"Got: {' '.join(arguments[:4])}: exit {result.returncode}, "
                    f"{written_count} of {KEY_COUNT} keys, standard error {result.stderr.strip()[-80:]!r}")
    for arguments in (["status", "--json"], ["verify", "--json", "--no-scrub"], ["locate", keys[0]]):
        with open("output/result" if is_control else "/dev/full", "wb") as output_file:
            result = cluster.run_command(*arguments, stdout=output_file)
        has_bug |= result.returncode == 0 and not is_control
        log_message(f"Got: {' '.join(arguments)} > {output_file.name}: exit {result.returncode}")
    return has_bug
