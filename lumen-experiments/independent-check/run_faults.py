#!/usr/bin/env python3
"""Injects each fault once under load, and checks the history.

Run it as root under `unshare --net --pid --fork --kill-child --mount-proc`.
"""

import argparse
import os
import random
import sys
import time
import traceback
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from signal import SIGKILL

from backups import check_restore
from burst_load import BurstLoad
from checker import check_directory
from cutoff_load import CutoffLoad
from erasure import check_erasure
from faults import JOIN_COUNT, Faults
from followers import Mirror, watch_silence
from history import Recorder
from kafka_load import KafkaLoad
from local_cluster import LocalCluster, get_endpoint, wait_until
from operation_faults import OperationFaults
from power_cuts import VolatileDisks
from workload import Target, audit_cluster, run_java_adapters, run_load


def inject_faults(faults: Faults, extra_faults: dict[str, Callable[[int], None]], names: list[str], seed: int) -> None:
    generator, cluster = random.Random(seed), faults.cluster
    available_faults = extra_faults | faults.list_faults()
    names = names or list(available_faults)
    available_faults |= faults.list_optional_faults()
    for name in names:
        time.sleep(1.5)
        index, start = generator.choice(cluster.members), time.monotonic()
        print(f"{time.strftime('%T')} {start:.1f} {name} node-{index}", end=": ")
        available_faults[name](index)
        wait_until(cluster.is_stable, "stable ring")
        faults.recorder.append_entry("fault", start, name=name, node=index)
        elapsed, load_average = time.monotonic() - start, os.getloadavg()[0]
        print(f"stable after {elapsed:.1f} s, load average {load_average:.0f}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--installation", type=Path, required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--bulk", action="store_true", help="add large batches")
    parser.add_argument("--small-racks", type=int, default=0, help="racks with the small profile")
    parser.add_argument("--volumes", action="store_true", help="required to fill or slow the disks")
    parser.add_argument("--volatile-disks", action="store_true", help="adds power cuts")
    parser.add_argument("--burst-clients", type=int, default=0, help="Java clients that saturate the nodes in bursts")
    parser.add_argument("--burst-keys", type=int, default=10000, help="the keys of each of those clients")
    parser.add_argument("--cutoffs", type=int, default=2, help="cut-offs that are scheduled or open at a time")
    parser.add_argument("--followers", action="store_true", help="adds `lumen mirror` and `lumen watch`")
    parser.add_argument("--kafka-class-path", help="Kafka's jars; adds the sink's load")
    parser.add_argument("--restore", action="store_true", help="finally restore into a new cluster")
    parser.add_argument("--erasure", action="store_true", help="wait until deleted values are erased")
    parser.add_argument("faults", nargs="*", help="default: all but the optional ones")
    options = parser.parse_args()
    directory = options.output_directory
    directory.mkdir(parents=True)
    cluster = LocalCluster(options.installation, directory, options.nodes, options.small_racks)
    endpoints = [get_endpoint(index) for index in range(options.nodes + JOIN_COUNT)]
    target = Target(options.installation, directory, endpoints, options.bulk)
    recorder = Recorder(directory, "driver")
    disk_stack, extra_faults = ExitStack(), {}
    try:
        if options.volatile_disks:
            disks = VolatileDisks(cluster)
            disk_stack.enter_context(disks.serve_disks())
            extra_faults |= disks.list_faults()
        if options.volumes:
            cluster.mount_volumes()
        cluster.initialize_ring()
        with run_java_adapters(target) as adapter, ExitStack() as follower_stack:
            if options.followers:
                mirror = follower_stack.enter_context(Mirror(cluster, recorder).run_mirror())
                follower_stack.enter_context(watch_silence(cluster, recorder))
                extra_faults["kill-mirror"] = mirror.restart_process
            with run_load(target), ExitStack() as stack:
                burst = BurstLoad(target, options.burst_clients, options.burst_keys)
                if options.burst_clients:
                    stack.enter_context(burst.run_load())
                if options.cutoffs:
                    cutoffs = CutoffLoad(target, cluster, options.cutoffs, burst.check_cutoff)
                    stack.enter_context(cutoffs.run_load())
                if options.kafka_class_path:
                    kafka = KafkaLoad(target, options.kafka_class_path)
                    stack.enter_context(kafka.run_load())
                    extra_faults |= kafka.list_faults()
                faults = OperationFaults(cluster, recorder, adapter)
                inject_faults(faults, extra_faults, options.faults, options.seed)
            if options.cutoffs:
                cutoffs.drop_cutoffs()
            audit_cluster(target, get_endpoint(cluster.members[0]))
        cluster.run_command("verify")
        if options.erasure:
            check_erasure(cluster, recorder)
        if options.restore:
            check_restore(cluster, recorder)
    except Exception:
        recorder.append_entry("driver_failure", 0, message=traceback.format_exc())
    finally:
        cluster.signal_nodes(cluster.processes, SIGKILL)
        disk_stack.close()
    recorder.append_entry("counts", 0, counts={"CPU seconds of workers": round(cluster.worker_cpu_seconds, 1)})
    return check_directory(directory)


if __name__ == "__main__":
    sys.exit(main())
