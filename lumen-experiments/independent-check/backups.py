"""Records an export as a scan, and checks its restore into a new cluster."""

import base64
import json
import time
from contextlib import closing
from signal import SIGKILL

from clients import RespClient, Version
from history import LAST_PARTITION, Entry, Recorder, identify_version
from local_cluster import LocalCluster, get_endpoint

RESTORED_FIELDS = ("sequence", "value", "value_encoding", "lumen_received_at")


def parse_version(row: Entry) -> Version:
    encoding, value = row.get("value_encoding"), row.get("value", "").encode()
    if encoding in ("deleted", "reset"):
        return None
    return row["sequence"], base64.b64decode(value) if encoding == "base64" else value


def export_records(cluster: LocalCluster, recorder: Recorder, name: str) -> list[Entry]:
    path, start = cluster.directory / f"export-{name}.jsonl", time.monotonic()
    cluster.run_command("export", str(path))
    rows = [json.loads(line) for line in path.read_bytes().splitlines()]
    versions = [identify_version(row["key"], parse_version(row)) for row in rows]
    keys = [row["key"] for row in rows if parse_version(row)]
    recorder.append_entry("read", start, versions=versions)
    recorder.append_entry("scan", start, keys=keys, last_partition=LAST_PARTITION)
    return rows


def import_records(cluster: LocalCluster, name: str) -> None:
    cluster.run_command("import", str(cluster.directory / f"export-{name}.jsonl"))


def check_restore(cluster: LocalCluster, recorder: Recorder) -> None:
    """Replaces `cluster` by a new one of 3 nodes that has imported its export."""
    rows = export_records(cluster, recorder, "final")
    cluster.signal_nodes(cluster.members, SIGKILL)
    cluster.members = [0, 1, 2]
    for index in cluster.members:
        cluster.erase_disk(index)
    cluster.initialize_ring()
    import_records(cluster, "final")
    restored = {r["key"]: r for r in export_records(cluster, recorder, "restored")}
    for row in rows:
        expected = {} if row.get("value_encoding") == "reset" else row
        actual = restored.get(row["key"], {})
        is_equal = all(actual.get(f) == expected.get(f) for f in RESTORED_FIELDS)
        recorder.record_assertion("restored row differs", is_equal, row["key"])
    tombstones = [row for row in rows if row.get("value_encoding") == "deleted"]
    records = [(row["key"], row["sequence"], b"") for row in tombstones[:10000]]
    with closing(RespClient(get_endpoint(0))) as client:
        for (key, _, _), outcome in zip(records, client.put_records(records)):
            is_met = outcome == "SUPERSEDED"
            recorder.record_assertion("restored tombstone overwritten", is_met, key)
