"""Import reads a zone abbreviation as a region, and so applies another offset than it names.

The control writes the same instants with numeric offsets. A refusal of the file is correct.
"""

from datetime import datetime

from harness.checks import describe_result, log_message, require_condition

# Key, local time, abbreviation, its offset, value.
ROWS = [
    ("sydney", "2026-01-15 12:00", "AEST", "+10:00", "v"),
    ("berlin", "2026-07-01 12:00", "CET", "+01:00", "v"),
    ("phoenix", "2026-07-01 12:00", "MST", "-07:00", "v"),
    ("london", "2026-07-01 12:00", "BST", "+01:00", "v"),
    ("delhi", "2026-07-01 12:00", "IST", "+05:30", "v"),
    # The clocks go back between these two rows.
    ("leeds", "2026-10-25 01:45", "BST", "+01:00", "earlier"),
    ("leeds", "2026-10-25 01:15", "GMT", "+00:00", "later"),
]


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    client = cluster.nodes[0].open_client()
    pattern = "yyyy-MM-dd HH:mm " + ("XXX" if is_control else "z")
    has_bug = False
    for key in dict.fromkeys(row[0] for row in ROWS):
        rows = [row[1:] for row in ROWS if row[0] == key]
        with open("usage.csv", "w") as csv_file:
            csv_file.write("key,sequence,value\n")
            for local_time, abbreviation, offset, value in rows:
                csv_file.write(f"{key},{local_time} {offset if is_control else abbreviation},{value}\n")
        zone_options = ["--time-zone", "Europe/London"] if key in ("london", "leeds") else []
        result = cluster.run_command("import", "usage.csv", "--time-format", pattern, *zone_options)
        expected = max((int(datetime.fromisoformat(local_time + offset).timestamp()) * 1000, value)
                       for local_time, _, offset, value in rows)
        actual = client.get_reading(key)
        label = ", ".join(f"{row[0]} {row[2] if is_control else row[1]}" for row in rows)
        if result.returncode != 0 and actual is None:
            require_condition(not is_control, describe_result(result))
            log_message(f"{label}: refused, {describe_result(result)}")
            continue
        require_condition(actual is not None, f"nothing was stored: {describe_result(result)}")
        has_bug |= actual != expected
        log_message(f"{label}: exit {result.returncode}, expected {expected}, got {actual}, "
                    f"difference {(actual[0] - expected[0]) / 3_600_000:+} h")
    return has_bug
