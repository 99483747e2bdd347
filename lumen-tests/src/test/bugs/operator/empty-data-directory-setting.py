"""An empty LUMEN_DATA_DIRECTORY overrides the file, and selects the working directory.

The node then replaces its own disk. The control leaves the variable unset.
"""

import time

from harness.checks import log_message, wait_until
from harness.release import start_lumen


def reproduce_bug(cluster, is_control):
    cluster.start_nodes()
    node = cluster.nodes[2]
    node.put_over_http("meter", 1)
    node.stop()
    configuration, working_directory = cluster.directory / "lumen.conf", cluster.directory / "working-directory"
    working_directory.mkdir()
    configuration.write_text(
        f"name = {node.name}\nrack = {node.rack}\ndata-directory = {node.data_directory}\nhost = {node.host}\n"
        f"seeds = {cluster.nodes[0].address}\nwarm-up = 0\nmemory-limit = 256m\n")
    node.process = start_lumen("node", "--config", configuration, directory=working_directory, stderr=None,
                               environment={} if is_control else {"LUMEN_DATA_DIRECTORY": ""})
    wait_until(lambda: node.process.poll() is not None or node.is_ready(), "readiness or an exit")
    time.sleep(1)
    file_count = len(list(working_directory.iterdir()))
    log_message("Expected: exit code 2, or the directory of the file. No file in the working directory.")
    log_message(f"Got: exit code {node.process.poll()}, ready: {node.is_ready()}, files in the working directory:",
                file_count)
    return file_count > 0
