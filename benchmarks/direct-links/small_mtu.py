#!/usr/bin/env python3
"""What a path costs that silently drops large packets.

Each server is a network namespace with an MTU of 9,000, but the switch's port toward one of them has
a smaller one. Every result is checked. It needs root, and no packet leaves the namespaces.

    cargo build --release
    benchmarks/direct-links/small_mtu.py
"""

import argparse
import json
import os
import secrets
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "python" / "checks"))
import namespaces


def call_ms(args: argparse.Namespace, mtu: int) -> list[float]:
    with namespaces.Network(args.servers, 1) as network:
        shared = os.environ | {
            "MASTER_ADDR": network.master,
            "MASTER_PORT": "29500",
            "WORLD_SIZE": str(args.servers),
            "GRAYWIRE_KEY": secrets.token_hex(16),
            "GRAYWIRE_LAUNCH": secrets.token_hex(8),
            "GRAYWIRE_INTERFACES": "nic0",
        }
        for index, host in enumerate(network.hosts):
            host.ip("link set dev nic0 mtu 9000")
            network.switch.ip(f"link set dev h{index}-nic0 mtu {mtu if index == 1 else 9000}")
        sizes = f"-b {args.size} -e {args.size} -n {args.calls} -w 0 --sum ordered --json".split()
        ranks = []
        for rank, host in enumerate(network.hosts):
            command = host.command(args.program, "perf", "all-reduce", *sizes)
            env = shared | {"RANK": str(rank), "LOCAL_RANK": "0"}
            ranks.append(network.enter_context(subprocess.Popen(command, env=env, stdout=-1)))
            network.callback(ranks[-1].kill)
        outputs = [rank.communicate(timeout=120)[0] for rank in ranks]
        assert all(rank.returncode == 0 for rank in ranks), "a call failed, or a sum was wrong"
    return [us / 1e3 for us in json.loads(outputs[0].splitlines()[1])["in_place"]["samples_us"]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="target/release/graywire")
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--size", default="4M")
    parser.add_argument("--calls", type=int, default=30)
    args = parser.parse_args()
    for mtu in (9000, 4000, 1500):
        times = sorted(call_ms(args, mtu))
        print(f"MTU {mtu}: median {times[len(times) // 2]:.1f} ms, slowest {times[-1]:.1f} ms")


if __name__ == "__main__":
    main()
