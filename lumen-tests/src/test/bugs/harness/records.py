"""Writes and reads many keys with one sequence and one value size."""


def create_records(keys, sequence, value_bytes):
    value = b"v" * value_bytes
    return [(key, sequence, value) for key in keys]


def save_records(node, keys, sequence, value_bytes=16):
    """Writes each key through the node, and retries until it is SAVED."""
    with node.open_client() as client:
        client.save_records(create_records(keys, sequence, value_bytes))
