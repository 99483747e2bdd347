"""Packet loss on the loopback interface of the test's network namespace."""

from harness.checks import UnsupportedError, run_program

CHAIN_DEFINITION = "add table ip faults\nadd chain ip faults input { type filter hook input priority 0; }\n"


def change_filter(command):
    run_program("nft", "-f", "-", input_text=CHAIN_DEFINITION, error_type=UnsupportedError)
    run_program("nft", "-f", "-", input_text=command + "\n")


def drop_matching_packets(match):
    change_filter(f"add rule ip faults input {match} drop")


def format_hosts(nodes):
    return "{ %s }" % ", ".join(node.host for node in nodes)


def drop_packets(first_nodes, second_nodes, match=""):
    """Drops the packets between the two lists of nodes, in both directions."""
    for sources, destinations in ((first_nodes, second_nodes), (second_nodes, first_nodes)):
        drop_matching_packets(f"ip saddr {format_hosts(sources)} ip daddr {format_hosts(destinations)} {match}")


def isolate_node(node):
    """Partitions the node from all other nodes. Clients still reach it."""
    drop_packets([node], [other for other in node.cluster.nodes if other.host != node.host])


def heal_network():
    change_filter("flush chain ip faults input")


def limit_bandwidth(rate, source="127.0.0.0/8", destinations=("127.0.0.0/8",)):
    """Gives the packets from the source subnet to the destination subnets one shared rate, such as "4mbit"."""
    run_program("ip", "link", "set", "lo", "mtu", "1500")
    commands = ["qdisc add dev lo root handle 1: htb",
                f"class add dev lo parent 1: classid 1:10 htb rate {rate} quantum 1500",
                "qdisc add dev lo parent 1:10 bfifo limit 60000"]
    commands += [f"filter add dev lo parent 1: protocol ip u32 match ip src {source} "
                 f"match ip dst {destination} flowid 1:10" for destination in destinations]
    run_program("tc", "-batch", "-", input_text="\n".join(commands) + "\n", error_type=UnsupportedError)


def remove_bandwidth_limit():
    run_program("tc", "qdisc", "del", "dev", "lo", "root")
