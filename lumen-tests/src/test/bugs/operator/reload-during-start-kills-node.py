"""SIGHUP ends a node that has just been started. The control sends it once the node listens."""

import signal
import time

from harness.checks import log_message, wait_until

DELAYS_MILLIS = (5, 10, 20, 50, 100, 200, 400, 800)


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    node, = cluster.create_nodes(1)
    results = {}
    for delay_millis in DELAYS_MILLIS:
        node.start()
        time.sleep(delay_millis / 1000)

        def has_started_or_exited():
            return not node.is_running() or node.is_listening()

        if is_control:
            wait_until(has_started_or_exited, "the start")
        node.process.send_signal(signal.SIGHUP)
        time.sleep(0.5)
        wait_until(has_started_or_exited, "the start")
        exit_code = node.process.poll()
        if exit_code is None:
            node.stop()
        results[delay_millis] = (
            "runs" if exit_code is None else f"killed by signal {-exit_code}" if exit_code < 0 else f"exit {exit_code}")
    log_message("Expected: the node runs after each SIGHUP.")
    log_message("Got, by the milliseconds between the start and SIGHUP:", results)
    return set(results.values()) != {"runs"}
