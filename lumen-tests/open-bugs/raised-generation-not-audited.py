"""A write with a higher generation erases a reading and blocks its meter, but leaves no entry in any audit log.

The control erases the reading with a delete.
"""

import time

from harness.checks import log_message, require_condition
from harness.resp import RespConnection


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    connection = RespConnection(cluster.start_nodes(memory_limit="64m")[0])
    connection.save_records([("meter-1", 1, "7.5")])
    command = ("METER.DELETE", "meter-1", 1) if is_control else ("METER.PUT", "meter-1", "1000:1", "0")
    require_condition(connection.run_command(*command) == "SAVED", f"{command} failed")
    time.sleep(3)
    entries = [entry for node in cluster.nodes for entry in node.read_audit_entries() if "meter-1" in str(entry)]
    log_message(f"entries={entries}")
    return not entries
