"""A rolling restart onto a certificate that ca.crt did not sign passes every check, and stops the cluster.

The control renews the certificate from the cluster's own authority.
"""

import shutil
import ssl
import time

from harness.checks import log_message, poll_until
from harness.release import run_lumen


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    cluster.start_nodes()
    cluster.nodes[0].put_over_http("meter", 1)
    renewed = cluster.directory / "renewed"
    command = ["issue", "--from", cluster.credentials] if is_control else ["create"]
    run_lumen("credentials", *command, "--directory", renewed)
    # Like the probes of load balancers and of Kubernetes, this one does not verify the certificate.
    cluster.tls_context.verify_mode = ssl.CERT_NONE
    log_message("Expected: the node refuses to start, is not ready or reports a problem, or check-stop exits 1.")
    for node in cluster.nodes:
        seed = cluster.nodes[-1]
        status, check = cluster.run_command("status", "--check", seed=seed), cluster.run_command(
            "check-stop", node.name, seed=seed)
        log_message(f"Before the restart of {node.name}: status --check exits {status.returncode},",
                    f"problems: {status.stdout.count('has the problem')}; check-stop exits {check.returncode}")
        if check.returncode != 0 or status.returncode != 0 or "has the problem" in status.stdout:
            return False
        node.stop()
        for name in ("node.crt", "node.key"):
            shutil.copy(renewed / name, node.credentials / name)
        node.start()
        poll_until(lambda: not node.is_running() or node.is_ready(), 30)
        log_message(f"{node.name} is ready: {node.is_ready()}")
        if not node.is_ready() and node is not cluster.nodes[-1]:
            return False
        if node is cluster.nodes[0]:
            # Longer than the 20 s in which a node finds a network problem.
            time.sleep(30)
    statuses = [node.put_over_http("meter", 2) for node in cluster.nodes]
    result = cluster.run_command("get", "meter")
    log_message("Got: HTTP statuses of a write through each node:", statuses, "- lumen get exits", result.returncode)
    return set(statuses) != {200}
