"""recover admits a waiting node that lacks the memory for its partitions, and never ends."""

from harness.checks import describe_result, log_message, poll_until, wait_until
from harness.records import count_reads, create_keys, save_records
from harness.release import finish_command

KEY_COUNT = 200_000
TIMEOUT_SECONDS = 60


def reproduce_bug(cluster, is_control):
    a0, b0, c0 = cluster.create_nodes(names="a0 b0 c0")
    cluster.start_ring([a0, b0, c0])
    keys = create_keys(0, KEY_COUNT)
    save_records(a0, keys, 1)
    wait_until(lambda: a0.get_status()["record_count"] == KEY_COUNT, "a0 holds every record")
    if not is_control:
        joiner = cluster.create_node("a1")
        joiner.memory_limit = "4m"
        joiner.start()
        wait_until(lambda: "lacks the memory" in joiner.get_status().get("activity", ""), "a1 is refused")
        log_message(f"a1: {joiner.get_status()['activity']}")

    log_message("b0 and c0 lose their disks, and start again with empty directories")
    for node in (b0, c0):
        node.destroy_disk()
    for node in (b0, c0):
        node.start()
    wait_until(lambda: all(node.get_status().get("epoch") for node in (b0, c0)), "they have the ring")
    wait_until(lambda: list(a0.get_states().values()).count("DOWN") == 2, "the old disks are DOWN")
    recovery = cluster.start_command("recover", "--accept-data-loss", seed=a0)
    poll_until(lambda: recovery.poll() is not None, TIMEOUT_SECONDS)
    status = a0.get_status()
    counts = count_reads(a0, keys[:1000])
    log_message("Expected: recover ends within seconds, and every key is readable")
    log_message(f"Got: exit_code={recovery.poll()}, partitions={status['partitions']}, reads={counts}")
    for line in a0.find_log_lines("Ring epoch", "delays the ring"):
        log_message(line)
    recovery.kill()
    # A refusal that names a1 is correct too.
    if recovery.wait() == 1 and "a1" in describe_result(finish_command(recovery)):
        return False
    return counts != {"sequence 1": 1000}
