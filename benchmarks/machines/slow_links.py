#!/usr/bin/env python3
"""A likeness of separate machines on one: servers whose NICs all share a limited link. It needs root.

    slow_links.py --rates 7*60,20 --stolen 7*5,40 target/release/examples/whole_steps

Each server is a network namespace, which no packet leaves, and has a process for its tunnel. Each
program is a build of `whole_steps`, perhaps with variables: `PROGRAM:GRAYWIRE_DETECTION=off`. They
run in turn, and each gets one line.
"""

import argparse
import contextlib
import fcntl
import heapq
import json
import os
import random
import resource
import secrets
import select
import signal
import struct
import subprocess
import sys
import tempfile
import time
from collections import Counter, deque
from pathlib import Path
from typing import Any

from job import Process, repeated
from network import IP, mac, run

TUNSETIFF, IFF_TAP, IFF_NO_PI = 0x400454CA, 0x2, 0x1000
#: The mean length of a stall.
STALL_S = 0.01


def numbers(text: str) -> list[int]:
    return [int(it) for it in repeated(text.split(","))]


def inside(server: int) -> list[str]:
    return ["ip", "netns", "exec", f"s{server}"]


def open_tap(name: str) -> int:
    tap = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TAP | IFF_NO_PI))
    return tap


def tunnel(taps: list[int], delay_s: float) -> None:
    """Passes packets between two devices, each so much later."""
    queue: deque[tuple[float, int, bytes]] = deque()
    while True:
        wait_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        for tap in select.select(taps, [], [], wait_s)[0]:
            due = time.monotonic() + delay_s
            with contextlib.suppress(BlockingIOError):
                for _ in range(64):
                    queue.append((due, sum(taps) - tap, os.read(tap, 1 << 14)))
        while queue and queue[0][0] <= time.monotonic():
            with contextlib.suppress(OSError):
                os.write(*queue.popleft()[1:])


def add_server(args: argparse.Namespace, server: int) -> int:
    """Returns the process of its tunnel."""
    taps = [open_tap(f"s{server}"), open_tap("eth0")]
    lines = [f"netns add s{server}", f"link set s{server} mtu 9000 master switch up"]
    run(IP, [*lines, f"link set eth0 mtu 9000 netns s{server}"])
    lines = ["link set lo up", "link set eth0 up", f"address add 10.8.0.{server + 1}/24 dev eth0"]
    for nic in range(args.nics):
        lines += [f"link add n{nic} link eth0 address {mac(server, nic)} up type macvlan"]
        lines += [f"address add 172.20.{nic}.{server + 1}/24 dev n{nic}"]
        lines += [
            f"neigh replace 172.20.{nic}.{it + 1} lladdr {mac(it, nic)} dev n{nic}"
            for it in range(len(args.rates))
        ]
    run([*inside(server), *IP], lines)
    limit = f"root tbf rate {args.rates[server]}mbps burst 128kb limit {args.queue}"
    run(["tc", "-batch", "-"], [f"qdisc add dev s{server} {limit}"])
    run([*inside(server), "tc", "-batch", "-"], [f"qdisc add dev eth0 {limit}"])
    if (process := os.fork()) == 0:
        tunnel(taps, args.round_trip / 4e3)
    return process


def steal(servers: list[list[Process]], tunnels: list[int], args: argparse.Namespace) -> None:
    """Stops whole servers at random, as a busy host does, until the job has ended."""
    draw, give_up = random.Random(1), time.monotonic() + args.limit
    changes = [(0.0, index, False) for index, percent in enumerate(args.stolen) if percent]
    changes.append((give_up, 0, False))

    def set_stopped(index: int, is_stopped: bool) -> None:
        for process in [tunnels[index], *(it.popen.pid for it in servers[index])]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process, signal.SIGSTOP if is_stopped else signal.SIGCONT)

    while (now := time.monotonic()) < give_up and servers[0][0].popen.poll() is None:
        if changes[0][0] > now:
            time.sleep(min(0.1, changes[0][0] - now))
            continue
        _, index, stops = changes[0]
        set_stopped(index, stops)
        mean_s = STALL_S * (1 if stops else 100 / args.stolen[index] - 1)
        heapq.heapreplace(changes, (now + draw.expovariate(1 / mean_s), index, not stops))
    for index in range(len(servers)):
        set_stopped(index, False)


def describe(args: argparse.Namespace, batches: list[tuple[dict[str, Any], ...]]) -> str:
    """Each batch has a line from every rank."""

    def took(batch: tuple[dict[str, Any], ...]) -> float:
        return float(max(max(it["returned"]) for it in batch) - min(it["began"] for it in batch))

    servers, last = len(args.rates), batches[-1]
    counts: Counter[str] = Counter()
    for line in last:
        counts.update(line["after"])
        counts.subtract(line["before"])
        counts.update(duplicated=line["duplicated"])
    size = servers * last[0]["bytes"]
    # An ordered sum on a ring needs so long.
    ring_s = 2 * (servers - 1) / servers * last[0]["bytes"] / min(args.rates) / 1e6
    wrong = sum(line.get("wrong", 0) for batch in batches for line in batch)
    each = [counts[it] * 100 / counts["frames_sent"] for it in ("frames_resent", "timeouts")]
    return (
        f"25 MiB {took(batches[2]) / 3:.2f} s, 4 KiB {took(batches[3]) * 25:.1f} ms, "
        f"steps {' '.join(f'{took(it):.2f}' for it in batches[4:])} s (ring {ring_s:.2f}), "
        f"payload {counts['bytes_sent'] / size:.2f}, copies {counts['duplicated'] / size:.3f}, "
        f"{counts['bytes_sent'] / counts['frames_sent']:.0f} B a frame, "
        f"repeats {each[0]:.2f}%, timeouts {each[1]:.2f}%, "
        f"links left {len(last[0]['excluded'])}, wrong {wrong}"
    )


def run_job(
    args: argparse.Namespace, tunnels: list[int], text: str, port: int, folder: str
) -> None:
    program, *settings = text.split(":")
    variables = dict(os.environ) | {
        "WORLD_SIZE": str(len(args.rates) * args.ranks),
        "MASTER_ADDR": "10.8.0.1",
        "MASTER_PORT": str(port),
        "GRAYWIRE_KEY": secrets.token_hex(16),
        "GRAYWIRE_LAUNCH": str(port),
        "GRAYWIRE_INTERFACES": ",".join(f"n{it}" for it in range(args.nics)),
        "GRAYWIRE_DEADLINE": "300",
        "GRAYWIRE_FLIGHTS": "off",
    }
    variables |= dict(it.split("=") for it in settings)

    def start(server: int, local: int) -> Process:
        seat = {"RANK": str(server * args.ranks + local), "LOCAL_RANK": str(local)}
        os.makedirs(own := f"{folder}/{server}", exist_ok=True)
        command = [*inside(server), program, str(args.bytes), "1", str(args.steps)]
        return Process(command, variables | seat | {"TMPDIR": own})

    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    servers = [[start(it, local) for local in range(args.ranks)] for it in range(len(args.rates))]
    steal(servers, tunnels, args)
    ranks, give_up = [rank for server in servers for rank in server], time.monotonic() + 5
    errors = {it.end(max(0, give_up - time.monotonic())) for it in ranks} - {None}
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    batches = list(zip(*(it.lines() for it in ranks), strict=False))
    if len(batches) <= 4:
        sys.exit(f"{text} made no step: {errors}")
    gigabytes = sum(line.get("bytes", 0) for it in batches for line in it) / args.ranks / 1e9
    used_s = [after.ru_utime - before.ru_utime, after.ru_stime - before.ru_stime]
    print(
        f"{text.rpartition('/')[2]}: {describe(args, batches)};",
        f"a GB takes {used_s[0] / gigabytes:.1f} + {used_s[1] / gigabytes:.1f} core-seconds and",
        f"{(after.ru_nvcsw - before.ru_nvcsw) / gigabytes / 1e3:.0f} thousand sleeps",
        *list(errors)[:1],
        flush=True,
    )
    if args.log:
        args.log.write_text(json.dumps([it.log() for it in ranks]))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--rates", type=numbers, default="8*60", help="in MB/s, each way")
    parser.add_argument("--ranks", type=int, default=8, help="for each server")
    parser.add_argument("--nics", type=int, default=8)
    parser.add_argument("--queue", default="4mb", help="what waits for each link")
    parser.add_argument("--stolen", type=numbers, default=[], help="percent of each one's time")
    parser.add_argument("--round-trip", type=float, default=3, help="the least, in ms")
    parser.add_argument("--bytes", type=int, default=100_000_000, help="of one step")
    parser.add_argument("--steps", type=int, default=1)
    parser.add_argument("--limit", type=float, default=90, help="seconds for each job")
    parser.add_argument("--log", type=Path, help="for the last job's errors")
    parser.add_argument("programs", nargs="+")
    args = parser.parse_args()
    if os.getpid() != 1:
        apart = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *apart, sys.executable, *sys.argv])
    os.makedirs("/run/netns", exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run/netns"], check=True)
    run(IP, ["link add switch up type bridge"])
    tunnels = [add_server(args, it) for it in range(len(args.rates))]
    for index, text in enumerate(args.programs):
        with tempfile.TemporaryDirectory() as folder:
            run_job(args, tunnels, text, 7000 + 2 * index, folder)


if __name__ == "__main__":
    main()
