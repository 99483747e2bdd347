"""Checks the documented commands, limits, status codes and roles on a TLS cluster.

Run: INSTALLATION=UNPACKED_TARBALL FIRST_PORT=7400 python3 -m unittest test_interface
"""

import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import unittest
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import replace
from pathlib import Path
from typing import Any

from backups import format_time, read_export
from clients import UNREACHABLE, Client, Endpoint, HttpClient, RespClient, ServerError
from pipeline_races import MAX_SEQUENCE, run_round
from records import KeyFilter, Record, compute_partition


def put_readings(client: Client, readings: list[tuple[Any, int, bytes]]) -> list[str]:
    return client.put_records([Record(*reading) for reading in readings])


def get_readings(client: Client, keys: list[Any]) -> list[tuple[int, bytes] | None]:
    return [record and (record.sequence, record.value) for record in client.get_records(keys)]


@unittest.skipUnless("INSTALLATION" in os.environ, "INSTALLATION is not set")
class InterfaceTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        port = int(os.environ.get("FIRST_PORT", "7400"))
        cls.endpoint = Endpoint("127.0.0.1", port, cls.directory / "credentials")
        cls.run_lumen("credentials create")
        cls.addClassCleanup(cls.run_lumen, "cluster stop --directory data")
        cls.run_lumen(f"cluster start --directory data --port {port}")

    @classmethod
    def run_lumen(cls, arguments: str, exit_code: int = 0, **variables: str) -> str:
        """Returns standard output on success, and standard error on failure."""
        environment = {
            "LUMEN_SEED": f"127.0.0.1:{cls.endpoint.port}",
            "LUMEN_CREDENTIALS": str(cls.endpoint.credentials),
        } | variables
        result = subprocess.run(
            [f"{os.environ['INSTALLATION']}/bin/lumen", *arguments.split()],
            cwd=cls.directory,
            env=os.environ | {name: v for name, v in environment.items() if v},
            capture_output=True,
            text=True,
            timeout=180,
            check=False,
        )
        if result.returncode != exit_code:
            raise AssertionError(f"expected exit_code={exit_code}: {result}")
        return result.stderr if exit_code else result.stdout

    def setUp(self) -> None:
        self.resp = self.enterContext(closing(RespClient(self.endpoint)))

    def send_request(self, *arguments: Any, role: str | None = "write", **headers: str) -> Any:
        with closing(HttpClient(replace(self.endpoint, role=role))) as client:
            return client.send_request(*arguments, **headers)

    def put_http(self, key: str, sequence: Any, value: bytes, **options: Any) -> int:
        path, header = f"/v1/meters/{key}", str(sequence)
        return self.send_request("PUT", path, value, Lumen_Sequence=header, **options)[0]

    def assert_reply(self, expected: Any, *command: Any) -> None:
        self.assertEqual(self.resp.call_command(*command), expected)

    def assert_error(self, pattern: str, *command: Any) -> None:
        self.assertRaisesRegex(ServerError, pattern, self.resp.call_command, *command)

    @contextmanager
    def run_second_cluster(self, name: str, options: str = "") -> Iterator[tuple[RespClient, str]]:
        """Yields a client of node-0, and the --seed option."""
        port = self.endpoint.port + 10
        try:
            self.run_lumen(f"cluster start --directory {name} --port {port} {options}")
            with closing(RespClient(replace(self.endpoint, port=port))) as client:
                yield client, f"--seed 127.0.0.1:{port}"
        finally:
            self.run_lumen(f"cluster stop --directory {name}")

    def read_nodes(self) -> list[dict[str, Any]]:
        return json.loads((self.directory / "data/cluster.json").read_text())["nodes"]

    def test_resp_outcomes(self) -> None:
        self.assert_reply(None, "METER.GET", "a")
        self.assert_reply("SAVED", "METER.PUT", "a", 5, "x")
        self.assert_reply("SAVED", "METER.PUT", "a", 5, "x")
        self.assert_reply("SUPERSEDED", "METER.PUT", "a", 4, "y")
        time.sleep(1)
        self.assert_error("^CONFLICT", "METER.PUT", "a", 5, "y")
        outcomes = ["CONFLICT", "SUPERSEDED", "SAVED"]
        self.assert_reply(outcomes, "METER.MPUT", "a", 5, "z", "a", 1, "z", "b", 0, "")
        self.assert_reply([[b"5", b"x"], None, [b"0", b""]], "METER.MGET", *"acb")
        self.assert_reply([b"x", None, b""], "MGET", *"acb")
        self.assert_reply(2, "EXISTS", *"acb")
        homes = {"node-0": "0:5", "node-1": "0:5", "node-2": "0:5"}
        self.assertEqual(self.resp.locate_keys(["a"]), [homes])
        self.assertEqual(self.resp.call_command("HELLO", 3)[b"proto"], 3)
        self.assert_reply(None, "GET", "c")
        self.assert_reply(compute_partition("tag"), "CLUSTER", "KEYSLOT", "x{tag}y")

    def test_resp_limits(self) -> None:
        key, value = b"\xff" * 256, os.urandom(65536)
        self.assert_reply("SAVED", "METER.PUT", key, MAX_SEQUENCE, value)
        self.assert_reply([str(MAX_SEQUENCE).encode(), value], "METER.GET", key)
        self.assert_error("^ERR(?=.*256)(?=.*257)", "METER.PUT", key + b"x", 1, "")
        self.assert_error("^ERR", "METER.PUT", "", 1, "")
        self.assert_error("^ERR.*65,?537", "METER.PUT", "limit", 1, value + b"x")
        for sequence in (-1, MAX_SEQUENCE + 1, 2**64 + 1, "1.0", "", "x"):
            self.assert_error("^ERR", "METER.MPUT", "limit", 1, "", "z", sequence, "")
        self.assert_error("^ERR", "METER.MPUT", *("limit", 1, "") * 10001)
        self.assert_error("^ERR", "METER.MPUT", *("limit", 1, value) * 257)
        self.assert_reply(None, "METER.GET", "limit")
        keys = [f"batch-{index}" for index in range(10000)]
        outcomes = put_readings(self.resp, [(key, 1, b"v") for key in keys])
        self.assertEqual(outcomes, ["SAVED"] * 10000)
        self.assertEqual(get_readings(self.resp, keys), [(1, b"v")] * 10000)
        outcomes = put_readings(self.resp, [(key, 2, value) for key in keys[:254]])
        self.assertEqual(outcomes, ["SAVED"] * 254)
        self.assertEqual(get_readings(self.resp, keys[:254]), [(2, value)] * 254)
        self.assert_error("^ERR", "METER.SCAN", 0, "PARTITIONS", 0, 16384)

    def test_limits_of_generations_and_times(self) -> None:
        now = int(time.time())
        self.assert_error("^ERR", "METER.PUT", "ahead", f"{1000 * (now + 86500)}:1", "")
        self.assert_error("^ERR", "METER.RESET", "ahead", 31)
        for stated_time in (now + 120, -1, 2**32 + 5, "x"):
            self.assert_error("^ERR", "METER.PUTAT", "ahead", 1, stated_time, "")
        self.assert_reply(b"0:none", "METER.VERSION", "ahead")
        records = [
            Record(
                f"edge-{generation}-{stated_time}-{size}".ljust(256, "k"),
                MAX_SEQUENCE,
                os.urandom(size),
                generation,
                stated_time,
            )
            for generation in (0, 1, 31, 32, 2**32, 1000 * (now + 86000))
            for stated_time in (1, 2**30, now)
            for size in (0, 65536)
        ]
        with closing(HttpClient(self.endpoint)) as http:
            for client in (self.resp, http):
                self.assertEqual(client.put_records(records), ["SAVED"] * len(records))
            self.assertTrue(http.get_records([record.key for record in records]) == records)
        self.run_lumen("export edge.jsonl --match edge-*")
        self.assertTrue(sorted(read_export(self.directory / "edge.jsonl")) == sorted(records))

    def test_daily_cutoff_has_late_readings_in_every_export(self) -> None:
        cutoff = (int(time.time()) + 90) // 60 * 60
        keys = [f"bill-{index}" for index in range(25000)]
        expected = [Record(key, 5, os.urandom(60000 if key.endswith("000") else 9), 0, cutoff) for key in keys]
        with self.run_second_cluster("billing") as (client, seed_option):
            time.sleep(max(0, cutoff - 58 - time.time()))
            schedule = f"--daily {time.strftime('%H:%M', time.gmtime(cutoff))} --time-zone UTC --close-after 1h"
            self.run_lumen(f"cutoff schedule {schedule} --keep 1 {seed_option}")
            time.sleep(cutoff + 1.1 - time.time())
            for records, outcome in (
                ([Record(key, 1, b"swapped", 1000 * cutoff) for key in keys], "SAVED"),
                (expected, "STALE_GENERATION"),
            ):
                for index in range(0, len(records), 1000):
                    self.assertEqual(set(client.put_records(records[index:][:1000])), {outcome})
            self.assertRaisesRegex(ServerError, "^ERR", client.get_records, keys[:1], cutoff)
            self.run_lumen(f"cutoff close {format_time(cutoff)} {seed_option}")
            client.put_records([Record(keys[0], 6, b"too late", 0, cutoff)])
            (self.directory / "keys.txt").write_text("\n".join([*keys[::2], "absent"]))
            for options, rows in (("", expected), ("--match *7", expected[7::10]), ("--keys keys.txt", expected[::2])):
                self.run_lumen(f"export --cutoff {format_time(cutoff)} {options} bills.jsonl {seed_option}")
                self.assertTrue(sorted(read_export(self.directory / "bills.jsonl")) == sorted(rows), options)
            cursor, scanned_keys = None, []
            while cursor != "0":
                cursor, records = client.scan_page(str(int(float(cursor or 0))), KeyFilter(), cutoff)
                scanned_keys += [record.key for record in records]
            self.assertEqual(sorted(scanned_keys), sorted(keys))

    def test_resp_rejects_other_writes(self) -> None:
        self.assert_error("METER.PUT", "SET", "multi", "x")
        self.assert_error("METER.PUT", "DEL", "multi")
        commands = [("MULTI",), ("METER.PUT", "multi", 1, "x"), ("EXEC",)]
        for reply in self.resp.call_pipeline(commands):
            self.assertIsInstance(reply, ServerError)
        self.assert_reply(None, "METER.GET", "multi")

    def test_pipeline_keeps_order_per_key(self) -> None:
        commands, expected = [], []
        generator = random.Random(1)
        for sequence in range(1, 500):
            key = f"pipeline-{generator.randrange(3)}"
            commands += [("METER.PUT", key, sequence, sequence), ("GET", key)]
            expected += ["SAVED", str(sequence).encode()]
        self.assertEqual(self.resp.call_pipeline(commands), expected)

    def test_deep_pipeline_matches_sequential_model(self) -> None:
        ports = [self.endpoint.port + 3 * index for index in range(3)]
        endpoints = [replace(self.endpoint, port=port) for port in ports]
        counts = run_round(endpoints)
        self.assertEqual(counts["violations"], 0, counts)

    def test_pipelined_locates_keep_their_order(self) -> None:
        """Each locate must see the write before it on 2 homes, and no later write."""
        keys = [f"located-{index}" for index in range(1000)]
        commands, expected = [], []
        for base in (0, 1000, 2000):
            sequences = range(base, base + len(keys))
            pairs = list(zip(keys, sequences, strict=True))
            commands += [("METER.PUT", key, sequence, "") for key, sequence in pairs]
            commands += [("METER.LOCATE", key) for key in keys] + [("METER.LOCATE",)]
            expected += ["SAVED"] * len(keys) + [*sequences, "ERR"]
        for index, reply in enumerate(self.resp.call_pipeline(commands)):
            if isinstance(reply, list):
                homes = sorted(int(sequence or -1) for _, sequence in reply)
                self.assertEqual(homes[1:], [expected[index]] * 2, f"index={index}")
            else:
                actual = reply.outcome if isinstance(reply, ServerError) else reply
                self.assertEqual(actual, expected[index], f"index={index}")

    def test_exists_orders_writes_while_nodes_pause(self) -> None:
        """Pauses a coordinator for 30 ms in each pipeline, so that node-0 hedges."""
        pids = [node["pid"] for node in self.read_nodes()[1:]]
        for round_index in range(100):
            commands = []
            for key in (f"ordered-{round_index}-{index}" for index in range(100)):
                commands += [("METER.PUT", key, 2, ""), ("EXISTS", key)]
                commands += [("METER.PUT", key, 1, ""), ("EXISTS", key)]
                commands += [("METER.PUT", key, 3, "")]
            pid = pids[round_index % len(pids)]
            os.kill(pid, signal.SIGSTOP)
            timer = threading.Timer(0.03, os.kill, (pid, signal.SIGCONT))
            timer.start()
            replies = self.resp.call_pipeline(commands)
            timer.join()
            self.assertEqual(replies, ["SAVED", 1, "SUPERSEDED", 1, "SAVED"] * 100)

    def test_deep_pipeline_respects_roles_and_multi(self) -> None:
        keys = [f"denied-{index}" for index in range(500)]
        puts = [("METER.PUT", key, 1, "x") for key in keys]
        for role, prefix in ((None, []), ("read", []), ("write", [("MULTI",)])):
            with closing(RespClient(replace(self.endpoint, role=role))) as client:
                replies = client.call_pipeline([("GET", "a"), *prefix, *puts])
            self.assertEqual({type(reply) for reply in replies[1:]}, {ServerError})
        self.assertEqual(get_readings(self.resp, keys), [None] * len(keys))

    def test_small_profile_accepts_largest_requests(self) -> None:
        with self.run_second_cluster("small", "--profile small"):
            endpoint = replace(self.endpoint, port=self.endpoint.port + 10)
            # Base64 makes an HTTP body a third larger than its values.
            for client_type, record_count, value_size in (
                (RespClient, 254, 65536),
                (RespClient, 10000, 1600),
                (HttpClient, 190, 65536),
                (HttpClient, 10000, 1100),
            ):
                prefix = f"{client_type.__name__}-{record_count}"
                keys = [f"{prefix}-{index}" for index in range(record_count)]
                records = [(key, 1, os.urandom(value_size)) for key in keys]
                with closing(client_type(endpoint, 60)) as client:
                    outcomes = put_readings(client, records)
                    self.assertEqual(outcomes, ["SAVED"] * record_count, prefix)
                    read_count = (1 << 20) // value_size
                    for index in range(0, record_count, read_count):
                        versions = get_readings(client, keys[index:][:read_count])
                        expected = [r[1:] for r in records[index:][:read_count]]
                        self.assertEqual(versions, expected, prefix)

    def test_growing_table_keeps_every_byte(self) -> None:
        """Grows the table in steps of 7 huge pages, and overwrites the newest pages."""
        generator = random.Random(3)
        stored: dict[str, tuple[int, bytes]] = {}
        with self.run_second_cluster("growth") as (client, _):
            for step in range(30):
                keys = [f"growth-{step}-{index}" for index in range(240)]
                size = 60000 + 2000 * (step % 3)
                for sequence in range(1, 4):
                    records = [(k, sequence, generator.randbytes(size)) for k in keys]
                    self.assertEqual(set(put_readings(client, records)), {"SAVED"})
                    stored |= {record[0]: record[1:] for record in records}
                    keys = keys[::4]
            keys = list(stored)
            # A node prefers itself as the coordinator, and so reads its own table.
            for port_offset in (10, 13, 16):
                endpoint = replace(self.endpoint, port=self.endpoint.port + port_offset)
                with closing(RespClient(endpoint)) as reader:
                    for index in range(0, len(keys), 100):
                        expected = [stored[key] for key in keys[index:][:100]]
                        versions = get_readings(reader, keys[index:][:100])
                        self.assertTrue(versions == expected, f"index={index}")

    def test_invalid_setting_exits_with_2(self) -> None:
        command = "node --name n --rack r --data-directory invalid --profile huge"
        self.assertIn("huge", self.run_lumen(command, 2))

    def test_excessive_memory_limit_exits_with_2(self) -> None:
        command = "node --name n --rack r --data-directory invalid --memory-limit 200g"
        self.assertIn("memory", self.run_lumen(command, 2))

    def test_redis_scan_returns_each_key_once(self) -> None:
        expected = [f"scan-{index:04}" for index in range(3000)]
        put_readings(self.resp, [(key, 1, b"") for key in expected])
        cursor, keys = None, []
        while cursor != b"0":
            cursor, page = self.resp.call_command("SCAN", cursor or 0, "MATCH", "scan-*")
            keys += [key.decode() for key in page]
        self.assertEqual(sorted(keys), expected)

    def test_http_status_codes(self) -> None:
        self.assertEqual(self.send_request("GET", "/v1/meters/%FF%00+")[0], 404)
        self.assertEqual(self.put_http("%FF%00+", 7, b"\0\xff"), 200)
        self.assert_reply([b"7", b"\0\xff"], "METER.GET", b"\xff\0+")
        status, headers, body = self.send_request("GET", "/v1/meters/%FF%00+")
        self.assertEqual((status, headers["Lumen-Sequence"], body), (200, "7", b"\0\xff"))
        time.sleep(1)
        self.assertEqual(self.put_http("%FF%00+", 7, b"other"), 409)
        for sequence in (-1, MAX_SEQUENCE + 1, "x"):
            self.assertEqual(self.put_http("http", sequence, b""), 400)
        self.assertEqual(self.put_http("k" * 257, 1, b""), 400)
        self.assertEqual(self.put_http("http", 1, bytes(65537)), 413)
        self.assertEqual(self.send_request("PUT", "/v1/meters/http", b"x")[0], 400)
        record = {"key": "http", "sequence": 1, "value": ""}
        for records in ([record, record | {"sequence": -1}], [record] * 10001):
            status, _, _ = self.send_request(
                "POST", "/v1/meters:batchPut", json.dumps({"records": records}), Content_Type="application/json"
            )
            self.assertIn(status, (400, 413))
        self.assert_reply(None, "METER.GET", "http")

    def test_status_and_metrics(self) -> None:
        http_status = json.loads(self.send_request("GET", "/v1/status")[2])
        for status in (http_status, json.loads(self.run_lumen("status --json"))):
            self.assertLessEqual({"cluster_id", "epoch", "nodes"}, status.keys())
            for node in status["nodes"]:
                self.assertLessEqual({"name", "rack", "state", "phi", "voting"}, set(node))
        metrics = self.send_request("GET", "/metrics")[2].decode()
        for name in (
            "repair_bytes_total",
            "repair_records_total",
            "down_verdicts_total",
            "replica_writes_dropped_total",
            "ring_epoch",
        ):
            self.assertIn(f"\nlumen_{name} ", metrics)
        for index, node in enumerate(self.read_nodes()):
            ports = [node[f"{name}_port"] for name in ("peer", "resp", "http")]
            self.assertEqual(ports, [self.endpoint.port + 3 * index + i for i in range(3)])
            self.assertEqual((node["name"], node["rack"]), (f"node-{index}", f"rack-{index}"))
            self.assertTrue(Path(node["data_directory"], "identity").exists())

    def test_roles(self) -> None:
        for path in ("/", "/health/ready", "/v1/openapi.yaml"):
            self.assertEqual(self.send_request("GET", path, role=None)[0], 200)
        for path in ("/v1/status", "/metrics", "/v1/ring", "/v1/meters", "/v1/meters/a"):
            self.assertEqual(self.send_request("GET", path, role=None)[0], 401)
        self.assertEqual(self.put_http("role", 1, b"", role=None), 401)
        self.assertEqual(self.put_http("role", 1, b"", role="read"), 403)
        for role in (None, "read"):
            with closing(RespClient(replace(self.endpoint, role=role))) as client:
                commands = [("METER.PUT", "role", 1, ""), ("METER.GET", "role")]
                write_reply, read_reply = client.call_pipeline(commands)
                self.assertIsInstance(write_reply, ServerError)
                self.assertEqual(isinstance(read_reply, ServerError), role is None)
        reader = self.directory / "reader"
        reader.mkdir(0o700)
        for name in ("ca.crt", "read.token"):
            os.link(self.endpoint.credentials / name, reader / name)
        for command in ("put role 1 x", "remove node-1", "recover --accept-data-loss"):
            self.assertIn("role", self.run_lumen(f"{command} --credentials reader", 1))
        self.assert_reply(None, "METER.GET", "role")
        for path in self.endpoint.credentials.iterdir():
            self.assertEqual(path.stat().st_mode & 0o077, 0, path)

    def test_node_requires_credentials_off_loopback(self) -> None:
        options = f"--port {self.endpoint.port + 30} --bind 0.0.0.0"
        command = f"node --name n --rack r --data-directory open {options}"
        self.assertIn("credentials", self.run_lumen(command, 2, LUMEN_CREDENTIALS=""))

    def test_writes_fail_without_quorum(self) -> None:
        pids = [node["pid"] for node in self.read_nodes()[1:]]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        time.sleep(2)
        try:
            self.assert_error("^UNAVAILABLE", "METER.PUT", "refused", 1, "x")
            self.assert_error("^(UNAVAILABLE|TIMEOUT)", "METER.MGET", "a", "b")
            self.assertEqual(self.put_http("refused", 2, b"x"), 503)
            self.run_lumen("put refused 3 x", 1)
            self.run_lumen("verify", 1)
            homes = {"node-0": "0:none", "node-1": UNREACHABLE, "node-2": UNREACHABLE}
            self.assertEqual(self.resp.locate_keys(["refused"]), [homes])
        finally:
            self.run_lumen("cluster start --directory data")
        self.assert_reply(None, "METER.GET", "refused")

    def test_commands(self) -> None:
        self.assertEqual(self.run_lumen("put cli 42 7.5"), "SAVED\n")
        self.assertEqual(self.run_lumen("put cli 41 7.5"), "SUPERSEDED\n")
        self.assertEqual(self.run_lumen("get cli no"), "cli\t42\t7.5\nno\t(not found)\n")
        self.assertIsInstance(json.loads(self.run_lumen("locate cli --json")), dict)
        self.assertTrue(json.loads(self.run_lumen("verify --json"))["equal"])
        self.assertIn("nobody", self.run_lumen("remove nobody", 1))
        self.run_lumen("init --nodes 3", 1)
        commands = "demo node init status locate put get import export verify remove"
        for command in [*commands.split(), "recover", "bench", "cluster start"]:
            self.assertIn("Example", self.run_lumen(f"{command} --help"))

    def test_bench_reports_documented_fields(self) -> None:
        command = "bench --meters 1000 --write-rate 500 --duration 2 --warmup 1 --json"
        report = json.loads(self.run_lumen(command))
        expected = {"acknowledged_writes", "writes_per_second", "reads_per_second"}
        for operation in ("write", "read"):
            expected |= {f"{operation}_{p}_ms" for p in ("p50", "p99", "p999", "max")}
        self.assertLessEqual(expected | {"error_count"}, report.keys())
        self.assertEqual(report["wrong_answer_count"], 0)

    def test_backup_restores_binary_records(self) -> None:
        texts = [b"007", b"=1+1", b"'a", b' a,"b";\r\n', b"\xff\0", b"key", "é".encode()]
        records = [(text, MAX_SEQUENCE, text) for text in texts] + [(b" ", 0, b"")]
        self.assertEqual(set(put_readings(self.resp, records)), {"SAVED"})
        for extension in ("csv", "jsonl"):
            self.run_lumen(f"export backup.{extension}")
            with self.run_second_cluster(extension) as (client, seed_option):
                self.run_lumen(f"import backup.{extension} {seed_option}")
                versions = get_readings(client, [key for key, _, _ in records])
            self.assertEqual(versions, [record[1:] for record in records])

    def test_import_joins_columns_and_parses_times(self) -> None:
        rows = ["Time;Meter;Register;kWh", "2026-04-02T02:15;7001;Import;1,5"]
        rows.append("2026-04-02T02:00;7001;Import;1,0")
        (self.directory / "usage.csv").write_text("\n".join(rows))
        self.run_lumen(
            "import usage.csv --key-column Meter,Register --sequence-column Time "
            "--value-column kWh --time-format iso --time-zone Europe/Berlin"
        )
        self.assert_reply([b"1775088900000", b"1,5"], "METER.GET", "7001:Import")

    def test_overloaded_write_never_appears(self) -> None:
        option = "--node-option=--memory-limit=64m"
        with self.run_second_cluster("full", option) as (client, _):
            value, outcomes = bytes(60000), {}
            for batch_index in range(150):
                records = [(f"{batch_index}-{i}", 1, value) for i in range(10)]
                keys = [key for key, _, _ in records]
                outcomes.update(zip(keys, put_readings(client, records), strict=True))
            self.assertLessEqual({"SAVED", "OVERLOADED"}, set(outcomes.values()))
            for key, outcome in outcomes.items():
                (homes,) = client.locate_keys([key])
                if outcome == "OVERLOADED":
                    self.assertEqual(set(homes.values()), {"0:none"})
                elif outcome == "SAVED":
                    self.assertGreaterEqual(list(homes.values()).count("0:1"), 2)
                    self.assertEqual(get_readings(client, [key]), [(1, value)])

    def test_two_lost_disks_require_recover(self) -> None:
        with self.run_second_cluster("lost") as (client, seed_option):
            put_readings(client, [("key", 1, b"x")])
            time.sleep(1)
            self.run_lumen("cluster stop --directory lost --only node-1 --only node-2")
            for name in ("node-1", "node-2"):
                shutil.rmtree(self.directory / "lost" / name)
            self.run_lumen("cluster start --directory lost --no-wait")
            time.sleep(8)
            self.assertRaises(ServerError, client.get_records, ["key"])
            self.assertEqual(put_readings(client, [("key", 2, b"")]), ["UNAVAILABLE"])
            self.run_lumen(f"recover --accept-data-loss {seed_option}")
            self.run_lumen("cluster start --directory lost")
            self.assertEqual(get_readings(client, ["key"]), [(1, b"x")])
