"""A node that was a new home in an aborted join keeps deleted values in its files.

In the control, the join completes.
"""

import itertools
import threading

from harness.checks import log_message, poll_until, require_condition, wait_until
from harness.records import create_keys, save_records, write_records

MARKER = b"value-to-erase;" * 10
ERASURE_SECONDS = 600


def write_until_stopped(node, stop_event):
    for sequence in itertools.count(1):
        if stop_event.wait(0.02):
            return
        write_records(node, create_keys(0, 8, "live"), sequence)


def reproduce_bug(cluster, is_control):
    coordinator = cluster.start_nodes()[0]
    save_records(coordinator, create_keys(0, 40_000), 1, 4000)
    # Live traffic limits the copy to 8 MB/s, which leaves time for abort-change.
    stop_event = threading.Event()
    threading.Thread(target=write_until_stopped, args=(coordinator, stop_event), daemon=True).start()
    joiner = cluster.create_node().start()
    wait_until(lambda: joiner.find_log_lines("phase=CATCHING_UP"), "the join has begun")
    keys = create_keys(0, 40, "customer")
    client = coordinator.open_client()
    client.save_records([(key, 1, MARKER) for key in keys])
    if is_control:
        joiner.wait_until_ready()
    else:
        log_message(cluster.check_command("abort-change"))
        require_condition(joiner.name not in coordinator.get_states(), "the join ended before the abort")
    stop_event.set()
    require_condition(joiner.has_bytes_on_disk(MARKER), "the joiner stored none of the values")
    for key in keys:
        require_condition(client.execute_with_retry("METER.DELETE", key, 1) == "SAVED", "a delete failed")
    is_erased = poll_until(lambda: not joiner.has_bytes_on_disk(MARKER), ERASURE_SECONDS, 15)
    require_condition(joiner.is_running(), "the joiner exited")
    log_message(f"Expected: no file of the joiner has a deleted value after {ERASURE_SECONDS} s")
    log_message(f"Got: is_erased={is_erased}")
    return not is_erased
