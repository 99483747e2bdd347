#!/usr/bin/env python3
"""Checks a recorded history against the promises. Usage: checker.py DIRECTORY

The exit code is 0 without a violation, 3 if only rules of availability failed, and else 1.
"""

import gc
import json
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from availability import AVAILABILITY_RULES, HEALTHY_CLUSTER_FAULTS, AvailabilityChecker
from clients import UNREACHABLE
from history import ACKNOWLEDGED, COMMITTED, CORRUPT_VARIANT, FAILURES, READ_OK, REFUSED, Entry, Row, read_history
from key_history import KeyHistory, Write
from records import NEVER_WRITTEN, NO_SEQUENCE, KeyFilter, Version, parse_version

STALE_GENERATION = "STALE_GENERATION"
WRITE_OUTCOMES = (*ACKNOWLEDGED, *FAILURES, "CONFLICT", STALE_GENERATION)
MIN_SUCCESS_FRACTION = 0.5
SILENCE_TOLERANCE_SECONDS = 2
# These faults make no home DOWN, and lose no disk, so the saved one of two values stays.
VALUE_PRESERVING_FAULTS = (*HEALTHY_CLUSTER_FAULTS, "pause-briefly", "pause-2s", "pause-two-homes", "pause-two-racks")


class Feed:
    """What one consumer of the change feed has received."""

    def __init__(self) -> None:
        self.versions: dict[str, Version] = {}
        self.round_start: float | None = None
        self.covered_write_count = 0


class Checker:
    """Converts all times to Unix seconds, and checks the entries in the order of their ends."""

    def __init__(self, entries: list[Entry]) -> None:
        offset = next((entry["offset"] for entry in entries if entry["type"] == "clock"), 0)
        shifted = (e | {"start": e["start"] + offset, "end": e["end"] + offset} for e in entries)
        self.entries = sorted(shifted, key=lambda entry: entry["end"])
        self.check_counts: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.outcome_counts: Counter[str] = Counter()
        self.no_quorum_intervals = self.list_entries("no_quorum")
        self.faults = self.list_entries("fault")
        self.availability = AvailabilityChecker(self.faults, self.check_rule)
        self.closings = {entry["cutoff"]: entry for entry in self.list_entries("closing")}
        self.cutoff_answers: dict[tuple[int, str], tuple[str | None, int | None]] = {}
        self.feeds: dict[tuple[str, KeyFilter], Feed] = defaultdict(Feed)
        self.acknowledgements: list[tuple[float, str, Version]] = []
        writes = defaultdict(list)
        for entry in self.list_entries("write"):
            for (key, text, *fields), outcome in zip(entry["rows"], entry["outcomes"], strict=True):
                writes[key].append(Write(entry["start"], entry["end"], parse_version(text), *fields, outcome))
                if outcome in ACKNOWLEDGED:
                    self.acknowledgements.append((entry["end"], key, parse_version(text)))
        self.keys = defaultdict(lambda: KeyHistory([]), {key: KeyHistory(w) for key, w in writes.items()})
        self.written_keys = list(writes)
        self.keys_by_filter: dict[KeyFilter, set[str]] = {}

    def list_entries(self, entry_type: str) -> list[Entry]:
        return [entry for entry in self.entries if entry["type"] == entry_type]

    def select_keys(self, entry: Entry) -> set[str]:
        key_filter = KeyFilter(*entry["filter"])
        if key_filter not in self.keys_by_filter:
            self.keys_by_filter[key_filter] = set(filter(key_filter.matches, self.written_keys))
        return self.keys_by_filter[key_filter]

    def check_rule(self, rule: str, is_met: bool, entry: Entry, *details: Any) -> None:
        self.check_counts[rule] += 1
        if not is_met:
            interval = f"{entry['start']:.3f}-{entry['end']:.3f}"
            fault_name = self.availability.find_fault_name(entry)
            self.violations[rule].append(f"{entry.get('client')} {interval} {fault_name} {' '.join(map(str, details))}")

    def check_quorum(self, entry: Entry, is_success: bool) -> None:
        for interval in self.no_quorum_intervals:
            if interval["start"] < entry["start"] and entry["end"] < interval["end"]:
                self.check_rule("P1/P6 success without quorum", not is_success, entry)

    def check_write(self, entry: Entry) -> None:
        for outcome, count in Counter(entry["outcomes"]).items():
            self.outcome_counts[f"write {outcome}"] += count
            self.check_rule("unknown outcome", outcome in WRITE_OUTCOMES, entry, outcome)
            self.check_quorum(entry, outcome in ACKNOWLEDGED)
            self.availability.check_availability(entry, outcome)
        steps = []
        for (key, text, variant, _), outcome in zip(entry["rows"], entry["outcomes"]):
            steps.append((key, text, outcome))
            history, version, details = self.keys[key], parse_version(text), (entry, key, text, outcome)
            if outcome == "SAVED" and not version.has_reading:
                self.outcome_counts["saved deletes" if version.is_deleted else "saved resets"] += 1
            if outcome in (*FAILURES, COMMITTED):
                continue
            acknowledged, sent = history.acknowledged.get_before(entry["start"]), history.sent.get_before(entry["end"])
            if acknowledged > version:
                self.check_rule("P5 stale write", is_outranked(version, acknowledged, outcome), *details, acknowledged)
            if outcome in ("SUPERSEDED", STALE_GENERATION):
                self.check_rule(f"unfounded {outcome}", can_outrank(version, sent, outcome), *details, sent)
            if outcome == "CONFLICT":
                has_other_value = any(w.variant != variant for w in history.list_writes(version, entry["end"]))
                self.check_rule("unfounded CONFLICT", has_other_value, *details)
        self.check_order(entry, entry.get("steps", steps))

    def check_order(self, entry: Entry, steps: list[tuple[str, str | None, str]]) -> None:
        """Checks each step against the earlier steps of its key. `entry` is the key's only writer."""
        bounds: dict[str, tuple[Version, Version]] = {}
        for key, text, outcome in steps:
            acknowledged, sent = bounds.get(key) or (NEVER_WRITTEN, self.keys[key].sent.get_before(entry["start"]))
            version, details = text and parse_version(text), (entry, key, text, outcome, acknowledged, sent)
            if outcome == READ_OK:
                version = version or self.keys[key].find_tombstone(acknowledged, entry["end"])
                is_met = version is not None and acknowledged <= version <= sent
                self.check_rule("pipelined read out of order", is_met, *details)
            elif outcome not in (*FAILURES, COMMITTED):
                is_met = acknowledged <= version or is_outranked(version, acknowledged, outcome)
                self.check_rule("write out of order", is_met and can_outrank(version, sent, outcome), *details)
            if outcome not in (READ_OK, *REFUSED):
                bounds[key] = max(acknowledged, version) if outcome in ACKNOWLEDGED else acknowledged, max(
                    sent, version
                )

    def check_origin(self, entry: Entry, row: Row) -> None:
        """Checks that a write that was not refused has the version, value and time of `row`."""
        version, details = parse_version(row.version), (entry, *row)
        if version == NEVER_WRITTEN:
            return
        writes = self.keys[row.key].list_writes(version, entry["end"])
        if row.variant is not None:
            self.check_rule("P7 corrupt value", row.variant != CORRUPT_VARIANT, *details)
        matches = [write for write in writes if row.variant in (None, CORRUPT_VARIANT, write.variant)]
        self.check_rule("P6 refused or unsent write returned", bool(matches), *details)
        if matches and row.time is not None:
            first = min(writes)
            is_met = row.time == first.time if first.time else first.min_time <= row.time <= entry["end"]
            self.check_rule("wrong time", is_met, *details, first)
        if row.variant is not None and matches and len(matches) < len(writes):
            self.check_saved_value(entry, row, matches, writes)

    def check_saved_value(self, entry: Entry, row: Row, matches: list[Write], writes: list[Write]) -> None:
        """A value that was SAVED before the other value was sent stays, unless a home was DOWN or lost."""
        deadline = min(entry["start"], min(matches).start)
        is_loser = any(w.outcome == "SAVED" and w.variant != row.variant and w.end < deadline for w in writes)
        is_exempt = any(
            fault["name"] not in VALUE_PRESERVING_FAULTS
            and fault["start"] < entry["end"]
            and min(writes).start < fault["end"]
            for fault in self.faults
        )
        if is_exempt:
            self.outcome_counts["losing values returned after a fault"] += is_loser
        else:
            self.check_rule("saved value replaced", not is_loser, entry, *row)

    def check_current(self, entry: Entry, row: Row) -> None:
        """Applies P3 and P4. A reply without a version counts as the lowest tombstone that explains it."""
        history, start, end = self.keys[row.key], entry["start"], entry["end"]
        acknowledged, returned = history.acknowledged.get_before(start), history.returned.get_before(start)
        for rule, minimum in (("P2/P3 stale", acknowledged), ("P4 regression", max(acknowledged, returned))):
            version = parse_version(row.version) if row.version else history.find_tombstone(minimum, end)
            is_met = version is not None and version >= minimum
            self.check_rule(rule, is_met, entry, *row, minimum)
            if not is_met:
                return
        history.returned.append_event(end, version)

    def check_cutoff_row(self, entry: Entry, row: Row) -> None:
        """The closing lies between the start and the end of its entry."""
        cutoff, history = entry["cutoff"], self.keys[row.key]
        answer = row[1:3] if row.version and parse_version(row.version).has_reading else (None, None)
        if (cutoff, row.key) in self.cutoff_answers:
            expected = self.cutoff_answers[cutoff, row.key]
            self.check_rule("cut-off changed", answer == expected, entry, cutoff, *row, expected)
            return
        self.cutoff_answers[cutoff, row.key] = answer
        closing, minimum, candidates = self.closings[cutoff], NEVER_WRITTEN, {NEVER_WRITTEN}
        for write in history.writes:
            if write.start < closing["end"] and write.min_time <= cutoff:
                candidates.add(write.version)
                is_durable = write.outcome in (*ACKNOWLEDGED, STALE_GENERATION) and write.end < closing["start"]
                if is_durable and write.max_time <= cutoff:
                    minimum = max(minimum, write.version)
        details = (entry, cutoff, *row, minimum)
        version = parse_version(row.version) if row.version else max(v for v in candidates if not v.has_reading)
        self.check_rule("cut-off lacks a write", version >= minimum, *details)
        self.check_rule("cut-off has a later write", version in candidates, *details)

    def check_failed_closing(self, entry: Entry) -> None:
        """The manual lets a cut-off fail on full nodes."""
        self.outcome_counts["failed cut-offs"] += 1
        lacks_capacity = "lacked the" in entry["state"].get("failure", "") and self.availability.is_filled(entry)
        self.check_rule("cut-off not closed", lacks_capacity, entry, entry["state"])

    def check_read(self, entry: Entry) -> None:
        is_cutoff = entry.get("cutoff") is not None
        self.outcome_counts["cut-off read OK" if is_cutoff else "read OK"] += len(entry["rows"])
        if not is_cutoff:
            self.check_quorum(entry, bool(entry["rows"]))
            self.availability.check_availability(entry, READ_OK)
        for row in map(Row._make, entry["rows"]):
            if row.version:
                self.check_origin(entry, row)
            (self.check_cutoff_row if is_cutoff else self.check_current)(entry, row)

    def check_failed_read(self, entry: Entry) -> None:
        outcome = entry["outcome"]
        self.outcome_counts[f"{entry['request']} request {outcome}"] += 1
        self.check_rule("unknown outcome", outcome in FAILURES, entry, outcome, entry.get("message"))
        self.check_quorum(entry, False)
        self.availability.check_availability(entry, outcome)

    def check_listing(self, entry: Entry, keys: list[str]) -> set[str]:
        """Returns the keys of the filter that `keys` omits."""
        expected, name = self.select_keys(entry), entry["type"]
        self.check_rule(f"{name} duplicate", len(set(keys)) == len(keys), entry)
        self.check_rule(f"{name} out of range", expected.issuperset(keys), entry, list(set(keys) - expected)[:5])
        return expected.difference(keys)

    def check_scan(self, entry: Entry) -> None:
        for key in self.check_listing(entry, entry["keys"]):
            history = self.keys[key]
            if entry.get("cutoff") is not None:
                self.check_cutoff_row(entry, Row(key, None))
            elif (minimum := history.get_minimum(entry["start"])) != NEVER_WRITTEN:
                is_met = history.find_tombstone(minimum, entry["end"]) is not None
                self.check_rule("scan omission", is_met, entry, key, minimum)

    def check_silence(self, entry: Entry, key: str, is_listed: bool) -> None:
        """Requires a version that the key may have had, and whose time agrees with `is_listed`."""
        history, end = self.keys[key], entry["end"]
        minimum = history.acknowledged.get_before(entry["start"])
        if minimum == NEVER_WRITTEN and not is_listed:
            return

        def can_explain(version: Version) -> bool:
            if not version.has_reading:
                return not is_listed
            writes = history.list_writes(version, end)
            if is_listed:
                return min(write.min_time for write in writes) <= end - entry["seconds"]
            max_time = min(write.max_time for write in writes)
            return max_time > entry["start"] - entry["seconds"] - SILENCE_TOLERANCE_SECONDS

        rule = f"{entry['type']} {'has a key that is not silent' if is_listed else 'omission'}"
        self.check_rule(rule, any(map(can_explain, history.list_versions(minimum, end))), entry, key, minimum)

    def check_silent(self, entry: Entry) -> None:
        for row in map(Row._make, entry["rows"]):
            self.check_origin(entry, row)
            version, minimum = parse_version(row.version), self.keys[row.key].acknowledged.get_before(entry["start"])
            self.check_rule("silent stale", version >= minimum, entry, *row, minimum)
            is_silent = version.has_reading and row.time <= entry["end"] - entry["seconds"]
            self.check_rule("silent has a key that is not silent", is_silent, entry, *row)
        for key in self.check_listing(entry, [row[0] for row in entry["rows"]]):
            self.check_silence(entry, key, False)

    def check_count(self, entry: Entry) -> None:
        keys = list(Counter(entry["counts"]).elements())
        for key in keys:
            self.check_silence(entry, key, True)
        for key in self.check_listing(entry, keys):
            self.check_silence(entry, key, False)

    def check_changes(self, entry: Entry) -> None:
        """A version in the feed is durable, so it binds later reads as a returned one does."""
        feed, keys = self.feeds[entry.get("client"), KeyFilter(*entry["filter"])], self.select_keys(entry)
        self.outcome_counts["feed records"] += len(entry["rows"])
        for row in map(Row._make, entry["rows"]):
            version, previous = parse_version(row.version), feed.versions.get(row.key, NEVER_WRITTEN)
            self.check_origin(entry, row)
            self.check_rule("feed out of range", row.key in keys, entry, *row)
            self.check_rule("feed regression", version >= previous, entry, *row, previous)
            feed.versions[row.key] = max(version, previous)
            self.keys[row.key].returned.append_event(entry["end"], version)
        feed.round_start = feed.round_start or entry["start"]
        if entry["has_ended"]:
            self.outcome_counts["feed rounds"] += 1
            write_count = bisect_left(self.acknowledgements, (feed.round_start,))
            for _, key, version in self.acknowledgements[feed.covered_write_count : write_count]:
                if key in keys:
                    received = feed.versions.get(key, NEVER_WRITTEN)
                    self.check_rule("feed omission", received >= version, entry, key, version, received)
            feed.round_start, feed.covered_write_count = None, write_count

    def check_locate(self, entry: Entry) -> None:
        """Applies P8 if `is_final`, and P9 to `ready_node`, which started `uptime` seconds before."""
        for key, texts in entry["homes"].items():
            history, details = self.keys[key], (entry, key, texts)
            homes = {name: parse_version(text) for name, text in texts.items() if text != UNREACHABLE}
            for version in set(homes.values()) - {NEVER_WRITTEN}:
                self.check_rule("P6 refused write stored", bool(history.list_writes(version, entry["end"])), *details)
            if entry.get("is_final"):
                self.check_rule("P8 unequal", len(homes) == 3 and len(set(homes.values())) == 1, *details)
            if "min_copy_count" in entry:
                minimum = history.acknowledged.get_before(entry["start"])
                full_nodes = entry.get("full_nodes", ()) if self.availability.is_filled(entry) else ()
                copy_count = sum(homes.get(name, minimum) >= minimum or name in full_nodes for name in texts)
                rule = "third copy late" if entry["min_copy_count"] == 3 else "too few copies"
                self.check_rule(rule, copy_count >= entry["min_copy_count"], *details)
            if entry.get("ready_node") in homes:
                minimum = history.acknowledged.get_before(entry["start"] - entry["uptime"])
                self.check_rule("P9 ready but behind", homes[entry["ready_node"]] >= minimum, *details, minimum)

    def add_burst_report(self, entry: Entry) -> None:
        self.outcome_counts.update(entry["outcomes"])
        self.check_counts.update(entry["checks"])
        for rule, count in entry["violation_counts"].items():
            self.violations[rule] += [entry["violation_examples"][rule]] * count

    def check_history(self) -> dict[str, Any]:
        checks = {
            "write": self.check_write,
            "read": self.check_read,
            "failed_read": self.check_failed_read,
            "failed_closing": self.check_failed_closing,
            "scan": self.check_scan,
            "silent": self.check_silent,
            "count": self.check_count,
            "changes": self.check_changes,
            "locate": self.check_locate,
            "burst": self.add_burst_report,
            "counts": lambda entry: self.outcome_counts.update(entry["counts"]),
            "assertion": lambda entry: self.check_rule(entry["rule"], entry["is_met"], entry, entry["details"]),
            "driver_failure": lambda entry: self.check_rule("driver failure", False, entry, entry["message"]),
        }
        for entry in self.entries:
            if entry["type"] in checks:
                checks[entry["type"]](entry)
        counts = self.outcome_counts
        write_count = sum(count for name, count in counts.items() if name.startswith("write"))
        success_count = counts["write SAVED"] + counts["write SUPERSEDED"]
        if success_count <= MIN_SUCCESS_FRACTION * write_count or not counts["read OK"]:
            self.violations["too few successes"].append(f"{success_count}/{write_count}")
        return {
            "key_count": len(self.written_keys),
            "faults": Counter(fault["name"] for fault in self.faults),
            "closed_cutoff_count": len(self.closings),
            "outcomes": dict(sorted(counts.items())),
            "java_failures": self.availability.java_failures,
            "checks": dict(sorted(self.check_counts.items())),
            "violation_counts": {rule: len(examples) for rule, examples in self.violations.items()},
            "violation_examples": {rule: examples[:5] for rule, examples in self.violations.items()},
        }


def is_outranked(version: Version, higher: Version, outcome: str) -> bool:
    """Returns whether `outcome` reports that `higher` is stored. A repeated reset may be SAVED."""
    if outcome == STALE_GENERATION or higher.generation > version.generation:
        return outcome == STALE_GENERATION
    return outcome == "SUPERSEDED" or (outcome == "SAVED" and version.sequence == NO_SEQUENCE)


def can_outrank(version: Version, highest: Version, outcome: str) -> bool:
    """Returns whether `outcome` is possible if no version above `highest` is stored."""
    if outcome == STALE_GENERATION:
        return highest.generation > version.generation
    return outcome != "SUPERSEDED" or highest > version


def check_directory(directory: Path) -> int:
    """Writes `directory`/report.json, prints its violations, and returns the exit code."""
    gc.disable()
    report = Checker(read_history(directory)).check_history()
    (directory / "report.json").write_text(json.dumps(report, indent=1))
    print(json.dumps({name: report[name] for name in ("outcomes", "violation_counts", "violation_examples")}, indent=1))
    rules = set(report["violation_counts"])
    return 0 if not rules else 3 if rules.issubset(AVAILABILITY_RULES) else 1


if __name__ == "__main__":
    sys.exit(check_directory(Path(sys.argv[1])))
