"""One machine's part of an audit that spans several, in direct mode. See README.md.

After a power loss, run the same command again with the same folders.
"""

import argparse
import os
import socket
import sys
import time
from pathlib import Path

from direct import Ranks, etcd_command
from harness import Harness
from record import now

ETCD_MEMBERS = 3


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--index", type=int, required=True, help="this machine's place in --hosts")
    parser.add_argument("--hosts", required=True, help="every machine, in one order on all: a,b,c")
    parser.add_argument(
        "--out", type=Path, required=True, help="where records go, in machineINDEX/"
    )
    parser.add_argument(
        "--data", type=Path, help="where etcd keeps its files; by default with the records"
    )
    parser.add_argument(
        "--seconds", type=float, default=120, help="counted from this folder's first run"
    )
    parser.add_argument("--ranks", type=int, default=2, help="on each machine")
    parser.add_argument("--deadline", type=float, default=4)
    parser.add_argument("--sum", choices=["exact", "ordered"], default="exact")
    parser.add_argument(
        "--store",
        choices=["etcd", "default"],
        default="etcd",
        help="the default store is lost with the first host, so keep that one's power on",
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, default=23790, help="etcd takes this and the next five")
    parser.add_argument(
        "--strike-every", type=float, help="mean seconds between faults of this machine's own"
    )
    parser.add_argument(
        "--lent",
        action="store_true",
        help="large calls, whose buffers are taken back at once; strikes abandon them",
    )
    return parser.parse_args()


def start_etcd(harness: Harness, hosts: list[str], args: argparse.Namespace) -> str:
    """Starts this machine's member, if it has one, and returns the store's address."""
    members = list(enumerate(hosts[:ETCD_MEMBERS]))
    clients = [f"{host}:{args.port + index}" for index, host in members]
    peers = [f"http://{host}:{args.port + ETCD_MEMBERS + index}" for index, host in members]
    if args.index < len(members):
        data = (args.data or args.out) / f"etcd{args.index}"
        harness.spawn("etcd", etcd_command(args.index, clients, peers, data))
    return "etcd://" + ",".join(clients)


def strike(harness: Harness, ranks: Ranks) -> None:
    draw, deadline_s = harness.random, harness.job["deadline_s"]
    rank, kind = draw.choice(list(ranks.processes)), draw.choice(["kill", "pause", "commit"])
    if harness.job["lent"]:
        harness.post(rank, kind="abandon", when="started", after_s=draw.expovariate(30))
    elif kind == "commit":
        harness.post(rank, kind="kill", name="kill once returned", when="returned")
    else:
        ranks.strike(
            kind, [rank], draw.uniform(0, 1.3 if kind == "pause" else 0.3) * deadline_s, "rank"
        )


def main() -> int:
    args = arguments()
    hosts = [socket.gethostbyname(host) for host in args.hosts.split(",")]
    if "GRAYWIRE_KEY" not in os.environ:
        sys.exit(
            "set GRAYWIRE_KEY to the same 32 hex digits on every machine, and afresh for each audit"
        )
    job = {
        "size": len(hosts) * args.ranks,
        "deadline_s": args.deadline,
        "sum": args.sum,
        "seed": args.seed,
    }
    job |= {"gap_s": 0.02, "durable": True, "faults_known": False, "nics": args.ranks}
    job |= {"bulk": args.lent, "lent": args.lent}
    folder = args.out.absolute() / f"machine{args.index}"
    with Harness(folder, job) as harness:
        # The earliest record's name has the time of the first run, which thus outlives a power loss.
        until = (
            min(int(path.stem.split("-")[1]) for path in folder.glob("harness-*")) / 1e9
            + args.seconds
        )
        variables = {"MASTER_ADDR": hosts[0], "MASTER_PORT": str(args.port)}
        # The key is fresh for each audit, and the name must outlive a power loss.
        variables["GRAYWIRE_LAUNCH"] = "audit"
        if args.store == "etcd":
            variables["GRAYWIRE_STORE"] = start_etcd(harness, hosts, args)
        mine = range(args.index * args.ranks, (args.index + 1) * args.ranks)
        ranks = Ranks(harness, args.ranks, variables, {rank: [] for rank in mine})
        while (left_s := until - now()) > 0 and not ranks.have_ended():
            time.sleep(min(left_s, harness.random.expovariate(1 / (args.strike_every or 1))))
            if args.strike_every and until - now() > 4 * args.deadline:
                strike(harness, ranks)
        ranks.finish(patience_s=90)
        time.sleep(2)  # Other machines' ranks may still want etcd.
        os.sync()
        return 0
    return 1


if __name__ == "__main__":
    sys.exit(main())
