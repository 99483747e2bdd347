#!/usr/bin/env python3
"""Injects each fault once under load, and checks the history.

Run it as root under `unshare --net --mount`.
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
from checker import check_directory
from erasure import check_erasure
from faults import JOIN_COUNT, Faults
from history import Recorder
from kafka_load import KafkaLoad
from local_cluster import LocalCluster, get_endpoint, wait_until
from operation_faults import OperationFaults
from power_cuts import VolatileDisks
from workload import Target, audit_cluster, run_java_adapters, run_load


def inject_faults(
    faults: Faults,
    extra_faults: dict[str, Callable[[int], None]],
    names: list[str],
    seed: int,
) -> None:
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
    parser.add_argument(
        "--small-racks", type=int, default=0, help="racks with the small profile"
    )
    parser.add_argument(
        "--volumes", action="store_true", help="required to fill or slow the disks"
    )
    parser.add_argument(
        "--volatile-disks", action="store_true", help="adds power cuts; needs --nodes 3"
    )
    parser.add_argument("--kafka-class-path", help="Kafka's jars; adds the sink's load")
    parser.add_argument(
        "--restore", action="store_true", help="finally restore into a new cluster"
    )
    parser.add_argument(
        "--erasure", action="store_true", help="wait until deleted values are erased"
    )
    parser.add_argument("faults", nargs="*", help="default: all but the optional ones")
    options = parser.parse_args()
    directory = options.output_directory
    directory.mkdir(parents=True)
    cluster = LocalCluster(
        options.installation, directory, options.nodes, options.small_racks
    )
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
        with run_java_adapters(target) as adapter:
            with run_load(target), ExitStack() as stack:
                if options.kafka_class_path:
                    kafka = KafkaLoad(target, options.kafka_class_path)
                    stack.enter_context(kafka.run_load())
                    extra_faults |= kafka.list_faults()
                faults = OperationFaults(cluster, recorder, adapter)
                inject_faults(faults, extra_faults, options.faults, options.seed)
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
    return check_directory(directory)


if __name__ == "__main__":
    sys.exit(main())
