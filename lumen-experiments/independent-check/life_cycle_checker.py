"""Checks the keys of life_cycle.py and kafka_load.py: ranks must never decrease."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator

from history import ABSENT, LIFE_CYCLE, READ_FAILURES, REFUSED, Entry, compute_partition

# An entry with the sequence and the rank that it returned; a silent key has no rank.
Observation = tuple[Entry, int, int | None]
RuleCheck = Callable[..., None]
INITIAL_STATE = {"kind": "reset", "rank": 0, "start": -math.inf}


def list_observations(
    entry: Entry, partitions: dict[str, int]
) -> Iterator[tuple[str, int, int | None]]:
    """A complete scan observes as absent each key of its range that it omits."""
    if entry["type"] == "read":
        yield from entry["versions"]
    elif entry["type"] == "silent":
        yield from ((key, sequence, None) for key, sequence, _ in entry["rows"])
    elif entry["type"] == "scan":
        keys = {key for key, p in partitions.items() if p <= entry["last_partition"]}
        yield from ((key, ABSENT, None) for key in keys.difference(entry["keys"]))


def can_explain(change: Entry, observation: Observation) -> bool:
    entry, sequence, rank = observation
    if change["start"] > entry["end"] or change.get("outcome") in REFUSED:
        return False
    if change["kind"] == "put":
        return change["sequence"] == sequence and rank in (None, change["rank"])
    return sequence == ABSENT and change["kind"] != "stale-put"


def may_precede_first_reading(change: Entry, observations: list[Observation]) -> bool:
    """A delete without a sequence changes nothing while the key has no reading.

    So a first write that has timed out may still appear, unless a reply has shown it.
    """
    return change["kind"] == "delete-current" and not any(
        sequence != ABSENT and entry["end"] < change["start"]
        for entry, sequence, _ in observations
    )


def check_key(
    key: str, changes: list[Entry], reads: list[Observation], check_rule: RuleCheck
) -> None:
    """Attributes each read to the lowest rank that the earlier replies allow."""
    saved = [(c, c["sequence"], c["rank"]) for c in changes if c["outcome"] == "SAVED"]
    saved = [s for s in saved if not may_precede_first_reading(s[0], saved + reads)]
    end_times: list[float] = []
    min_ranks = [0]  # min_ranks[n] holds once the first n replies have arrived.
    for observation in sorted(saved + reads, key=lambda item: item[0]["end"]):
        entry, sequence, rank = observation
        if entry["type"] != "change":
            min_rank = min_ranks[bisect_left(end_times, entry["start"])]
            ranks = [
                change["rank"]
                for change in (INITIAL_STATE, *changes)
                if change["rank"] >= min_rank and can_explain(change, observation)
            ]
            rule = "Kafka read" if "kafka" in key else "life cycle read"
            check_rule(rule, bool(ranks), entry, key, sequence, rank, min_rank)
            rank = min(ranks, default=0)
        end_times.append(entry["end"])
        min_ranks.append(max(min_ranks[-1], rank))


def check_life_cycle(entries: list[Entry], check_rule: RuleCheck) -> None:
    changes, reads = defaultdict(list), defaultdict(list)
    for entry in entries:
        if entry["type"] == "change":
            key, kind, outcome = entry["key"], entry["kind"], entry["outcome"]
            changes[key].append(entry)
            if outcome not in READ_FAILURES:
                expected = "SUPERSEDED" if kind == "stale-put" else "SAVED"
                rule = f"{'Kafka' if 'kafka' in key else 'life cycle'} {kind} outcome"
                check_rule(rule, outcome == expected, entry, key, outcome)
    partitions = {key: compute_partition(key) for key in changes}
    for entry in entries:
        for key, sequence, rank in list_observations(entry, partitions):
            if key.startswith(LIFE_CYCLE):
                reads[key].append((entry, sequence, rank))
    for key, key_reads in reads.items():
        check_key(key, changes[key], key_reads, check_rule)
