"""Faults of nodes, disks, the network and a Java client."""

import itertools
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, Signals

from backups import export_records, import_records
from clients import HttpClient, JavaClient, RespClient, ServerError
from history import BULK, Recorder, Row
from java_adapter import FAULTY_JAVA, GROUP_IDS, JavaAdapter
from local_cluster import LocalCluster, get_endpoint, get_status, is_full, is_ready, wait_until

JOIN_COUNT = 3
MAX_FILLER_BATCH_COUNT = 1000
EVICTION_TIMEOUT_SECONDS = 420
SLOW_DISK_MEGABYTES_PER_SECOND = 0.3
DiskFault = Callable[[int], None]


class Faults:
    """Each fault takes the index of a member, and undoes itself before it returns."""

    def __init__(self, cluster: LocalCluster, recorder: Recorder, adapter: JavaAdapter) -> None:
        self.adapter = adapter
        self.cluster = cluster
        self.recorder = recorder
        self.next_indexes = itertools.count(len(cluster.members))
        self.marker_keys: list[str] = []

    def create_marker_keys(self) -> list[str]:
        """Returns new keys that nothing overwrites."""
        keys = [f"marker-{len(self.marker_keys) + offset}" for offset in range(200)]
        self.marker_keys += keys
        return keys

    def write_through_adapter(self, keys: list[str]) -> list[str]:
        with suppress(OSError), closing(JavaClient(self.adapter.socket_path)) as client:
            return self.recorder.write_rows(client, [Row(key, "0:1") for key in keys])
        return []

    def write_markers(self, index: int) -> None:
        keys = self.create_marker_keys()
        with suppress(OSError, ServerError), closing(self.connect_to(index)) as client:
            self.recorder.write_rows(client, [Row(key, "0:1") for key in keys])

    def connect_to(self, index: int) -> RespClient:
        return RespClient(get_endpoint(index), 30)

    def inspect_when_ready(self, index: int, restart: float) -> None:
        wait_until(lambda: is_ready(index), f"readiness of node-{index}")
        with closing(self.connect_to(index)) as client:
            keys = self.marker_keys[-1000:]
            name = f"node-{index}"
            self.recorder.locate_keys(client, keys, ready_node=name, uptime=time.monotonic() - restart)

    def start_and_inspect(self, index: int) -> None:
        restart = time.monotonic()
        self.cluster.start_nodes([index])
        self.inspect_when_ready(index, restart)

    def record_no_quorum(self, duration: float) -> None:
        start = time.monotonic()
        time.sleep(duration)
        self.recorder.append_entry("no_quorum", start)

    def restart_node(self, number: Signals, downtime: float, index: int) -> None:
        self.cluster.signal_nodes([index], number)
        self.write_markers(self.cluster.get_rack(index + 1)[0])
        time.sleep(downtime)
        self.start_and_inspect(index)

    def stop_through_log_rewrite(self, index: int) -> None:
        """The other homes erase deleted values meanwhile, so cleaning moves the missed writes."""
        self.cluster.run_command("maintenance", f"node-{index}", "--for", "1h")
        self.cluster.signal_nodes([index], SIGKILL)
        for _ in range(5):
            self.write_markers(self.cluster.get_rack(index + 1)[0])
            time.sleep(40)
        self.start_and_inspect(index)
        self.cluster.run_command("maintenance", f"node-{index}", "--end")

    def is_evicted(self, index: int) -> bool:
        time.sleep(1)
        nodes = get_status(self.cluster.get_rack(index + 1)[0])["former_nodes"]
        return (f"node-{index}", "EVICTED") in [(n["name"], n["reason"]) for n in nodes]

    def evict_node(self, index: int) -> None:
        self.cluster.signal_nodes([index], SIGKILL)
        self.write_markers(self.cluster.get_rack(index + 1)[0])
        description = f"eviction of node-{index}"
        wait_until(partial(self.is_evicted, index), description, EVICTION_TIMEOUT_SECONDS)
        self.start_and_inspect(index)

    def measure_paths(self, _: int) -> None:
        """Prints how many nodes of each rack get 90% of a Java client's bytes."""
        time.sleep(10)
        earlier = self.adapter.count_sent_bytes()
        time.sleep(10)
        sent_bytes = self.adapter.count_sent_bytes() - earlier
        racks = {get_endpoint(index).host: index % 3 for index in self.cluster.members}
        remaining_bytes, node_counts = 0.9 * sent_bytes.total(), [0, 0, 0]
        for host, byte_count in sent_bytes.most_common():
            node_counts[racks[host]] += remaining_bytes > 0
            remaining_bytes -= byte_count
        print(f"the client's nodes per rack are {node_counts}", end="; ")

    def pause_node(self, duration: float, index: int) -> None:
        self.cluster.signal_nodes([index], SIGSTOP)
        time.sleep(duration)
        self.cluster.signal_nodes([index], SIGCONT)

    def pause_nodes_briefly(self, _: int) -> None:
        """For 20 s, pauses one node after another. Its backlog then starts its worker threads."""
        for process in random.choices([self.cluster.processes[index] for index in self.cluster.members], k=100):
            process.send_signal(SIGSTOP)
            time.sleep(0.15)
            process.send_signal(SIGCONT)
            time.sleep(0.05)

    def pause_two_homes(self, index: int) -> None:
        """One replica set has no quorum, while batches mix its keys with others."""
        with closing(self.connect_to(index)) as client:
            (homes,) = client.locate_keys([f"key-{index}"])
        indexes = [int(name.removeprefix("node-")) for name in homes][:2]
        self.cluster.signal_nodes(indexes, SIGSTOP)
        time.sleep(8)
        self.cluster.signal_nodes(indexes, SIGCONT)

    def isolate_node(self, index: int) -> None:
        self.cluster.isolate_nodes([index])
        time.sleep(9)
        self.cluster.heal_network()

    def isolate_racks_in_turn(self, index: int) -> None:
        for rack_index in range(index, index + 3):
            self.cluster.isolate_nodes(self.cluster.get_rack(rack_index))
            time.sleep(3)
            self.cluster.heal_network()

    def isolate_rack(self, index: int) -> None:
        """Outlasts the connections, so that repair and not TCP delivers the writes."""
        self.cluster.isolate_nodes(self.cluster.get_rack(index))
        time.sleep(25)
        self.cluster.heal_network()

    def drop_one_way(self, index: int) -> None:
        self.cluster.drop_packets([index], self.cluster.get_rack(index + 1))
        self.cluster.drop_packets(self.cluster.get_rack(index + 2), [index])
        time.sleep(6)
        self.cluster.heal_network()

    def lose_packets(self, _: int) -> None:
        self.cluster.drop_packets(self.cluster.members, self.cluster.members, 15)
        time.sleep(6)
        self.cluster.heal_network()

    def isolate_all_racks(self, includes_clients: bool, index: int) -> None:
        """A Java client that reaches two racks still has a quorum."""
        self.cluster.isolate_nodes(self.cluster.get_rack(index))
        self.cluster.isolate_nodes(self.cluster.get_rack(index + 1))
        if includes_clients:
            self.isolate_clients(index)
            self.isolate_clients(index + 1)
            self.record_no_quorum(8)
        else:
            time.sleep(8)
        self.cluster.heal_network()

    def stop_two_racks(self, number: Signals, index: int) -> None:
        indexes = self.cluster.get_rack(index) + self.cluster.get_rack(index + 1)
        self.cluster.signal_nodes(indexes, number)
        self.record_no_quorum(6)
        if number == SIGSTOP:
            self.cluster.signal_nodes(indexes, SIGCONT)
        else:
            self.cluster.start_nodes(indexes)

    def kill_all_and_erase(self, index: int) -> None:
        """The others must serve before the erased node returns."""
        self.write_markers(index)
        self.cluster.signal_nodes(self.cluster.members, SIGKILL)
        self.cluster.erase_disk(index)
        others = [other for other in self.cluster.members if other != index]
        self.cluster.start_nodes(others)
        wait_until(lambda: all(map(is_ready, others)), f"readiness of {others}")
        time.sleep(2)
        self.start_and_inspect(index)

    def damage_disk(self, damage: DiskFault, hides_copy: bool, index: int) -> None:
        """With `hides_copy`, only a paused rack has the newest writes at the restart.

        The damaged node and the rack that missed those writes must not form a quorum.
        """
        cluster = self.cluster
        current_rack, stale_rack = (cluster.get_rack(index + 1), cluster.get_rack(index + 2))
        if damage in (cluster.restore_copy, cluster.restore_in_place):
            cluster.take_snapshots([index])
            time.sleep(2)
        if hides_copy:
            cluster.isolate_nodes(stale_rack)
        self.write_markers(index)
        time.sleep(1)
        cluster.signal_nodes([index], SIGKILL)
        damage(index)
        if not hides_copy:
            self.start_and_inspect(index)
            return
        cluster.signal_nodes(current_rack, SIGSTOP)
        cluster.heal_network()
        restart = time.monotonic()
        cluster.start_nodes([index])
        while time.monotonic() < restart + 9:
            time.sleep(0.2)
            with suppress(OSError, ServerError):
                endpoint = get_endpoint(random.choice([index, *stale_rack]))
                with closing(RespClient(endpoint, 0.5)) as client:
                    key = random.choice(self.marker_keys[-200:])
                    self.recorder.read_keys(client, [key])
        cluster.signal_nodes(current_rack, SIGCONT)
        self.inspect_when_ready(index, restart)

    def wait_for_ring_change(self, index: int) -> None:
        """Returns when the node has a joint ring, or other members. Cut-offs also raise the epoch."""

        def has_changed() -> bool:
            status = client.request_json("/v1/status")
            disk_id_sets.add(frozenset(node["disk_id"] for node in status["nodes"] if node["in_ring"]))
            return status["ring_kind"] == "JOINT" or len(disk_id_sets) > 1

        disk_id_sets: set[frozenset[str]] = set()
        with closing(HttpClient(get_endpoint(index))) as client:
            wait_until(has_changed, "ring change")

    def interrupt_replacement(self, fault: Callable[[int], None], index: int) -> None:
        """Erases a disk, and applies `fault` when the replacement's epoch begins."""
        self.write_markers(index)
        self.cluster.signal_nodes([index], SIGKILL)
        self.cluster.erase_disk(index)
        restart = time.monotonic()
        self.cluster.start_nodes([index])
        self.wait_for_ring_change(self.cluster.get_rack(index + 1)[0])
        fault(index)
        self.inspect_when_ready(index, restart)

    def roll_back_all(self, _: int) -> None:
        """The negative control: no witness remains, so acknowledged writes are lost."""
        self.cluster.take_snapshots(self.cluster.members)
        time.sleep(3)
        self.cluster.signal_nodes(self.cluster.members, SIGKILL)
        for index in self.cluster.members:
            self.cluster.restore_in_place(index)
        self.cluster.start_nodes(self.cluster.members)

    def join_nodes(self, index: int) -> None:
        """Adds one node to each rack, and kills a member and a new node meanwhile."""
        self.write_markers(index)
        indexes = [next(self.next_indexes) for _ in range(JOIN_COUNT)]
        restart = time.monotonic()
        self.cluster.start_nodes(indexes)
        self.cluster.members += indexes
        self.wait_for_ring_change(index)
        self.cluster.signal_nodes([index, indexes[0]], SIGKILL)
        self.cluster.start_nodes([index, indexes[0]])
        for new_index in indexes:
            self.inspect_when_ready(new_index, restart)

    def remove_node(self, is_dead: bool, _: int) -> None:
        index = max(map(self.cluster.get_rack, range(3)), key=len)[0]
        if is_dead:
            self.cluster.signal_nodes([index], SIGKILL)
        self.cluster.members.remove(index)
        self.cluster.run_command("remove", f"node-{index}")
        self.cluster.processes[index].wait(60)

    def isolate_clients(self, rack_index: int) -> None:
        for group_id in GROUP_IDS.values():
            self.cluster.drop_client_packets(group_id, self.cluster.get_rack(rack_index))

    def cut_clients_off_from_rack(self, index: int) -> None:
        """The Java clients must forward, so that the rack still gets their writes."""
        self.isolate_clients(index)
        time.sleep(10)
        keys = self.create_marker_keys()
        self.write_through_adapter(keys)
        time.sleep(1)
        names = [node["name"] for node in get_status(index)["nodes"] if is_full(node)]
        with closing(self.connect_to(index)) as client:
            self.recorder.locate_keys(client, keys, min_copy_count=2)
            self.recorder.locate_keys(client, keys, min_copy_count=3, full_nodes=names)
        self.cluster.heal_network()

    def interrupt_write(self, fault: Callable[[int], None], index: int) -> None:
        """Applies `fault` while a Java client is paused with the votes of one rack."""
        cluster, keys = self.cluster, self.create_marker_keys()
        others = cluster.get_rack(index + 1) + cluster.get_rack(index + 2)
        cluster.drop_client_packets(GROUP_IDS[FAULTY_JAVA], others)
        with ThreadPoolExecutor(1) as executor:
            write = executor.submit(self.write_through_adapter, keys)
            time.sleep(0.15)
            self.adapter.process.send_signal(SIGSTOP)
            cluster.heal_network()
            fault(index)
            self.adapter.process.send_signal(SIGCONT)
            write.result()
        wait_until(cluster.is_stable, "stable ring")
        with closing(self.connect_to(cluster.members[0])) as client:
            self.recorder.locate_keys(client, keys, min_copy_count=2)

    def kill_client(self, _: int) -> None:
        self.adapter.close()
        self.adapter.start_process()

    def roll_back_voter(self, index: int) -> None:
        """Rolls a home back to before a write on which it has voted to the client."""

        def roll_back(_: int) -> None:
            self.cluster.signal_nodes([index], SIGKILL)
            self.cluster.restore_in_place(index)
            self.start_and_inspect(index)

        self.cluster.take_snapshots([index])
        time.sleep(1)
        self.interrupt_write(roll_back, index)

    def fill_memory(self, index: int) -> None:
        """Adds keys until a whole batch is refused. It lasts; set LUMEN_MEMORY_LIMIT."""
        with closing(self.connect_to(index)) as client:
            for batch_index in range(MAX_FILLER_BATCH_COUNT):
                rows = [Row(f"{BULK}-fill-{batch_index}-{n}", "0:1") for n in range(100)]
                if set(self.recorder.write_rows(client, rows)) == {"OVERLOADED"}:
                    return
        raise RuntimeError(f"no refusal in batch_count={MAX_FILLER_BATCH_COUNT}")

    def fill_disks(self, index: int) -> None:
        self.cluster.fill_volumes()
        self.fill_memory(index)

    def free_disks(self, _: int) -> None:
        for volume in map(self.cluster.get_volume, self.cluster.members):
            (volume / "filler").unlink()
        keys = self.create_marker_keys()
        wait_until(lambda: set(self.write_through_adapter(keys)) == {"SAVED"}, "saved new keys")

    def check_progress(self) -> None:
        """For at least 20 s, requires that each of 4 new keys is saved within 15 s."""
        for key in self.create_marker_keys()[:4]:
            time.sleep(5)
            start, outcomes = time.monotonic(), []
            while "SAVED" not in outcomes and time.monotonic() < start + 15:
                outcomes += self.write_through_adapter([key])
            is_met = "SAVED" in outcomes
            self.recorder.record_assertion("no progress", is_met, outcomes[:10])

    def slow_all_disks(self, _: int) -> None:
        self.cluster.limit_disks(self.cluster.members, SLOW_DISK_MEGABYTES_PER_SECOND)
        self.check_progress()
        self.cluster.limit_disks(self.cluster.members, 0)

    def slow_disk(self, kills_second_home: bool, index: int) -> None:
        other_index = self.cluster.get_rack(index + 1)[0]
        self.cluster.limit_disks([index], SLOW_DISK_MEGABYTES_PER_SECOND)
        time.sleep(50)
        states = {n["name"]: n["state"] for n in get_status(other_index)["nodes"]}
        is_reported = states[f"node-{index}"] == "SLOW"
        self.recorder.record_assertion("SLOW not reported", is_reported, states)
        if kills_second_home:
            self.write_markers(other_index)
            self.cluster.signal_nodes([other_index], SIGKILL)
            self.check_progress()
        self.cluster.limit_disks([index], 0)
        if kills_second_home:
            self.start_and_inspect(other_index)

    def export_with_node_down(self, index: int) -> None:
        self.cluster.signal_nodes([index], SIGKILL)
        export_records(self.cluster, self.recorder, "old")
        self.start_and_inspect(index)

    def list_optional_faults(self) -> dict[str, Callable[[int], None]]:
        return {
            "negative-control": self.roll_back_all,
            "kill-200s": self.stop_through_log_rewrite,
            "fill-memory": self.fill_memory,
            "fill-disks": self.fill_disks,
            "free-disks": self.free_disks,
            "slow-all-disks": self.slow_all_disks,
            "slow-disk": partial(self.slow_disk, False),
            "slow-disk-and-kill": partial(self.slow_disk, True),
        }

    def list_faults(self) -> dict[str, Callable[[int], None]]:
        cluster = self.cluster
        faults: dict[str, Callable[[int], None]] = {
            "no-fault": self.measure_paths,
            "clients-cut-off-from-rack": self.cut_clients_off_from_rack,
            "pause-client": partial(self.interrupt_write, lambda _: time.sleep(3)),
            "kill-client": partial(self.interrupt_write, self.kill_client),
            "pause-client-and-roll-back-voter": self.roll_back_voter,
            "pause-client-and-erase-voter": partial(
                self.interrupt_write, partial(self.damage_disk, cluster.erase_disk, False)
            ),
            "kill": partial(self.restart_node, SIGKILL, 2),
            "terminate": partial(self.restart_node, SIGTERM, 0),
            "export-with-node-down": self.export_with_node_down,
            "pause-briefly": self.pause_nodes_briefly,
            "pause-2s": partial(self.pause_node, 2),
            "pause-7s": partial(self.pause_node, 7),
            "import-old-export": lambda _: import_records(cluster, "old"),
            "pause-two-homes": self.pause_two_homes,
            "isolate-node": self.isolate_node,
            "one-way-links": self.drop_one_way,
            "packet-loss": self.lose_packets,
            "isolate-all-racks": partial(self.isolate_all_racks, True),
            "isolate-all-racks-except-clients": partial(self.isolate_all_racks, False),
            "pause-two-racks": partial(self.stop_two_racks, SIGSTOP),
            "kill-two-racks": partial(self.stop_two_racks, SIGKILL),
            "kill-all-and-erase": self.kill_all_and_erase,
            "corrupt": partial(self.damage_disk, cluster.corrupt_disk, False),
            "rollback": partial(self.damage_disk, cluster.restore_in_place, False),
        }
        for damage in (cluster.erase_disk, cluster.restore_copy, cluster.restore_in_place):
            name = damage.__name__.replace("_", "-") + "-with-hidden-copy"
            faults[name] = partial(self.damage_disk, damage, True)
        return faults | {
            "join": self.join_nodes,
            "evict-and-rejoin": self.evict_node,
            "partition-during-replacement": partial(self.interrupt_replacement, self.isolate_racks_in_turn),
            "kill-all-and-erase-during-replacement": partial(self.interrupt_replacement, self.kill_all_and_erase),
            "remove-live": partial(self.remove_node, False),
            "remove-dead": partial(self.remove_node, True),
            "isolate-racks-in-turn": self.isolate_racks_in_turn,
            "isolate-rack": self.isolate_rack,
        }
