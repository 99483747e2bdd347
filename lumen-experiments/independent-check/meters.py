"""Generates the writes of meters that are swapped, deleted and reset, and that resend."""

import heapq
import random
import time
from collections import defaultdict, deque
from functools import partial

from history import Row
from records import NEVER_WRITTEN, NO_SEQUENCE, Version

KIND_WEIGHTS = {"next": 68, "late": 6, "swap": 3, "delete": 4, "reset": 2, "stale": 9, "duplicate": 6, "conflict": 2}
# The stated time minus the clock, in seconds. None leaves the time to the homes.
TIME_OFFSETS = (None, None, None, 0, 0, 0, -1, -5, -30, -3600, 3)
MAX_LATENESS_SECONDS = 25


class Meters:
    """The only writer of its keys. A resent version keeps its stated time."""

    def __init__(self, seed: str) -> None:
        self.generator = random.Random(seed)
        self.versions: dict[str, Version] = {}
        self.recent_rows: dict[str, deque[Row]] = defaultdict(partial(deque, maxlen=6))
        self.late_rows: list[tuple[float, Row]] = []

    def create_row(self, key: str, version: Version) -> Row:
        offset = self.generator.choice(TIME_OFFSETS) if version.has_reading else None
        self.versions[key] = version
        self.recent_rows[key].append(Row(key, str(version), 0, None if offset is None else int(time.time()) + offset))
        return self.recent_rows[key][-1]

    def choose_row(self, key: str) -> Row:
        (kind,) = self.generator.choices(list(KIND_WEIGHTS), list(KIND_WEIGHTS.values()))
        generation, sequence, is_deleted = version = self.versions.get(key, NEVER_WRITTEN)
        next_generation = max(generation + 1, int(1000 * time.time()))
        if kind == "swap":
            return self.create_row(key, Version(next_generation, self.generator.randrange(3)))
        if kind == "reset":
            return self.create_row(key, Version(next_generation, NO_SEQUENCE))
        if kind == "delete":
            increment = self.generator.randrange(2) if version.has_reading else 1
            return self.create_row(key, Version(generation, sequence + increment, True))
        if kind == "stale" and key in self.versions:
            return self.generator.choice(self.recent_rows[key])
        if kind == "duplicate" and key in self.versions:
            return self.recent_rows[key][-1]
        if kind == "conflict" and version.has_reading:
            return self.recent_rows[key][-1]._replace(variant=1)
        if kind == "late":
            sequence += 1
            send_time = time.monotonic() + self.generator.uniform(0, MAX_LATENESS_SECONDS)
            heapq.heappush(self.late_rows, (send_time, self.create_row(key, Version(generation, sequence))))
        return self.create_row(key, Version(generation, sequence + 1))

    def create_batch(self, keys: list[str]) -> list[Row]:
        """Returns the late readings that are due, and a write for each of `keys`."""
        rows = []
        while self.late_rows and self.late_rows[0][0] < time.monotonic():
            rows.append(heapq.heappop(self.late_rows)[1])
        return rows + [self.choose_row(key) for key in keys]
