"""A joining node whose log writes fail is restarted as the release's systemd unit does it. Its join is never
aborted, so the loss of one member makes keys unavailable that still have two live homes.

In the control, the joining node is not restarted.
"""

import collections
import time

from harness.checks import log_message, poll_until, require_condition, wait_until
from harness.faulty_disk import FaultyDisk
from harness.file_systems import create_file_system
from harness.network import heal_network, isolate_node
from harness.records import MIB, create_keys, save_records, write_records
from harness.supervisor import Supervisor

OBSERVATION_SECONDS = 100
JUDGED_SECONDS = 20


def reproduce_bug(cluster, is_control):
    disk = FaultyDisk()
    mount_point = create_file_system(cluster, "ext4", 600 * MIB, ["-b", "4096"], disk)
    observer, member, _ = cluster.start_nodes()
    keys = create_keys(0, 1000)
    save_records(observer, keys, 1, 200)

    # The fault needs the position of the first segment, so the joiner creates its files while it is cut off.
    joiner = cluster.create_node()
    joiner.data_directory = mount_point / "data"
    isolate_node(joiner)
    joiner.start()
    wait_until(lambda: joiner.is_listening() and joiner.list_segments(), "the joining node has started")
    disk.fail_file_writes(joiner.list_segments()[0])
    supervisor = Supervisor(joiner, is_restart_enabled=not is_control)
    heal_network()
    require_condition(poll_until(lambda: supervisor.exit_codes, 60), "The joining node did not exit")
    joiner.print_errors(1)
    start_time = time.monotonic()

    ring_kinds, outcomes, sequence = collections.Counter(), collections.Counter(), 1
    while time.monotonic() - start_time < OBSERVATION_SECONDS:
        status = observer.get_status()
        ring_kinds[f"{status['ring_kind']} epoch {status['epoch']}"] += 1
        if time.monotonic() - start_time >= OBSERVATION_SECONDS - JUDGED_SECONDS:
            if member.is_running():
                log_message(f"Killing {member.name}: ringSamples={dict(ring_kinds)}")
                member.kill()
            sequence += 1
            outcomes.update(write_records(observer, keys, sequence, 200))
        time.sleep(0.5)
    supervisor.disable_restarts()

    log_message("Expected: the join is aborted within about 1 minute; with one member dead, every write is SAVED")
    log_message(f"Got: ringSamples={dict(ring_kinds)}, joinerExitCodes={dict(supervisor.exit_codes)}")
    log_message(f"  writeOutcomes={dict(outcomes)}, partitions={status['partitions']}")
    return outcomes["SAVED"] < 0.95 * sum(outcomes.values())
