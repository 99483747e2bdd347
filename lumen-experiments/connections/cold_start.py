#!/usr/bin/env python3
"""Sends the full load from a new client to three new nodes. See journal/decisions/warm-start.md."""
import json
import os

from local_cluster import Cluster, create_parser, read_cpu_seconds, start_cluster

THREAD_PREFIXES = ("lumen-event", "C2 Compiler", "C1 Compiler")


def read_mean_cpu_seconds(cluster: Cluster) -> list[float]:
    pids = [node["pid"] for node in cluster.get_nodes()]
    return [sum(read_cpu_seconds(pid, prefix) for pid in pids) / len(pids) for prefix in THREAD_PREFIXES]


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--write-rate", type=int, default=400_000)
    options = parser.parse_args()
    # An idle compiler thread would exit, and take its CPU time with it.
    os.environ["LUMEN_JAVA_OPTIONS"] = os.getenv("LUMEN_JAVA_OPTIONS", "") + " -XX:-UseDynamicNumberOfCompilerThreads"
    with start_cluster(options) as cluster:
        before = read_mean_cpu_seconds(cluster)
        bench = cluster.start_bench(
            f"--write-rate={options.write_rate}", f"--meters={5 * options.write_rate}", "--duration=30")
        report = json.loads(bench.communicate()[0])
        after = read_mean_cpu_seconds(cluster)
    print("errors:", report["error_count"], "wrong answers:", report["wrong_answer_count"],
          f"load average: {os.getloadavg()[0]:.0f}")
    print("CPU seconds of a node during the load:",
          *(f"{prefix}={end - start:.1f}" for prefix, start, end in zip(THREAD_PREFIXES, before, after)))
    print("write p99 of each second, ms:", *(round(row["write_p99_ms"]) for row in report["timeline"]))


if __name__ == "__main__":
    main()
