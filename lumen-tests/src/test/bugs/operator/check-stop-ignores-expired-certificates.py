"""check-stop approves a stop although the certificates of both remaining homes have expired.

The certificate is valid for 15 s. The control makes it valid for a day.
"""

import shutil
import subprocess
import time

from harness.checks import HarnessError, log_message
from harness.release import run_lumen

VALIDITY_SECONDS = 15
AUTHORITY_CONFIGURATION = """
[ca]
default_ca = authority
[authority]
database = index
serial = serial
new_certs_dir = .
default_md = sha256
policy = policy
x509_extensions = extensions
[policy]
commonName = supplied
[extensions]
subjectAltName = DNS:node.lumen.internal
"""


def issue_certificate(credentials, directory, validity_seconds):
    for name, text in (("ca.cnf", AUTHORITY_CONFIGURATION), ("index", ""), ("serial", "01\n")):
        (directory / name).write_text(text)
    end_date = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + validity_seconds))
    for arguments in (
            ["req", "-new", "-key", credentials / "node.key", "-subj", "/CN=node.lumen.internal", "-out", "node.csr"],
            ["ca", "-batch", "-notext", "-config", "ca.cnf", "-cert", credentials / "ca.crt", "-keyfile",
             credentials / "ca.key", "-in", "node.csr", "-out", "node.crt", "-enddate", end_date]):
        subprocess.run(["openssl", *arguments], cwd=directory, check=True, capture_output=True)
    return directory / "node.crt"


def reproduce_bug(cluster, is_control):
    cluster.create_credentials()
    cluster.start_nodes()
    *remaining, stopped = cluster.nodes
    certificate = issue_certificate(cluster.credentials, cluster.directory,
                                    86400 if is_control else VALIDITY_SECONDS)
    for node in remaining:
        shutil.copy(certificate, node.credentials / "node.crt")
        if not node.reload_credentials():
            raise HarnessError("the certificate was not loaded")
    time.sleep(VALIDITY_SECONDS + 5)

    def run_put(sequence):
        seeds = ",".join(node.address for node in reversed(cluster.nodes))
        return run_lumen("put", "meter", sequence, "value", "--seed", seeds, "--credentials", cluster.credentials)

    if run_put(1).returncode != 0:
        raise HarnessError("the write before the stop failed")
    log_message("Readiness:", [(node["name"], node["ready"]) for node in stopped.get_status()["nodes"]])
    check = cluster.run_command("check-stop", stopped.name, seed=stopped)
    log_message(f"check-stop {stopped.name}: exit code {check.returncode}: {check.stdout.strip()}")
    log_message("Expected: check-stop exits 1, or a write succeeds after the stop, as it did before.")
    if check.returncode != 0:
        return False
    stopped.stop()
    result = run_put(2)
    log_message("Got: lumen put exits", result.returncode, result.stdout.strip(), result.stderr.strip())
    return result.returncode != 0
