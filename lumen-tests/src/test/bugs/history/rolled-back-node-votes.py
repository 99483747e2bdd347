"""A node that starts from an old copy of its directory votes, although a live home has witnessed its later commits.

The link between the two is broken. In the control it works.
"""

import os
import shutil
import time

from harness.checks import log_message, require_condition
from harness.network import drop_packets, heal_network, isolate_node
from harness.resp import RespError


def restore_copy(node, copy_directory):
    # Keeping the inode of `fingerprint` is what a restored VM or volume snapshot does.
    for name in set(os.listdir(node.data_directory)) - {"fingerprint"}:
        os.remove(os.path.join(node.data_directory, name))
    for name in set(os.listdir(copy_directory)) - {"fingerprint"}:
        shutil.copy(os.path.join(copy_directory, name), node.data_directory)


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    restored, witness, lagging = cluster.find_homes("meter")
    require_condition(witness.execute_command("METER.PUT", "meter", 1, "old") == "SAVED", "the first write failed")
    time.sleep(1)
    isolate_node(lagging)
    copy_directory = cluster.directory / "copy"
    restored.stop()
    shutil.copytree(restored.data_directory, copy_directory)
    restored.start()
    restored.wait_until_ready()
    for sequence in range(2, 51):
        require_condition(witness.execute_with_retry("METER.PUT", "meter", sequence, "new") == "SAVED",
                          "a write failed")
        time.sleep(0.05)
    log_message(f"Sequence 50 is SAVED on {restored.name} and {witness.name}; {lagging.name} is cut off")
    time.sleep(2)
    restored.stop()
    restore_copy(restored, copy_directory)
    heal_network()
    if not is_control:
        drop_packets([restored], [witness])
    restored.start()
    log_message(f"{restored.name} starts from the old copy")
    reply_counts = {}
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        try:
            reply = restored.execute_command("METER.GET", "meter")
        except OSError:
            reply = RespError("no connection")
        result = reply.split()[0] if isinstance(reply, RespError) else f"sequence {reply and reply[0]}"
        if result not in reply_counts:
            log_message(f"METER.GET through {restored.name}: {result}")
            if result == "sequence 1":
                log_message(f"METER.LOCATE through {lagging.name}: {lagging.execute_command('METER.LOCATE', 'meter')}")
        reply_counts[result] = reply_counts.get(result, 0) + 1
        time.sleep(0.02)
    log_message("Expected: each read returns sequence 50, or fails")
    log_message(f"Got: {reply_counts}; the rollback was detected: {'has seen a later commit' in restored.read_log()}")
    is_stale = any(result.startswith("sequence") and result != "sequence 50" for result in reply_counts)
    return is_stale
