"""`credentials issue` without `--host` silently drops the hosts of the certificate. The control names them again."""

import ssl
import subprocess

from harness.checks import describe_result, log_message, require_condition, run_program
from harness.release import LAUNCHER

HOST = "lumen.example.com"


def reproduce_bug(cluster, is_control):
    run_program(LAUNCHER, "credentials", "create", "--directory", "credentials", "--host", HOST)
    result = subprocess.run([LAUNCHER, "credentials", "issue", "--from", "credentials", "--directory", "renewed",
                             *(("--host", HOST) if is_control else ())], capture_output=True, text=True)
    log_message(describe_result(result))
    require_condition(result.returncode == 0, "credentials issue failed")
    certificate = ssl.PEM_cert_to_DER_cert((cluster.directory / "renewed/node.crt").read_text())
    return HOST.encode() not in certificate and HOST not in result.stdout + result.stderr
