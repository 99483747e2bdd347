"""A node whose log writes fail is restarted as the release's systemd unit does it, and is never evicted.

In the control, the node is not restarted.
"""

import collections
import time

from harness.checks import log_message, require_condition
from harness.faulty_disk import FaultyDisk
from harness.file_systems import create_file_system
from harness.records import MIB, create_keys, save_records, write_records
from harness.supervisor import Supervisor

DELAY_SECONDS = 20
OBSERVATION_SECONDS = DELAY_SECONDS * 3 // 2 + 60


def reproduce_bug(cluster, is_control):
    disk = FaultyDisk()
    mount_point = create_file_system(cluster, "ext4", 600 * MIB, ["-b", "4096"], disk)
    options = ["--eviction-delay", f"{DELAY_SECONDS}s"]
    nodes = cluster.start_nodes(6, options=options, directories={5: mount_point / "data"})
    observer, victim = nodes[0], nodes[5]
    keys = create_keys(0, 200)
    save_records(observer, keys, 1, 200)

    supervisor = Supervisor(victim, is_restart_enabled=not is_control)
    disk.fail_file_writes(victim.list_segments()[0])
    log_message(f"Writes to the current segment of {victim.name} now fail with EIO")

    states, outcomes = collections.Counter(), collections.Counter()
    start_time, down_start_time = time.monotonic(), None
    longest_down_seconds, sequence, is_restored = 0, 1, False
    while not is_restored and time.monotonic() - start_time < OBSERVATION_SECONDS:
        sequence += 1
        outcomes.update(write_records(observer, keys, sequence, 200))
        status, now = observer.get_status(), time.monotonic()
        entry = next((entry for entry in status["nodes"] if entry["name"] == victim.name), {})
        states[f"{entry.get('state')}/voting={entry.get('voting')}"] += 1
        down_start_time = (down_start_time or now) if entry.get("state") == "DOWN" else None
        longest_down_seconds = max(longest_down_seconds, now - (down_start_time or now))
        is_restored = (bool(supervisor.exit_codes) and status["ring_kind"] == "STABLE"
                       and status["partitions"]["healthy"] == 16384 and not entry.get("voting"))
        time.sleep(0.25)
    supervisor.disable_restarts()

    require_condition(supervisor.exit_codes, "The node did not exit after the write error")
    victim.print_errors(1)
    log_message(f"Expected: three healthy homes for all 16384 partitions, about {DELAY_SECONDS} s after the fault")
    log_message(f"Got after {time.monotonic() - start_time:.0f} s: partitions={status['partitions']},"
                f" exitCodes={dict(supervisor.exit_codes)}, longestDownSeconds={longest_down_seconds:.1f}")
    log_message(f"  sampledStates={dict(states)}, writeOutcomes={dict(outcomes)}")
    return not is_restored
