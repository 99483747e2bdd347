"""Limited links and full volumes."""

import subprocess

from harness.checks import UnsupportedError, run_program


def limit_bandwidth(packet_match, megabits_per_second):
    """Limits the packets that match the tc-u32 selectors in packet_match, with a queue of 100 ms."""
    run_program("ip", "link", "set", "lo", "mtu", 1500, "gso_max_size", 8000)
    run_program("tc", "-batch", "-", error_type=UnsupportedError, input_text=f"""
        qdisc add dev lo root handle 1: htb
        class add dev lo parent 1: classid 1:1 htb rate {megabits_per_second}mbit quantum 1500
        qdisc add dev lo parent 1:1 bfifo limit {megabits_per_second * 12_500}
        filter add dev lo parent 1: protocol ip u32 {packet_match} flowid 1:1
        """)


def fill_volume(directory):
    """Writes a file into directory until its volume is full."""
    subprocess.run(["dd", "if=/dev/zero", f"of={directory}/filler", "bs=4K"], stderr=subprocess.DEVNULL)
