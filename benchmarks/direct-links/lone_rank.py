#!/usr/bin/env python3
"""What a second NIC gives a rank that is alone in its server, and what losing either costs it.

Each server is a network namespace, each rail is a bridge, and every link is held to a rate. Every
result is checked. It needs root, and no packet leaves the namespaces.

    cargo build --release
    benchmarks/direct-links/lone_rank.py
"""

import argparse
import json
import os
import secrets
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "python" / "checks"))
import namespaces


def call_ms(args: argparse.Namespace, nics: int, dies: int | None = None) -> float:
    """The mean time of an all-reduce over `nics` NICs, of which one `dies` a second in."""
    with namespaces.Network(args.servers, 2) as network:
        shared = os.environ | {
            "MASTER_ADDR": network.master,
            "MASTER_PORT": "29500",
            "WORLD_SIZE": str(args.servers),
            "GRAYWIRE_KEY": secrets.token_hex(16),
            "GRAYWIRE_LAUNCH": secrets.token_hex(8),
            "GRAYWIRE_INTERFACES": ",".join(network.interfaces[:nics]),
            "GRAYWIRE_LOG": "off",
        }
        sizes = f"-b {args.size} -e {args.size} -n {args.calls} -w 2 --sum ordered --json".split()
        ranks = []
        for rank, host in enumerate(network.hosts):
            for name in network.interfaces:
                shaper = f"qdisc add dev {name} root tbf rate {args.rate} burst 64k limit 4m"
                host.run("tc", *shaper.split())
            command = host.command(args.program, "perf", "all-reduce", *sizes)
            env = shared | {"RANK": str(rank), "LOCAL_RANK": "0"}
            ranks.append(network.enter_context(subprocess.Popen(command, env=env, stdout=-1)))
            network.callback(ranks[-1].kill)
        if dies is not None:
            time.sleep(1)
            network.lose(1, dies, 1)
        outputs = [rank.communicate(timeout=120)[0] for rank in ranks]
        lines = outputs[0].splitlines()
        assert all(rank.returncode == 0 for rank in ranks), "a call failed, or a sum was wrong"
    return json.loads(lines[1])["in_place"]["time_us"] / 1e3


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="target/release/graywire")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--rate", default="400mbit")
    parser.add_argument("--size", default="8M")
    parser.add_argument("--calls", type=int, default=20)
    args = parser.parse_args()
    one, two = call_ms(args, 1), call_ms(args, 2)
    print(f"one NIC {one:.1f} ms; two {two:.1f} ms, which is {one / two:.2f} times as fast")
    for nic in range(2):
        print(f"NIC {nic} dies part of the way through: {call_ms(args, 2, nic):.1f} ms")


if __name__ == "__main__":
    main()
