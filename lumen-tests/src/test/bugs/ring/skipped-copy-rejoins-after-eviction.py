"""A member that a recovery skipped rejoins with a new disk ID, and with the records of other homes.

They replace later saved writes. In the control, it returns on its original directory.
"""

import shutil
import time

from harness.checks import log_message, require_condition, wait_until
from harness.network import limit_bandwidth, remove_bandwidth_limit
from harness.records import count_reads, create_keys, save_records
from harness.release import finish_command


def reproduce_bug(cluster, is_control):
    cluster.node_options += ["--eviction-delay", "40s"]
    nodes = cluster.start_ring(cluster.create_nodes(names="a0 b0 c0 a1 b1 c1", seed_count=6))
    tags_by_home = {nodes[0].get_home_names(tag)[0]: tag for tag in (f"{{tag{index}}}" for index in range(30))}
    tag = tags_by_home.pop("a0")
    other_tag, = tags_by_home.values()
    home_names = nodes[0].get_home_names(tag)
    save_records(nodes[0], create_keys(0, 6000, other_tag), 1, 1000)
    homes = sorted((node for node in nodes if node.name in home_names), key=lambda node: node.name)
    member, seed, _ = sorted((node for node in nodes if node not in homes), key=lambda node: node.name)
    keys = create_keys(0, 4000, tag)
    # The third home misses these writes, so the first recovery loses them, as the operator accepts.
    homes[2].kill()
    save_records(seed, keys, 9000, 1000)
    limit_bandwidth("2mbit", destinations=[member.host])
    removal = cluster.start_command("remove", homes[0].name, seed=seed)
    wait_until(lambda: (member.get_metric("lumen_records") or 0) > 6100, "the member copies the records")
    removal.kill()
    for node in homes[:2]:
        node.destroy_disk()
    remove_bandwidth_limit()
    for node in homes:
        node.start()
    wait_until(lambda: "is STABLE" in seed.find_log_lines("Ring epoch")[-1], "the removal is aborted")
    wait_until(lambda: all(node.get_status().get("epoch") for node in homes), "the homes have the ring")
    log_message(f"The member has record_count={member.get_metric('lumen_records')}")
    member.kill()
    if not is_control:
        member.data_directory = shutil.copytree(member.data_directory, cluster.directory / "copy")
    wait_until(lambda: seed.get_states()[member.name] == "DOWN", "the member is DOWN")
    recovery = cluster.start_command("recover", "--accept-data-loss", seed=seed)
    wait_until(lambda: seed.find_log_lines("is RECOVERY"), "the recovery has begun")
    result = finish_command(recovery)
    log_message("First recovery:", result.stdout, result.stderr[-600:])
    require_condition(result.returncode == 0, "the first recovery failed")
    log_message(f"After the first recovery: reads={count_reads(seed, keys)}")
    save_records(seed, keys, 500)
    wait_until(lambda: homes[2].get_metric("lumen_records") == len(keys), "the third home has every record")
    # The eviction then lasts as long as that of a large data set.
    limit_bandwidth("2mbit", destinations=[homes[0].host])
    wait_until(lambda: "EVICTING" in seed.find_log_lines("Ring epoch")[-1], "the eviction has begun")
    member.start()
    wait_until(lambda: member.find_log_lines("EVICTING"), "the member has the ring")
    remove_bandwidth_limit()
    wait_until(lambda: seed.find_log_lines(f"{member.name} JOINING"), "the member rejoins")
    cluster.wait_until_healthy()
    time.sleep(3)
    log_message([line.split(" - ")[-1] for line in seed.find_log_lines("Ring epoch")], seed.get_home_names(tag))
    read_counts = count_reads(member, keys)
    log_message(f"Expected: {len(keys)} keys with sequence 500. Got: {read_counts}")
    return read_counts != {"sequence 500": len(keys)}
