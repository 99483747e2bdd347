"""An old meter's reading that is sent again after a reset replaces the new meter's. The control does not resend it."""

from harness.checks import log_message, require_condition


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    node = cluster.nodes[0]
    require_condition(node.execute_with_retry("METER.PUT", "meter", 9000, "old") == "SAVED", "the old write failed")
    cluster.check_command("reset", "meter")
    require_condition(node.execute_with_retry("METER.PUT", "meter", 1, "new") == "SAVED", "the new write failed")
    if not is_control:
        node.execute_with_retry("METER.PUT", "meter", 9000, "old")
    outcome = node.execute_with_retry("METER.PUT", "meter", 2, "new")
    log_message(f"Expected: the new meter's next reading is SAVED. Got: {outcome}")
    return outcome == "SUPERSEDED"
