"""An import does not store a higher row of a cluster without the key's reset. In the control, it has that reset."""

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
    if is_control:
        run_command(cluster, first_seed, "export", "first.csv")
        run_command(cluster, second_seed, "import", "first.csv")
    time.sleep(2)
    save_reading(second_seed, 500)
    run_command(cluster, second_seed, "export", "second.csv")
    save_reading(first_seed, 101)
    result = cluster.run_command("import", "second.csv", seed=first_seed)
    require_condition(result.returncode == 0 or "CONFLICT" in result.stderr, result.stderr)
    sequence = int(first_seed.execute_with_retry("METER.GET", "meter")[0])
    log_message(f"Expected: sequence 500. Got: {sequence}")
    return sequence != 500
