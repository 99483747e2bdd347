"""Plants one violation at a time in a correct history. Run: python3 -m unittest"""

import unittest
from typing import Any

from checker import Checker
from history import (
    ABSENT,
    LAST_PARTITION,
    READ_OK,
    Entry,
    create_value,
    identify_version,
)


def create_entry(entry_type: str, start: float, **fields: Any) -> Entry:
    return {"type": entry_type, "start": start, "end": start + 1} | fields


def create_write(start: float, sequence: int, outcome: str, variant: int = 0) -> Entry:
    versions = [("key", sequence, variant)]
    return create_entry("write", start, versions=versions, outcomes=[outcome])


def create_read(start: float, sequence: int, variant: int = 0) -> Entry:
    return create_entry("read", start, versions=[("key", sequence, variant)])


def create_locate(sequences: list[int | None], **fields: Any) -> Entry:
    return create_entry(
        "locate", 50, homes={"key": dict(zip("abc", sequences, strict=True))}, **fields
    )


def create_scan(keys: list[str]) -> Entry:
    return create_entry("scan", 50, keys=keys, last_partition=LAST_PARTITION)


def create_pipeline(*steps: tuple[int, str]) -> Entry:
    return create_entry("pipeline", 60, steps=[("key", *step) for step in steps])


def create_change(rank: int, kind: str, sequence: int, outcome: str = "SAVED") -> Entry:
    fields = {"rank": rank, "kind": kind, "sequence": sequence, "outcome": outcome}
    return create_entry("change", 100 * rank, key="cycle", **fields)


def create_life_cycle_read(start: float, sequence: int, rank: int = 0) -> Entry:
    return create_entry("read", start, versions=[("cycle", sequence, rank)])


def create_silent(start: float, *rows: tuple[str, int, int]) -> Entry:
    fields = {"last_partition": LAST_PARTITION, "clock_offset": 0}
    return create_entry("silent", start, rows=rows, **fields)


CORRECT_HISTORY = [
    create_write(0, 1, "SAVED"),
    create_write(2, 2, "SAVED"),
    create_read(2.5, 1),
    create_write(4, 1, "SUPERSEDED"),
    create_write(6, 2, "SAVED"),
    create_write(8, 2, "CONFLICT", variant=1),
    create_write(10, 3, "TIMEOUT"),
    create_write(12, 4, "UNAVAILABLE"),
    create_entry("no_quorum", 9, end=14),
    create_write(15, 2, "SAVED"),
    create_read(20, 2),
    create_read(30, 3),
    create_locate([3, 3, 3], is_final=True),
    create_locate([2, 3, None], ready_node="a", restart=40),
    create_scan(["key"]),
    create_pipeline((3, READ_OK), (5, "SUPERSEDED"), (6, "SAVED"), (6, READ_OK)),
    create_pipeline((5, "TIMEOUT"), (3, READ_OK), (5, READ_OK)),
    create_entry("fault", 70, end=80, name="no-fault", node=0),
    *(create_write(start, 3, "SAVED") for start in range(72, 76)),
    create_write(81, 7, "UNAVAILABLE") | {"client": "java"},
    create_entry("fault", 90, end=95, name="kill", node=0),
    create_write(91, 7, "UNAVAILABLE") | {"client": "http", "node": 3},
    create_write(71, 3, "SAVED") | {"client": "http", "node": 1},
    create_locate([3, 3, 1], min_copy_count=2),
    create_change(1, "put", 8),
    create_change(2, "delete", 8),
    create_change(3, "put", 10),
    create_change(4, "reset", 10),
    create_change(5, "put", 2),
    create_change(6, "delete", 2, "UNAVAILABLE"),
    create_change(7, "delete", 2, "TIMEOUT"),
    create_life_cycle_read(250, ABSENT),
    create_life_cycle_read(710, 2, 5),
    create_life_cycle_read(720, ABSENT),
    create_silent(50, ("key", 3, 10)),
    create_entry("write", 52, versions=[("silent", 1, 0)], outcomes=["SAVED"]),
    create_silent(68, ("silent", 1, 52)),
]
PLANTED_VIOLATIONS = [
    ("life cycle read", create_life_cycle_read(150, ABSENT)),
    ("life cycle read", create_life_cycle_read(210, 8, 1)),
    ("life cycle read", create_life_cycle_read(450, 10, 3)),
    ("life cycle read", create_life_cycle_read(650, ABSENT)),
    ("life cycle read", create_life_cycle_read(730, 2, 5)),
    ("life cycle read", create_silent(250, ("cycle", 8, 100), ("silent", 1, 52))),
    ("life cycle read", create_scan(["key", "silent"]) | {"start": 150, "end": 151}),
    ("life cycle put outcome", create_change(8, "put", 4, "SUPERSEDED")),
    ("life cycle stale-put outcome", create_change(8, "stale-put", 1)),
    ("silent stale", create_silent(50, ("key", 1, 0))),
    ("silent receive time", create_silent(57, ("silent", 1, 52))),
    ("silent receive time", create_silent(68, ("silent", 1, 40))),
    ("silent omission", create_silent(68)),
    ("P2/P3 stale", create_read(3.1, 1)),
    ("P2/P3 stale", create_read(1.1, ABSENT)),
    ("P4 regression", create_read(40, 2)),
    ("P5 stale write SAVED", create_write(40, 1, "SAVED")),
    ("P6 refused write read", create_read(40, 4)),
    ("P6 refused write read", create_read(40, 9)),
    ("P6 refused write read", create_read(40, 3, variant=1)),
    ("P6 refused write stored", create_locate([3, 3, 4])),
    ("P1/P6 success without quorum", create_write(11, 2, "SAVED")),
    ("P1/P6 success without quorum", create_read(11, 2)),
    ("P7 corrupt value", create_read(40, 3, variant=-1)),
    ("P8 unequal", create_locate([3, 3, 2], is_final=True)),
    ("P8 unequal", create_locate([None, None, None], is_final=True)),
    ("P9 ready but behind", create_locate([1, 3, 3], ready_node="a", restart=40)),
    ("unfounded SUPERSEDED", create_write(40, 3, "SUPERSEDED")),
    ("unfounded CONFLICT", create_write(40, 3, "CONFLICT")),
    ("unknown outcome", create_write(40, 3, "ERR")),
    ("pipelined read out of order", create_pipeline((5, "SAVED"), (3, READ_OK))),
    ("pipelined read out of order", create_pipeline((5, READ_OK), (5, "SAVED"))),
    (
        "pipelined write out of order",
        create_pipeline((6, "SAVED"), (6, READ_OK), (5, "SAVED")),
    ),
    (
        "pipelined write out of order",
        create_pipeline((5, "SUPERSEDED"), (5, READ_OK), (6, "SAVED")),
    ),
    ("too few copies", create_locate([1, 3, 1], min_copy_count=2)),
    ("too few copies", create_locate([1, 3, 3], min_copy_count=3, full_nodes=["b"])),
    ("error at the start", create_write(65, 7, "UNAVAILABLE") | {"client": "java"}),
    (
        "error from a healthy node",
        create_write(71, 7, "UNAVAILABLE") | {"client": "http", "node": 3},
    ),
    (
        "error from a healthy node",
        create_write(91, 7, "UNAVAILABLE") | {"client": "http", "node": 1},
    ),
    ("error despite a quorum", create_write(71, 7, "UNAVAILABLE") | {"client": "java"}),
    (
        "reordered write",
        create_entry(
            "write",
            71,
            client="resp",
            node=1,
            versions=[("ordered", 1, 0), ("ordered", 2, 0)],
            outcomes=["SUPERSEDED", "SAVED"],
        ),
    ),
    ("scan omission", create_scan([])),
    ("scan duplicate", create_scan(["key", "key"])),
    ("scan out of range", create_scan(["key", "other"])),
]


def find_violated_rules(entries: list[Entry]) -> list[str]:
    return list(Checker(entries).check_history()["violation_counts"])


class CheckerTest(unittest.TestCase):
    def test_accepts_correct_history(self) -> None:
        self.assertEqual(find_violated_rules(CORRECT_HISTORY), [])

    def test_reports_each_planted_violation(self) -> None:
        for rule, entry in PLANTED_VIOLATIONS:
            with self.subTest(entry=entry):
                self.assertEqual(find_violated_rules([*CORRECT_HISTORY, entry]), [rule])

    def test_reports_rare_reordering_in_any_call(self) -> None:
        fields = {
            "versions": [("ordered", sequence, 0) for sequence in range(20)],
            "outcomes": ["SUPERSEDED"] + 19 * ["SAVED"],
        }
        for end in (71.007, 71.005):
            entry = create_entry("write", 71, end=end, client="java", **fields)
            rules = find_violated_rules([*CORRECT_HISTORY, entry])
            self.assertEqual(rules, ["reordered write"])

    def test_allows_late_write_only_after_delete_of_no_reading(self) -> None:
        earlier_read, violation = create_life_cycle_read(150, 2, 1), ["life cycle read"]
        for outcome, kind, reads, expected in (
            ("TIMEOUT", "delete-current", [], []),
            ("TIMEOUT", "delete-current", [earlier_read], violation),
            ("SAVED", "delete-current", [], violation),
            ("TIMEOUT", "delete", [], violation),
            ("TIMEOUT", "reset", [], violation),
        ):
            changes = [create_change(1, "put", 2, outcome), create_change(2, kind, 2)]
            entries = [create_write(0, 1, "SAVED"), create_life_cycle_read(250, 2, 1)]
            self.assertEqual(find_violated_rules(entries + changes + reads), expected)

    def test_exempts_full_nodes_only_during_a_filling_fault(self) -> None:
        locate = create_locate([3, 3, 1], min_copy_count=3, full_nodes=["c"])
        write = create_write(71, 7, "OVERLOADED") | {"client": "java"}
        violations = ["too few copies", "error despite a quorum"]
        for start_by_fault, full_node, expected in (
            ({"fill-memory": 40}, "c", []),
            ({"fill-memory": 40}, "b", violations[:1]),
            ({"fill-disks": 40, "free-disks": 85}, "c", []),
            ({}, "c", violations),
            ({"fill-memory": 85}, "c", violations),
            ({"fill-disks": 40, "free-disks": 45}, "c", violations),
        ):
            entries = [*CORRECT_HISTORY, locate | {"full_nodes": [full_node]}, write]
            for name, start in start_by_fault.items():
                entries.append(create_entry("fault", start, name=name, node=0))
            self.assertCountEqual(find_violated_rules(entries), expected)

    def test_rejects_history_without_successes(self) -> None:
        entries = [create_write(0, 1, "TIMEOUT")]
        self.assertEqual(find_violated_rules(entries), ["too few successes"])

    def test_detects_changed_value(self) -> None:
        value = create_value("key", 1, 0)
        self.assertEqual(identify_version("key", (1, value)), ("key", 1, 0))
        self.assertEqual(identify_version("key", (1, value[:-1])), ("key", 1, -1))
        self.assertEqual(identify_version("key", (2, value)), ("key", 2, -1))
