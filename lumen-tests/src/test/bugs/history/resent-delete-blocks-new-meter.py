"""A resent pipeline of delete, reset and write erases the new meter's reading. The control sends it once."""

from harness.checks import log_message, require_condition

COMMANDS = [
    ("METER.DELETE", "meter", 9000),
    ("METER.RESET", "meter", "0:9000:deleted"),
    ("METER.PUT", "meter", 1, "new"),
]


def reproduce_bug(cluster, is_control):
    first, second, _ = cluster.start_nodes()
    client = first.open_client()
    client.save_records([("meter", 9000, "old")])
    replies = client.execute_pipeline(COMMANDS)
    require_condition(replies == ["SAVED", "OK", "SAVED"], f"the first pipeline failed: replies={replies}")
    if not is_control:
        log_message(f"The replies to the resent pipeline: {second.open_client().execute_pipeline(COMMANDS)}")
    reading = second.execute_with_retry("METER.GET", "meter")
    log_message("Expected: ['1', 'new']")
    log_message(f"Got: {reading}; sequence 2 gets {second.execute_command('METER.PUT', 'meter', 2, 'new')}")
    return reading != ["1", "new"]
