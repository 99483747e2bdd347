#!/usr/bin/env python3
"""Exits with 1 if a node that was cut off during a closing reports the closed cut-off as open.

Usage: unshare --net --pid --fork --kill-child --mount-proc stale_cutoff_state.py TARBALL NEW_DIRECTORY
"""

import sys
import time
from contextlib import closing
from pathlib import Path

from backups import format_time
from clients import RespClient, ServerError
from cutoff_load import LEAD_SECONDS
from history import FAILURES
from local_cluster import LocalCluster, get_endpoint


def main() -> int:
    installation, directory = map(Path, sys.argv[1:])
    directory.mkdir()
    cluster = LocalCluster(installation, directory, 3, 0)
    cluster.initialize_ring()
    cutoff = int(time.time()) + LEAD_SECONDS
    cluster.run_command("cutoff", "create", f"--at={format_time(cutoff)}")
    time.sleep(cutoff + 1 - time.time())
    cluster.isolate_nodes([2])
    cluster.members.remove(2)
    cluster.run_command("cutoff", "close", format_time(cutoff))
    with closing(RespClient(get_endpoint(2))) as client:
        try:
            client.get_records(["key"], cutoff)
        except ServerError as error:
            print(error)
            return int(error.outcome not in FAILURES)
    return 0


if __name__ == "__main__":
    sys.exit(main())
