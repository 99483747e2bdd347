"""Runs one test as process 1 of its namespaces, in an empty working directory, and exits with its Result.

Usage: python3 -m harness SCRIPT TIMEOUT_SECONDS [control]

SCRIPT defines reproduce_bug(cluster, is_control), which returns whether the bug shows.
"""

import os
import runpy
import signal
import sys
import traceback
from pathlib import Path

from harness.checks import HarnessError, UnsupportedError, log_message, run_program
from harness.cluster import Cluster
from harness.result import Result


def raise_timeout(*_):
    raise HarnessError(f"the test did not end within timeout_seconds={sys.argv[2]}")


def run_script(cluster):
    try:
        run_program("ip", "link", "set", "lo", "up")
        reproduce_bug = runpy.run_path(sys.argv[1])["reproduce_bug"]
        return Result.BUG_SHOWS if reproduce_bug(cluster, sys.argv[3:] == ["control"]) else Result.CORRECT
    except UnsupportedError as error:
        log_message(error)
        return Result.SKIPPED
    except Exception:
        traceback.print_exc()
        for node in cluster.nodes:
            node.print_errors()
        return Result.HARNESS_FAILURE


def run_test():
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(int(sys.argv[2]))
    cluster = Cluster(Path.cwd())
    result = run_script(cluster)
    signal.alarm(0)
    try:
        cluster.release_resources()
    except Exception:
        traceback.print_exc()
    log_message(result.name)
    # This does not wait for threads. The exit of process 1 ends every process of the namespace.
    os._exit(result)


run_test()
