"""Damage that a start finds in the log is not in the metric of `LumenDiskDamage`. There is no control.

It depends on timing, because a scrub pass can count the same damage.
"""

from harness.checks import log_message, require_condition
from harness.resp import RespConnection

MARKER = "damaged-value"


def reproduce_bug(cluster, _):
    node = cluster.start_nodes(memory_limit="64m")[0]
    connection = RespConnection(node)
    for index in range(100):
        connection.save_records([(f"meter-{index}", 1, MARKER if index in range(10, 20) else "7.5")])
    node.stop()
    for path in node.data_directory.glob("segment-*"):
        path.write_bytes(path.read_bytes().replace(MARKER.encode(), bytes(len(MARKER))))
    node.start()
    cluster.wait_until_healthy()
    warnings = node.find_log_lines("Corrupt or missing commits")
    require_condition(warnings, "the start found no damage")
    log_message(warnings[0])
    return node.get_metric("lumen_log_damage_total") == 0
