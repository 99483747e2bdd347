"""A scan omits keys with no error if its client keeps the cursor in a double, as node-redis 4 does.

Cursors exceed 2^53. The control keeps the cursor as a string.
"""

from decimal import Decimal

from harness.checks import log_message, require_condition
from harness.records import create_keys, save_records
from harness.resp import RespError

KEY_COUNT = 50_000


def scan_keys(client, page_size, is_control):
    """Returns the keys, or the error reply."""
    keys, cursor = [], "0"
    while True:
        reply = client.execute_command("SCAN", cursor, "COUNT", page_size)
        if isinstance(reply, RespError):
            require_condition(reply.startswith("ERR"), f"the scan failed: {reply}")
            return reply
        cursor, page = reply
        keys += page
        if cursor == "0":
            return keys
        if not is_control:
            # JavaScript's Number(cursor).toString(): the shortest digits that identify the double, and then zeros.
            cursor = str(int(Decimal(repr(float(cursor)))))


def reproduce_bug(cluster, is_control):
    node = cluster.start_nodes()[0]
    expected_keys = create_keys(0, KEY_COUNT)
    save_records(node, expected_keys, 1)
    log_message(f"Expected: each scan returns the {KEY_COUNT} keys once, or fails with an ERR reply")
    has_bug = False
    for page_size in (100, 10):
        keys = scan_keys(node.open_client(), page_size, is_control)
        if isinstance(keys, RespError):
            log_message(f"Got with COUNT {page_size}: {keys}")
            continue
        log_message(f"Got with COUNT {page_size}: {len(set(keys))} distinct keys of {len(keys)}, and no error")
        has_bug |= sorted(keys) != expected_keys
    return has_bug
