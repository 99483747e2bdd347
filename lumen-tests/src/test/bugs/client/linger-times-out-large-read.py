"""With a linger of 250 ms, a client's only call, a read of 500 large values, must succeed. The control has 1 ms."""

from harness.checks import log_message
from harness.java import JavaProgram
from harness.records import KIB, save_records


def reproduce_bug(cluster, is_control):
    node = cluster.start_nodes()[0]
    save_records(node, [f"meter-{index}" for index in range(500)], 1, 64 * KIB)
    program = JavaProgram("LingerRead", node.address, 1 if is_control else 250)
    failed_count, elapsed_millis = map(int, program.read_value("RESULT").split())
    log_message("Expected: 500 readings")
    log_message(f"Got: failed_count={failed_count}, elapsed_millis={elapsed_millis}")
    return failed_count > 0
