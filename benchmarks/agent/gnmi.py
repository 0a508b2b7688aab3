#!/usr/bin/env python3
"""Measures `graywire agent --gnmi`. It needs root, nftables, ethtool, iperf3, openssl and pygnmi.

cargo build --release -p graywire-cli -p graywire --bins --example watch_links
benchmarks/agent/gnmi.py onsets                     how soon a job leaves a link with frame errors
benchmarks/agent/gnmi.py onsets --silent --lag 5ms  the same where only the counts differ
benchmarks/agent/gnmi.py congestion --seconds 3600  whether full queues cause verdicts
"""

import argparse
import json
import math
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path

from closed_switch import ClosedSwitch
from network import NICS, Way, need_root
from programs import Job, send_traffic, serve_traffic


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("what", choices=["onsets", "congestion"])
    parser.add_argument("--graywire", type=Path, default="target/release/graywire")
    parser.add_argument("--rank", default="target/release/examples/watch_links")
    parser.add_argument("--mbit", type=int, default=200, help="each link's rate")
    parser.add_argument("--loss", type=float, default=0.005)
    parser.add_argument("--silent", action="store_true", help="lost frames leave no errors")
    parser.add_argument("--lag", help="the watcher's --gnmi-lag")
    parser.add_argument("--gap-ms", type=int, default=20, help="between the job's calls")
    parser.add_argument("--other-mbit", type=int, default=80, help="other traffic on each link")
    parser.add_argument("--onsets", type=int, default=200)
    parser.add_argument("--patience", type=float, default=20, help="seconds for each onset")
    parser.add_argument("--seconds", type=float, default=60)
    return parser.parse_args()


def onsets(switch: ClosedSwitch, options: list[str], args: argparse.Namespace) -> bool:
    network, draws = switch.network, random.Random(1)
    for host in range(1, network.hosts + 1):
        switch.start_agent(host)
    job = Job(network, args.rank, switch.graywire, args.gap_ms, f"the run in {switch.folder}")
    job.wait_until_ready()
    if args.other_mbit:
        serve_traffic(network)
        tcp, udp = f"{args.other_mbit / 8}M", f"{args.other_mbit / 2}M"
        send_traffic(network, lambda host: host % network.hosts + 1, tcp, udp)
    directions = [True, False] if args.silent else [True]
    ways = [Way(host, nic, up) for up in directions for host, nic in network.links]
    times_s, needless, started = [], 0, time.monotonic()
    for number in range(args.onsets):
        # Each relapse would lengthen a link's hold, so the watcher starts afresh.
        restarted = time.monotonic()
        switch.start_agent("watcher", options)
        time.sleep((5 if args.silent else 2.2) + draws.random())
        way, began = ways[number % len(ways)], time.monotonic()
        link, left = (way.host - 1) * NICS + way.nic, {}
        switch.spoil(way, args.loss, corrupts=not args.silent)
        while len(left) < len(job.ranks) and time.monotonic() < began + args.patience:
            time.sleep(0.05)
            left = {rank: at for at, rank, it in job.leavings if it == link and at >= began}
        switch.spoil(way, 0, corrupts=False)
        needless += sum(at >= restarted for at, _, _ in job.leavings) - len(left)
        named = switch.said(
            "watcher", f"port=p{way.host}n{way.nic} neighbour=node{way.host}", began
        )
        is_done = named and len(left) == len(job.ranks)
        times_s.append(max(named[0], *left.values()) - began if is_done else math.inf)
        print(f"{way} {times_s[-1]:.2f} s", flush=True)
    [port] = json.loads(network.here[0].shell("ip -s -j link show p1n0"))
    rate = port["stats64"]["rx"]["packets"] / (time.monotonic() - started)
    late = sum(it > 3 for it in times_s)
    print(f"{len(times_s)} onsets: median {statistics.median(times_s):.2f} s,", end=" ")
    print(f"worst {max(times_s):.2f}, {late} over 3 s; ranks left healthy links {needless} times")
    print(f"a link carried {rate:.0f} frames a second, on average")
    return not late and not needless and job.is_running()


def congestion(switch: ClosedSwitch, options: list[str], args: argparse.Namespace) -> bool:
    """Host 3's agent watches the switch too, always with the default lag."""
    network = switch.network
    serve_traffic(network)
    for who, watch in [(1, None), (2, None), (3, []), ("watcher", options)]:
        switch.start_agent(who, watch)
    send_traffic(network, lambda host: 2 if host == 1 else 1, "0", f"{args.mbit * 0.45}M")
    time.sleep(args.seconds)
    queues = json.loads(network.here[0].shell("tc -s -j qdisc"))
    full = [it for it in queues if it["drops"]]
    for it in full:
        offered = it["drops"] + it["packets"]
        print(f"{it['dev']} dropped {it['drops'] / offered:.1%} of {offered} frames")
    print(*(line for _, _, line in switch.log if "leaf1" in line), sep="\n")
    lost = (it for it in switch.metrics().splitlines() if "port_lost_frames_total{" in it)
    verdicts = sum("verdict=sick" in line for _, _, line in switch.log)
    print(f"{verdicts} verdicts in {args.seconds:.0f} s;", end=" ")
    print(f"the watcher took {sum(int(it.split()[-1]) for it in lost)} frames for lost")
    print(f"the wire itself dropped {network.wire_drops()} frames")
    is_watching = len(switch.said("watcher", "linked to")) >= len(network.links)
    return bool(full) and is_watching and not verdicts


if __name__ == "__main__":
    given = arguments()
    need_root()
    with tempfile.TemporaryDirectory() as folder:
        run, hosts = {"onsets": (onsets, 2), "congestion": (congestion, 3)}[given.what]
        rack = ClosedSwitch(Path(folder), str(given.graywire.resolve()), hosts, f"{given.mbit}mbit")
        has_passed = run(rack, ["--gnmi-lag", given.lag] if given.lag else [], given)
        rack.close()
    sys.exit(not has_passed)
