"""A failback undoes a reset if the standby received the old meter's reading after it. The control has no lag."""

import time

from harness.checks import log_message, require_condition


def save_reading(node, sequence):
    require_condition(node.execute_with_retry("METER.PUT", "meter", sequence, "value") == "SAVED", "the write failed")


def run_command(cluster, seed, *arguments):
    result = cluster.run_command(*arguments, seed=seed)
    require_condition(result.returncode == 0, result.stderr)


def reproduce_bug(cluster, is_control):
    first_seed = cluster.start_nodes()[0]
    cluster.seeds = []
    second_seed = cluster.start_nodes()[0]
    if is_control:
        save_reading(second_seed, 9000)
    time.sleep(2)
    run_command(cluster, first_seed, "reset", "meter")
    time.sleep(2)
    if not is_control:
        save_reading(second_seed, 9000)
    save_reading(first_seed, 5)
    for source_seed, target_seed in ((first_seed, second_seed), (second_seed, first_seed)):
        run_command(cluster, source_seed, "export", "export.csv")
        run_command(cluster, target_seed, "import", "export.csv")
    sequence = int(first_seed.execute_with_retry("METER.GET", "meter")[0])
    log_message(f"Expected: sequence 5. Got: {sequence}")
    return sequence != 5
