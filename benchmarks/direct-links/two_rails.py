#!/usr/bin/env python3
"""Whether a job goes on when two servers' only common rail is serving a hold, on real processes.

Each server is a network namespace with two NICs, and each rail is a bridge with a subnet of its
own. Server 1's first NIC fails until its hold is longer than a call's deadline, and comes back.
Then another NIC dies for good. It needs root or user namespaces, and no packet leaves them.

    cargo build --release -p graywire --example watch_links
    benchmarks/direct-links/two_rails.py
"""

import argparse
import contextlib
import os
import secrets
import subprocess
import sys
import time

from measure import Namespace, Place, shell

DEADLINE_S = 5
# How long the link is left alone after each fault. The holds that follow are 1, 4 and 12 s.
RESPITES_S = (3, 7, 0.3)


def wire_up(server: int, routed: bool) -> Namespace:
    """Makes a server, whose last NIC is only for the store."""
    host = Namespace(contextlib.ExitStack())
    for nic in range(3):
        port, address = f"s{server}n{nic}", f"10.0.{nic}.{server + 1}"
        Place(os.getpid()).connect(port, host, f"n{nic}")
        shell(f"ip link set {port} master rail{nic} up")
        lines = [f"ip link set n{nic} up", f"ip address add {address}/24 dev n{nic}"]
        # Without these, a server itself would pass frames from one rail to the other.
        lines += [f"ip rule add from {address} table {nic + 1}"]
        lines += [f"ip route add 10.0.{nic}.0/24 dev n{nic} table {nic + 1}"]
        lines += [f"ip route add default via 10.0.{nic}.254 table {nic + 1}"]
        host.shell("\n".join(lines))
    shell(f"echo {int(routed)} >/proc/sys/net/ipv4/ip_forward")
    return host


def cut(port: str) -> None:
    """Drops every frame of a link, and leaves its carrier up."""
    shell(f"ip link set {port} nomaster")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="target/release/examples/watch_links")
    parser.add_argument("--servers", type=int, default=8)
    parser.add_argument("--dies", default="s2n1", help="the NIC that dies for good")
    parser.add_argument("--routed", action="store_true", help="join the rails by a router")
    args = parser.parse_args()
    if "INSIDE" not in os.environ:
        os.execvpe("unshare", ["unshare", "-rn", *sys.orig_argv], os.environ | {"INSIDE": "1"})
    for nic in range(3):
        shell(
            f"ip link add rail{nic} up type bridge; ip address add 10.0.{nic}.254/24 dev rail{nic}"
        )
    hosts = [wire_up(server, args.routed) for server in range(args.servers)]
    shared = os.environ | {
        "MASTER_ADDR": "10.0.2.1",
        "MASTER_PORT": "29500",
        "WORLD_SIZE": str(2 * args.servers),
        "GRAYWIRE_KEY": secrets.token_hex(16),
        "GRAYWIRE_LAUNCH": secrets.token_hex(8),
        "GRAYWIRE_INTERFACES": "n0,n1",
        "GRAYWIRE_DEADLINE": str(DEADLINE_S),
        "GRAYWIRE_FLIGHTS": "off",
    }
    ranks = []
    try:
        for rank in range(2 * args.servers):
            server, nic = divmod(rank, 2)
            place = {"RANK": str(rank), "LOCAL_RANK": str(nic), "GRAYWIRE_SERVER": str(server)}
            command = hosts[server].command(args.program, 200003, 50)
            ranks.append(subprocess.Popen(command, env=shared | place, stdout=-1, text=True))
        for rank in ranks:
            while rank.stdout.readline().startswith("left"):
                pass
        for respite_s in RESPITES_S:
            cut("s1n0")
            time.sleep(1)
            shell("ip link set s1n0 master rail0")
            time.sleep(respite_s)
        cut(args.dies)
        time.sleep(DEADLINE_S + 3)
        failed = sum(rank.poll() is not None for rank in ranks)
    finally:
        for rank in ranks:
            rank.kill()
    print(f"a call failed on {failed} ranks" if failed else "every call finished")
    return int(failed > 0)


if __name__ == "__main__":
    sys.exit(main())
