"""Writes and reads many keys with one sequence and one value size."""

import collections

from harness.resp import RespError


def create_records(keys, sequence, value_bytes):
    value = b"v" * value_bytes
    return [(key, sequence, value) for key in keys]


def save_records(node, keys, sequence, value_bytes=16):
    """Writes each key through the node, and retries until it is SAVED."""
    with node.open_client() as client:
        client.save_records(create_records(keys, sequence, value_bytes))


def create_keys(start, end, prefix="meter"):
    return [f"{prefix}-{index:08}" for index in range(start, end)]


def count_reads(node, keys, batch_size=1000):
    """Returns the key count for each result of a read: "sequence N", "not found", or the name of a failure."""
    counts = collections.Counter()
    with node.open_client() as client:
        for start in range(0, len(keys), batch_size):
            batch = keys[start:start + batch_size]
            reply = client.execute_command("METER.MGET", *batch)
            if isinstance(reply, RespError):
                counts[reply.split()[0]] += len(batch)
            else:
                counts.update(f"sequence {record[0]}" if record else "not found" for record in reply)
    return dict(counts)
