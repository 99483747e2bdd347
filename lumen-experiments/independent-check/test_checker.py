"""Plants one violation at a time in a correct history. Run: python3 -m unittest"""

import unittest
from typing import Any

from checker import Checker
from clients import UNREACHABLE
from history import CORRUPT_VARIANT, READ_OK, Entry, Row, create_value, identify_record
from records import KeyFilter, Record

CUTOFF = 1000


def create_entry(entry_type: str, start: float, **fields: Any) -> Entry:
    return {"type": entry_type, "start": start, "end": start + 1} | fields


def create_write(start: float, version: str, outcome: str = "SAVED", key: str = "key", **fields: int) -> Entry:
    return create_entry("write", start, rows=[Row(key, version, **fields)], outcomes=[outcome])


def create_read(start: float, version: str | None, key: str = "key", **fields: int | None) -> Entry:
    return create_entry("read", start, rows=[Row(key, version, **fields)])


def create_cutoff_read(key: str, version: str | None) -> Entry:
    return create_read(1100, version, f"bill-{key}") | {"cutoff": CUTOFF}


def create_locate(sequences: list[int | None], **fields: Any) -> Entry:
    versions = [UNREACHABLE if sequence is None else f"0:{sequence}" for sequence in sequences]
    return create_entry("locate", 50, homes={"key": dict(zip("abc", versions, strict=True))}, **fields)


def create_scan(start: float, prefix: str, *keys: str) -> Entry:
    return create_entry("scan", start, keys=keys, filter=KeyFilter(prefix))


def create_pipeline(*steps: tuple[int | None, str]) -> Entry:
    """Returns the steps of a key that has the version 0:3."""
    all_steps = [("piped", sequence and f"0:{sequence}", outcome) for sequence, outcome in steps]
    writes = [step for step in all_steps if step[2] != READ_OK]
    rows, outcomes = [Row(*step[:2]) for step in writes], [step[2] for step in writes]
    return create_entry("write", 60, rows=rows, outcomes=outcomes, steps=all_steps)


def create_silent(start: float, *rows: tuple[str, int]) -> Entry:
    all_rows = [Row("silent", version, None, time) for version, time in rows]
    return create_entry("silent", start, rows=all_rows, filter=KeyFilter("silent"), seconds=10)


def create_count(start: float, count: int) -> Entry:
    return create_entry("count", start, counts={"silent": count}, filter=KeyFilter("silent"), seconds=10)


def create_changes(start: float, has_ended: bool, *versions: str, key: str = "swapped") -> Entry:
    rows = [Row(key, version, None) for version in versions]
    return create_entry("changes", start, rows=rows, filter=KeyFilter("swapped"), has_ended=has_ended)


CORRECT_HISTORY = [
    create_write(0, "0:1"),
    create_write(2, "0:2"),
    create_read(2.5, "0:1"),
    create_write(4, "0:1", "SUPERSEDED"),
    create_write(6, "0:2"),
    create_write(8, "0:2", "CONFLICT", variant=1),
    create_write(10, "0:3", "TIMEOUT"),
    create_write(12, "0:4", "UNAVAILABLE"),
    create_entry("no_quorum", 9, end=14),
    create_write(15, "0:2"),
    create_read(20, "0:2"),
    create_read(30, "0:3"),
    create_locate([3, 3, 3], is_final=True),
    create_locate([2, 3, None], ready_node="a", uptime=10),
    create_locate([3, 3, 1], min_copy_count=2),
    create_scan(50, "key", "key"),
    create_write(20, "0:3", key="piped"),
    create_entry("fault", 70, end=80, name="no-fault", node=0),
    *(create_write(start, "0:3") for start in range(72, 76)),
    create_write(81, "0:7", "UNAVAILABLE") | {"client": "java"},
    create_entry("fault", 90, end=95, name="kill", node=0),
    create_write(91, "0:7", "UNAVAILABLE") | {"client": "http", "node": 3},
    create_write(71, "0:3") | {"client": "http", "node": 1},
    create_write(40, "0:1", key="silent", time=5),
    create_write(52, "0:2", key="silent"),
    create_silent(45, ("0:1", 5)),
    create_silent(57),
    create_silent(68, ("0:2", 52)),
    create_count(57, 0),
    create_count(68, 1),
    create_write(100, "0:8", key="swapped"),
    create_write(200, "0:8:deleted", key="swapped"),
    create_read(250, None, "swapped"),
    create_scan(250, "swapped"),
    create_write(300, "0:10", key="swapped"),
    create_write(400, "50:none", key="swapped"),
    create_write(420, "0:11", "STALE_GENERATION", "swapped"),
    create_write(500, "50:2", key="swapped"),
    create_write(520, "50:none", key="swapped"),
    create_write(600, "50:2:deleted", "UNAVAILABLE", "swapped"),
    create_write(700, "50:2:deleted", "TIMEOUT", "swapped"),
    create_read(710, "50:2", "swapped"),
    create_read(720, None, "swapped"),
    create_write(800, "60:1", "TIMEOUT", "swapped"),
    create_changes(150, False, "0:8"),
    create_changes(250, True),
    create_changes(350, True, "0:10"),
    create_changes(810, True, "60:1"),
    create_write(990, "0:1", key="bill-late", time=990),
    create_write(1002, "0:3", key="bill-late", time=1001),
    create_write(1010, "0:2", "SUPERSEDED", "bill-late", time=1000),
    create_write(990, "0:1", key="bill-deleted"),
    create_write(995, "0:1:deleted", key="bill-deleted"),
    create_write(1002, "70:1", key="bill-deleted"),
    create_write(990, "0:1", key="bill-racing"),
    create_write(1021, "0:2", key="bill-racing", time=999),
    create_write(1040, "0:3", key="bill-racing", time=999),
    create_entry("closing", 1020, end=1030, cutoff=CUTOFF),
]
PLANTED_VIOLATIONS = [
    ("P2/P3 stale", create_read(3.1, "0:1")),
    ("P2/P3 stale", create_read(1.1, None)),
    ("P2/P3 stale", create_read(150, None, "swapped")),
    ("P2/P3 stale", create_read(210, "0:8", "swapped")),
    ("P2/P3 stale", create_read(450, "0:11", "swapped")),
    ("P2/P3 stale", create_read(650, None, "swapped")),
    ("P4 regression", create_read(40, "0:2")),
    ("P4 regression", create_read(730, "50:2", "swapped")),
    ("P4 regression", create_read(820, None, "swapped")),
    ("P5 stale write", create_write(40, "0:1")),
    ("P5 stale write", create_write(250, "0:8", key="swapped")),
    ("P5 stale write", create_write(450, "0:12", key="swapped")),
    ("P5 stale write", create_write(550, "0:10", "SUPERSEDED", "swapped")),
    ("P6 refused or unsent write returned", create_read(40, "0:4")),
    ("P6 refused or unsent write returned", create_read(40, "0:9")),
    ("P6 refused or unsent write returned", create_read(40, "0:3", variant=1)),
    ("P6 refused write stored", create_locate([3, 3, 4])),
    ("P1/P6 success without quorum", create_write(11, "0:2")),
    ("P1/P6 success without quorum", create_read(11, "0:2")),
    ("P7 corrupt value", create_read(40, "0:3", variant=CORRUPT_VARIANT)),
    ("P8 unequal", create_locate([3, 3, 2], is_final=True)),
    ("P8 unequal", create_locate([None, None, None], is_final=True)),
    ("P9 ready but behind", create_locate([1, 3, 3], ready_node="a", uptime=10)),
    ("saved value replaced", create_read(20, "0:2", variant=1)),
    ("unfounded SUPERSEDED", create_write(40, "0:3", "SUPERSEDED")),
    ("unfounded STALE_GENERATION", create_write(40, "0:1", "STALE_GENERATION")),
    ("unfounded CONFLICT", create_write(40, "0:3", "CONFLICT")),
    ("unknown outcome", create_write(40, "0:3", "ERR")),
    ("pipelined read out of order", create_pipeline((5, "SAVED"), (3, READ_OK))),
    ("pipelined read out of order", create_pipeline((5, "SAVED"), (None, READ_OK))),
    ("pipelined read out of order", create_pipeline((5, READ_OK), (5, "SAVED"))),
    ("write out of order", create_pipeline((6, "SAVED"), (5, "SAVED"))),
    ("write out of order", create_pipeline((5, "SUPERSEDED"), (6, "SAVED"))),
    ("too few copies", create_locate([1, 3, 1], min_copy_count=2)),
    ("third copy late", create_locate([1, 3, 3], min_copy_count=3, full_nodes=["b"])),
    ("error at the start", create_write(65, "0:7", "UNAVAILABLE") | {"client": "java"}),
    ("error from a healthy node", create_write(71, "0:7", "UNAVAILABLE") | {"client": "http", "node": 3}),
    ("error from a healthy node", create_write(91, "0:7", "UNAVAILABLE") | {"client": "http", "node": 1}),
    ("error despite a quorum", create_write(71, "0:7", "UNAVAILABLE") | {"client": "java"}),
    ("scan omission", create_scan(50, "key")),
    ("scan omission", create_scan(150, "swapped")),
    ("scan duplicate", create_scan(50, "key", "key", "key")),
    ("scan out of range", create_scan(50, "key", "key", "other")),
    ("wrong time", create_read(45, "0:1", "silent", time=40)),
    ("wrong time", create_silent(68, ("0:2", 40))),
    ("silent stale", create_silent(57, ("0:1", 5))),
    ("silent has a key that is not silent", create_silent(57, ("0:2", 52))),
    ("silent omission", create_silent(45)),
    ("silent omission", create_silent(68)),
    ("count has a key that is not silent", create_count(57, 1)),
    ("count omission", create_count(68, 0)),
    ("count duplicate", create_count(68, 2)),
    ("feed omission", create_changes(450, True)),
    ("feed regression", create_changes(360, True, "0:8")),
    ("feed out of range", create_changes(360, True, "0:3", key="key")),
    ("P6 refused or unsent write returned", create_changes(830, True, "60:2")),
    ("cut-off lacks a write", create_cutoff_read("late", "0:1")),
    ("cut-off lacks a write", create_cutoff_read("late", None)),
    ("cut-off lacks a write", create_cutoff_read("deleted", "0:1")),
    ("cut-off lacks a write", create_scan(1100, "bill-late") | {"cutoff": CUTOFF}),
    ("cut-off not closed", create_entry("failed_closing", 1100, state={"failure": "a lacked the memory"})),
    ("cut-off has a later write", create_cutoff_read("late", "0:3")),
    ("cut-off has a later write", create_cutoff_read("deleted", "70:1")),
    ("cut-off has a later write", create_cutoff_read("racing", "0:3")),
]


def find_violated_rules(*entries: Entry) -> list[str]:
    return list(Checker([*CORRECT_HISTORY, *entries]).check_history()["violation_counts"])


class CheckerTest(unittest.TestCase):
    def test_accepts_correct_history(self) -> None:
        cutoff_reads = [create_cutoff_read("late", "0:2"), create_cutoff_read("deleted", None)]
        self.assertEqual(find_violated_rules(*cutoff_reads), [])

    def test_accepts_ordered_pipelines(self) -> None:
        for steps in (
            ((3, READ_OK), (6, "SAVED"), (5, "SUPERSEDED"), (6, READ_OK)),
            ((5, "TIMEOUT"), (3, READ_OK), (5, READ_OK)),
        ):
            self.assertEqual(find_violated_rules(create_pipeline(*steps)), [])

    def test_reports_each_planted_violation(self) -> None:
        for rule, entry in PLANTED_VIOLATIONS:
            with self.subTest(entry=entry):
                rules = find_violated_rules(entry)
                # An outcome without a cause also contradicts the order of its call.
                self.assertIn(rules, ([rule], [rule, "write out of order"]))

    def test_accepts_either_answer_for_a_write_during_the_closing_but_not_both(self) -> None:
        reads = [create_cutoff_read("racing", version) for version in ("0:1", "0:2")]
        for read in reads:
            self.assertEqual(find_violated_rules(read, read), [])
        self.assertEqual(find_violated_rules(*reads), ["cut-off changed"])

    def test_exempts_a_losing_value_only_after_a_home_was_down(self) -> None:
        for name, start, expected in (
            ("kill", 16, []),
            ("kill", 25, ["saved value replaced"]),
            ("pause-2s", 16, ["saved value replaced"]),
        ):
            fault = create_entry("fault", start, name=name, node=0)
            self.assertEqual(find_violated_rules(fault, create_read(20, "0:2", variant=1)), expected)

    def test_exempts_full_nodes_only_during_a_filling_fault(self) -> None:
        locate = create_locate([3, 3, 1], min_copy_count=3, full_nodes=["c"])
        write = create_write(71, "0:7", "OVERLOADED") | {"client": "java"}
        violations = ["third copy late", "error despite a quorum"]
        for start_by_fault, full_node, expected in (
            ({"fill-memory": 40}, "c", []),
            ({"fill-memory": 40}, "b", violations[:1]),
            ({"fill-disks": 40, "free-disks": 85}, "c", []),
            ({}, "c", violations),
            ({"fill-memory": 85}, "c", violations),
            ({"fill-disks": 40, "free-disks": 45}, "c", violations),
        ):
            faults = [create_entry("fault", start, name=name, node=0) for name, start in start_by_fault.items()]
            self.assertCountEqual(find_violated_rules(locate | {"full_nodes": [full_node]}, write, *faults), expected)

    def test_rejects_history_without_successes(self) -> None:
        report = Checker([create_write(0, "0:1", "TIMEOUT")]).check_history()
        self.assertEqual(list(report["violation_counts"]), ["too few successes"])

    def test_detects_changed_value(self) -> None:
        record = Record("key", 1, create_value("key", "50:1", 0), 50)
        for intact in (record, record._replace(generation=None)):
            self.assertEqual(identify_record("key", intact), Row("key", "50:1"))
        for change in ({"value": record.value[:-1]}, {"sequence": 2}, {"generation": 0}, {"key": "other"}):
            self.assertEqual(identify_record("key", record._replace(**change)).variant, CORRUPT_VARIANT)
