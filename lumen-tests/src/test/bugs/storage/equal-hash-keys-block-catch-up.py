"""100 keys with one hash and values of 64 KiB are SAVED while node-2 is stopped. Does it vote after its restart?

The control uses keys of the same length and partition, with different hashes.
"""

import collections
import time

from harness.checks import log_message, poll_until
from harness.records import KIB, create_keys, save_records

CATCH_UP_TIMEOUT_SECONDS = 60


def create_equal_hash_keys(key_count, is_control):
    """Returns 32-byte keys of one partition. Unless is_control, they have the same XXH3-64.

    XXH3 multiplies bytes 0 to 7, XOR its public default secret, by bytes 8 to 15, XOR the secret. If the first
    factor is 0, bytes 8 to 15 do not affect the hash. The hash tag gives the keys one partition.
    """
    prefix = b"ordinary" if is_control else bytes.fromhex("b8fe6c3923a44bbe")
    return [prefix + b"%08d{group-00000000}" % index for index in range(key_count)]


def reproduce_bug(cluster, is_control):
    nodes = cluster.start_nodes(memory_limit="64m")
    save_records(nodes[0], create_keys(0, 1000), 1, 200)
    nodes[2].stop()
    with nodes[0].open_client() as client:
        # Different sequences keep the digests of the keys from cancelling.
        outcomes = collections.Counter(client.put_record(key, index + 1, b"v" * 64 * KIB)
                                       for index, key in enumerate(create_equal_hash_keys(100, is_control)))
    log_message(f"Writes while node-2 is stopped: {dict(outcomes)}")
    time.sleep(6)  # Longer than the deadline of the copies for node-2.
    nodes[2].start()
    start_time = time.monotonic()
    is_voting = poll_until(nodes[2].is_voting, CATCH_UP_TIMEOUT_SECONDS)
    log_message(f"Expected: node-2 votes within {CATCH_UP_TIMEOUT_SECONDS} s, and no node exits")
    log_message(f"Got: voting={is_voting} after {time.monotonic() - start_time:.0f} s, "
                f"activity={nodes[2].get_status().get('activity')!r}, "
                f"exit codes={[node.process.poll() for node in nodes]}, "
                f"records={[node.get_metric('lumen_records') for node in nodes]}, "
                f"repair bytes sent={[node.get_metric('lumen_repair_bytes_total') for node in nodes]}")
    for node in nodes:
        lines = node.find_log_lines("WARN", "ERROR")
        log_message(f"  {node.name}: {len(lines)} warnings; last: {lines[-1][:300] if lines else None}")
    return not is_voting or not all(node.is_running() for node in nodes)
