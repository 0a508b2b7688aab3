#!/usr/bin/env python3
"""Measures `graywire agent`. It needs root, nftables, ethtool and iperf3, and the machine to itself.

    cargo build --release -p graywire-cli -p graywire --bins --example watch_links
    benchmarks/agent/measure.py onsets --load busy         how soon a job leaves a lossy link
    benchmarks/agent/measure.py congestion --seconds 3600  whether full queues cause verdicts
    benchmarks/agent/measure.py cost --mbit 0              processor time, memory and throughput

For separate machines, run `onsets` or `congestion` on each at once, with `--machines` and its own
`--machine`. Their underlay needs an MTU of 1550. The first is the switch, and prints the result.
"""

import argparse
import contextlib
import json
import random
import socket
import statistics
import struct
import sys
import tempfile
import threading
import time
import urllib.request

from network import NICS, Namespaces, Network, Tunnels, Way, loss_rule, need_root
from programs import Agents, Job, send_traffic, serve_traffic, stop

CLOCK_PORT, RESULTS_PORT = 8390, 8391
LIMIT_MS, STALL_S = 200, 0.03
# Each onset has a slot, and its loss lasts for a part of that.
SLOT_S, FAULT_S, RESTART_S = 1.0, 0.6, 3.0


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("what", choices=["onsets", "congestion", "cost"])
    parser.add_argument("--graywire", default="target/release/graywire")
    parser.add_argument("--rank", default="target/release/examples/watch_links")
    parser.add_argument(
        "--agent", default="", help="the agent's options, as in '--counting counters'"
    )
    parser.add_argument("--hosts", type=int, default=3)
    parser.add_argument("--machines", type=lambda text: text.split(","), help="A,B,C,...")
    parser.add_argument("--machine", type=int, default=0, help="this one's place in that list")
    parser.add_argument("--load", choices=["busy", "idle"], default="busy")
    parser.add_argument("--offloads", choices=["on", "off"], default="on")
    parser.add_argument("--mbit", type=int, default=200, help="each link's rate, or 0 for no limit")
    parser.add_argument("--loss", type=float, default=0.005)
    parser.add_argument("--onsets", type=int, default=100)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--verbose", action="store_true", help="show what the agents say")
    return parser.parse_args()


class Clock:
    """The switch's monotonic clock, as the quickest of many round trips shows it, and a start on it."""

    def __init__(self, machines: list[str] | None, own: int):
        # When the machines' own network was slow to answer, and for how long.
        self.stalls: list[tuple[float, float]] = []
        self.offset, self.start = 0.0, time.monotonic() + (10 if machines else 0)
        if not machines:
            return
        udp = socket.socket(type=socket.SOCK_DGRAM)
        if own == 0:
            udp.bind(("", CLOCK_PORT))
            threading.Thread(target=self.serve, args=[udp], daemon=True).start()
            return
        udp.settimeout(0.1)
        readings = []
        while len(readings) < 200:
            udp.sendto(struct.pack("d", time.monotonic()), (machines[0], CLOCK_PORT))
            try:
                asked, theirs, self.start = struct.unpack("ddd", udp.recv(24))
            except TimeoutError:
                continue
            trip = time.monotonic() - asked
            readings.append((trip, theirs - asked - trip / 2))
        trip, self.offset = min(readings)
        print(f"the quickest round trip to the switch took {1000 * trip:.2f} ms")
        threading.Thread(target=self.time_stalls, args=[udp, machines[0]], daemon=True).start()

    def time_stalls(self, udp: socket.socket, switch: str) -> None:
        udp.settimeout(1)
        while True:
            time.sleep(0.01)
            began = self.since_start()
            udp.sendto(bytes(8), (switch, CLOCK_PORT))
            with contextlib.suppress(TimeoutError):
                udp.recv(24)
            if (trip := self.since_start() - began) > STALL_S:
                self.stalls.append((began, trip))

    def serve(self, udp: socket.socket) -> None:
        while True:
            asked, sender = udp.recvfrom(8)
            udp.sendto(asked + struct.pack("dd", time.monotonic(), self.start), sender)

    def since_start(self, monotonic: float | None = None) -> float:
        return (monotonic or time.monotonic()) + self.offset - self.start

    def wait(self, until: float) -> None:
        time.sleep(max(0, until - self.since_start()))


class Run:
    def __init__(self, args: argparse.Namespace):
        self.args, self.verdicts = args, []
        self.key = tempfile.NamedTemporaryFile("w")  # noqa: SIM115
        print("these links carry nothing else", file=self.key, flush=True)
        self.network: Network
        if args.machines:
            self.network = Tunnels(args.machines, args.machine)
        else:
            self.network = Namespaces(args.hosts, wire=args.what != "cost")
        rate = f"{args.mbit}mbit" if args.mbit else None
        self.network.configure(args.offloads == "on", rate)
        self.clock = Clock(args.machines, args.machine)
        self.clock.wait(0)

    def start_agents(self) -> Agents:
        options = ["--metrics", "127.0.0.1:9465", *self.args.agent.split()]
        return Agents(self.network, self.args.graywire, self.key.name, options, self.note)

    def note(self, machine: int, line: str) -> None:
        if self.args.verbose:
            print(f"{self.clock.since_start():8.3f} {machine}: {line}")
        if "verdict=sick" in line and "evidence=neighbour" not in line:
            self.verdicts.append((self.clock.since_start(), machine, line))

    def gather(self, own: dict[str, list]) -> dict[str, list]:
        """Joins all machines' records on the switch. The others exit."""
        machines = self.args.machines
        if machines and self.args.machine:
            time.sleep(2)
            with socket.create_connection((machines[0], RESULTS_PORT)) as stream:
                stream.sendall(json.dumps(own).encode())
            sys.exit()
        if machines:
            with socket.create_server(("", RESULTS_PORT)) as server:
                server.settimeout(30)
                for _ in machines[1:]:
                    for name, rows in json.load(server.accept()[0].makefile()).items():
                        own[name] = own[name] + list(map(tuple, rows))
        return own

    def onsets(self) -> bool:
        args, network, clock = self.args, self.network, self.clock
        is_busy, hosts = args.load == "busy", network.hosts
        job = Job(
            network,
            args.rank,
            args.graywire,
            20 if is_busy else 3_600_000,
            f"the run that starts at {clock.start}",
        )
        job.wait_until_ready()
        if clock.since_start() > 5:
            raise SystemExit("The job started too late for the schedule.")
        if is_busy:
            serve_traffic(network)
            clock.wait(5)
            tcp, udp = f"{args.mbit * 0.15}M", f"{args.mbit * 0.2}M"
            send_traffic(network, lambda host: host % hosts + 1, tcp, udp)
        ways = [
            Way(h + 1, n, up) for up in (True, False) for n in range(NICS) for h in range(hosts)
        ]
        at, agents, onsets, draws = 6.0, None, [], random.Random(1)
        for number in range(args.onsets):
            # Each relapse would lengthen a link's hold, so the agents start afresh for each pass.
            if number % len(ways) == 0:
                clock.wait(at)
                if agents:
                    agents.stop()
                agents, at = self.start_agents(), at + RESTART_S
            way, onset = ways[number % len(ways)], at + draws.uniform(0.1, 0.3)
            if start := network.nft(way):
                clock.wait(onset)
                began = clock.since_start()
                start.communicate(loss_rule(way, args.loss))
                link = (way.host - 1) * NICS + way.nic
                onsets.append((began, link, 1000 * (clock.since_start() - began)))
                clock.wait(onset + FAULT_S)
                network.nft(way).communicate(loss_rule(way, 0))
            at += SLOT_S
        clock.wait(at + 1)
        left = [(clock.since_start(when), rank, link) for when, rank, link in job.leavings]
        own = {
            "onsets": onsets,
            "left": left,
            "verdicts": self.verdicts,
            "ok": [[job.is_running()]],
        }
        return report_onsets(self.gather(own | {"stalls": clock.stalls}), len(network.links))

    def congestion(self) -> bool:
        args, network = self.args, self.network
        serve_traffic(network)
        agents = self.start_agents()
        self.clock.wait(3)
        # All send to host 1, which sends to host 2.
        send_traffic(network, lambda host: 2 if host == 1 else 1, "0", f"{args.mbit * 0.45}M")
        self.clock.wait(3 + args.seconds)
        rows = []
        for number, machine in network.here.items():
            fetch = f"{sys.executable} {__file__} metrics"
            queues = [
                it for it in json.loads(machine.shell("tc -s -j qdisc")) if it["kind"] == "tbf"
            ]
            rows.append((number, machine.shell(fetch), queues, agents.processor_s(number)))
        everyone = self.gather(
            {"rows": rows, "verdicts": self.verdicts, "stalls": self.clock.stalls}
        )
        for number, metrics, queues, processor_s in sorted(everyone["rows"]):
            print(f"machine {number}: {describe(metrics)}")
            worst = max(it["drops"] / (it["drops"] + it["packets"]) for it in queues)
            share = processor_s / args.seconds / len(queues)
            print(
                f"  its fullest queue dropped {worst:.1%}; the agent took {share:.2%} of a core a port"
            )
        print(f"{len(everyone['verdicts'])} verdicts in {args.seconds:.0f} s")
        print(*everyone["verdicts"][:8], sep="\n")
        for began, trip in sorted(everyone["stalls"], key=lambda it: -it[1])[:8]:
            print(f"the underlay did not answer for {1000 * trip:.0f} ms at {began:.1f} s")
        if isinstance(network, Namespaces):
            print(f"the wire itself dropped {network.wire_drops()} frames")
        has_drops = any(it["drops"] for row in everyone["rows"] for it in row[2])
        if not has_drops:
            print("No queue overflowed, so this was no test of congestion. It takes three hosts.")
        return has_drops and not everyone["verdicts"]

    def cost(self) -> bool:
        """One TCP connection through the bridge, over plain veth, with and without agents by turns."""
        hosts, ports = self.network.here, len(self.network.links)
        servers = serve_traffic(self.network)

        def gbit_s() -> float:
            result = json.loads(hosts[1].shell("iperf3 -J -c 10.9.0.2 -p 5200 -t 3 -A 0,1"))
            return result["end"]["sum_received"]["bits_per_second"] / 1e9

        bare, watched, idle, busy = [], [], [], []
        for _ in range(max(1, int(self.args.seconds / 11))):
            bare.append(gbit_s())
            agents = self.start_agents()
            time.sleep(2)
            before = agents.processor_s(0), agents.processor_s(1)
            time.sleep(3)
            idle.append([(agents.processor_s(0) - before[0]) / 3 / ports])
            idle[-1].append((agents.processor_s(1) - before[1]) / 3 / NICS)
            before = agents.processor_s(1)
            watched.append(gbit_s())
            busy.append((agents.processor_s(1) - before) / 3 / NICS)
            memory = agents.memory(0)
            agents.stop()
        stop(servers)
        median = statistics.median
        switch, host = map(median, zip(*idle, strict=True))
        print(
            f"a port takes, of a core: {switch:.2%} on the switch and {host:.2%} on a host, when idle;"
        )
        print(
            f"  {median(busy):.2%} on a host with one of its two links busy. The switch's agent: {memory}"
        )
        for name, rates in (("without", bare), ("with", watched)):
            print(
                f"{name} agents: {median(rates):.2f} Gbit/s ({min(rates):.2f} to {max(rates):.2f})"
            )
        print(
            f"ratio {median(watched) / median(bare):.3f}; {len(self.verdicts)} verdicts",
            *self.verdicts,
        )
        return not self.verdicts


def describe(metrics: str) -> str:
    def total(name: str, label: str = "") -> int:
        lines = (it for it in metrics.splitlines() if it.startswith(f"graywire_agent_{name}{{"))
        return sum(round(float(it.split()[-1])) for it in lines if label in it)

    counts = [
        f"{count} lost {total('lost_frames_total', count)} of {total('frames_total', count)}"
        f" ({total('late_frames_total', count)} late)"
        for count in ("probes", "colours", "counters")
    ]
    rounds = f"{total('excused_rounds_total')} of {total('rounds_total')} rounds excused"
    return ", ".join([*counts, rounds, f"{total('counters_disagree')} ports ignore counters"])


def report_onsets(records: dict[str, list], ranks: int) -> bool:
    """An onset's time runs from just before its rule is added until the last rank has left the link."""
    times, firsts, explained = [], [], 0
    nft_ms = [it[2] for it in records["onsets"]]
    for onset, link, _ in sorted(records["onsets"]):
        left = [it for it in records["left"] if it[2] == link and onset <= it[0] < onset + SLOT_S]
        first = {rank: when for when, rank, _ in sorted(left, reverse=True)}
        times.append(1000 * (max(first.values()) - onset) if len(first) == ranks else float("inf"))
        firsts.append(1000 * (first.get(link, float("inf")) - onset))
        explained += len(first)
        if times[-1] > LIMIT_MS:
            end = onset + min(SLOT_S, times[-1] / 1000)
            stalls = [trip for began, trip in records["stalls"] if onset - trip < began < end]
            print(f"{times[-1]:.0f} ms at {onset:.1f} s; its own rank {firsts[-1]:.0f};", end=" ")
            print(f"the underlay's longest stall meanwhile {1000 * max(stalls, default=0):.0f}")
            print(*(it for it in records["verdicts"] if abs(it[0] - onset) < 3), sep="\n")
    late, needless = sum(it > LIMIT_MS for it in times), len(records["left"]) - explained
    grounds = [line.split("evidence=")[1].split()[0] for _, _, line in records["verdicts"]]
    rates = [int(line.split("loss_ppm=")[1].split()[0]) for _, _, line in records["verdicts"]]
    print(
        f"{len(times)} onsets: median {statistics.median(times):.0f} ms, worst {max(times):.0f},",
        end=" ",
    )
    print(f"{late} over {LIMIT_MS}; ranks left healthy links {needless} times")
    print(
        "verdicts by",
        ", ".join(f"{it}: {grounds.count(it)}" for it in sorted(set(grounds))),
        end="; ",
    )
    print(f"their median loss: {statistics.median(rates or [0]) / 1e4:.2f}%")
    print(*(f"{it:.0f}" for it in times))
    print(f"until the link's own rank left: median {statistics.median(firsts):.0f} ms,", end=" ")
    print(
        f"worst {max(firsts):.0f}; nft took a median of {statistics.median(nft_ms):.0f} ms of that"
    )
    longest = max((trip for _, trip in records["stalls"]), default=0)
    print(
        f"the underlay stalled {len(records['stalls'])} times, for at most {1000 * longest:.0f} ms"
    )
    if not all(map(all, records["ok"])):
        print("a rank has exited")
    return not late and not needless and all(map(all, records["ok"]))


if __name__ == "__main__":
    if sys.argv[1:] == ["metrics"]:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        print(direct.open("http://127.0.0.1:9465/metrics").read().decode())
    else:
        given = arguments()
        need_root()
        sys.exit(not getattr(Run(given), given.what)())
