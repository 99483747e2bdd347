"""The versions that one key may have had at a time, according to its recorded requests."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate
from typing import NamedTuple

from history import ACKNOWLEDGED, FAILURES, REFUSED
from records import NEVER_WRITTEN, Version

CLOCK_TOLERANCE_SECONDS = 0.1


class Write(NamedTuple):
    """`start`, `end` and the stated `time` are in Unix seconds."""

    start: float
    end: float
    version: Version
    variant: int
    time: int | None
    outcome: str

    @property
    def min_time(self) -> int:
        return self.time or math.floor(self.start - CLOCK_TOLERANCE_SECONDS)

    @property
    def max_time(self) -> float:
        """The latest time that two homes can have given this write."""
        return self.time or (math.inf if self.outcome in FAILURES else math.floor(self.end + CLOCK_TOLERANCE_SECONDS))


class PrefixMaximum:
    """The highest version among (time, version) events before a given time."""

    def __init__(self, events: list[tuple[float, Version]]) -> None:
        events.sort()
        self.times = [event_time for event_time, _ in events]
        self.maxima = [NEVER_WRITTEN, *accumulate((version for _, version in events), max)]

    def append_event(self, event_time: float, version: Version) -> None:
        """`event_time` must not precede an earlier event's."""
        if version > self.maxima[-1]:
            self.times.append(event_time)
            self.maxima.append(version)

    def get_before(self, end: float) -> Version:
        return self.maxima[bisect_left(self.times, end)]


class KeyHistory:
    """Ignores the refused writes, because they must have no effect."""

    def __init__(self, writes: list[Write]) -> None:
        self.writes = [write for write in writes if write.outcome not in REFUSED]
        self.writes_by_version: dict[Version, list[Write]] = defaultdict(list)
        for write in self.writes:
            self.writes_by_version[write.version].append(write)
        self.versions = sorted({NEVER_WRITTEN, *self.writes_by_version})
        self.acknowledged = PrefixMaximum([(w.end, w.version) for w in self.writes if w.outcome in ACKNOWLEDGED])
        self.sent = PrefixMaximum([(write.start, write.version) for write in self.writes])
        self.returned = PrefixMaximum([])

    def list_writes(self, version: Version, end: float) -> list[Write]:
        """Returns the writes of `version` that began before `end`."""
        return [write for write in self.writes_by_version.get(version, ()) if write.start < end]

    def list_versions(self, minimum: Version, end: float) -> Iterator[Version]:
        """Yields, in ascending order from `minimum`, the versions that may be stored at `end`."""
        maximum = self.sent.get_before(end)
        for index in range(bisect_left(self.versions, minimum), len(self.versions)):
            version = self.versions[index]
            if version > maximum:
                return
            if version == NEVER_WRITTEN or self.list_writes(version, end):
                yield version

    def find_tombstone(self, minimum: Version, end: float) -> Version | None:
        """Returns the lowest version from `minimum` that explains a reply without a reading."""
        return next((version for version in self.list_versions(minimum, end) if not version.has_reading), None)

    def get_minimum(self, start: float) -> Version:
        """Returns the lowest version that P3 and P4 allow a read that begins at `start`."""
        return max(self.acknowledged.get_before(start), self.returned.get_before(start))
