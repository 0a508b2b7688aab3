#!/usr/bin/env python3
"""What the hosts' detector costs on separate machines, and how soon it leaves a lossy link.

Run it as root on every machine, with the same arguments but for --index. Each gets two VXLAN devices
as its NICs, which are removed at the end. Datagrams are dropped by nftables, one wire frame at a time.

    machines.py --machines a,b,c,d --index 0 cost:small-steps:0.001:8 onsets:tiny:0.005:4

`cost:LOAD:LOSS:RUNS` loses that share on every link, and alternates runs with detection off and on.
`onsets:LOAD:LOSS:JOBS` strikes each machine once in each job, and times the last rank to leave the link.
`tcp:LOAD:MBIT:QUEUE_KB` caps every link, and runs a CUBIC flow beside the job. Give it `--nics 1`.
"""

import argparse
import contextlib
import json
import os
import random
import re
import socket
import statistics
import subprocess
import threading
import time
from multiprocessing.connection import Client, Listener
from pathlib import Path

from measure import LOADS, shell

VXLAN_PORT = 4789
PATIENCE_S = 1.5


class Machines:
    """Barriers and a common clock, by way of the first machine."""

    def __init__(self, args: argparse.Namespace):
        self.index, self.count, self.offset_s = args.index, len(args.machines), 0.0
        self.addresses = [socket.gethostbyname(name) for name in args.machines]
        first, key = (self.addresses[0], args.port), args.key.encode()
        self.peers = []
        if self.index == 0:
            with Listener(first, backlog=self.count, authkey=key) as listener:
                self.peers = [listener.accept() for _ in range(self.count - 1)]
        while not self.peers:
            with contextlib.suppress(ConnectionRefusedError):
                self.peers = [Client(first, authkey=key)]
            time.sleep(0.1)
        self.set_clock()

    def set_clock(self) -> None:
        samples = []
        for peer in self.peers:
            for _ in range(12):
                if self.index == 0:
                    peer.recv()
                    peer.send(time.monotonic())
                else:
                    asked = time.monotonic()
                    peer.send(None)
                    theirs, answered = peer.recv(), time.monotonic()
                    samples.append((answered - asked, theirs - (asked + answered) / 2))
        self.offset_s = min(samples, default=(0, 0))[1]

    def now(self) -> float:
        return time.monotonic() + self.offset_s

    def gather(self, value: object) -> list:
        """Everybody's values, the first machine's first."""
        if self.index > 0:
            self.peers[0].send(value)
            return self.peers[0].recv()
        values = [value] + [peer.recv() for peer in self.peers]
        for peer in self.peers:
            peer.send(values)
        return values


def wire_up(machines: Machines, args: argparse.Namespace) -> None:
    own, lines = machines.addresses[args.index], []
    for nic in 0, 1:
        lines += [
            f"ip link add gray{nic} type vxlan id {10 + nic} dstport {VXLAN_PORT + nic} local {own}",
            f"ip link set gray{nic} up mtu {args.mtu}" + " gso_max_segs 1" * (not args.offload),
            f"ip address add 192.168.{200 + nic}.{args.index + 1}/24 dev gray{nic}",
        ]
        add = f"bridge fdb append 00:00:00:00:00:00 dev gray{nic} dst"
        lines += [f"{add} {other}" for other in machines.addresses if other != own]
    lines += ["nft add table ip gray"]
    for chain, hook in ("in", "prerouting"), ("out", "postrouting"):
        lines += [f"nft add chain ip gray {chain} '{{ type filter hook {hook} priority 0; }}'"]
    shell("\n".join(lines))


def rule(way: str, nic: int, loss: float) -> str:
    """`firewall` drops before the NIC, so that the sender's system call fails."""
    where = {
        "in": f"in udp dport {VXLAN_PORT + nic}",
        "out": f"out udp dport {VXLAN_PORT + nic}",
        "firewall": f"out oifname gray{nic}",
    }[way]
    return f"add rule ip gray {where} numgen random mod 100000 le {round(loss * 1e5) - 1} drop\n"


class Job:
    def __init__(self, machines: Machines, args: argparse.Namespace, load: str, setting: str):
        """`setting` is the detection, and perhaps `@` and another program."""
        detection, _, program = setting.partition("@")
        self.machines, self.calls_ms, self.left = machines, [], []
        self.ready = threading.Semaphore(0)
        port, key = machines.gather((random.randrange(10_000, 16_000), os.urandom(16).hex()))[0]
        shared = os.environ | {
            "MASTER_ADDR": machines.addresses[0],
            "MASTER_PORT": str(port),
            "WORLD_SIZE": str(args.ranks * machines.count),
            "GRAYWIRE_KEY": key,
            "GRAYWIRE_LAUNCH": str(port),
            "GRAYWIRE_INTERFACES": ",".join(f"gray{nic}" for nic in range(args.nics)),
            "GRAYWIRE_SERVER": str(args.index),
            "GRAYWIRE_DETECTION": detection,
        }
        command, self.ranks = [program or args.program, *map(str, LOADS[load])], []
        for local in range(args.ranks):
            env = shared | {"RANK": str(args.ranks * args.index + local), "LOCAL_RANK": str(local)}
            self.ranks.append(subprocess.Popen(command, env=env, stdout=-1, text=True))
            threading.Thread(target=self.listen, args=[self.ranks[-1]], daemon=True).start()
        is_ready = all(self.ready.acquire(timeout=20) for _ in self.ranks)
        if not all(machines.gather(is_ready)):
            self.end()
            raise RuntimeError("the job did not start")
        time.sleep(0.5)

    def listen(self, process: subprocess.Popen) -> None:
        for word, *rest in map(str.split, process.stdout):
            if word == "left":
                self.left.append((int(rest[0]), int(rest[1]) / 1e9 + self.machines.offset_s))
            elif word == "took":
                self.calls_ms.append(int(rest[0]) / 1e6)
            else:
                self.ready.release()

    def end(self) -> list[tuple[int, float]]:
        """Returns each link that any rank left, and when."""
        states = self.machines.gather(([rank.poll() for rank in self.ranks], self.left))
        for rank in self.ranks:
            rank.kill()
            rank.wait()
        shell("nft flush table ip gray")
        if any(code is not None for codes, _ in states for code in codes):
            print("a rank had failed", flush=True)
        return [it for _, left in states for it in left]


def frames_sent() -> int:
    counters = Path("/sys/class/net").glob("gray?/statistics/tx_packets")
    return sum(int(file.read_text()) for file in counters)


def cost(machines: Machines, args: argparse.Namespace, load: str, loss: float, runs: int) -> str:
    results: dict[str, list] = {setting: [] for setting in args.settings}
    for setting in args.settings * runs:
        job = Job(machines, args, load, setting)
        for nic in range(2 * bool(loss)):
            shell("nft " + rule("in", nic, loss))
        skipped, sent = len(job.calls_ms), frames_sent()
        time.sleep(args.seconds)
        calls, rate = job.calls_ms[skipped:] or [0], (frames_sent() - sent) / args.seconds
        links = len({link for link, _ in job.end()})
        results[setting].append((statistics.median(calls), statistics.mean(calls), rate, links))
    lines = []
    for setting, rows in results.items():
        median, mean, rate, _ = map(statistics.median, zip(*rows, strict=True))
        lines += [
            f"  {setting}: median {median:.2f} ms, mean {mean:.2f}, {rate:.0f} frames/s sent,"
            f" {sum(row[3] for row in rows)} links left; means {[round(row[1], 1) for row in rows]}"
        ]
    return "\n".join(lines)


def onsets(machines: Machines, args: argparse.Namespace, load: str, loss: float, jobs: int) -> str:
    times: dict[str, list[float]] = {way: [] for way in args.ways}
    needless = 0
    for number in range(jobs):
        machines.set_clock()
        job, nic = Job(machines, args, load, args.settings[-1]), (args.index + number) % 2
        link, way = 2 * args.index + nic, args.ways[(args.index // 2 + number) % len(args.ways)]
        began = machines.gather(machines.now())[0]
        nft = subprocess.Popen(["nft", "-f", "-"], stdin=-1, text=True)
        time.sleep(began + args.slot * args.index + random.uniform(0.1, 0.2) - machines.now())
        nft.communicate(rule(way, nic, loss))
        onset = machines.now()
        while link not in dict(job.left) and machines.now() < onset + PATIENCE_S:
            time.sleep(0.02)
        shell("nft flush table ip gray")
        time.sleep(max(0, began + args.slot * machines.count - machines.now()))
        struck, left = machines.gather((link, way, onset)), job.end()
        needless += len({link for link, _ in left} - {it[0] for it in struck})
        for link, way, onset in struck:
            took = sorted(1000 * (at - onset) for it, at in left if it == link)
            everyone = args.ranks * machines.count
            needless += bool(took) and took[0] < 0
            times[way].append(took[everyone - 1] if len(took) >= everyone else float("inf"))
    lines = [
        f"  {way}: {sum(0 < it <= 200 for it in took)} of {len(took)} within 200 ms: "
        + " ".join(f"{it:.0f}" for it in sorted(took))
        for way, took in times.items()
    ]
    return "\n".join([*lines, f"  {needless} healthy links were left"])


def tcp(machines: Machines, args: argparse.Namespace, load: str, mbit: float, queue_kb: int) -> str:
    """The queue is on the receiving side of the first NIC, where a switch's port would be."""
    shell(f"""ip link add grayq up type ifb; tc qdisc add dev gray0 ingress
        tc qdisc add dev grayq root tbf rate {mbit}mbit burst 16k limit {queue_kb}k
        tc filter add dev gray0 ingress u32 match u32 0 0 action mirred egress redirect dev grayq""")
    job, flow_mbit = Job(machines, args, load, args.settings[-1]), 0.0
    server = subprocess.Popen(["iperf3", "--server"], stdout=subprocess.DEVNULL)
    machines.gather(time.sleep(1))
    skipped = len(job.calls_ms)
    if args.index == 0:
        client = f"iperf3 -c 192.168.200.2 --congestion cubic --json --time {args.seconds:.0f}"
        flow_mbit = json.loads(shell(client))["end"]["sum_received"]["bits_per_second"] / 1e6
    call_ms = statistics.mean(job.calls_ms[skipped:] or [0])
    metrics = shell(f"{args.graywire} metrics") if args.index == 0 else ""
    sent, resent = (
        sum(map(int, re.findall(rf"_{it}_frames_total{{.*}} (\d+)", metrics)))
        for it in ("sent", "resent")
    )
    job.end()
    server.kill()
    shell("tc qdisc delete dev gray0 ingress; ip link delete grayq")
    return (
        f"  CUBIC got {flow_mbit:.0f} Mbit/s; {resent / max(sent, 1):.2%} of {sent} frames resent;"
        f" a call took {call_ms:.0f} ms"
    )


def main() -> None:
    def listed(text: str) -> list[str]:
        return text.split(",")

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phases", nargs="+")
    parser.add_argument("--machines", type=listed, required=True)
    parser.add_argument("--index", type=int, required=True)
    parser.add_argument("--key", required=True, help="a secret that the machines share")
    parser.add_argument("--port", type=int, default=9900)
    parser.add_argument("--program", default="target/release/examples/watch_links")
    parser.add_argument("--graywire", default="target/release/graywire")
    parser.add_argument("--settings", type=listed, default=["off", "host"])
    parser.add_argument("--ways", type=listed, default=["in", "out"], help="or firewall")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--offload", action="store_true", help="lose a whole GSO train as one")
    parser.add_argument("--ranks", type=int, default=2, help="on each machine")
    parser.add_argument("--nics", type=int, default=2, choices=[1, 2])
    parser.add_argument("--seconds", type=float, default=4, help="of each run")
    parser.add_argument("--slot", type=float, default=2, help="seconds between onsets")
    args = parser.parse_args()
    machines = Machines(args)
    try:
        wire_up(machines, args)
        for phase in args.phases:
            kind, load, loss, count = phase.split(":")
            measure = {"cost": cost, "onsets": onsets, "tcp": tcp}[kind]
            report = measure(machines, args, load, float(loss), int(count))
            if args.index == 0:
                print(f"{phase} at MTU {args.mtu}\n{report}", flush=True)
    finally:
        shell("ip link delete gray0; ip link delete gray1; nft delete table ip gray")


if __name__ == "__main__":
    main()
