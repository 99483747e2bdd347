"""Import accepts a truncated export beside a --spreadsheet one, and rejects valid concatenations.

The control concatenates with an ordinary export that has records instead.
"""

from harness.checks import describe_result, log_message


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()

    def read_export(*options):
        cluster.check_command("export", "export.csv", *options)
        with open("export.csv", "rb") as export_file:
            return export_file.read()

    def import_content(content):
        with open("all.csv", "wb") as csv_file:
            csv_file.write(content)
        return cluster.run_command("import", "all.csv")

    empty_export = read_export()
    cluster.nodes[0].open_client().save_records([(f"meter-{index}", 1, "v") for index in range(100)])
    complete_export = read_export()
    editable_export = read_export("--spreadsheet")
    truncated_export = b"".join(complete_export.splitlines(keepends=True)[:51])
    if is_control:
        empty_export = editable_export = complete_export

    has_bug = False
    for label, content, is_valid in (
            ("truncated alone", truncated_export, False),
            ("truncated + spreadsheet", truncated_export + editable_export, False),
            ("spreadsheet + truncated", editable_export + truncated_export, False),
            ("empty + complete", empty_export + complete_export, True),
            ("complete + empty", complete_export + empty_export, True)):
        result = import_content(content)
        has_bug |= (result.returncode == 0) != is_valid
        log_message(f"{label}: expected {'success' if is_valid else 'a refusal'}, "
                    f"got {describe_result(result)[:150]}")
    return has_bug
