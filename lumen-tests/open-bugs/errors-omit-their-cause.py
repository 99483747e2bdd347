"""A seed with the RESP port, and a watch without a quorum, give errors that omit the cause. There is no control."""

from pathlib import Path

from harness.checks import describe_result, log_message, require_condition, wait_until
from harness.release import RESP_PORT, finish_command, start_lumen


def reproduce_bug(cluster, _):
    seed, *other_nodes = cluster.start_nodes(memory_limit="64m")
    port_result = finish_command(start_lumen("status", "--seed", f"{seed.host}:{RESP_PORT}"))
    require_condition(port_result.returncode != 0, "lumen status succeeded")
    for node in other_nodes:
        node.kill()
    with open("watch.log", "wb") as log_file:
        cluster.start_command("watch", seed=seed, stderr=log_file)
    watch_message = wait_until(Path("watch.log").read_text, "a message of lumen watch", 60)
    log_message(describe_result(port_result), watch_message)
    return "RESP" not in port_result.stderr or "quorum" not in watch_message
