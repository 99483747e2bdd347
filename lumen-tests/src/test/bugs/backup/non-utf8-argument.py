"""The command line replaces bytes that are not UTF-8 with U+FFFD, so distinct keys become one.

The control passes the same text as UTF-8. A refusal of the argument is correct.
"""

from harness.checks import describe_result, log_message, require_condition


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    client = cluster.nodes[0].open_client()
    encoding = "utf-8" if is_control else "latin-1"
    expected = {}
    for key, sequence, value in (("Müller", 1, "21 °C"), ("Möller", 2, "5 m³")):
        key, value = key.encode(encoding), value.encode(encoding)
        result = cluster.run_command("put", key, str(sequence), value)
        require_condition(not is_control or result.returncode == 0, describe_result(result))
        log_message(f"put {key} {sequence} {value}: {describe_result(result)}")
        if result.returncode == 0:
            expected[key.decode("latin-1")] = (sequence, value.decode("latin-1"))
    actual = client.scan_readings()
    log_message("Expected:", expected)
    log_message("Got:     ", actual)
    has_bug = actual != expected

    key = "Jäger".encode(encoding)
    client.save_records([(key, 7, "written over RESP")])
    result = cluster.run_command("get", key)
    has_bug |= result.returncode == 0 and "written over RESP" not in result.stdout
    log_message(f"get {key}, which has sequence 7: {describe_result(result)}")
    result = cluster.run_command("delete", key)
    remaining = client.get_reading(key)
    has_bug |= result.returncode == 0 and remaining is not None
    log_message(f"delete {key}: {describe_result(result)}; the key then reads as {remaining}")
    return has_bug
