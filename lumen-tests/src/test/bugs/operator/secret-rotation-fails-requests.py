"""Finding G: requests fail when all nodes delete the old cluster secret together.

Runs 60 small nodes, on 2 CPUs after their start.
The control reloads all nodes together too, but keeps the old secret.
"""

import os
import secrets
import signal
import threading
import time
from collections import Counter

from harness.checks import log_message, wait_until
from harness.cpu import pin_nodes

NODE_COUNT, WRITER_COUNT = 60, 6
ROTATION_CPU_COUNT = 2
ROTATION_COUNT = 2


def write_pipelines(node, samples):
    """Appends the outcome counts and the duration of each pipeline of 200 writes to samples."""
    connection = node.open_client()
    for sequence in range(1, 1 << 30):
        start = time.monotonic()
        replies = connection.execute_pipeline(
            [("METER.PUT", f"meter-{node.name}-{index}", str(sequence), "v" * 200) for index in range(200)])
        samples.append((Counter(reply.split()[0] for reply in replies), time.monotonic() - start))
        time.sleep(0.2)


def reload_secrets(cluster, lines, interval):
    counts = [node.read_log().count("Reloaded the credentials") for node in cluster.nodes]
    for node in cluster.nodes:
        (node.credentials / "cluster.secret").write_text("".join(line + "\n" for line in lines))
    for node in cluster.nodes:
        node.process.send_signal(signal.SIGHUP)
        time.sleep(interval)
    for node, count in zip(cluster.nodes, counts):
        wait_until(lambda: node.read_log().count("Reloaded the credentials") > count, "the reload")


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    cluster.start_nodes(NODE_COUNT, options=["--profile", "small"], memory_limit="64m")
    samples = []
    for node in cluster.nodes[:WRITER_COUNT]:
        threading.Thread(target=write_pipelines, args=(node, samples), daemon=True).start()

    def is_load_stable():
        samples.clear()
        time.sleep(10)
        return len(samples) > WRITER_COUNT and all(set(it[0]) == {"SAVED"} and it[1] < 2 for it in list(samples))

    wait_until(is_load_stable, "10 s without an error or a latency over 2 s")
    pin_nodes(cluster.nodes, sorted(os.sched_getaffinity(0))[:ROTATION_CPU_COUNT])
    wait_until(is_load_stable, "the same on fewer CPUs")
    old_secret = (cluster.credentials / "cluster.secret").read_text().strip()
    log_message("Expected: every write is SAVED during each rotation.")
    for rotation in range(1, ROTATION_COUNT + 1):
        samples.clear()
        new_secret = secrets.token_hex(32)
        reload_secrets(cluster, [old_secret, new_secret], 0.1)
        reload_secrets(cluster, [new_secret, old_secret], 0.1)
        reload_secrets(cluster, [new_secret, old_secret] if is_control else [new_secret], 0)
        old_secret = new_secret
        time.sleep(12)
        outcomes = sum((it[0] for it in list(samples)), Counter())
        log_message(f"Got in rotation {rotation}: {dict(outcomes)}; "
                    f"slowest pipeline: {max(it[1] for it in samples):.1f} s")
        if set(outcomes) != {"SAVED"}:
            return True
    return False
