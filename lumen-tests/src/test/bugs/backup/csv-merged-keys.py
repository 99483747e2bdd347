"""Import joins key columns with an unescaped colon, so rows of distinct meters get one key.

In the control, the key cells contain a dash instead of the colon. A refusal of the file is correct.
"""

from harness.checks import describe_result, log_message, require_condition


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    client = cluster.nodes[0].open_client()
    separator = "-" if is_control else ":"
    with open("usage.csv", "w") as csv_file:
        csv_file.write("Site,Meter,Sequence,kWh\n"
                       f"north{separator}1,7,10,first meter\n"
                       f"north,1{separator}7,20,second meter\n")
    result = cluster.run_command("import", "usage.csv", "--key-column", "Site,Meter",
                                 "--sequence-column", "Sequence", "--value-column", "kWh")
    require_condition(not is_control or result.returncode == 0, describe_result(result))
    readings = client.scan_readings()
    log_message("Expected: two keys, or a refusal")
    log_message(f"Got: {describe_result(result)}\n     {readings}")
    return result.returncode == 0 and len(readings) != 2
