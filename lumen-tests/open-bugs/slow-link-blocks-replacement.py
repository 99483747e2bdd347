"""At 4 Mbit/s, the replacement of a lost disk never finishes its copy of two closed cut-offs.

The control has no cut-off, but as many bytes of live records, which take 60 s. It depends on timing.
"""

import datetime
import shutil
import time

from harness.checks import log_message, poll_until
from harness.faults import limit_bandwidth
from harness.resp import RespConnection

CUTOFF_COUNT = 2
KEY_COUNT = 30_000


def close_cutoffs(cluster):
    times = []
    for _ in range(CUTOFF_COUNT):
        cutoff_time = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=25)
        times.append(cutoff_time.strftime("%Y-%m-%dT%H:%M:%SZ"))
        cluster.check_command("cutoff create", "--at", times[-1], "--close-after", "1h")
        time.sleep(1)
    time.sleep(25)
    for cutoff_time in times:
        cluster.check_command("cutoff close", cutoff_time)


def reproduce_bug(cluster, is_control):
    seed, _, replaced_node = cluster.start_nodes(memory_limit="1g")
    key_count = KEY_COUNT * (1 + CUTOFF_COUNT if is_control else 1)
    RespConnection(seed).save_records([(f"meter-{index:07d}", 1, "x" * 200) for index in range(key_count)])
    if not is_control:
        close_cutoffs(cluster)
    time.sleep(3)
    replaced_node.kill()
    shutil.rmtree(replaced_node.data_directory)
    limit_bandwidth(f"match ip dst {replaced_node.host}/32 match ip protocol 6 0xff", 4)
    replaced_node.start()

    def list_activities():
        return [entry["activity"] for entry in seed.get_status().get("nodes", [])
                if entry["name"] == replaced_node.name and entry["activity"]]

    time.sleep(10)
    is_replaced = poll_until(
        lambda: list_activities() == ["serving"] and seed.get_status().get("ring_kind") == "STABLE", 110, 5)
    log_message(f"activities={list_activities()}")
    return not is_replaced
