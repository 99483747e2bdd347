"""Exports from after and before a reset replace the reading of a meter that is live in a new cluster.

In the control, the meter sends no reading before the imports.
"""

from pathlib import Path

from harness.checks import log_message, require_condition

HEADER = "key,sequence,value,lumen_received_at,lumen_generation\n"
ROWS = ["meter,5,new meter,2000,1:00000000000000aa\n", "meter,9000,old meter,1000,\n"]


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    node = cluster.nodes[0]
    if not is_control:
        require_condition(node.execute_with_retry("METER.PUT", "meter", 6, "new meter") == "SAVED", "the write failed")
    for row in ROWS:
        path = Path("export.csv").resolve()
        path.write_text(HEADER + row)
        cluster.check_command("import", path)
    outcome = node.execute_with_retry("METER.PUT", "meter", 7, "new meter")
    log_message(f"Expected: the new meter's next reading is SAVED. Got: {outcome}")
    return outcome == "SUPERSEDED"
