#!/usr/bin/env python3
"""Checks a recorded history against the promises. Usage: checker.py DIRECTORY"""

import json
import math
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate, groupby
from pathlib import Path
from typing import Any, NamedTuple

from history import (
    ABSENT,
    CORRUPT_VARIANT,
    FIXED_SIZE,
    LIFE_CYCLE,
    NO_REPLY,
    ORDERED,
    READ_FAILURES,
    READ_OK,
    REFUSED,
    SILENT_SECONDS,
    Entry,
    compute_partition,
    read_history,
)
from life_cycle_checker import check_life_cycle

ACKNOWLEDGED = ("SAVED", "SUPERSEDED")
WRITE_OUTCOMES = (*ACKNOWLEDGED, *READ_FAILURES, "CONFLICT")
MIN_SUCCESS_FRACTION = 0.5
# The faults during which all nodes run and reach each other.
HEALTHY_CLUSTER_FAULTS = (
    "no-fault",
    "clients-cut-off-from-rack",
    "pause-client",
    "kill-client",
    "pause-deleting-client",
    "kill-deleting-client",
    "new-client",
    "import-old-export",
    "kill-kafka-worker",
    "pause-kafka-worker",
    "kill-kafka-broker",
    "rotate-credentials",
    "rotate-credentials-in-turn",
)
# The faults that affect no node outside the rack of the fault's `node`.
SINGLE_RACK_FAULTS = (
    *HEALTHY_CLUSTER_FAULTS,
    "kill",
    "terminate",
    "pause-2s",
    "pause-7s",
    "isolate-node",
    "isolate-rack",
    "evict-and-rejoin",
    "slow-disk",
    "export-with-node-down",
    "delete-with-home-down",
    "scrub",
    "maintenance",
    "detection-times",
    "evict-slow",
)
# The faults during which a Java client must get no error.
MASKED_FAULTS = (
    *SINGLE_RACK_FAULTS,
    "remove-live",
    "remove-dead",
    "restart-racks",
    "pause-racks",
    "kill-racks",
    "new-client-with-paused-rack",
)
RECEIVE_TIME_TOLERANCE_SECONDS = 2


class Write(NamedTuple):
    start: float
    end: float
    sequence: int
    variant: int
    outcome: str


class PrefixMaximum:
    """The highest sequence among (time, sequence) events before a given time."""

    def __init__(self, events: list[tuple[float, int]]) -> None:
        events.sort()
        self.times = [event_time for event_time, _ in events]
        self.maxima = [ABSENT, *accumulate((s for _, s in events), max)]

    def get_before(self, end: float) -> int:
        return self.maxima[bisect_left(self.times, end)]


class KeyHistory:
    def __init__(self, writes: list[Write], reads: list[tuple[float, int]]) -> None:
        self.writes_by_sequence: dict[int, list[Write]] = defaultdict(list)
        for write in writes:
            self.writes_by_sequence[write.sequence].append(write)
        self.acknowledged = PrefixMaximum(
            [(w.end, w.sequence) for w in writes if w.outcome in ACKNOWLEDGED]
        )
        self.sent = PrefixMaximum(
            [(w.start, w.sequence) for w in writes if w.outcome not in REFUSED]
        )
        self.returned = PrefixMaximum(reads)
        # The time after which the key cannot change; infinite if that is unknown.
        self.end = max(
            (
                w.end if w.outcome in ACKNOWLEDGED and w.variant == 0 else math.inf
                for w in writes
                if w.outcome not in REFUSED
            ),
            default=math.inf,
        )

    def get_possible_variants(self, sequence: int, end: float) -> set[int]:
        """Returns the variants of `sequence` that may be stored at time `end`."""
        writes = self.writes_by_sequence.get(sequence, [])
        return {w.variant for w in writes if w.start < end and w.outcome not in REFUSED}


def list_full_intervals(faults: list[Entry]) -> Iterator[tuple[float, float]]:
    """Yields the intervals in which an injected fault keeps memory or disks full."""
    for index, fault in enumerate(faults):
        if fault["name"] == "fill-memory":
            yield fault["start"], math.inf
        elif fault["name"] == "fill-disks":
            ends = (f["end"] for f in faults[index:] if f["name"] == "free-disks")
            yield fault["start"], next(ends, math.inf)


class Checker:
    def __init__(self, entries: list[Entry]) -> None:
        self.entries = entries
        self.check_counts: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.outcome_counts: Counter[str] = Counter()
        self.no_quorum_intervals = [e for e in entries if e["type"] == "no_quorum"]
        self.faults = [entry for entry in entries if entry["type"] == "fault"]
        self.full_intervals = list(list_full_intervals(self.faults))
        self.java_failures: dict[str, Counter[str]] = defaultdict(Counter)
        writes, reads = defaultdict(list), defaultdict(list)
        for entry in entries:
            start, end = entry["start"], entry["end"]
            if entry["type"] == "write":
                pairs = zip(entry["versions"], entry["outcomes"], strict=True)
                for (key, sequence, variant), outcome in pairs:
                    writes[key].append(Write(start, end, sequence, variant, outcome))
            elif entry["type"] == "read":
                for key, sequence, _ in entry["versions"]:
                    reads[key].append((end, sequence))
        self.keys = defaultdict(lambda: KeyHistory([], []))
        self.keys.update({k: KeyHistory(writes[k], reads[k]) for k in writes})
        self.partitions = {key: compute_partition(key) for key in writes}

    def check_rule(self, rule: str, is_met: bool, entry: Entry, *details: Any) -> None:
        self.check_counts[rule] += 1
        if not is_met:
            interval = f"{entry['start']:.3f}-{entry['end']:.3f}"
            self.violations[rule].append(f"{entry.get('client')} {interval} {details}")

    def check_quorum(self, entry: Entry, is_success: bool) -> None:
        for interval in self.no_quorum_intervals:
            if interval["start"] < entry["start"] and entry["end"] < interval["end"]:
                self.check_rule("P1/P6 success without quorum", not is_success, entry)

    def check_write(self, entry: Entry) -> None:
        pairs = zip(entry["versions"], entry["outcomes"], strict=True)
        for (key, sequence, variant), outcome in pairs:
            history, details = self.keys[key], (entry, key, sequence, outcome)
            self.outcome_counts[f"write {outcome}"] += 1
            self.check_rule("unknown outcome", outcome in WRITE_OUTCOMES, *details)
            self.check_quorum(entry, outcome in ACKNOWLEDGED)
            self.check_availability(entry, outcome)
            if key.startswith(ORDERED):
                self.check_rule("reordered write", outcome != "SUPERSEDED", *details)
            if history.acknowledged.get_before(entry["start"]) > sequence:
                self.check_rule("P5 stale write SAVED", outcome != "SAVED", *details)
            if outcome == "SUPERSEDED":
                has_higher = history.sent.get_before(entry["end"]) > sequence
                self.check_rule("unfounded SUPERSEDED", has_higher, *details)
            if outcome == "CONFLICT":
                others = history.get_possible_variants(sequence, entry["end"])
                self.check_rule("unfounded CONFLICT", others != {variant}, *details)
            if outcome in REFUSED:
                self.check_counts["refused writes"] += 1

    def check_read(self, entry: Entry) -> None:
        for key, sequence, variant in entry["versions"]:
            history, details = self.keys[key], (entry, key, sequence)
            self.outcome_counts["read OK"] += 1
            self.check_quorum(entry, True)
            self.check_availability(entry, READ_OK)
            if key.startswith(LIFE_CYCLE):
                continue
            expected = history.acknowledged.get_before(entry["start"])
            self.check_rule("P2/P3 stale", sequence >= expected, *details, expected)
            expected = history.returned.get_before(entry["start"])
            self.check_rule("P4 regression", sequence >= expected, *details, expected)
            self.check_rule("P7 corrupt value", variant != CORRUPT_VARIANT, *details)
            if sequence != ABSENT and variant != CORRUPT_VARIANT:
                variants = history.get_possible_variants(sequence, entry["end"])
                self.check_rule("P6 refused write read", variant in variants, *details)

    def check_failed_read(self, entry: Entry) -> None:
        outcome = entry["outcome"]
        self.outcome_counts[f"read request {outcome}"] += 1
        self.check_rule("unknown outcome", outcome in READ_FAILURES, entry, outcome)
        self.check_quorum(entry, False)
        self.check_availability(entry, outcome)

    def check_pipeline(self, entry: Entry) -> None:
        steps_by_key = defaultdict(list)
        for key, sequence, outcome in entry["steps"]:
            steps_by_key[key].append((sequence, outcome))
        for key, steps in steps_by_key.items():
            self.check_key_order(entry, key, steps)

    def check_key_order(
        self, entry: Entry, key: str, steps: list[tuple[int, str]]
    ) -> None:
        """Adjacent writes may swap outcomes. The pipeline is the key's only writer."""
        acknowledged, sent = ABSENT, self.keys[key].sent.get_before(entry["start"])
        for is_read, iterator in groupby(steps, lambda step: step[1] == READ_OK):
            group = list(iterator)
            if not is_read:
                sent = max([sent, *(s for s, o in group if o not in REFUSED)])
            for sequence, outcome in group:
                details = (entry, key, sequence, outcome, acknowledged, sent)
                if is_read:
                    is_met = acknowledged <= sequence <= sent
                    self.check_rule("pipelined read out of order", is_met, *details)
                elif outcome in ACKNOWLEDGED:
                    is_saved = outcome == "SAVED"
                    is_met = sequence >= acknowledged if is_saved else sequence < sent
                    self.check_rule("pipelined write out of order", is_met, *details)
            sequences = (s for s, o in group if o in ACKNOWLEDGED)
            acknowledged = max([acknowledged, *sequences])

    def check_scan(self, entry: Entry) -> None:
        keys = set(entry["keys"])
        expected = {
            k for k, p in self.partitions.items() if p <= entry["last_partition"]
        }
        self.check_rule("scan duplicate", len(keys) == len(entry["keys"]), entry)
        is_in_range = all(key.startswith(LIFE_CYCLE) for key in keys - expected)
        self.check_rule("scan out of range", is_in_range, entry)
        missing_keys = [
            key
            for key in expected - keys
            if self.keys[key].acknowledged.get_before(entry["start"]) != ABSENT
            or self.keys[key].returned.get_before(entry["start"]) != ABSENT
        ]
        self.check_rule("scan omission", not missing_keys, entry, missing_keys[:5])

    def check_silent(self, entry: Entry) -> None:
        tolerance, keys = RECEIVE_TIME_TOLERANCE_SECONDS, {r[0] for r in entry["rows"]}
        self.check_rule("silent duplicate", len(keys) == len(entry["rows"]), entry)
        for key, sequence, received_at in entry["rows"]:
            if key.startswith(LIFE_CYCLE):
                continue
            history, receive_time = self.keys[key], received_at - entry["clock_offset"]
            details = (entry, key, sequence, receive_time)
            expected = history.acknowledged.get_before(entry["start"])
            self.check_rule("silent stale", sequence >= expected, *details)
            is_met = receive_time < entry["end"] - SILENT_SECONDS + tolerance and any(
                write.outcome not in REFUSED and write.start < receive_time + tolerance
                for write in history.writes_by_sequence.get(sequence, [])
            )
            self.check_rule("silent receive time", is_met, *details)
        cutoff = entry["start"] - SILENT_SECONDS - tolerance
        for key, partition in self.partitions.items():
            if partition <= entry["last_partition"] and self.keys[key].end < cutoff:
                self.check_rule("silent omission", key in keys, entry, key)

    def check_assertion(self, entry: Entry) -> None:
        self.check_rule(entry["rule"], entry["is_met"], entry, entry["details"])

    def check_locate(self, entry: Entry) -> None:
        """Applies P8 if `is_final`, and P9 to `ready_node`, started at `restart`."""
        for key, homes in entry["homes"].items():
            history, details = self.keys[key], (entry, key, homes)
            for sequence in set(homes.values()) - {None, ABSENT}:
                variants = history.get_possible_variants(sequence, entry["end"])
                if not key.startswith(LIFE_CYCLE):
                    self.check_rule("P6 refused write stored", bool(variants), *details)
            if entry.get("is_final"):
                sequences = set(homes.values())
                is_equal = len(homes) == 3 and len(sequences) == 1
                self.check_rule(
                    "P8 unequal", is_equal and sequences != {None}, *details
                )
            if "min_copy_count" in entry:
                expected = history.acknowledged.get_before(entry["start"])
                full_nodes = entry.get("full_nodes", ()) if self.is_filled(entry) else ()
                copy_count = sum(
                    s is None or s >= expected or name in full_nodes
                    for name, s in homes.items()
                )
                is_met = copy_count >= entry["min_copy_count"]
                self.check_rule("too few copies", is_met, *details)
            if homes.get(entry.get("ready_node")) is not None:
                expected = history.acknowledged.get_before(entry["restart"])
                is_current = homes[entry["ready_node"]] >= expected
                self.check_rule("P9 ready but behind", is_current, *details, expected)

    def find_fault_name(self, entry: Entry) -> str:
        """Returns the last fault that began before the end of `entry`."""
        names = [f["name"] for f in self.faults if f["start"] < entry["end"]]
        return names[-1] if names else "start"

    def is_during(self, entry: Entry, fault_names: tuple[str, ...]) -> bool:
        return any(
            f["name"] in fault_names and f["start"] < entry["start"] < f["end"]
            for f in self.faults
        )

    def is_filled(self, entry: Entry) -> bool:
        return any(
            start < entry["end"] and entry["start"] < end
            for start, end in self.full_intervals
        )

    def may_need_space(self, entry: Entry) -> bool:
        return (
            self.is_filled(entry)
            and entry["type"] == "write"
            and not entry["versions"][0][0].startswith(FIXED_SIZE)
        )

    def check_availability(self, entry: Entry, outcome: str) -> None:
        for fault in self.faults[:1]:
            if fault["name"] == "no-fault" and entry["start"] < fault["start"]:
                is_met = outcome == NO_REPLY or outcome not in READ_FAILURES
                if "client" in entry:
                    self.check_rule("error at the start", is_met, entry, outcome)
        if entry.get("client") in ("java", "new-java"):
            self.check_java_availability(entry, outcome)
        elif entry.get("client") in ("resp", "http", "pipeline"):
            self.check_node_availability(entry, outcome)

    def check_node_availability(self, entry: Entry, outcome: str) -> None:
        """Ignores NO_REPLY, because a client's timeout may be below the deadline."""
        is_healthy = any(
            fault["start"] < entry["start"] < fault["end"]
            and fault["name"] in SINGLE_RACK_FAULTS
            and (
                fault["name"] in HEALTHY_CLUSTER_FAULTS
                or fault["node"] % 3 != entry["node"] % 3
            )
            for fault in self.faults
        )
        if is_healthy and outcome != NO_REPLY and not self.may_need_space(entry):
            details = (entry, entry["node"], outcome)
            is_met = outcome not in READ_FAILURES
            self.check_rule("error from a healthy node", is_met, *details)

    def check_java_availability(self, entry: Entry, outcome: str) -> None:
        is_failure = outcome in READ_FAILURES
        if is_failure:
            self.java_failures[self.find_fault_name(entry)][outcome] += 1
        if self.is_during(entry, MASKED_FAULTS) and not self.may_need_space(entry):
            self.check_rule("error despite a quorum", not is_failure, entry, outcome)

    def check_history(self) -> dict[str, Any]:
        checks = {
            "write": self.check_write,
            "read": self.check_read,
            "failed_read": self.check_failed_read,
            "pipeline": self.check_pipeline,
            "scan": self.check_scan,
            "locate": self.check_locate,
            "silent": self.check_silent,
            "assertion": self.check_assertion,
            "change": lambda e: self.check_quorum(e, e["outcome"] in ACKNOWLEDGED),
        }
        check_life_cycle(self.entries, self.check_rule)
        for entry in self.entries:
            if entry["type"] in checks:
                checks[entry["type"]](entry)
            elif entry["type"] == "driver_failure":
                self.check_rule("driver failure", False, entry, entry["message"])
        counts = self.outcome_counts
        write_count = sum(n for name, n in counts.items() if name.startswith("write"))
        success_count = counts["write SAVED"] + counts["write SUPERSEDED"]
        if success_count <= MIN_SUCCESS_FRACTION * write_count or not counts["read OK"]:
            self.violations["too few successes"].append(
                f"{success_count}/{write_count}"
            )
        return {
            "key_count": len(self.partitions),
            "outcomes": dict(sorted(counts.items())),
            "java_failures": self.java_failures,
            "checks": dict(sorted(self.check_counts.items())),
            "violation_counts": {r: len(v) for r, v in self.violations.items()},
            "violation_examples": {r: v[:5] for r, v in self.violations.items()},
        }


def check_directory(directory: Path) -> int:
    """Prints the report, and returns the exit code."""
    report = Checker(read_history(directory)).check_history()
    print(json.dumps(report, indent=1))
    return 1 if report["violation_counts"] else 0


if __name__ == "__main__":
    sys.exit(check_directory(Path(sys.argv[1])))
