"""A late reading of a reset key supersedes a higher row of a cluster without that reset. The control omits it."""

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
    run_command(cluster, first_seed, "reset", "meter")
    save_reading(first_seed, 100)
    time.sleep(2)
    save_reading(second_seed, 500)
    run_command(cluster, second_seed, "export", "second.csv")
    if not is_control:
        save_reading(first_seed, 101)
    run_command(cluster, first_seed, "import", "second.csv")
    sequence = int(first_seed.execute_with_retry("METER.GET", "meter")[0])
    log_message(f"Expected: sequence 500. Got: {sequence}")
    return sequence != 500
