"""Checks that requests succeed during the faults that the manual says are masked."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from history import FAILURES, FIXED_SIZE, NO_REPLY, Entry

RuleCheck = Callable[..., None]
AVAILABILITY_RULES = ("error at the start", "error from a healthy node", "error despite a quorum", "third copy late")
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


def list_full_intervals(faults: list[Entry]) -> Iterator[tuple[float, float]]:
    """Yields the intervals in which an injected fault keeps memory or disks full."""
    for index, fault in enumerate(faults):
        if fault["name"] == "fill-memory":
            yield fault["start"], math.inf
        elif fault["name"] == "fill-disks":
            ends = (f["end"] for f in faults[index:] if f["name"] == "free-disks")
            yield fault["start"], next(ends, math.inf)


class AvailabilityChecker:
    def __init__(self, faults: list[Entry], check_rule: RuleCheck) -> None:
        self.faults = faults
        self.check_rule = check_rule
        self.full_intervals = list(list_full_intervals(faults))
        self.java_failures: dict[str, Counter[str]] = defaultdict(Counter)

    def find_fault_name(self, entry: Entry) -> str:
        """Returns the last fault that began before the end of `entry`."""
        names = [f["name"] for f in self.faults if f["start"] < entry["end"]]
        return names[-1] if names else "start"

    def is_during(self, entry: Entry, fault_names: tuple[str, ...]) -> bool:
        return any(f["name"] in fault_names and f["start"] < entry["start"] < f["end"] for f in self.faults)

    def is_filled(self, entry: Entry) -> bool:
        return any(start < entry["end"] and entry["start"] < end for start, end in self.full_intervals)

    def may_need_space(self, entry: Entry) -> bool:
        return self.is_filled(entry) and entry["type"] == "write" and not entry["rows"][0][0].startswith(FIXED_SIZE)

    def check_availability(self, entry: Entry, outcome: str) -> None:
        for fault in self.faults[:1]:
            if fault["name"] == "no-fault" and entry["start"] < fault["start"]:
                is_met = outcome == NO_REPLY or outcome not in FAILURES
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
            and (fault["name"] in HEALTHY_CLUSTER_FAULTS or fault["node"] % 3 != entry["node"] % 3)
            for fault in self.faults
        )
        if is_healthy and outcome != NO_REPLY and not self.may_need_space(entry):
            details = (entry, entry["node"], outcome)
            is_met = outcome not in FAILURES
            self.check_rule("error from a healthy node", is_met, *details)

    def check_java_availability(self, entry: Entry, outcome: str) -> None:
        is_failure = outcome in FAILURES
        if is_failure:
            self.java_failures[self.find_fault_name(entry)][outcome] += 1
        if self.is_during(entry, MASKED_FAULTS) and not self.may_need_space(entry):
            self.check_rule("error despite a quorum", not is_failure, entry, outcome)
