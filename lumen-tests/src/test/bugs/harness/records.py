"""Writes and reads many keys with one sequence and one value size."""

import collections

from harness.resp import split_batches


def create_keys(start, end, prefix="meter"):
    return [f"{prefix}-{index:08}" for index in range(start, end)]


def create_records(keys, sequence, value_bytes):
    value = b"v" * value_bytes
    return [(key, sequence, value) for key in keys]


def write_records(node, keys, sequence, value_bytes=16):
    """Writes each key once through the node, and returns the count of each outcome."""
    with node.open_client() as client:
        batches = split_batches(create_records(keys, sequence, value_bytes))
        return collections.Counter(outcome for batch in batches for outcome in client.put_records(batch))


def save_records(node, keys, sequence, value_bytes=16):
    """Writes each key through the node, and retries until it is SAVED."""
    with node.open_client() as client:
        client.save_records(create_records(keys, sequence, value_bytes))
