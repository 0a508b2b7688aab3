"""This machine's part in the benchmark, and its rank of a job."""

import argparse
import json
import os
import re
import secrets
import socket
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from exchange import Exchange
from network import NICS, Network

DEADLINE_S = 5


def parse_arguments(parser: argparse.ArgumentParser) -> argparse.Namespace:
    """Adds those that every machine needs, and has the programs that they name found."""
    parser.add_argument("--hosts", required=True, help="names or addresses, with commas between")
    parser.add_argument("--index", required=True, type=int, help="this machine's place among them")
    parser.add_argument("--programs", required=True, type=Path, help="what `build` made")
    parser.add_argument("--port", type=int, default=7000, help="the first of a few hundred")
    parser.add_argument("--mtu", type=int, default=9000, help="the network must carry 50 more")
    args = parser.parse_args()
    args.programs = args.programs.resolve()
    args.hosts = [socket.gethostbyname(host) for host in args.hosts.split(",")]
    os.environ["PATH"] = f"{args.programs}:{os.environ['PATH']}"
    os.environ["LD_LIBRARY_PATH"] = str(args.programs / "lib")
    return args


def repeated(words: list[str]) -> list[str]:
    """Takes `N*WORD` for N of that word."""
    pairs = (re.fullmatch(r"(?:(\d+)\*)?(.*)", word).groups() for word in words if word)
    return [word for count, word in pairs for _ in range(int(count or 1))]


class Machine:
    def __init__(self, args: argparse.Namespace, with_leaf: bool = False):
        self.args, self.index, self.size = args, args.index, len(args.hosts)
        self.network = Network(args.hosts, args.index, args.mtu, with_leaf)
        self.exchange = Exchange(args.hosts, args.index, args.port)
        self.port, self.variables = args.port, {}

    def program(self, name: str) -> str:
        return str(self.args.programs / name)

    def begin_job(self, **variables: str) -> float:
        """Chooses the next job's key and port, and returns at the moment for all to start it."""
        self.port += 2
        self.exchange.set_clock()
        # A machine keeps its verdicts there, and each job is to begin with none.
        self.folder = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        defaults = {
            "RANK": str(self.index),
            "WORLD_SIZE": str(self.size),
            "MASTER_ADDR": self.args.hosts[0],
            "MASTER_PORT": str(self.port),
            "GRAYWIRE_KEY": self.exchange.broadcast(secrets.token_hex(16)),
            "GRAYWIRE_LAUNCH": str(self.port),
            "GRAYWIRE_INTERFACES": ",".join(NICS),
            "GRAYWIRE_DEADLINE": "30",
            "GRAYWIRE_JOIN_TIMEOUT": "30",
            "GRAYWIRE_FLIGHTS": "off",
        } | ({"GRAYWIRE_DETECTION": "off"} if self.args.agents else {})
        self.variables = defaults | dict(os.environ) | {"TMPDIR": self.folder.name} | variables
        return self.exchange.barrier()


class Pauses:
    """The times at which this whole machine stood still, as a virtual one may."""

    def __init__(self, exchange: Exchange):
        self.found: list[tuple[float, float]] = []
        self.is_wanted = True
        threading.Thread(target=self.watch, args=[exchange], daemon=True).start()

    def watch(self, exchange: Exchange) -> None:
        while self.is_wanted:
            before = exchange.now()
            time.sleep(0.1)
            if (late := exchange.now() - before - 0.1) > 0.15:
                self.found.append((before, late))

    def end(self) -> list[tuple[float, float]]:
        self.is_wanted = False
        return self.found


class Process:
    """A program whose output is kept in files, so that nobody need read it while it runs."""

    def __init__(self, command: list[str], variables: dict[str, str], **options):
        self.output, self.errors = (tempfile.TemporaryFile("a+") for _ in range(2))  # noqa: SIM115
        streams = {"stdin": subprocess.PIPE, "stdout": self.output, "stderr": self.errors}
        self.popen = subprocess.Popen(command, env=variables, **streams, **options)

    def lines(self) -> list[dict]:
        text = Path(f"/proc/self/fd/{self.output.fileno()}").read_text()
        return [json.loads(it) for it in text.splitlines() if it[:1] == "{" and it[-1:] == "}"]

    def log(self) -> str:
        return Path(f"/proc/self/fd/{self.errors.fileno()}").read_text()

    def processor_s(self) -> float:
        files = Path(f"/proc/{self.popen.pid}/task").glob("*/schedstat")
        return sum(int(file.read_text().split()[0]) for file in files) / 1e9

    def peak_bytes(self) -> int:
        lines = Path(f"/proc/{self.popen.pid}/status").read_text().splitlines()
        return sum(int(line.split()[1]) << 10 for line in lines if line.startswith("VmHWM"))

    def end(self, patience_s: float) -> str | None:
        """Closes its input and waits for it. Says what went wrong, if anything did."""
        self.popen.stdin.close()
        try:
            status = self.popen.wait(patience_s)
        except subprocess.TimeoutExpired:
            self.popen.kill()
            status = self.popen.wait()
        return f"status {status}: {self.log()[-300:]}" if status else None


class Rank(Process):
    """`checked_steps`, whose times are given by machine 0's clock."""

    def __init__(self, machine: Machine, *arguments):
        self.exchange = machine.exchange
        command = [machine.program("checked_steps"), *map(str, arguments)]
        super().__init__(command, machine.variables)

    def records(self, key: str) -> list[dict]:
        records = [line for line in self.lines() if key in line]
        for record in records:
            record["at"] = round(record.get("at", record.get("ready")) + self.exchange.offset, 6)
        return records

    def wait_for_steps(self, count: int) -> None:
        deadline = self.exchange.now() + 40
        while len(self.records("step")) < count and self.popen.poll() is None:
            if self.exchange.now() > deadline:
                return
            self.exchange.sleep_until(self.exchange.now() + 0.25)
