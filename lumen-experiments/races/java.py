"""Java programs that a test drives through standard input and output."""

import functools
import queue
import subprocess
import threading
from pathlib import Path

from harness.checks import HarnessError, log_message, require_condition, run_program
from harness.release import HOME_DIRECTORY

DRIVER_DIRECTORY = Path(__file__).resolve().parent / "drivers"


@functools.cache
def find_jdk():
    return run_program(HOME_DIRECTORY / "bin/find-jdk").strip()


class JavaProgram:
    """Runs a class of drivers/. It prints lines "NAME text"."""

    def __init__(self, class_name, *arguments, jvm_options, class_path):
        if not Path(f"classes/{class_name}.class").exists():
            run_program(f"{find_jdk()}/bin/javac", "-J-XX:-UsePerfData", "-proc:none", "-cp", class_path,
                        "-d", "classes", DRIVER_DIRECTORY / f"{class_name}.java")
        self.process = subprocess.Popen(
            [f"{find_jdk()}/bin/java", "--enable-native-access=ALL-UNNAMED", "-XX:-UsePerfData", *jvm_options,
             "-cp", f"{class_path}:classes", class_name, *map(str, arguments)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.lines = queue.Queue()
        threading.Thread(target=self.collect_lines, daemon=True).start()

    def collect_lines(self):
        for line in self.process.stdout:
            self.lines.put(line.rstrip("\n"))
        self.lines.put(None)

    def send_line(self, line=""):
        print(line, file=self.process.stdin, flush=True)

    def read_value(self, name, timeout_seconds=120):
        """Returns the text of the next line with this name, and logs the lines before it."""
        while True:
            try:
                line = self.lines.get(timeout=timeout_seconds)
            except queue.Empty:
                raise HarnessError(f"no line {name} within {timeout_seconds} s") from None
            require_condition(line is not None, f"the Java program ended before the line {name}")
            if line.split(" ")[0] == name:
                return line[len(name) + 1:]
            log_message("  " + line)
