#!/usr/bin/env python3
"""The processor time that a rank takes for each GiB that it sums, beside Gloo's, under a rate cap.

Each server is a network namespace on one bridge, whose ports hold the links to the rate. Only the time
within the calls counts, on all of a rank's threads, and every result is checked. It needs root, and
PyTorch for Gloo.

    cargo build --release
    benchmarks/direct-links/processor_time.py --ranks 4
"""

import argparse
import json
import os
import secrets
import statistics
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "python" / "checks"))
import namespaces

GLOO = Path(__file__).parents[1] / "peers" / "gloo.py"


def shape(network: namespaces.Network, args: argparse.Namespace) -> None:
    for index, host in enumerate(network.hosts):
        port = f"h{index}-nic0"
        host.ip(f"link set dev nic0 mtu {args.mtu} gso_max_segs {1 if args.no_offloads else 64}")
        network.switch.ip(f"link set dev {port} mtu {args.mtu}")
        shaper = f"qdisc add dev {port} root tbf rate {args.mbit}mbit burst 128k limit 1500k"
        network.switch.run("tc", *shaper.split())


def measure(args: argparse.Namespace, program: str) -> tuple[float, float, float]:
    """A call's milliseconds, the processor seconds for a GiB, and the percentage of a core."""
    size, warmup, calls = str(args.mib << 20), "3", str(args.calls)
    perf = f"perf all-reduce -b {size} -e {size} -w {warmup} -n {calls} --sum ordered --json"
    gloo = [sys.executable, GLOO, size, warmup, calls]
    command = gloo if program == "gloo" else [program, *perf.split()]
    with namespaces.Network(args.servers, 1) as network:
        shape(network, args)
        shared = os.environ | {
            "MASTER_ADDR": network.master,
            "MASTER_PORT": "29500",
            "WORLD_SIZE": str(args.servers * args.ranks),
            "GRAYWIRE_KEY": secrets.token_hex(16),
            "GRAYWIRE_LAUNCH": secrets.token_hex(8),
            "GRAYWIRE_INTERFACES": "nic0",
            "GLOO_SOCKET_IFNAME": "nic0",
            "OMP_NUM_THREADS": "1",
            "TORCH_CPP_LOG_LEVEL": "ERROR",
        }
        ranks = []
        for rank in range(args.servers * args.ranks):
            env = shared | {"RANK": str(rank), "LOCAL_RANK": str(rank % args.ranks)}
            in_host = network.hosts[rank // args.ranks].command(*command)
            ranks.append(subprocess.Popen(in_host, env=env, stdout=subprocess.PIPE, text=True))
            network.callback(ranks[-1].kill)
        lines = [line for rank in ranks for line in rank.communicate()[0].splitlines()]
        assert all(rank.returncode == 0 for rank in ranks), "a call failed, or a sum was wrong"
    timing = next(json.loads(line)["in_place"] for line in lines if "in_place" in line)
    assert timing["wrong"] == 0
    time_us, cpu_us = statistics.mean(timing["samples_us"]), timing["cpu_us"]
    return time_us / 1e3, cpu_us / 1e6 * 1024 / args.mib, 100 * cpu_us / time_us


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="*", default=["target/release/graywire", "gloo"])
    parser.add_argument("--servers", type=int, default=8)
    parser.add_argument("--ranks", type=int, default=1, help="in each server")
    parser.add_argument("--mbit", type=int, default=1000)
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--no-offloads", action="store_true", help="segment in the sender's kernel")
    parser.add_argument("--mib", type=int, default=16)
    parser.add_argument("--calls", type=int, default=6)
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    rounds = [[measure(args, it) for it in args.programs] for _ in range(args.rounds)]
    print(f"{args.servers} x {args.ranks}, {args.mbit} Mbit/s, MTU {args.mtu}: median (worst)")
    print(f"{'ms a call':>16}{'seconds a GiB':>16}{'% of a core':>16}")
    for program, runs in zip(args.programs, zip(*rounds, strict=True), strict=True):
        cells = (f"{statistics.median(it):.3g} ({max(it):.3g})" for it in zip(*runs, strict=True))
        print("".join(f"{cell:>16}" for cell in cells), "", program)


if __name__ == "__main__":
    main()
