"""The process of one Java client, which uses only the tarball's client jar."""

import re
import subprocess
from collections import Counter
from pathlib import Path

from clients import Endpoint

FAULTY_JAVA = "faulty-java"
NEW_JAVA = "new-java"
# The packet filter matches these.
GROUP_IDS = {"java": 61001, FAULTY_JAVA: 61002, NEW_JAVA: 61003}


def create_java_command(installation: Path, source_name: str, *extra_options: str) -> list[str | Path]:
    java_home = subprocess.check_output([installation / "bin/find-jdk"], text=True)
    (jar,) = installation.glob("client/lumen-client-*[0-9].jar")
    options = ["--enable-native-access=ALL-UNNAMED", "-Xmx1g", "-XX:+UseSerialGC", f"--class-path={jar}"]
    return [f"{java_home.strip()}/bin/java", *options, *extra_options, Path(__file__).with_name(source_name)]


class JavaAdapter:
    """Runs JavaClientAdapter.java on the socket `directory`/`name`.socket."""

    def __init__(self, installation: Path, directory: Path, seeds: list[Endpoint], name: str) -> None:
        self.name = name
        self.socket_path = directory / f"{name}.socket"
        self.command: list[str | Path] = [
            *create_java_command(installation, "JavaClientAdapter.java"),
            self.socket_path,
            ",".join(f"{seed.host}:{seed.port}" for seed in seeds),
            *([seeds[0].credentials] if seeds[0].credentials else []),
        ]
        self.start_process()

    def start_process(self) -> None:
        self.socket_path.unlink(missing_ok=True)
        self.process = subprocess.Popen(self.command, stdout=subprocess.PIPE, text=True, group=GROUP_IDS[self.name])
        assert self.process.stdout is not None
        if (line := self.process.stdout.readline()) != "listening\n":
            self.close()
            raise RuntimeError(f"JavaClientAdapter did not start: line={line!r}")

    def count_sent_bytes(self) -> Counter[str]:
        """Returns the bytes that the open connections have sent, by destination host."""
        sockets = subprocess.check_output(["ss", "-tinpO"], text=True)
        pattern = rf"([\d.]+)]?:\d+ +users:\S+pid={self.process.pid},.* bytes_sent:(\d+)"
        sent_bytes: Counter[str] = Counter()
        for host, byte_count in re.findall(pattern, sockets):
            sent_bytes[host] += int(byte_count)
        return sent_bytes

    def close(self) -> None:
        self.process.kill()
        self.process.communicate()
