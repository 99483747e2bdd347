"""The results of a test, which are its exit codes."""

import enum


class Result(enum.IntEnum):
    """No value is an exit code of a failed Python interpreter or of unshare."""

    CORRECT = 10
    BUG_SHOWS = 11
    SKIPPED = 12
    HARNESS_FAILURE = 13
