"""Checks that the data directories and the export of an earlier release open whole.

Run: OLD_INSTALLATION=TARBALL INSTALLATION=TARBALL python3 -m unittest test_upgrade
"""

import json
import os
import random
import signal
import subprocess
import tempfile
import time
import unittest
from contextlib import closing
from pathlib import Path

from clients import Endpoint, RespClient
from local_cluster import wait_until
from records import KeyFilter, Record

CLUSTER_SIZE = 6
KEY_COUNT = 60000
BATCH_RECORD_COUNT = 500


@unittest.skipUnless("OLD_INSTALLATION" in os.environ, "OLD_INSTALLATION is not set")
class UpgradeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.installation = os.environ["OLD_INSTALLATION"]
        port = int(os.environ.get("FIRST_PORT", "7400"))
        self.endpoint = Endpoint("127.0.0.1", port, self.directory / "credentials")
        self.expected: dict[str, tuple[int, bytes | None]] = {}
        self.run_lumen("credentials create")
        self.start_cluster("data", CLUSTER_SIZE)
        self.write_records()
        self.run_lumen("export old.csv")

    def run_lumen(self, arguments: str) -> str:
        variables = {
            "LUMEN_SEED": f"127.0.0.1:{self.endpoint.port}",
            "LUMEN_CREDENTIALS": str(self.endpoint.credentials),
        }
        return subprocess.check_output(
            [f"{self.installation}/bin/lumen", *arguments.split()],
            cwd=self.directory,
            env=os.environ | variables,
            text=True,
        )

    def start_cluster(self, name: str, node_count: int) -> None:
        self.addCleanup(self.run_lumen, f"cluster stop --directory {name}")
        options = f"--nodes {node_count} --port {self.endpoint.port}"
        self.run_lumen(f"cluster start --directory {name} {options}")

    def write_records(self) -> None:
        """Overwrites a shrinking subset with about 800 MB, so the log gets cleaned."""
        generator = random.Random(1)
        with closing(RespClient(self.endpoint, 60)) as client:
            for sequence in range(40):
                keys = [f"key-{index}" for index in range(KEY_COUNT // (sequence + 1))]
                sizes = generator.choices((0, 200, 65536), (1, 19, 1), k=len(keys))
                records = [
                    Record(key, sequence, generator.randbytes(size)) for key, size in zip(keys, sizes, strict=True)
                ]
                for index in range(0, len(records), BATCH_RECORD_COUNT):
                    batch = records[index : index + BATCH_RECORD_COUNT]
                    self.assertEqual(set(client.put_records(batch)), {"SAVED"})
                self.expected |= {record.key: record[1:3] for record in records}

    def read_disk_ids(self) -> dict[str, str]:
        nodes = json.loads(self.run_lumen("status --json"))["nodes"]
        return {node["name"]: node["disk_id"] for node in nodes}

    def assert_records(self) -> None:
        cursor, actual = None, {}
        with closing(RespClient(self.endpoint, 60)) as client:
            while cursor != "0":
                cursor, records = client.scan_page(cursor or "0", KeyFilter())
                actual |= {record.key: record[1:3] for record in records}
        self.assertTrue(actual == self.expected, f"record_count={len(actual)}")

    def assert_upgrade(self, number: signal.Signals) -> None:
        disk_ids = self.read_disk_ids()
        nodes = json.loads((self.directory / "data/cluster.json").read_text())["nodes"]
        for node in nodes:
            os.kill(node["pid"], number)
        paths = [Path(f"/proc/{node['pid']}/fd/0") for node in nodes]
        wait_until(lambda: not any(map(Path.exists, paths)), "exit of the old nodes")
        time.sleep(1)
        self.installation = os.environ["INSTALLATION"]
        self.run_lumen("cluster start --directory data")
        self.assertEqual(self.read_disk_ids(), disk_ids)
        self.assert_records()
        self.run_lumen("verify")
        wait_until(lambda: json.loads(self.run_lumen("status --json"))["feature_level"] == 4, "feature level 4")
        self.assertEqual(int(self.run_lumen("silent --for 1s --count")), KEY_COUNT)
        self.run_lumen("delete key-1")
        self.run_lumen("reset key-2 1000")
        self.assertEqual(self.run_lumen("put key-1 0 x"), "SUPERSEDED\n")
        self.assertEqual(self.run_lumen("put key-2 1000:0 x"), "SAVED\n")
        self.run_lumen("cluster stop --directory data")

    def test_opens_after_kill_and_restarts_again(self) -> None:
        self.assert_upgrade(signal.SIGKILL)
        self.run_lumen("cluster start --directory data")
        del self.expected["key-1"]
        self.expected["key-2"] = (0, b"x")
        self.assert_records()

    def test_opens_after_clean_stop_and_imports_old_export(self) -> None:
        self.assert_upgrade(signal.SIGTERM)
        self.start_cluster("restored", 3)
        self.run_lumen("import old.csv")
        self.assert_records()
