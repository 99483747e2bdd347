"""Records an export as a scan, and checks its restore into a new cluster."""

import base64
import json
import time
from contextlib import closing
from pathlib import Path
from signal import SIGKILL

from clients import RespClient
from history import Entry, Recorder, identify_records
from local_cluster import LocalCluster, get_endpoint
from records import KeyFilter, Record


def parse_row(row: Entry) -> Record:
    encoding, value = row.get("value_encoding"), row.get("value", "").encode()
    value = None if encoding in ("deleted", "reset") else base64.b64decode(value) if encoding == "base64" else value
    return Record(row["key"], row["sequence"], value, row.get("lumen_generation", 0), row["lumen_received_at"])


def read_export(path: Path) -> list[Record]:
    return [parse_row(json.loads(line)) for line in path.read_bytes().splitlines()]


def export_records(cluster: LocalCluster, recorder: Recorder, name: str, cutoff: int | None = None) -> list[Record]:
    path, start = cluster.directory / f"export-{name}.jsonl", time.monotonic()
    cluster.run_command("export", str(path), *([f"--cutoff={format_time(cutoff)}"] if cutoff else []))
    records = read_export(path)
    rows = identify_records(records)
    recorder.append_entry("read", start, rows=rows, cutoff=cutoff)
    recorder.append_entry("scan", start, keys=[row.key for row in rows], filter=KeyFilter(), cutoff=cutoff)
    return records


def format_time(unix_seconds: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(unix_seconds))


def import_records(cluster: LocalCluster, name: str) -> None:
    cluster.run_command("import", str(cluster.directory / f"export-{name}.jsonl"))


def check_restore(cluster: LocalCluster, recorder: Recorder) -> None:
    """Replaces `cluster` by a new one of 3 nodes that has imported its export."""
    records = export_records(cluster, recorder, "final")
    cluster.signal_nodes(cluster.members, SIGKILL)
    cluster.members = [0, 1, 2]
    for index in cluster.members:
        cluster.erase_disk(index)
    cluster.initialize_ring()
    import_records(cluster, "final")
    restored = set(export_records(cluster, recorder, "restored"))
    recorder.record_assertion("restored rows differ", restored == set(records), str(restored ^ set(records))[:1000])
    tombstones = [record for record in records if record.version.is_deleted][:10000]
    with closing(RespClient(get_endpoint(0))) as client:
        for record, outcome in zip(tombstones, client.put_records([r._replace(value=b"") for r in tombstones])):
            recorder.record_assertion("restored tombstone overwritten", outcome == "SUPERSEDED", record.key)
