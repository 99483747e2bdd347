"""A Jedis cluster pipeline throws during a rolling restart that follows the manual.

The control sends the same writes one at a time.
"""

import time
from pathlib import Path

from harness.checks import UnsupportedError, log_message, require_condition, wait_until
from harness.java import JavaProgram

# `mvn verify` writes it.
CLASS_PATH_FILE = Path(__file__).resolve().parents[4] / "target/libraries.classpath"


def reproduce_bug(cluster, is_control):
    if not CLASS_PATH_FILE.exists():
        raise UnsupportedError(f"{CLASS_PATH_FILE} does not exist; run `mvn verify -DskipTests` first")
    cluster.start_nodes()
    writer = JavaProgram("JedisWriter", cluster.nodes[0].host, "single" if is_control else "pipeline",
                         class_path=CLASS_PATH_FILE.read_text())
    writer.read_value("ready")
    time.sleep(2)
    for index in range(3):
        wait_until(lambda: cluster.run_command("check-stop", f"node-{index}").returncode == 0, "check-stop")
        cluster.nodes[index].stop()
        cluster.nodes[index].start()
        cluster.nodes[index].wait_until_ready()
    time.sleep(2)
    writer.send_line()
    lines = list(iter(writer.lines.get, None))
    require_condition(any(line.endswith(" SAVED") for line in lines), f"no write was saved: {lines}")
    log_message("Expected: only SAVED")
    for line in lines:
        log_message("Got:", line)
    return any(not line.endswith(" SAVED") for line in lines)
