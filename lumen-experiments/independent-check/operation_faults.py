"""The manual's procedures and detection times, and new or interrupted Java clients."""

import os
import random
import secrets
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGHUP, SIGKILL, SIGSTOP, SIGTERM
from threading import Event

from clients import JavaClient, ServerError
from faults import EVICTION_TIMEOUT_SECONDS, SLOW_DISK_MEGABYTES_PER_SECOND, Faults
from history import Recorder, Row
from java_adapter import FAULTY_JAVA, GROUP_IDS, NEW_JAVA, JavaAdapter
from local_cluster import get_endpoint, get_node_status, wait_until

THREAD_COUNT = 24
DETECTION_TOLERANCE_SECONDS = 4
SLOW_OBSERVATION_SECONDS = 30
MAINTENANCE_DOWNTIME_SECONDS = 30  # Twice LUMEN_EVICTION_DELAY=15s.


def replace_lines(path: Path, *lines: str) -> None:
    temporary_path = path.with_suffix(".new")
    temporary_path.touch(0o600)
    temporary_path.write_text("\n".join(lines) + "\n")
    os.replace(temporary_path, path)


class OperationFaults(Faults):
    def may_stop(self, indexes: list[int]) -> bool:
        names = [f"node-{index}" for index in indexes]
        return self.cluster.try_command("check-stop", *names).returncode == 0

    def restart_racks(self, index: int) -> None:
        """Only check-stop delays the next rack, so a wrong answer costs the quorum."""
        cluster = self.cluster
        for rack_index in range(index, index + 3):
            rack = cluster.get_rack(rack_index)
            wait_until(partial(self.may_stop, rack), f"check-stop success for {rack}")
            cluster.signal_nodes(rack, SIGTERM)
            is_refused = not self.may_stop(cluster.get_rack(rack_index + 1)[:1])
            self.recorder.record_assertion("check-stop allows an outage", is_refused)
            cluster.start_nodes(rack)

    def check_down_verdict(self, index: int, expected_seconds: float) -> None:
        start, observer = time.monotonic(), self.cluster.get_rack(index + 1)[0]
        wait_until(lambda: get_node_status(observer, index)["state"] == "DOWN", "DOWN")
        elapsed = time.monotonic() - start
        is_met = abs(elapsed - expected_seconds) < DETECTION_TOLERANCE_SECONDS
        self.recorder.record_assertion("DOWN time", is_met, (expected_seconds, elapsed))

    def measure_detection(self, index: int) -> None:
        cluster = self.cluster
        cluster.signal_nodes([index], SIGKILL)
        self.check_down_verdict(index, 1)
        self.start_and_inspect(index)
        wait_until(cluster.is_stable, "stable ring")
        cluster.isolate_nodes([index])
        self.check_down_verdict(index, 6.2)
        cluster.heal_network()
        wait_until(cluster.is_stable, "stable ring")
        cluster.signal_nodes([index], SIGSTOP)
        self.check_down_verdict(index, 30)
        cluster.signal_nodes([index], SIGCONT)
        self.check_not_slow(index)

    def check_not_slow(self, index: int) -> None:
        observer = self.cluster.get_rack(index + 1)[0]
        for _ in range(SLOW_OBSERVATION_SECONDS):
            time.sleep(1)
            node = get_node_status(observer, index)
            is_met = node["state"] != "SLOW"
            self.recorder.record_assertion("SLOW after a pause", is_met, node)

    def stop_for_maintenance(self, index: int) -> None:
        observer = self.cluster.get_rack(index + 1)[0]
        self.cluster.run_command("maintenance", f"node-{index}", "--for", "1h")
        self.cluster.signal_nodes([index], SIGKILL)
        time.sleep(MAINTENANCE_DOWNTIME_SECONDS)
        node = get_node_status(observer, index)
        is_member = node["in_ring"] and node["transition"] == "NONE"
        self.recorder.record_assertion("evicted in maintenance", is_member, node)
        self.start_and_inspect(index)
        self.cluster.run_command("maintenance", f"node-{index}", "--end")

    def abort_join(self, index: int) -> None:
        """Pauses the joining node in its joint epoch; its restart retries the join."""
        cluster, new_index = self.cluster, next(self.next_indexes)
        self.write_markers(index)
        cluster.start_nodes([new_index])
        self.wait_for_ring_change(index)
        cluster.signal_nodes([new_index], SIGSTOP)
        print(cluster.run_command("abort-change").strip(), end="; ")
        self.write_markers(index)
        cluster.signal_nodes([new_index], SIGKILL)
        cluster.members.append(new_index)
        self.start_and_inspect(new_index)

    def evict_slow_node(self, index: int) -> None:
        self.cluster.limit_disks([index], SLOW_DISK_MEGABYTES_PER_SECOND)
        description = f"eviction of node-{index}"
        wait_until(partial(self.is_evicted, index), description, EVICTION_TIMEOUT_SECONDS)
        self.cluster.limit_disks([index], 0)
        self.restart_node(SIGTERM, 0, index)

    def scrub_live_node(self, index: int) -> None:
        self.cluster.corrupt_disk(index)
        output = self.cluster.try_command("verify", "--json").stdout
        is_repaired = f'"scrub_repairs":{{"node-{index}"' in output
        self.recorder.record_assertion("damage not repaired", is_repaired, output)
        self.restart_node(SIGKILL, 0, index)

    def reload_credentials(self, interval: float, name: str, *lines: str) -> None:
        """Waits for `interval` seconds after each node."""
        replace_lines(self.cluster.directory / "credentials" / name, *lines)
        for index in self.cluster.members:
            self.cluster.processes[index].send_signal(SIGHUP)
            time.sleep(interval)
        time.sleep(3)

    def rotate_credentials(self, interval: float, _: int) -> None:
        """Rotates the token of the Java client and the sink, and the cluster secret."""
        reload_file = partial(self.reload_credentials, interval)
        directory, new_token = self.cluster.directory, secrets.token_hex(32)
        other_token, token = (directory / "credentials/write.token").read_text().split()
        reload_file("write.token", other_token, token, new_token)
        replace_lines(directory / "writer-credentials/write.token", new_token)
        reload_file("write.token", other_token, new_token)
        secret = (directory / "credentials/cluster.secret").read_text().strip()
        new_secret = secrets.token_hex(32)
        reload_file("cluster.secret", secret, new_secret)
        reload_file("cluster.secret", new_secret, secret)
        reload_file("cluster.secret", new_secret)

    def start_new_client(self, _: int) -> None:
        """The client's first calls are concurrent, and have keys of all replica sets."""
        cluster, recorder = self.cluster, Recorder(self.cluster.directory, NEW_JAVA)
        seeds = [get_endpoint(index) for index in cluster.members[:3]]
        adapter = JavaAdapter(cluster.installation, cluster.directory, seeds, NEW_JAVA)

        def write_and_read(keys: list[str]) -> None:
            with suppress(ServerError), closing(JavaClient(adapter.socket_path)) as client:
                recorder.write_rows(client, [Row(key, "0:1") for key in keys])
                recorder.read_keys(client, keys)

        with closing(adapter), ThreadPoolExecutor(THREAD_COUNT) as executor:
            batches = [self.create_marker_keys() for _ in range(5)]
            list(executor.map(write_and_read, batches))

    def pause_racks_in_turn(self, fault: Callable[[int], None], index: int) -> None:
        """One of the racks has each client's coordinators or relays."""
        for rack in map(self.cluster.get_rack, range(index, index + 3)):
            self.cluster.signal_nodes(rack, SIGSTOP)
            fault(index)
            self.cluster.signal_nodes(rack, SIGCONT)
            wait_until(self.cluster.is_stable, "stable ring")
            time.sleep(3)

    def kill_racks_in_turn(self, index: int) -> None:
        for rack in map(self.cluster.get_rack, range(index, index + 3)):
            self.cluster.signal_nodes(rack, SIGKILL)
            self.cluster.start_nodes(rack)
            wait_until(self.cluster.is_stable, "stable ring")

    def create_retired_key(self, client: JavaClient) -> str:
        key = f"retired-driver-{random.getrandbits(48)}"
        if (outcome := self.recorder.write_rows(client, [Row(key, "0:2")])[0]) != "SAVED":
            raise ServerError(outcome)
        return key

    def remove_reading(self, client: JavaClient, key: str) -> None:
        """Deletes `key` with or without its version, or resets it."""
        kind = random.choice(("delete", "delete-current", "reset"))
        version = f"{int(1000 * time.time())}:none" if kind == "reset" else "0:2:deleted"
        self.recorder.write_rows(client, [Row(key, version)], kind == "delete-current")

    def interrupt_deletes(self, fault: Callable[[int], None], index: int) -> None:
        """Applies `fault` to a paused client whose deletes and resets reach one rack."""
        cluster, is_stopping, keys = self.cluster, Event(), []

        def change_keys() -> None:
            with suppress(OSError, ServerError):
                with closing(JavaClient(self.adapter.socket_path)) as client:
                    while not is_stopping.is_set():
                        keys.append(key := self.create_retired_key(client))
                        self.remove_reading(client, key)

        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            futures = [executor.submit(change_keys) for _ in range(THREAD_COUNT)]
            time.sleep(1)
            others = cluster.get_rack(index + 1) + cluster.get_rack(index + 2)
            cluster.drop_client_packets(GROUP_IDS[FAULTY_JAVA], others)
            time.sleep(0.05)
            self.adapter.process.send_signal(SIGSTOP)
            is_stopping.set()
            fault(index)
            cluster.heal_network()
            self.adapter.process.send_signal(SIGCONT)
            for future in futures:
                future.result()
        for rack_index in range(index + 1, index + 6):
            reader = self.connect_to(cluster.get_rack(rack_index)[0])
            with suppress(ServerError), closing(reader):
                self.recorder.read_keys(reader, keys[-1000:])

    def delete_with_home_down(self, index: int) -> None:
        with closing(JavaClient(self.adapter.socket_path)) as client:
            keys = [self.create_retired_key(client) for _ in range(40)]
            time.sleep(1)
            self.cluster.signal_nodes([index], SIGKILL)
            for key in keys:
                self.remove_reading(client, key)
        self.start_and_inspect(index)

    def list_optional_faults(self) -> dict[str, Callable[[int], None]]:
        return super().list_optional_faults() | {
            "evict-slow": self.evict_slow_node,
            "detection-times": self.measure_detection,
        }

    def list_faults(self) -> dict[str, Callable[[int], None]]:
        return super().list_faults() | {
            "new-client": self.start_new_client,
            "new-client-with-paused-rack": partial(self.pause_racks_in_turn, self.start_new_client),
            "pause-racks": partial(self.pause_racks_in_turn, lambda _: time.sleep(7)),
            "kill-racks": self.kill_racks_in_turn,
            "pause-deleting-client": partial(self.interrupt_deletes, lambda _: time.sleep(6)),
            "kill-deleting-client": partial(self.interrupt_deletes, self.kill_client),
            "delete-with-home-down": self.delete_with_home_down,
            "restart-racks": self.restart_racks,
            "rotate-credentials": partial(self.rotate_credentials, 0),
            "rotate-credentials-in-turn": partial(self.rotate_credentials, 0.15),
            "scrub": self.scrub_live_node,
            "maintenance": self.stop_for_maintenance,
            "abort-join": self.abort_join,
        }
