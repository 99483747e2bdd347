"""`lumen export --keys` exhausts a heap of 256 MiB with large values. The control uses `--match`.

It depends on timing, because a failed request shrinks the batches.
"""

from pathlib import Path

from harness.checks import describe_result, log_message, require_condition
from harness.resp import RespConnection

KEYS = [f"meter-{index}" for index in range(2000)]


def reproduce_bug(cluster, is_control):
    RespConnection(cluster.start_nodes()[0]).save_records([(key, 1, "v" * 65_536) for key in KEYS], 50)
    Path("keys.txt").write_text("\n".join(KEYS))
    selection = ("--match", "meter-*") if is_control else ("--keys", "keys.txt")
    result = cluster.run_command("export", "listed.csv", "--parallelism", 1, *selection,
                                 environment={"LUMEN_JAVA_OPTIONS": "-Xmx256m"})
    log_message(describe_result(result))
    has_bug = "OutOfMemoryError" in result.stdout + result.stderr
    require_condition(has_bug or result.returncode == 0, "the export failed for another reason")
    return has_bug
