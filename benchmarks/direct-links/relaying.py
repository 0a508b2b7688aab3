#!/usr/bin/env python3
"""Two ways round a dead NIC: a rank's own socket on every NIC, and relaying through the rank that has one.

Each server is a network namespace with a rank for each NIC, and every link is held to a rate. A rank
that is given only its own NIC must relay. Every result is checked. It needs root, and no packet leaves
the namespaces.

    cargo build --release
    benchmarks/direct-links/relaying.py
"""

import argparse
import json
import os
import secrets
import statistics
import subprocess
import sys
import time
from itertools import product
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "python" / "checks"))
import namespaces

# The calls that are timed come second, so there must be enough for the fault to strike among the first.
CALLS = {"16M": 16, "4K": 6000}


def measure(args: argparse.Namespace, size: str, dies: bool, relays: bool) -> tuple[float, float]:
    """A call's milliseconds, and a rank's processor time for it."""
    with namespaces.Network(args.servers, args.nics) as network:
        shared = os.environ | {
            "MASTER_ADDR": network.master,
            "MASTER_PORT": "29500",
            "WORLD_SIZE": str(args.servers * args.nics),
            "GRAYWIRE_KEY": secrets.token_hex(16),
            "GRAYWIRE_LAUNCH": secrets.token_hex(8),
            "GRAYWIRE_LOG": "off",
        }
        perf = f"perf all-reduce -b {size} -e {size} -n {CALLS[size]} --sum ordered --json".split()
        ranks = []
        for host, (place, name) in product(network.hosts, enumerate(network.interfaces)):
            shaper = f"qdisc add dev {name} root tbf rate {args.rate} burst 64k limit 4m"
            host.run("tc", *shaper.split())
            env = shared | {"RANK": str(len(ranks)), "LOCAL_RANK": str(place)}
            env["GRAYWIRE_INTERFACES"] = name if relays else ",".join(network.interfaces)
            ranks.append(subprocess.Popen(host.command(args.program, *perf), env=env, stdout=-1))
            network.callback(ranks[-1].kill)
        ranks[0].stdout.readline()
        if dies:
            time.sleep(0.2)
            network.lose(1, 0, 1)
        outputs = [rank.communicate(timeout=120)[0] for rank in ranks]
        assert all(rank.returncode == 0 for rank in ranks), "a call failed, or a sum was wrong"
    timing = json.loads(outputs[0].splitlines()[0])["in_place"]
    return timing["time_us"] / 1e3, timing["cpu_us"] / 1e3


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="target/release/graywire")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--nics", type=int, default=4)
    parser.add_argument("--rate", default="400mbit")
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    print(f"{'median (worst), ms':30}{'a call':>18}{'processor':>18}")
    for size, dies in product(CALLS, (False, True)):
        ways = {"own sockets": False, "relaying": True}
        rounds = [
            [measure(args, size, dies, it) for it in ways.values()] for _ in range(args.rounds)
        ]
        for way, runs in zip(ways, zip(*rounds, strict=True), strict=True):
            each = zip(*runs, strict=True)
            cells = "".join(f"{statistics.median(it):.3g} ({max(it):.3g})".rjust(18) for it in each)
            print(f"{size:4}{'one dead' if dies else 'healthy':10}{way:16}{cells}", flush=True)


if __name__ == "__main__":
    main()
