"""A burst of batches with several readings of each key gets OVERLOADED, although the cluster has the capacity.

Each fdatasync takes 100 ms. The control sends as many records, with distinct keys.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import UnsupportedError, log_message, run_program
from harness.resp import encode_command

CONNECTION_COUNT = 24
RECORD_COUNT = 10_000
WRITES_PER_KEY_BY_ROUND = (1, 1, 20, 40, 30, 1)
VALUE = "v" * 200
SLOW_SYNC_SOURCE = """#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) { usleep(100000); return syscall(SYS_fdatasync, descriptor); }
"""


def encode_batch(connection_index, round_index, writes_per_key):
    return encode_command("METER.MPUT", *(
        field for index in range(RECORD_COUNT)
        for field in (f"{connection_index}-{index // writes_per_key}", round_index * RECORD_COUNT + index, VALUE)))


def send_batch(node, batch):
    with node.open_client() as client:
        client.socket.sendall(batch)
        return collections.Counter(client.read_reply())


def reproduce_bug(cluster, is_control):
    library_path = cluster.directory / "slow-sync.so"
    run_program("gcc", "-shared", "-fPIC", "-o", library_path, "-x", "c", "-",
                input_text=SLOW_SYNC_SOURCE, error_type=UnsupportedError)
    for node in cluster.create_nodes():
        node.environment = {"LD_PRELOAD": str(library_path)}
    node = cluster.start_ring(cluster.nodes)[0]
    has_bug = False
    for round_index, writes_per_key in enumerate(WRITES_PER_KEY_BY_ROUND):
        writes_per_key = 1 if is_control else writes_per_key
        batches = [encode_batch(index, round_index, writes_per_key) for index in range(CONNECTION_COUNT)]
        start_time = time.monotonic()
        with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            outcome_counts = sum(executor.map(lambda batch: send_batch(node, batch), batches), collections.Counter())
        log_message(f"{writes_per_key=}: {dict(outcome_counts)} in {time.monotonic() - start_time:.1f} s")
        has_bug |= round_index > 0 and set(outcome_counts) != {"SAVED"}
    return has_bug
