"""An old meter's write at the end of a pipeline in a paused node's socket undoes a reset.

The node must need over 2 s for the commands before that write. The control omits the pause.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import log_message, require_condition

COMMAND_PAIR_COUNT = 1000
CLIENT_TIMEOUT_SECONDS = 6


def reproduce_bug(cluster, is_control):
    gateway, second, _ = cluster.start_nodes()
    second.open_client().save_records([("meter", 9000, "old")])
    client = gateway.open_client()
    require_condition(client.execute_command("PING") == "PONG", "PING failed")
    commands = []
    for index in range(COMMAND_PAIR_COUNT):
        commands += [("METER.PUT", f"live-{index}", 1, "v"), ("METER.DELETE", f"retired-{index}", 1)]
    commands.append(("METER.PUT", "meter", 9001, "old"))
    with ThreadPoolExecutor(1) as executor:
        if not is_control:
            gateway.pause()
        pipeline = executor.submit(client.execute_pipeline, commands)
        if is_control:
            pipeline.result()
        time.sleep(CLIENT_TIMEOUT_SECONDS)
        version = second.execute_with_retry("METER.VERSION", "meter")
        second.execute_with_retry("METER.RESET", "meter", version)
        for sequence in range(1, 4):
            second.open_client().save_records([("meter", sequence, "new")])
        log_message(f"Reset version {version}; sequences 1 to 3 are SAVED")
        if not is_control:
            gateway.resume()
        log_message(f"The reply to sequence 9001: {pipeline.result()[-1]}")
    readings = [node.execute_with_retry("METER.GET", "meter") for node in cluster.nodes]
    log_message("Expected: ['3', 'new'] from each node")
    log_message(f"Got: {readings}")
    return any(reading != ["3", "new"] for reading in readings)
