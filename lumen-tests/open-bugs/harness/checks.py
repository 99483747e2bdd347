"""Preconditions, polling and the log of a test."""

import subprocess
import time

START_TIME = time.monotonic()


class HarnessError(Exception):
    """A precondition of the test does not hold, so the run has no verdict."""


class UnsupportedError(Exception):
    """This machine lacks a file system, a device or a kernel feature that the test needs."""


def log_message(*parts):
    print(f"[{time.monotonic() - START_TIME:6.1f} s]", *parts, flush=True)


def require_condition(condition, message):
    if not condition:
        raise HarnessError(message)


def poll_until(condition, timeout_seconds, interval_seconds=0.25):
    """Returns the first true result of condition(), or its last result after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return result


def wait_until(condition, description, timeout_seconds=120):
    """Returns the first true result of condition(), or raises HarnessError after timeout_seconds."""
    result = poll_until(condition, timeout_seconds)
    require_condition(result, f"timeout after {timeout_seconds} s: {description}")
    return result


def run_program(*arguments, input_text="", error_type=HarnessError):
    """Returns the standard output, or raises error_type unless the exit code is 0."""
    result = subprocess.run(list(map(str, arguments)), input=input_text, capture_output=True, text=True)
    if result.returncode != 0:
        raise error_type(f"{' '.join(result.args)}: {describe_result(result)}")
    return result.stdout


def describe_result(result):
    """Returns the exit code and the last line of each output stream of a CompletedProcess."""
    lines = [text.strip().splitlines()[-1] for text in (result.stdout, result.stderr) if text and text.strip()]
    return f"exit {result.returncode}: {' | '.join(lines) or '(no message)'}"
