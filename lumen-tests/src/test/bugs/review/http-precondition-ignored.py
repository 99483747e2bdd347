"""HTTP writes whose precondition is false must not be applied (RFC 9110, 13.1.1 and 13.1.2).

The control sends the same writes without their conditions, and expects them to be applied.
"""

from harness.checks import log_message, require_condition

REQUESTS = [
    ("PUT", {"If-None-Match": "*", "Lumen-Sequence": "7"}, b"replacement"),
    ("PUT", {"If-Match": '"5"', "Lumen-Sequence": "7"}, b"replacement"),
    ("DELETE", {"If-Match": '"5"', "Lumen-Sequence": "6"}, None),
]


def reproduce_bug(cluster, is_control):
    node = cluster.start_nodes()[0]
    changed_count = 0
    for index, (method, headers, body) in enumerate(REQUESTS):
        key = f"meter-{index}"
        require_condition(node.execute_with_retry("METER.PUT", key, 6, "saved") == "SAVED", "the first write failed")
        if is_control:
            headers = {name: value for name, value in headers.items() if not name.startswith("If-")}
        status = node.send_request(method, f"/v1/meters/{key}", body, headers)[0]
        record = node.execute_with_retry("METER.GET", key)
        log_message(f"{method} {key} with {headers}: status={status}, then record={record}")
        changed_count += record != ["6", "saved"]
    expected_count = len(REQUESTS) if is_control else 0
    log_message(f"Expected: {expected_count} of {len(REQUESTS)} keys are changed")
    log_message(f"Got: {changed_count} of {len(REQUESTS)} keys were changed")
    return changed_count != expected_count
