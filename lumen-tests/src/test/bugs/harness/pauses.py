"""Recurring pauses of nodes, and the verdicts of the failure detector on them."""

import threading
import time


def start_pauses(node, pause_seconds, period_seconds, delay_seconds, stop_event):
    """Pauses the node in each period, first after delay_seconds, until stop_event is set. Returns the thread."""
    def repeat_pauses():
        due_time = time.monotonic() + delay_seconds
        while not stop_event.wait(max(0, due_time - time.monotonic())):
            node.pause()
            time.sleep(pause_seconds)
            node.resume()
            due_time += period_seconds

    thread = threading.Thread(target=repeat_pauses, daemon=True)
    thread.start()
    return thread


def collect_verdicts(observer, duration_seconds):
    """Returns the seconds until each (name, SLOW or DOWN or EVICTED) that the observer shows, up to an eviction."""
    start_time = time.monotonic()
    seconds_by_verdict = {}
    while time.monotonic() - start_time < duration_seconds:
        status = observer.get_status()
        verdicts = [(entry["name"], entry["state"]) for entry in status.get("nodes", [])
                    if entry["state"] in ("SLOW", "DOWN")]
        verdicts += [(entry["name"], entry["reason"]) for entry in status.get("former_nodes", [])]
        for verdict in verdicts:
            seconds_by_verdict.setdefault(verdict, round(time.monotonic() - start_time))
        if status.get("former_nodes"):
            break
        time.sleep(1)
    return seconds_by_verdict


def find_unrelated_node(node):
    """Returns a node of another rack that shares no replica set with the node."""
    disk_id = node.get_disk_id()
    replica_sets = [replica_set["homes"] for replica_set in node.fetch_json("/v1/ring")["replica_sets"]]
    related_ids = {home for homes in replica_sets if disk_id in homes for home in homes}
    return next(other for other in node.cluster.nodes
                if other.rack != node.rack and other.get_disk_id() not in related_ids)
