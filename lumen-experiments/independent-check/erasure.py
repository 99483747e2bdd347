"""Checks that the deleted values, and those of earlier generations, leave the members' files."""

import re
import time
from contextlib import suppress

from history import ACKNOWLEDGED, Recorder, read_history
from local_cluster import LocalCluster
from records import NEVER_WRITTEN, NO_SEQUENCE, Version, parse_version

ERASURE_TIMEOUT_SECONDS = 600
VALUE_PATTERN = re.compile(rb"<([a-z][a-z0-9-]+) (\d+:\d+) [01]>")


def find_stored_values(cluster: LocalCluster) -> set[tuple[str, Version]]:
    matches: set[tuple[bytes, bytes]] = set()
    for directory in map(cluster.get_data_directory, cluster.members):
        for path in directory.iterdir():
            with suppress(FileNotFoundError):
                matches.update(VALUE_PATTERN.findall(path.read_bytes()))
    return {(key.decode(), parse_version(version.decode())) for key, version in matches}


def check_erasure(cluster: LocalCluster, recorder: Recorder) -> None:
    """The markers are the control: the search must find their values."""
    erased_below: dict[str, Version] = {}
    markers, start = set(), 0.0
    for entry in read_history(cluster.directory):
        for (key, text, _, _), outcome in zip(entry.get("rows", ()), entry.get("outcomes", ())):
            if outcome in ACKNOWLEDGED:
                version, start = parse_version(text), max(start, entry["end"])
                limit = version if version.is_deleted else Version(version.generation, NO_SEQUENCE)
                erased_below[key] = max(erased_below.get(key, NEVER_WRITTEN), limit)
                if key.startswith("marker-"):
                    markers.add((key, version))
    missing_markers = markers - find_stored_values(cluster)
    recorder.record_assertion("live value not found", bool(markers) and not missing_markers, list(missing_markers)[:5])
    while True:
        values = [(k, v) for k, v in find_stored_values(cluster) if v < erased_below.get(k, NEVER_WRITTEN)]
        elapsed = time.monotonic() - start
        print(f"erasure {elapsed:.0f} s after the last write: {len(values)} values remain")
        if not values or elapsed > ERASURE_TIMEOUT_SECONDS:
            break
        time.sleep(20)
    recorder.record_assertion("value not erased", not values, values[:5])
