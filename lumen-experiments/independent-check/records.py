"""Versions, records and key filters, as the manual defines them."""

import binascii
from functools import lru_cache
from typing import NamedTuple

NO_SEQUENCE = -1
LAST_PARTITION = 16383


class Version(NamedTuple):
    """The tuple's order is the manual's order of versions."""

    generation: int
    sequence: int
    is_deleted: bool = False

    @property
    def has_reading(self) -> bool:
        return self.sequence != NO_SEQUENCE and not self.is_deleted

    def __str__(self) -> str:
        sequence = "none" if self.sequence == NO_SEQUENCE else self.sequence
        return f"{self.generation}:{sequence}{':deleted' if self.is_deleted else ''}"


NEVER_WRITTEN = Version(0, NO_SEQUENCE)


class Record(NamedTuple):
    """A delete or reset has no `value`. `generation` is None in a reply that omits it."""

    key: str
    sequence: int
    value: bytes | None
    generation: int | None = 0
    time: int | None = None

    @property
    def version(self) -> Version:
        return Version(self.generation, self.sequence, self.value is None and self.sequence != NO_SEQUENCE)


class KeyFilter(NamedTuple):
    prefix: str = ""
    first_partition: int = 0
    last_partition: int = LAST_PARTITION

    @property
    def pattern(self) -> str:
        return f"{self.prefix}*"

    def matches(self, key: str) -> bool:
        return key.startswith(self.prefix) and self.first_partition <= compute_partition(key) <= self.last_partition


@lru_cache(1 << 16)
def parse_version(text: str) -> Version:
    generation, sequence, *suffix = text.split(":")
    return Version(int(generation), NO_SEQUENCE if sequence == "none" else int(sequence), suffix == ["deleted"])


def compute_partition(key: str) -> int:
    return binascii.crc_hqx(key.encode(), 0) % (LAST_PARTITION + 1)
