"""Load that writes, deletes and resets keys, for life_cycle_checker.py.

One thread changes a key, and each change has a higher rank than the one before. The
variant of a written value is its rank, so a read identifies the change that it saw.
"""

import itertools
import random
import time
from collections.abc import Generator
from typing import NamedTuple

from clients import Client, ServerError
from history import (
    LIFE_CYCLE,
    NO_REPLY,
    REFUSED,
    Recorder,
    create_value,
    describe_failure,
)

CONCURRENT_KEY_COUNT = 4
MAX_RESET_ATTEMPT_COUNT = 31
KIND_WEIGHTS = {"put": 5, "stale-put": 2, "delete": 1, "delete-current": 1, "reset": 1}


class Change(NamedTuple):
    key: str
    rank: int
    kind: str
    sequence: int


def generate_changes(key: str, may_reset: bool) -> Generator[Change, str, None]:
    """Receives each attempt's outcome, and repeats a change that has timed out.

    Ends after a request without a reply, which a node may begin at any later time.
    """
    generator = random.Random(key)
    sequence, reset_attempt_count = 0, 0
    for rank in range(1, generator.randint(3, 80)):
        (kind,) = generator.choices(list(KIND_WEIGHTS), list(KIND_WEIGHTS.values()))
        if sequence == 0 or (kind == "reset" and not may_reset):
            kind = "put"
        increment = {"put": 2, "stale-put": -1, "delete": generator.choice((0, 2))}
        change = Change(key, rank, kind, sequence + increment.get(kind, 0))
        for attempt_index in itertools.count():
            reset_attempt_count += kind == "reset"
            outcome = yield change
            if outcome == NO_REPLY or reset_attempt_count == MAX_RESET_ATTEMPT_COUNT:
                return
            if outcome != "TIMEOUT" and (outcome not in REFUSED or attempt_index == 0):
                break
        if outcome not in REFUSED:
            sequence = 0 if kind == "reset" else max(sequence, change.sequence)


def apply_change(client: Client, change: Change) -> str:
    key, rank, kind, sequence = change
    if kind == "reset":
        client.reset_key(key)
        return "SAVED"
    if kind.startswith("delete"):
        return client.delete_key(key, sequence if kind == "delete" else None)
    return client.put_records([(key, sequence, create_value(key, sequence, rank))])[0]


def record_change(recorder: Recorder, client: Client, change: Change) -> str:
    start, outcome = time.monotonic(), NO_REPLY
    try:
        outcome = apply_change(client, change)
    except ServerError as error:
        outcome = error.outcome
        raise
    finally:
        recorder.append_entry("change", start, outcome=outcome, **change._asdict())
    return outcome


class LifeCycleWriter:
    def __init__(self, recorder: Recorder, writer_index: int, may_reset: bool) -> None:
        self.recorder = recorder
        self.may_reset = may_reset
        self.prefix = f"{LIFE_CYCLE}-{recorder.name}-{writer_index}"
        self.keys: list[str] = []
        self.pending = [self.create_key() for _ in range(CONCURRENT_KEY_COUNT)]

    def create_key(self) -> tuple[Generator[Change, str, None], Change]:
        self.keys.append(f"{self.prefix}-{len(self.keys)}")
        changes = generate_changes(self.keys[-1], self.may_reset)
        return changes, next(changes)

    def send_change(self, client: Client) -> None:
        index = random.randrange(CONCURRENT_KEY_COUNT)
        changes, change = self.pending[index]
        try:
            outcome = record_change(self.recorder, client, change)
        except (OSError, ServerError) as error:
            outcome = describe_failure(error)
            raise
        finally:
            try:
                self.pending[index] = changes, changes.send(outcome)
            except StopIteration:
                self.pending[index] = self.create_key()

    def read_keys(self, client: Client) -> None:
        keys = [change.key for _, change in self.pending]
        self.recorder.read_keys(client, [*keys, random.choice(self.keys[::2])])
