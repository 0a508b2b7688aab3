"""Callers that skip, retry, abandon and give up, while ranks and links fail. See the README.

Each server is a network namespace, and each rail a bridge with no route to any other.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import secrets
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from record import Record, Writer, now
from unruly_check import report

CLIENT = Path(__file__).with_name("unruly_client.py")
JOIN_TIMEOUT_S, RECOVERY_S = 4, 25
#: Servers, ranks on each, NICs on each, elements, their type, and whether more than links fail.
JOBS = {
    "alone": (4, 1, 2, 500, "int64", True),
    "together": (2, 2, 4, 40_000, "float64", True),
    "apart": (3, 2, 2, 20_000, "int64", True),
    "links": (4, 1, 2, 100_000, "float64", False),
}


class Namespace:
    """Has no name, and ends with this process."""

    def __init__(self, stack: contextlib.ExitStack):
        holder = subprocess.Popen(["unshare", "-n", "cat"], stdin=subprocess.PIPE)
        self.pid = stack.enter_context(holder).pid
        while os.readlink(f"/proc/{self.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        self.enter = ["nsenter", "-n", "-t", str(self.pid)]

    def feed(self, command: str, text: str) -> None:
        subprocess.run([*self.enter, *command.split(), "-"], input=text, text=True, check=True)


class Job(contextlib.ExitStack):
    def __init__(self, name: str, seed: int, folder: Path):
        super().__init__()
        self.servers, self.each, self.nics, elements, dtype, self.unruly = JOBS[name]
        self.folder, self.size = folder, self.servers * self.each
        self.random, self.lives = random.Random(f"{name} {seed}"), itertools.count(1)
        self.deadline_s = 1 if self.unruly else 4
        job = {"seed": seed, "size": self.size, "elements": elements, "dtype": dtype}
        job |= {"side": [self.size - 1, 1, 2], "unruly": self.unruly, "deadline_s": self.deadline_s}
        folder.mkdir(parents=True)
        (folder / "job.json").write_text(json.dumps(job))
        self.log, self.key = Writer(folder, "faults"), secrets.token_hex(16)
        self.over = threading.Event()

    def wire(self) -> None:
        """The last rail is for the store, and is never harmed."""
        self.switch, rails = Namespace(self), range(self.nics + 1)
        self.hosts = [Namespace(self) for _ in range(self.servers)]
        self.switch.feed("ip -batch", "".join(f"link add r{n} up type bridge\n" for n in rails))
        for s, host in enumerate(self.hosts):
            outside, inside = "", "link set lo up\n"
            for n in rails:
                outside += f"link add s{s}n{n} type veth peer name n{n} netns {host.pid}\n"
                outside += f"link set s{s}n{n} master r{n} up\n"
                inside += f"address add 10.{n}.0.{s + 1}/24 dev n{n}\n"
                inside += f"link set n{n} gso_max_segs 1 up\n"
            self.switch.feed("ip -batch", outside)
            host.feed("ip -batch", inside)

    def start(self, rank: int) -> subprocess.Popen:
        server, local = divmod(rank, self.each)
        variables = {
            "RANK": rank,
            "WORLD_SIZE": self.size,
            "LOCAL_RANK": local,
            "MASTER_ADDR": f"10.{self.nics}.0.1",
            "OPENBLAS_NUM_THREADS": 1,
            "GRAYWIRE_SERVER": server,
            "GRAYWIRE_KEY": self.key,
            "GRAYWIRE_LAUNCH": "unruly",
            "GRAYWIRE_INTERFACES": ",".join(f"n{n}" for n in range(self.nics)),
            "GRAYWIRE_DEADLINE": self.deadline_s,
            "GRAYWIRE_JOIN_TIMEOUT": JOIN_TIMEOUT_S if self.unruly else 60,
            "GRAYWIRE_FLIGHTS": "off",
        }
        command = [sys.executable, str(CLIENT), str(self.folder), str(next(self.lives))]
        with (self.folder / f"rank{rank}.log").open("a") as log:
            return subprocess.Popen(
                self.hosts[server].enter + command,
                env=os.environ | {name: str(value) for name, value in variables.items()},
                stdout=log,
                stderr=log,
            )

    def supervise(self) -> None:
        """Starts ranks from one thread, again whenever they die, and kills them at the end."""
        while not self.over.wait(0.1):
            for rank, process in enumerate(self.ranks):
                if process.poll() is not None:
                    self.ranks[rank] = self.start(rank)
        for process in self.ranks:  # So that none records another's end.
            process.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        for process in self.ranks:
            process.kill()
            process.wait()

    def drop(self, losses: list[tuple[int, int, str, int]]) -> None:
        """Each loss is a server, its NIC, the directions, and how many frames in a thousand."""
        rules = "".join(
            f'{way}ifname "s{s}n{n}" numgen random mod 1000 <= {rate - 1} drop;'
            for s, n, ways, rate in losses
            for way in ways
        )
        chain = f"chain wire {{ type filter hook forward priority 0; {rules} }}"
        self.switch.feed("nft -f", f"flush ruleset\ntable bridge faults {{ {chain}; }}\n")

    def harm_links(self, until: float, draw: random.Random) -> None:
        while now() < until:
            one, other = draw.sample(range(self.servers), 2)
            nic, rails = draw.randrange(self.nics), range(self.nics)
            faults = {
                "dead link": [(one, nic, draw.choice(["i", "o", "io"]), 1000)],
                "lossy link": [(one, nic, "io", draw.choice([5, 50, 300]))],
            }
            if self.unruly or self.servers > 2:
                apart = [(one if (n + nic) % 2 else other, n, "io", 1000) for n in rails]
                faults["no common rail"] = apart
            if self.unruly:
                faults["server cut off"] = [(one, n, draw.choice(["i", "o"]), 1000) for n in rails]
            kind = draw.choice(list(faults))
            self.log.write("fault", kind=kind, losses=faults[kind])
            self.drop(faults[kind])
            time.sleep(draw.uniform(0.1, 1.5 if kind == "server cut off" else 5))
            self.drop([])
            time.sleep(draw.uniform(0, 1))

    def harm_ranks(self, until: float) -> None:
        while self.unruly and now() < until:
            time.sleep(self.random.uniform(0.5, 3))
            kind = self.random.choice(["kill", "pause", "pause"])
            ranks = self.random.sample(range(self.size), self.random.choice([1, 1, 2]))
            victims, since = [self.ranks[rank] for rank in ranks], now()
            for victim in victims:
                victim.send_signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
            time.sleep(self.random.choice([0.2, 0.7, 0.8, 0.9, 1.2, 2.5]))
            for victim in victims:
                victim.send_signal(signal.SIGCONT)
            self.log.write("fault", kind=kind, ranks=ranks, at=since, until=now())

    def await_success(self, patience_s: float) -> None:
        """Until every member of both communicators has had an OK from a call made after now."""
        since = now()
        while now() < since + patience_s:
            time.sleep(2)
            record = Record.read(self.folder)
            fresh = {(c["id"], c["comm"], c["n"]) for c in record.of("call") if c["at"] > since}
            done = (e for e in record.of("end") if (e["id"], e["comm"], e["n"]) in fresh)
            if len({(e["comm"], e["rank"]) for e in done if e["how"] == "OK"}) == self.size + 3:
                return

    def run(self, seconds: float) -> None:
        with self, ThreadPoolExecutor() as pool:
            self.wire()
            self.ranks = [self.start(rank) for rank in range(self.size)]
            pool.submit(self.supervise)
            try:
                self.await_success(RECOVERY_S)
                until = now() + seconds
                links = pool.submit(self.harm_links, until, random.Random(self.random.random()))
                self.harm_ranks(until)
                links.result()
                (self.folder / "calm").touch()
                self.log.write("calm")
                self.await_success(RECOVERY_S)
            finally:
                self.over.set()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=80, help="how long the faults go on")
    parser.add_argument("--only", nargs="+", choices=JOBS, default=list(JOBS))
    parser.add_argument("--out", type=Path, help="a new folder for the records")
    options = parser.parse_args()
    out = options.out or Path(tempfile.mkdtemp(prefix="graywire-unruly-"))
    print(f"The records are in {out}", flush=True)
    jobs = [Job(name, options.seed, out / name) for name in options.only]
    with ThreadPoolExecutor(len(jobs)) as pool:
        list(pool.map(lambda job: job.run(options.seconds), jobs))
    return report([job.folder for job in jobs])


if __name__ == "__main__":
    sys.exit(main())
