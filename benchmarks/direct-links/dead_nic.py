#!/usr/bin/env python3
"""How soon a dead NIC is left, when one dies after another and each is repaired.

It uses the namespaces of `two_rails.py`, and the carrier that GRAYWIRE_LIBFABRIC names, or UDP.

    cargo build --release -p graywire --example watch_links
    GRAYWIRE_LIBFABRIC=tcp benchmarks/direct-links/dead_nic.py
"""

import argparse
import os
import secrets
import statistics
import subprocess
import sys
import tempfile
import time

from measure import shell
from two_rails import cut, wire_up

SERVERS = 4


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="target/release/examples/watch_links")
    parser.add_argument("--faults", type=int, default=16)
    parser.add_argument("--dead", type=float, default=2, help="for how many seconds")
    parser.add_argument("--respite", type=float, default=2, help="seconds between faults")
    parser.add_argument("--stride", type=int, default=3, help="1: a server's NICs die in turn")
    args = parser.parse_args()
    if "INSIDE" not in os.environ:
        os.execvpe("unshare", ["unshare", "-rn", *sys.orig_argv], os.environ | {"INSIDE": "1"})
    for nic in range(3):
        shell(
            f"ip link add rail{nic} up type bridge; ip address add 10.0.{nic}.254/24 dev rail{nic}"
        )
    hosts = [wire_up(server, routed=False) for server in range(SERVERS)]
    shared = os.environ | {
        "MASTER_ADDR": "10.0.2.1",
        "WORLD_SIZE": str(2 * SERVERS),
        "GRAYWIRE_KEY": secrets.token_hex(16),
        "GRAYWIRE_LAUNCH": secrets.token_hex(8),
        "GRAYWIRE_INTERFACES": "n0,n1",
        "GRAYWIRE_FLIGHTS": "off",
        "GRAYWIRE_LOG": "off",
    }
    ranks, times = [], []
    with tempfile.NamedTemporaryFile("a") as log, open(log.name) as lines:
        try:
            for rank in range(2 * SERVERS):
                server, nic = divmod(rank, 2)
                place = {"RANK": str(rank), "LOCAL_RANK": str(nic), "GRAYWIRE_SERVER": str(server)}
                command = hosts[server].command(args.program, 200003, 20)
                ranks.append(subprocess.Popen(command, env=shared | place, stdout=log))
            for fault in range(args.faults):
                time.sleep(args.respite)
                link, before = fault * args.stride % len(ranks), lines.readlines()
                assert any(line.startswith("took") for line in before), "the job is not stepping"
                port = f"s{link // 2}n{link % 2}"
                # Whatever the command takes to start is counted too.
                onset = time.monotonic_ns()
                cut(port)
                time.sleep(args.dead)
                left = [int(it.split()[2]) for it in lines if it.startswith(f"left {link} ")]
                shell(f"ip link set {port} master rail{link % 2}")
                times.append((max(left) - onset) / 1e6 if len(left) >= len(ranks) else float("inf"))
        finally:
            for rank in ranks:
                rank.kill()
    print("every rank had left it after, in ms:", *(f"{it:.0f}" for it in times))
    print(f"median {statistics.median(times):.0f}, worst {max(times):.0f}")


if __name__ == "__main__":
    main()
