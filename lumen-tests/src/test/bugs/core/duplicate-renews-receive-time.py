"""A duplicate that arrives during a join must keep the receive time of its reading.

One node joins each rack while old readings are sent again. The control sends them after the joins.
"""

import collections
import time

from harness.checks import log_message, require_condition, wait_until

KEY_COUNT = 200_000
BATCH_SIZE = 2000
BATCH_INTERVAL_SECONDS = 0.01
MIN_AGE_SECONDS = 10


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    connection = cluster.nodes[0].open_client()
    records = [(f"meter-{index:08d}", 7, f"value-{index}".ljust(200, "."))
               for index in range(KEY_COUNT)]
    connection.save_records(records)
    cluster.check_command("verify", "--no-scrub")
    last_write_time = time.time()
    time.sleep(MIN_AGE_SECONDS)

    def list_old_keys(node):
        """The cutoff is 2 s after the last original write, and so before the first duplicate."""
        return node.open_client().list_silent_keys(int(time.time() - last_write_time) - 2)

    require_condition(len(list_old_keys(cluster.nodes[0])) == KEY_COUNT, "incomplete first list")

    new_nodes = [cluster.create_node().start() for _ in range(3)]

    def have_joined():
        return all(node.is_ready() for node in new_nodes)

    if is_control:
        wait_until(have_joined, "the joins")
    outcome_counts = collections.Counter()
    sent_count = 0
    while sent_count < KEY_COUNT or not have_joined():
        require_condition(sent_count < 20 * KEY_COUNT, "the joins did not end")
        start = sent_count % KEY_COUNT
        outcome_counts.update(connection.put_records(records[start:start + BATCH_SIZE]))
        sent_count += BATCH_SIZE
        time.sleep(BATCH_INTERVAL_SECONDS)
    cluster.wait_until_healthy()
    log_message("Outcomes of the duplicates:", dict(outcome_counts))

    log_message(f"Expected: all {KEY_COUNT} keys are listed as silent, because none has a new reading")
    has_bug = False
    # The result depends on which two homes answer first, so each node is asked.
    for node in cluster.nodes:
        omitted_count = KEY_COUNT - len(list_old_keys(node))
        receive_times = node.open_client().list_silent_keys(0).values()
        log_message(f"Got from {node.name}: {omitted_count} ({omitted_count / KEY_COUNT:.1%}) are"
                    f" omitted; the latest receive time is {max(receive_times) - int(last_write_time):+} s"
                    " from the last new reading")
        has_bug |= omitted_count > 0
    return has_bug
