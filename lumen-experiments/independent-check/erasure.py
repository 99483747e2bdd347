"""Checks that the values of deleted and reset keys leave the members' files."""

import re
import time
from contextlib import suppress

from history import LIFE_CYCLE, REFUSED, Recorder, read_history
from local_cluster import LocalCluster

ERASURE_TIMEOUT_SECONDS = 600
VALUE_PATTERN = re.compile(rf"({LIFE_CYCLE}-[a-z-]+[\d-]+) \d+ \d".encode())


def find_keys_with_values(cluster: LocalCluster) -> set[str]:
    keys: set[bytes] = set()
    for directory in map(cluster.get_data_directory, cluster.members):
        for path in directory.iterdir():
            with suppress(FileNotFoundError):
                keys.update(VALUE_PATTERN.findall(path.read_bytes()))
    return {key.decode() for key in keys}


def check_erasure(cluster: LocalCluster, recorder: Recorder) -> None:
    """The live keys are the control: the search must find their values."""
    last_changes = {
        entry["key"]: entry
        for entry in read_history(cluster.directory)
        if entry["type"] == "change"
        and entry["kind"] != "stale-put"
        and entry["outcome"] not in REFUSED
    }
    changes = [c for c in last_changes.values() if c["outcome"] == "SAVED"]
    deleted_keys = {change["key"] for change in changes if change["kind"] != "put"}
    start, stored_keys = max(c["end"] for c in changes), find_keys_with_values(cluster)
    for key in {change["key"] for change in changes} - deleted_keys:
        recorder.record_assertion("live value not found", key in stored_keys, key)
    while deleted_keys & stored_keys:
        if time.monotonic() > start + ERASURE_TIMEOUT_SECONDS:
            break
        time.sleep(10)
        stored_keys = find_keys_with_values(cluster)
    print(f"erasure: ended {time.monotonic() - start:.0f} s after the last change")
    for key in deleted_keys:
        recorder.record_assertion("value not erased", key not in stored_keys, key)
