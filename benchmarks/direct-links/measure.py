#!/usr/bin/env python3
"""How soon direct mode leaves a lossy link, and what a NIC costs meanwhile, on real processes.

Each server is a network namespace, and this program's own namespace is the router, which drops
datagrams by nftables. It needs root or user namespaces, and no packet leaves them.

    cargo build --release -p graywire --example watch_links
    benchmarks/direct-links/measure.py --load idle
    benchmarks/direct-links/measure.py --load idle --jobs 4 --ranks 8
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import queue
import random
import secrets
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python" / "checks"))
from namespaces import Namespace, Place

# The elements of each all-reduce, and the milliseconds between them. A job that wakes rests
# until its link has gone bad, and then calls once.
LOADS = {
    "busy": (1 << 20, 0),
    "medium": (1 << 18, 0),
    "steps": (200_003, 50),
    "small-steps": (1 << 16, 20),
    "tiny": (1 << 10, 0),
    "slow-steps": (200_003, 400),
    "idle": (1, 3_600_000),
    "waking": (200_003, "-"),
    "waking-small": (1, "-"),
}
PORTS = iter(range(10_000, 30_000, 2))
PATIENCE_S = 5
REST_S = 0.5


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="target/release/examples/watch_links")
    parser.add_argument("--load", choices=LOADS, default="busy")
    parser.add_argument("--alone", action="store_true", help="only the sick link's rank wakes")
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--nics", type=int, default=3)
    parser.add_argument("--ranks", type=int, help="of each job on a server; one a NIC if not given")
    parser.add_argument("--jobs", type=int, default=1, help="all but the first are idle")
    parser.add_argument("--min-bytes", type=int, default=0, help="lose only packets of this size")
    parser.add_argument("--onsets", type=int, help="stop after so many")
    parser.add_argument("--pause", action="store_true", help="stop the link's owner at the onset")
    parser.add_argument("--loss", type=float, default=0.005)
    parser.add_argument("--burst", type=int, default=1, help="lose runs of so many, evenly spaced")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument(
        "--offload", action="store_true", help="let the router lose a whole GSO train as one"
    )
    parser.add_argument(
        "--congest", metavar="RATE", help="lose nothing, but overflow a queue of this rate"
    )
    parser.add_argument("--queue", type=int, default=64, help="how many packets that queue holds")
    parser.add_argument(
        "--tenant", type=float, metavar="MBIT", help="send so much into one such queue, in bursts"
    )
    parser.add_argument(
        "--everywhere", action="store_true", help="lose on all links, and only time the calls"
    )
    parser.add_argument("--one-core", action="store_true", help="give each server one core")
    parser.add_argument(
        "--hogs", type=int, default=0, help="processes that only spin; confine all with taskset"
    )
    args = parser.parse_args()
    args.ranks = args.ranks or args.nics
    return args


def shell(script: str) -> str:
    return subprocess.check_output(["sh", "-ec", script], text=True)


def wire_up(server: int, args: argparse.Namespace) -> Namespace:
    """Makes a server, which lasts as long as this program. Its last NIC is only for the store."""
    host, outer, inner = Namespace(contextlib.ExitStack()), [], []
    for nic in range(args.nics + 1):
        net, port, table = f"10.{server + 1}.{nic}", f"s{server}n{nic}", f"table {nic + 1}"
        Place(os.getpid()).connect(port, host, f"n{nic}")
        outer += [f"ip link set {port} up"]
        outer += [f"ip address add {net}.1/24 dev {port}"]
        if args.congest and nic < args.nics:
            add = f"tc qdisc add dev {port}"
            outer += [f"{add} root handle 1: tbf rate {args.congest} burst 16k limit 1"]
            outer += [f"{add} parent 1:1 pfifo limit {args.queue}"]
        inner += [f"ip link set n{nic} up" + ("" if args.offload else " gso_max_segs 1")]
        inner += [f"ip address add {net}.2/24 dev n{nic}", f"ip rule add from {net}.2 {table}"]
        inner += [f"ip route add default via {net}.1 {it}" for it in (table, f"metric {99 - nic}")]
    shell("\n".join(outer))
    host.shell("\n".join(inner))
    return host


def chance_of(args: argparse.Namespace) -> str:
    """The condition on which nftables drops a packet."""
    size = f"meta length >= {args.min_bytes}"
    if args.loss >= 1:
        return size
    if args.burst > 1:
        return f"{size} numgen inc mod {round(args.burst / args.loss)} lt {args.burst}"
    return f"{size} numgen random mod 100000 lt {round(args.loss * 100_000)}"


def be_tenant(address: str, mbit_s: float) -> None:
    sender, payload, due = socket.socket(type=socket.SOCK_DGRAM), bytes(1400), time.monotonic()
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
    while True:
        for _ in range(burst := random.randrange(1, 64)):
            sender.sendto(payload, (address, 9))
        due += burst * len(payload) * 8 / mbit_s / 1e6
        time.sleep(max(0, due - time.monotonic()))


def be_hog() -> None:
    while True:
        pass


class Jobs:
    def __init__(self, hosts: list[Namespace], args: argparse.Namespace):
        self.lines: queue.Queue[list[str]] = queue.Queue()
        self.leavers: dict[int, list[float]] = {}
        self.calls_ms: list[float] = []
        self.wakes, self.calls_alone = LOADS[args.load][1] == "-", args.alone
        self.ranks: list[subprocess.Popen] = []
        # The machines keep their verdicts here, so the next jobs owe no hold-down.
        self.folder = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        for job in range(args.jobs):
            self.start(hosts, args, "idle" if job else args.load)
        for _ in self.ranks:
            self.lines.get(timeout=20)

    def start(self, hosts: list[Namespace], args: argparse.Namespace, load: str) -> None:
        shared = os.environ | {
            "TMPDIR": self.folder.name,
            "MASTER_ADDR": f"10.1.{args.nics}.2",
            "MASTER_PORT": str(next(PORTS)),
            "WORLD_SIZE": str(len(hosts) * args.ranks),
            "GRAYWIRE_KEY": secrets.token_hex(16),
            "GRAYWIRE_LAUNCH": secrets.token_hex(8),
            "GRAYWIRE_INTERFACES": ",".join(f"n{nic}" for nic in range(args.nics)),
        }
        for rank in range(len(hosts) * args.ranks):
            server, local = divmod(rank, args.ranks)
            place = {"RANK": str(rank), "LOCAL_RANK": str(local), "GRAYWIRE_SERVER": str(server)}
            command = hosts[server].command(*args.program.split())
            if args.one_core:
                cores = sorted(os.sched_getaffinity(0))
                command = ["taskset", "-c", str(cores[server % len(cores)]), *command]
            command += map(str, LOADS[load])
            process = subprocess.Popen(
                command, env=shared | place, stdin=-1, stdout=-1, stderr=-3, text=True
            )
            self.ranks.append(process)
            threading.Thread(target=self.listen, args=[process], daemon=True).start()

    def listen(self, process: subprocess.Popen) -> None:
        for word, *rest in map(str.split, process.stdout):
            if word == "left":
                self.leavers.setdefault(int(rest[0]), []).append(int(rest[1]) / 1e9)
            elif word == "took":
                self.calls_ms.append(int(rest[0]) / 1e6)
            else:
                self.lines.put([word])

    def cpu_percent(self, span_s: float) -> float:
        """Of all the ranks together."""

        def used_ns() -> int:
            tasks = (Path(f"/proc/{rank.pid}/task").glob("*/schedstat") for rank in self.ranks)
            return sum(int(file.read_text().split()[0]) for files in tasks for file in files)

        before = used_ns()
        time.sleep(span_s)
        return (used_ns() - before) / 1e7 / span_s

    def call(self, link: int) -> None:
        for rank in [self.ranks[link]] if self.calls_alone else self.ranks:
            print(file=rank.stdin, flush=True)

    def time_to_leave_ms(
        self, link: int, port: str, way: str, chance: str, paused: list[subprocess.Popen]
    ) -> float:
        """Until the last rank has left the link, from just before the rule is added or the call."""
        nft = subprocess.Popen(["nft", "-f", "-"], stdin=-1, text=True)
        time.sleep(random.uniform(0.05, 0.12) + (REST_S if self.wakes else 0))
        onset, running = time.monotonic(), len(self.ranks) - len(paused)
        for rank in paused:
            rank.send_signal(signal.SIGSTOP)
        nft.communicate(f"add rule ip faults {way} {way[0]}ifname {port} {chance} drop\n")
        if self.wakes:
            onset = time.monotonic()
            self.call(link)
        while len(self.leavers.get(link, [])) < running:
            if time.monotonic() > onset + PATIENCE_S:
                return float("inf")
            time.sleep(0.01)
        return 1000 * (max(self.leavers[link][:running]) - onset)

    def end(self) -> None:
        for rank in self.ranks:
            rank.kill()
        for rank in self.ranks:
            rank.wait()
        self.folder.cleanup()


def main() -> None:
    args = arguments()
    if "INSIDE" not in os.environ:
        os.execvpe("unshare", ["unshare", "-rn", *sys.orig_argv], os.environ | {"INSIDE": "1"})
    shell("""ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward; nft add table ip faults
        nft add chain ip faults in '{ type filter hook prerouting priority 0; }'
        nft add chain ip faults out '{ type filter hook postrouting priority 0; }'""")
    hosts = [wire_up(server, args) for server in range(args.servers)]
    others = [(be_hog, ())] * args.hogs + [(be_tenant, ("10.1.0.2", args.tenant))] * bool(
        args.tenant
    )
    for target, given in others:
        multiprocessing.Process(target=target, args=given, daemon=True).start()
    only_watches = args.congest or args.everywhere
    times, needless, cpu, until = [], 0, None, time.monotonic() + args.seconds
    while time.monotonic() < until and len(times) < (args.onsets or sys.maxsize):
        job, struck = Jobs(hosts, args), set()
        try:
            # A job is known to be stepping once it has paused twice.
            time.sleep(1 if args.load == "slow-steps" else 0.2)
            if args.everywhere and args.loss:
                shell(f"nft add rule ip faults out meta l4proto udp {chance_of(args)} drop")
            cpu = cpu or job.cpu_percent(args.seconds if only_watches else 1.5)
            # One NIC a server is spared, for detours.
            for nic in range(0 if only_watches else 1 if args.pause else args.nics - 1):
                server, way = random.randrange(args.servers), ("in", "out")[len(times) % 2]
                struck.add(link := server * args.nics + nic)
                port, paused = f"s{server}n{nic}", [job.ranks[server * args.ranks]] * args.pause
                times.append(job.time_to_leave_ms(link, port, way, chance_of(args), paused))
            needless += len(set(job.leavers) - struck)
        finally:
            job.end()
        shell("nft flush table ip faults")
    cpu /= args.servers * args.nics
    print(f"{args.load}: a NIC takes {cpu:.2f}% of a core; {needless} healthy links were left")
    if args.congest:
        queues = json.loads(shell("tc -s -j qdisc"))
        print(sum(queue["drops"] for queue in queues if queue["kind"] == "pfifo"), "queue drops")
    elif args.everywhere:
        mean, median = statistics.mean(job.calls_ms), statistics.median(job.calls_ms)
        print(f"{len(job.calls_ms)} calls, mean {mean:.3f} ms, median {median:.3f}")
    else:
        late = sum(took > 200 for took in times)
        print(f"{len(times)} onsets, median {statistics.median(times):.0f} ms, {late} over 200:")
        print(*(f"{took:.0f}" for took in sorted(times)))


if __name__ == "__main__":
    main()
