"""Restarts of a node, as the release's systemd unit does them."""

import collections
import threading
import time

from harness.release import HOME_DIRECTORY


def read_final_exit_codes():
    """Returns the exit codes after which the release's systemd unit does not restart a node."""
    exit_codes = {0}
    with open(HOME_DIRECTORY / "etc/lumen.service") as unit_file:
        for line in unit_file:
            if line.startswith(("SuccessExitStatus=", "RestartPreventExitStatus=")):
                exit_codes.update(int(word) for word in line.split("=")[1].split() if word.isdigit())
    return exit_codes


class Supervisor:
    """Restarts a node 1 s after a failure, as the release's systemd unit does."""

    RESTART_DELAY_SECONDS = 1

    def __init__(self, node, is_restart_enabled=True):
        self.node = node
        self.is_restart_enabled = is_restart_enabled
        self.exit_codes = collections.Counter()
        threading.Thread(target=self.supervise_process, daemon=True).start()

    def supervise_process(self):
        final_exit_codes = read_final_exit_codes()
        while True:
            exit_code = self.node.process.wait()
            self.exit_codes[exit_code] += 1
            time.sleep(self.RESTART_DELAY_SECONDS)
            if exit_code in final_exit_codes or not self.is_restart_enabled:
                return
            self.node.start()

    def disable_restarts(self):
        self.is_restart_enabled = False
