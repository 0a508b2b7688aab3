"""One machine's part of a check that spans several; or, with --gather, the joining of their records. See README.md.

After a power loss, run the same command again with the same folders.
"""
import argparse, glob, json, os, signal, socket, sys, threading, time
from time import monotonic as now, sleep

os.environ.setdefault("GRAYWIRE", "graywire")  # world.py asks for the command, which is not run here.
import recovery.trials, world
from edges.worlds import LENT, SMALL, Orders

MEMBERS = 3  # Of etcd.


class Machine(Orders, recovery.trials.Client, world.World):
    """It has no namespaces, and so signals only its own children."""

    def __init__(self, folder, args):
        hosts = [socket.gethostbyname(host) for host in args.hosts.split(",")]
        super().__init__(folder, args.seed, len(hosts), args.ranks, 1, watcher="hosts", ordered=args.sum == "ordered", groups={"world": list(range(len(hosts) * args.ranks))},
                         **dict(LENT if args.lent else SMALL, deadline=args.deadline, join_timeout=30))
        self.note("clock", shift=max(time.time() - now() for _ in range(20)))  # A reading that is interrupted comes out low.
        self.env = os.environ | dict(WORLD_SIZE=str(self.size), MASTER_ADDR=hosts[0], MASTER_PORT=str(args.port), GRAYWIRE_LAUNCH="check", GRAYWIRE_SERVER=f"s{args.index}",
                                     GRAYWIRE_FLIGHTS="off", OPENBLAS_NUM_THREADS="1")
        self.mine, self.running, self.lock = self.ranks(args.index), {}, threading.Lock()
        if args.store == "etcd":
            self.start_etcd(hosts[:MEMBERS], args)
        open(f"{folder}/go", "w").close()
        threading.Thread(target=self.supervise, daemon=True).start()

    def start_etcd(self, hosts, args):
        clients, peers = ([f"{host}:{first + m}" for m, host in enumerate(hosts)] for first in (args.port, args.port + MEMBERS))
        self.env["GRAYWIRE_STORE"] = "etcd://" + ",".join(clients)
        if (m := args.index) < len(hosts):
            cluster = ",".join(f"e{n}=http://{peer}" for n, peer in enumerate(peers))
            self.spawn([*f"etcd --name e{m} --initial-cluster {cluster} --logger zap --log-level error --listen-client-urls http://{clients[m]} --advertise-client-urls http://{clients[m]} "
                         f"--listen-peer-urls http://{peers[m]} --initial-advertise-peer-urls http://{peers[m]} --data-dir".split(), os.path.abspath(f"{args.data or args.out}/etcd{m}")])

    def supervise(self):
        """Starts any rank that has died, and keeps the records on the disk."""
        while True:
            with self.lock:
                for rank in self.mine:
                    if rank not in self.running or self.running[rank].poll():
                        self.running[rank] = self.spawn([sys.executable, f"{world.HERE}/rank.py", self.folder], RANK=str(rank), LOCAL_RANK=str(rank % self.per))
            self.note("alive")
            for path in [self.folder, *glob.glob(f"{self.folder}/*.json*")]:
                os.fsync(file := os.open(path, os.O_RDONLY))
                os.close(file)
            sleep(0.05)

    def strike(self):
        rank, kind = self.dice.choice(self.mine), "abandon" if self.job.get("lent") else self.dice.choice(["kill", "pause", "commit"])
        pids = [self.running[rank].pid]
        if kind == "abandon":
            self.post(rank, "abandon", "started", after=self.dice.expovariate(30))
        elif kind == "commit":
            self.post(rank, "die", "returned")
        elif kind == "kill":
            with self.fault(f"kill {[rank]}", self.running[rank].kill, lambda: None, ranks=[rank], killed=pids, grave=True):
                pass
        else:
            with self.stop("pause", pids, ranks=[rank], grave=True):
                sleep(self.dice.uniform(0, 1.3) * self.deadline)

    def finish(self):
        self.lock.acquire()
        world.send([int(pid) for path in glob.glob("/proc/self/task/*/children") for pid in open(path).read().split()], signal.SIGKILL)


def gather(top, into):
    """Makes one trial's record of all that lie below `top`. Its times are the machines' wall clocks, and its process ids are unique."""
    events, runs = [], sorted(glob.glob(f"{top}/**/machine*-*/job.json", recursive=True))
    for number, folder in enumerate(map(os.path.dirname, runs), 1):
        lines = [json.loads(line) for path in glob.glob(f"{folder}/*.jsonl") for line in open(path, "rb").read().split(b"\0")[0].split(b"\n")[:-1]]  # A power loss can tear a file's end.
        shift = next(line["shift"] for line in lines if line["what"] == "clock")
        end = max(line["t"] for line in lines)
        lines += [{"what": "quit", "rank": rank, "pid": pid, "t": end} for rank, pid in {line["rank"]: line["pid"] for line in sorted(lines, key=lambda line: line["t"]) if "rank" in line}.items()]
        for line in lines:
            line.update({field: line[field] + shift for field in ("t", "from", "at", "until", "since", "began", "waited") if field in line}, run=number)
            line.update({"pid": number << 32 | line["pid"]} if "pid" in line else {"killed": [number << 32 | pid for pid in line["killed"]]} if "killed" in line else {})
        events += lines
    if listed := os.path.exists(f"{top}/outside.json"):
        events += [{"what": "fault", "from": fault["at"], "t": fault["until"], "grave": True, **fault} for fault in json.load(open(f"{top}/outside.json"))]
    events.append({"what": "over", "t": max(event["t"] for event in events)})
    os.makedirs(into, exist_ok=True)
    json.dump(dict(json.load(open(runs[0])), across=True, unlisted=not listed), open(f"{into}/job.json", "w"))
    with open(f"{into}/gathered.jsonl", "w") as file:
        file.writelines(json.dumps(event) + "\n" for event in events)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gather", metavar="DIR", help="join the records below DIR, for `run --judge DIR`")
    parser.add_argument("--index", type=int, help="this machine's place in --hosts")
    parser.add_argument("--hosts", help="every machine, in one order on all: a,b,c")
    parser.add_argument("--out", help="where the records go")
    parser.add_argument("--data", help="where etcd keeps its files; by default with the records")
    parser.add_argument("--seconds", type=float, default=120, help="counted from this machine's first run")
    parser.add_argument("--ranks", type=int, default=2, help="on each machine")
    parser.add_argument("--deadline", type=float, default=4)
    parser.add_argument("--sum", choices=["exact", "ordered"], default="exact")
    parser.add_argument("--store", choices=["etcd", "default"], default="etcd")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, default=23790, help="etcd takes this and the next five")
    parser.add_argument("--strike-every", type=float, help="mean seconds between faults of this machine's own")
    parser.add_argument("--lent", action="store_true", help="large calls, whose buffers are taken back at once; strikes abandon them")
    args = parser.parse_args()
    if args.gather:
        return gather(args.gather, f"{args.gather}/across-etcd")
    if None in (args.index, args.hosts, args.out) or "GRAYWIRE_KEY" not in os.environ:
        parser.error("it needs --index, --hosts, --out, and a GRAYWIRE_KEY that is new and the same on every machine")
    os.makedirs(folder := os.path.abspath(f"{args.out}/machine{args.index}-{time.time_ns()}"))
    until = min(int(path.rpartition("-")[2]) for path in glob.glob(f"{args.out}/machine{args.index}-*")) / 1e9 + args.seconds
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    w = Machine(folder, args)
    try:
        while (left := until - time.time()) > 0 and not all(os.path.exists(f"{folder}/ended{rank}") for rank in w.mine):
            sleep(min(left, w.dice.expovariate(1 / (args.strike_every or 1))))
            if args.strike_every and until - time.time() > 4 * args.deadline:
                w.strike()
        w.dismiss(w.mine, 90)
        sleep(2)  # Other machines' ranks may still want etcd.
    finally:
        w.finish()


if __name__ == "__main__":
    main()
