"""The nodes of a test, and the commands of their operator."""

import contextlib
import ssl

from harness.checks import describe_result, require_condition, run_program, wait_until
from harness.node import Node
from harness.release import LAUNCHER, finish_command, start_lumen


class Cluster:
    """The settings, the seeds and the credentials apply to the nodes that are created later."""

    def __init__(self, directory, subnet=1):
        self.directory = directory
        self.subnet = subnet
        self.nodes = []
        self.seeds = []
        self.memory_limit = "256m"
        self.node_options = []
        self.node_environment = {}
        self.credentials = None
        self.tls_context = None
        self.token = None
        self.resources = contextlib.ExitStack()

    def create_credentials(self):
        """Makes the nodes, the commands and the clients use TLS and the admin token."""
        self.credentials = self.directory / "credentials"
        run_program(LAUNCHER, "credentials", "create", "--directory", self.credentials)
        self.token = (self.credentials / "admin.token").read_text().strip()
        self.tls_context = ssl.create_default_context(cafile=self.credentials / "ca.crt")
        self.tls_context.check_hostname = False

    def create_node(self, name=None, seeds=None):
        """Returns a node that is not started, at an unused address in its rack's subnet, 127.SUBNET.RACK.0/24.

        Node i is node-i in rack i mod 3. With a name, the first letter (a, b or c) selects the rack.
        """
        index = len(self.nodes)
        rack_index = "abc".index(name[0]) if name else index % 3
        host = f"127.{self.subnet}.{rack_index}.{index + 1}"
        self.nodes.append(Node(self, name or f"node-{index}", f"rack-{rack_index}", host, seeds or self.seeds))
        return self.nodes[-1]

    def create_nodes(self, node_count=3, names="", seed_count=3):
        """Creates node_count nodes, or one for each word of names. The first seed_count become seeds."""
        nodes = [self.create_node(name) for name in names.split() or [None] * node_count]
        self.seeds.extend(node.address for node in nodes[:seed_count])
        return nodes

    def start_ring(self, nodes):
        for node in nodes:
            node.start()
        result = self.run_command("init", "--nodes", len(nodes), "--timeout", "240s", seed=nodes[0])
        # On a busy machine, the retry of a request that timed out finds the ring that the request created.
        require_condition(result.returncode == 0 or "already initialized" in result.stderr,
                          f"lumen init failed: {describe_result(result)}")
        self.wait_until_healthy(nodes)
        return nodes

    def start_nodes(self, node_count=3, *, options=(), memory_limit=None):
        """Creates nodes and their ring."""
        self.node_options += options
        self.memory_limit = memory_limit or self.memory_limit
        nodes = self.create_nodes(node_count)
        return self.start_ring(nodes)

    def wait_until_healthy(self, nodes=None):
        nodes = nodes or self.nodes

        def is_healthy(node):
            status = node.get_status()
            members = [entry for entry in status.get("nodes", []) if entry["in_ring"]]
            return (status.get("ready") and status["ring_kind"] == "STABLE" and len(members) == len(nodes)
                    and all(entry["voting"] and entry["state"] == "ALIVE" for entry in members))

        # A status request asks every node, so a large cluster is judged by a few.
        wait_until(lambda: all(node.is_ready() for node in nodes) and all(map(is_healthy, nodes[:6])),
                   f"{len(nodes)} nodes are ready and vote", 240)

    def start_command(self, name, *arguments, seed=None, **options):
        credentials_options = ["--credentials", self.credentials] if self.credentials else []
        seeds = seed.address if seed else ",".join(self.seeds)
        return start_lumen(*name.split(), "--seed", seeds, *credentials_options, *arguments, **options)

    def run_command(self, *arguments, **options):
        return finish_command(self.start_command(*arguments, **options))

    def check_command(self, name, *arguments):
        """Returns the output of a command that must succeed."""
        result = self.run_command(name, *arguments)
        require_condition(result.returncode == 0, f"lumen {name} failed: {describe_result(result)}")
        return result.stdout.strip()

    def release_resources(self):
        for node in self.nodes:
            node.kill()
        self.resources.close()
