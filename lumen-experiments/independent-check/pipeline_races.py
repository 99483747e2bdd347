#!/usr/bin/env python3
"""Counts the replies of a deep pipeline that differ from those of a sequential model.

It needs an otherwise idle cluster without credentials. It fails if a reply differs.
"""

import argparse
import json
import random
import sys
from collections import Counter
from contextlib import closing
from typing import Any

from clients import Endpoint, HttpClient, RespClient, ServerError

MAX_SEQUENCE = 2**63 - 1
Command = tuple[Any, ...]


def create_model_pipeline(key_prefix: str) -> tuple[list[Command], list[Any]]:
    """Returns about 32,000 commands on new keys, and their replies in strict order."""
    generator = random.Random(2)
    stored: dict[bytes, tuple[int, bytes]] = {}
    keys = [f"{key_prefix}-{i}-".encode().ljust(i % 257, b"\n") for i in range(2000)]
    invalid_records = [
        (b"", 1, b""),
        (b"k" * 257, 1, b""),
        (keys[0], MAX_SEQUENCE + 1, b""),
        (keys[0], "9" * 19, b""),
        (keys[0], "1x", b""),
        (keys[0], MAX_SEQUENCE, bytes(65537)),
    ]
    sequences = generator.sample(range(MAX_SEQUENCE), 30000)
    commands, expected = [], []
    for sequence in sequences:
        key, selector = generator.choice(keys), generator.random()
        if selector < 0.002:
            commands.append(("METER.PUT", *generator.choice(invalid_records)))
            expected.append("ERR")
        elif selector < 0.1:
            version = stored.get(key)
            commands.append(("METER.GET", key))
            expected.append(version and [b"%d" % version[0], version[1]])
        else:
            size = generator.choice((0, 9, 10, 200)) if selector < 0.998 else 65536
            version = (sequence, generator.randbytes(size))
            stored[key] = max(stored.get(key, version), version)
            name = "meter.put" if selector < 0.11 else "METER.PUT"
            commands.append((name, key, *version))
            expected.append("SAVED" if stored[key] == version else "SUPERSEDED")
    commands += [("GET", key) for key in stored]
    expected += [value for _, value in stored.values()]
    return commands, expected


def read_resent_count(endpoints: list[Endpoint]) -> int:
    resent_count = 0
    for endpoint in endpoints:
        with closing(HttpClient(endpoint)) as client:
            lines = client.send_request("GET", "/metrics")[2].decode().splitlines()
        values = (s.split()[-1] for s in lines if s.startswith("lumen_resent_records_total"))
        resent_count += round(sum(map(float, values)))
    return resent_count


def run_round(endpoints: list[Endpoint]) -> Counter[str]:
    commands, expected = create_model_pipeline(f"{random.getrandbits(32):08x}")
    previous_resent_count = read_resent_count(endpoints)
    with closing(RespClient(endpoints[0])) as client:
        replies = client.call_pipeline(commands)
    resent_count = read_resent_count(endpoints) - previous_resent_count
    is_hedged = resent_count > 0
    counts = Counter({"hedged rounds" if is_hedged else "unhedged rounds": 1})
    counts["resent records"] = resent_count
    for index, reply in enumerate(replies):
        actual = reply.outcome if isinstance(reply, ServerError) else reply
        if actual == expected[index]:
            counts["equal"] += 1
        else:
            counts["violations"] += 1
    return counts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("nodes", nargs="+", metavar="HOST:PORT", help="all peer addresses")
    options = parser.parse_args()
    addresses = [node.split(":") for node in options.nodes]
    endpoints = [Endpoint(host, int(port)) for host, port in addresses]
    totals: Counter[str] = Counter()
    for _ in range(options.rounds):
        counts = run_round(endpoints)
        print(json.dumps(counts), file=sys.stderr)
        totals.update(counts)
    print(json.dumps(totals, indent=1))
    return 1 if totals["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
