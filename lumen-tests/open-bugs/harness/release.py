"""The unpacked tarball under test, which LUMEN_HOME names, and its command line."""

import os
import subprocess
from pathlib import Path

HOME_DIRECTORY = Path(os.environ["LUMEN_HOME"])
LAUNCHER = HOME_DIRECTORY / "bin/lumen"
PEER_PORT, RESP_PORT, HTTP_PORT = 7400, 7401, 7402


def create_environment(**variables):
    """Returns this process's environment without Lumen's settings, and with the variables."""
    return {name: value for name, value in os.environ.items() if not name.startswith("LUMEN_")} | variables


def start_lumen(*arguments, environment=None, stdout=subprocess.PIPE, stderr=subprocess.PIPE):
    command = [str(argument) for argument in (LAUNCHER, *arguments)]
    return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=stdout, stderr=stderr, encoding="utf-8",
                            errors="backslashreplace", env=create_environment(**(environment or {})))


def finish_command(process, timeout_seconds=300):
    """Waits for a process of start_lumen, and returns its CompletedProcess."""
    stdout, stderr = process.communicate(timeout=timeout_seconds)
    return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)
