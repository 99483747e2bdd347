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
