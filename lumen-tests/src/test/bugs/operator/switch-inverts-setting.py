"""A switch on the command line turns the setting off if the file or the environment has it on.

The control gives each switch on the command line only.
"""

import shutil

from harness.checks import log_message, wait_until
from harness.release import run_lumen


def get_disk_id(node):
    return wait_until(lambda: node.find_log_lines("is listening"), "the start")[-1].split("diskId=")[1].split(",")[0]


def reproduce_bug(cluster, is_control):
    node, = cluster.create_nodes(1)
    node.start()
    old_disk_id = get_disk_id(node)
    node.stop()
    shutil.copytree(node.data_directory, cluster.directory / "moved")
    node.data_directory, node.options = cluster.directory / "moved", ["--moved"]
    node.log_path.unlink()
    node.environment = {} if is_control else {"LUMEN_MOVED": "true"}
    node.start()
    is_move_ignored = get_disk_id(node) != old_disk_id
    log_message("Expected: --moved keeps the disk ID. Got:", "a new disk ID" if is_move_ignored else "the same")
    node.stop()
    node.environment = {}

    credentials, configuration = cluster.directory / "credentials", cluster.directory / "lumen.conf"
    run_lumen("credentials", "create", "--directory", credentials)
    configuration.write_text("" if is_control else "plaintext = true\n")
    node.options = ["--config", configuration, "--credentials", credentials, "--plaintext"]
    node.log_path.unlink()
    node.start()
    get_disk_id(node)
    status, body = node.send_request("GET", "/health/live")
    log_message("Expected: a node with --plaintext answers HTTP without TLS. Got:", status, body)
    node.stop()

    configuration.write_text("")
    node.log_path.unlink()
    node.start()
    get_disk_id(node)
    result = run_lumen("status", "--seed", node.address, "--credentials", credentials, "--plaintext",
                       environment={} if is_control else {"LUMEN_PLAINTEXT": "true"})
    log_message("Expected: status --plaintext reaches a plaintext node. Got: exit code",
                result.returncode, result.stderr.strip())
    return is_move_ignored or status != 200 or result.returncode != 0
