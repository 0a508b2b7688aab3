#!/usr/bin/env python3
"""What the network costs a large or small all-reduce: time, packets, system calls and processor time.

Hosts are the race's network namespaces, and every result is checked. Programs take turns. The counts
are of whole jobs, for each rank and call. It needs root, and `perf` for --calls-of and --profile.

    cargo build --release -p graywire-cli
    benchmarks/direct-links/packet_cost.py --shape 2x8 --cores 8 --nics 8 --buffers 208K
"""

import argparse
import json
import os
import random
import resource
import secrets
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "race"))
from case import parse_shape
from hosts import Hosts

#: `net.core.rmem_max` and `wmem_max` are the whole machine's, so this stands in for them.
_LIMITED_BUFFERS = """
#define _GNU_SOURCE
#include <sys/socket.h>
#include <sys/syscall.h>
#include <errno.h>
#include <unistd.h>
int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
    static const int most = MOST;
    if (level == SOL_SOCKET && (name == SO_RCVBUFFORCE || name == SO_SNDBUFFORCE))
        return errno = EPERM, -1;
    if (level == SOL_SOCKET && (name == SO_RCVBUF || name == SO_SNDBUF) && *(int *)value > most)
        value = &most;
    return syscall(SYS_setsockopt, socket, level, name, value, length);
}
"""
_SYSTEM_CALLS = [
    "sendmmsg",
    "sendmsg",
    "vmsplice",
    "splice",
    "recvmmsg",
    "epoll_wait",
    "clock_nanosleep",
]


def size_bytes(text: str) -> int:
    return int(text[:-1]) << 10 * (1 + "KMG".index(text[-1]))


def counts(hosts: Hosts) -> list[float]:
    """The packets and bytes that the hosts have sent, their sockets' drops, and processor time."""
    packets = sent_bytes = drops = 0
    for host in hosts.hosts:
        for line in Path(f"/proc/{host.pid}/net/dev").read_text().splitlines():
            if (row := line.replace(":", " ").split())[0] in hosts.interfaces:
                packets, sent_bytes = packets + int(row[10]), sent_bytes + int(row[9])
        snmp = Path(f"/proc/{host.pid}/net/snmp").read_text().splitlines()
        names, values = (it.split() for it in snmp if it.startswith("Udp:"))
        drops += int(values[names.index("RcvbufErrors")])
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return [packets, sent_bytes / 1e6, drops, usage.ru_utime * 1e3, usage.ru_stime * 1e3]


def starve(ranks: list[subprocess.Popen[bytes]], mean_s: float) -> None:
    """Takes each rank's core for half of the time, as a crowded host does, until they end."""
    draw, orders = random.Random(1), [signal.SIGSTOP, signal.SIGCONT]
    while any(it.poll() is None for it in ranks):
        draw.choice(ranks).send_signal(draw.choice(orders))
        time.sleep(draw.expovariate(2 * len(ranks) / mean_s))


def run_job(args: argparse.Namespace, hosts: Hosts, program: str) -> list[float]:
    shape, folder = parse_shape(args.shape), tempfile.mkdtemp(dir=hosts.folder)
    *settings, program = program.split()
    shared = os.environ | {
        "MASTER_ADDR": hosts.master,
        "MASTER_PORT": str(20_000 + secrets.randbelow(10_000)),
        "WORLD_SIZE": str(sum(shape)),
        "TMPDIR": folder,
        "GRAYWIRE_KEY": secrets.token_hex(16),
        "GRAYWIRE_LAUNCH": secrets.token_hex(8),
        "GRAYWIRE_JOIN_TIMEOUT": "10s",
        "GRAYWIRE_INTERFACES": ",".join(hosts.interfaces),
        **dict(it.split("=", 1) for it in settings),
    }
    if args.buffers:
        shared["LD_PRELOAD"] = str(hosts.folder / "buffers.so")
    words = f"perf {args.collective} -b {args.size} -e {args.size} -w 4 -n {args.calls} -d bfloat16 --json"
    words += " -c 0" * args.unchecked
    places = [(host, local) for host, count in enumerate(shape) for local in range(count)]
    before, ranks = counts(hosts), []
    for rank, (host, local) in enumerate(places):
        own = {"RANK": rank, "LOCAL_RANK": local, "LOCAL_WORLD_SIZE": shape[host]}
        command = [*hosts.on(host), "setpriv", "--pdeathsig", "KILL", program, *words.split()]
        if rank == args.rank and args.profile:
            command = ["perf", "record", "-qg", "-F", "10000", "-o", args.profile, *command]
        elif rank == args.rank and args.system_calls:
            events = [
                "raw_syscalls:sys_enter",
                *(f"syscalls:sys_enter_{it}" for it in _SYSTEM_CALLS),
            ]
            command = [
                "perf",
                "stat",
                "-x,",
                "-o",
                f"{folder}/stat",
                "-e",
                ",".join(events),
                *command,
            ]
        environment = shared | {name: str(it) for name, it in own.items()}
        ranks.append(subprocess.Popen(command, stdout=subprocess.PIPE, env=environment))
    if args.starve:
        starve(ranks[-shape[-1] :], args.starve / 1e3)
    output = b"".join(it.communicate()[0] for it in ranks)
    if any(it.returncode for it in ranks):
        raise SystemExit("a call failed, or a sum was wrong")
    row = next(json.loads(it) for it in output.splitlines() if b'"in_place"' in it)
    samples = sorted(row["in_place"]["samples_us"])
    # It makes as many calls out of place.
    calls = 2 * (args.calls + 4)
    found = [(b - a) / calls / len(ranks) for a, b in zip(before, counts(hosts), strict=True)]
    if args.system_calls:
        lines = Path(folder, "stat").read_text().splitlines()[2:]
        found += [int(it.split(",")[0]) / calls for it in lines]
    return [statistics.median(samples) / 1e3, samples[-1] / 1e3, *found]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add(
        "programs",
        nargs="*",
        default=["target/release/graywire"],
        help="each may follow NAME=VALUE",
    )
    add("--shape", default="4x1")
    add("--cores", type=int, default=1, help="for each host")
    add("--nics", type=int, default=2)
    add("--mtu", type=int, default=9000)
    add("--mbits", type=int, help="each link's rate")
    add(
        "--starve",
        type=float,
        metavar="MS",
        help="the last host's ranks stop and run for about so long in turn",
    )
    add("--no-offload", action="store_true", help="links carry single datagrams")
    add("--loss", type=float, help="the percent of its packets that every link loses")
    add("--buffers", type=size_bytes, help="the largest socket buffer; a stock kernel's is 208K")
    add("--collective", default="all-reduce")
    add("--size", default="25M")
    add("--calls", type=int, default=30)
    add("--rounds", type=int, default=3)
    add("--rank", type=int, default=1, help="the one that `perf` watches")
    add("--system-calls", action="store_true")
    add("--unchecked", action="store_true", help="checking takes half of the user time")
    add("--profile", metavar="FILE")
    args = parser.parse_args()
    names = ["ms", "worst", "packets", "MB", "drops", "user ms", "kernel ms"]
    names += ["calls", *_SYSTEM_CALLS] * args.system_calls
    print("".join(f"{it[:10]:>11}" for it in names))
    rates = [args.mbits] * args.nics if args.mbits else []
    with Hosts(len(parse_shape(args.shape)), args.cores, args.nics, args.mtu, rates) as hosts:
        if args.buffers:
            build = ["cc", "-shared", "-fPIC", f"-DMOST={args.buffers}", "-xc", "-", "-o"]
            subprocess.run(
                [*build, hosts.folder / "buffers.so"], input=_LIMITED_BUFFERS.encode(), check=True
            )
        for host in hosts.hosts if args.no_offload else []:
            host.ip(*(f"link set dev {it} gso_max_segs 1" for it in hosts.interfaces))
        if args.loss:
            hosts.switch.drop(["h*"], args.loss / 100, ["iifname"])
        for turn in range(args.rounds):
            for program in args.programs[:: -1 if turn % 2 else 1]:
                row = "".join(
                    f"{it:11.3f}" if it < 10 else f"{it:11.1f}"
                    for it in run_job(args, hosts, program)
                )
                print(row, program, flush=True)


if __name__ == "__main__":
    main()
