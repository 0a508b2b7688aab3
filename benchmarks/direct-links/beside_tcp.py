#!/usr/bin/env python3
"""How direct mode shares a slow link with one CUBIC flow, and what processor time it uses there.

Each server is a network namespace on one bridge, and every link is held to a rate: by the switch's
port toward the host, by the host's own queue, or by both. The flow runs from the first server to the
second. Every result is checked. It needs root and iperf3, and no packet leaves the namespaces.

    cargo build --release
    benchmarks/direct-links/beside_tcp.py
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


def start(network: namespaces.Network, command: list, **options) -> subprocess.Popen:
    process = network.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, **options))
    network.callback(process.kill)
    return process


def shape(network: namespaces.Network, args: argparse.Namespace, where: str, queue: str) -> list:
    """Caps the links, and returns the places where it did."""
    places = []
    for index, host in enumerate(network.hosts):
        places += [(host, "nic0")] * (where != "switch")
        places += [(network.switch, f"h{index}-nic0")] * (where != "host")
    burst = "72k" if args.offload else "16k"
    for namespace, name in places:
        shaper = f"qdisc add dev {name} root tbf rate {args.mbit}mbit burst {burst} limit {queue}"
        namespace.run("tc", *shaper.split())
    return places


def keep_order(network: namespaces.Network) -> None:
    """Has one core take each host's packets.

    A veth leaves a packet with the core that drained the queue before it. So busy cores reorder a
    flow, which no switch does, and TCP takes that for loss.
    """
    cores = sorted(os.sched_getaffinity(0))
    for index, host in enumerate(network.hosts):
        words, bit = divmod(cores[index % len(cores)], 32)
        mask = f"{1 << bit:x}" + ",00000000" * words
        steer = (
            f"mount -t sysfs sysfs /sys && echo {mask} >/sys/class/net/nic0/queues/rx-0/rps_cpus"
        )
        host.run("unshare", "--mount", "sh", "-c", steer)


def totals(places: list, ranks: list[subprocess.Popen], host: namespaces.Namespace) -> list[float]:
    """Packets passed and dropped by the queues, the ranks' processor seconds, and bytes to `host`."""
    shown = (ns.run("tc", "-s", "-j", "qdisc", "show", "dev", name) for ns, name in places)
    queues = [json.loads(text)[0] for text in shown]
    stats = [Path(f"/proc/{rank.pid}/stat").read_text().split() for rank in ranks]
    link = json.loads(host.run("ip", "-s", "-j", "link", "show", "nic0"))[0]
    return [
        sum(queue["packets"] for queue in queues),
        sum(queue["drops"] for queue in queues),
        sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK"),
        link["stats64"]["rx"]["bytes"],
        time.monotonic(),
    ]


def measure(args: argparse.Namespace, where: str, queue: str, has_flow: bool) -> str:
    with namespaces.Network(args.servers, 1, offload=args.offload) as network:
        places, size = shape(network, args, where, queue), args.servers * args.ranks
        if args.in_order:
            keep_order(network)
        if args.loss:
            network.lose(1, 0, args.loss)
        shared = os.environ | {
            "MASTER_ADDR": network.master,
            "MASTER_PORT": "29500",
            "WORLD_SIZE": str(size),
            "GRAYWIRE_KEY": secrets.token_hex(16),
            "GRAYWIRE_LAUNCH": secrets.token_hex(8),
            "GRAYWIRE_INTERFACES": "nic0",
            "GRAYWIRE_DETECTION": args.detection,
            "GRAYWIRE_LOG": "off",
        }
        perf = f"perf all-reduce -b {args.size} -e {args.size} -n 100000 --sum ordered".split()
        ranks = []
        for rank in range(size):
            env = shared | {"RANK": str(rank), "LOCAL_RANK": str(rank % args.ranks)}
            host = network.hosts[rank // args.ranks]
            ranks.append(start(network, host.command(args.program, *perf), env=env))
        sender, receiver = network.hosts[:2]
        start(network, receiver.command("iperf3", "--server"))
        time.sleep(2)
        before, flow_mbit, flow_packets, flow_lost = totals(places, ranks, receiver), 0.0, 0.0, 0
        if has_flow:
            client = f"iperf3 --client 10.1.0.2 --congestion cubic --json --time {args.seconds}"
            flow = json.loads(sender.run(*client.split()))
            flow_mbit = flow["end"]["sum_received"]["bits_per_second"] / 1e6
            flow_packets = flow["end"]["sum_received"]["bytes"] / 1448
            flow_lost = flow["end"]["sum_sent"]["retransmits"]
        else:
            time.sleep(args.seconds)
        after = totals(places, ranks, receiver)
        assert all(rank.poll() is None for rank in ranks), "a call failed, or a sum was wrong"
    passed, dropped, busy, received, seconds = (b - a for a, b in zip(before, after, strict=True))
    # TCP's headers take 66 bytes of every 1,514.
    job_mbit = received * 8e-6 / seconds - flow_mbit * 1514 / 1448
    hops = 2 if where == "both" else 1
    lost = max(dropped - flow_lost, 0)
    return (
        f"{where:7}{queue:>6}{flow_mbit:9.0f}{job_mbit:9.0f}"
        f"{100 * lost / (passed / hops - flow_packets + lost):10.2f}{100 * busy / seconds / size:11.0f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="target/release/graywire")
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--ranks", type=int, default=1, help="in each server")
    parser.add_argument("--mbit", type=int, default=200)
    parser.add_argument("--size", default="8M")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--loss", type=float, default=0, help="on the second server's link")
    parser.add_argument("--detection", default="host")
    parser.add_argument("--where", nargs="+", default=["switch", "host", "both"])
    parser.add_argument("--queues", nargs="+", default=["64k", "256k", "1500k"])
    parser.add_argument("--alone", action="store_true", help="with no TCP flow")
    parser.add_argument("--offload", action="store_true", help="links that carry bursts whole")
    parser.add_argument("--in-order", action="store_true", help="links that reorder nothing")
    args = parser.parse_args()
    print("capped  queue  TCP Mb/s  job Mb/s job lost %  % of a core")
    for where in args.where:
        for queue in args.queues:
            print(measure(args, where, queue, not args.alone), flush=True)


if __name__ == "__main__":
    main()
