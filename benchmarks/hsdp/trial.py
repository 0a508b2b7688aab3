"""One run through one fault. It plays the scheduler, which restarts a job when a torchrun fails."""

import argparse
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from hosts import COUNT, Hosts

FAULTS = {
    "gray": "one NIC loses 0.5% each way",
    "nic": "one NIC passes nothing",
    "rank": "one rank is killed",
    "host": "one host loses power, and is back when its job is restarted",
    "pause": "one rank is stopped for 5 s",
    "hang": "one rank is stopped for good",
}
#: What the faults strike.
RANK, HOST, NIC = 7, 3, 1
RANKS_A_HOST, PAUSE_S, MOST_STARTS, POLL_S = 2, 5, 4, 0.1


class Job:
    """A torchrun on each of some hosts."""

    def __init__(self, trial: "Trial", hosts: range, replica: int | None) -> None:
        self._trial, self._hosts, self._replica = trial, hosts, replica
        self.starts = 0
        self.agents: dict[int, subprocess.Popen[bytes]] = {}

    def start(self) -> None:
        """It first ends whatever is left of the last start."""
        rig, out, options = self._trial.rig, self._trial.out, self._trial.options
        self.starts += 1
        variables = {
            "GRAYWIRE_INTERFACES": ",".join(rig.interfaces),
            "GLOO_SOCKET_IFNAME": ",".join(rig.interfaces),
            "GRAYWIRE_KEY": self._trial.key,
            "GRAYWIRE_FLIGHTS": str(out / "flights"),
            "TORCHFT_LIGHTHOUSE": "http://switch:29510",
            "OMP_NUM_THREADS": "1",
        }
        script = [Path(__file__).with_name("train.py"), f"--out={out}"]
        script += [f"--{it}={vars(options)[it]}" for it in ("backend", "steps", "timeout", "width")]
        script += [] if self._replica is None else [f"--replica={self._replica}"]
        for host in self._hosts:
            rig.hosts[host].kill()
        for node, host in enumerate(self._hosts):
            command = [sys.executable, "-B", "-m", "torch.distributed.run", f"--node-rank={node}"]
            command += [f"--nnodes={len(self._hosts)}", f"--nproc-per-node={RANKS_A_HOST}"]
            command += [
                f"--master-addr=h{self._hosts[0]}",
                f"--master-port={29500 + 2 * self.starts}",
            ]
            log = out / f"h{host}.log"
            self.agents[host] = rig.start(rig.hosts[host], command + script, variables, log)


class Trial:
    def __init__(self, rig: Hosts, fault: str, out: Path, options: argparse.Namespace) -> None:
        self.rig, self.fault, self.out, self.options = rig, fault, out, options
        self.key = secrets.token_hex(16)
        out.mkdir(parents=True)
        (out / "events.jsonl").touch()
        self._jobs = [Job(self, range(COUNT), None)]
        if options.torchft:
            self._jobs = [Job(self, range(2), 0), Job(self, range(2, COUNT), 1)]
        self._struck_at: float | None = None
        self._wakes_at: float | None = None
        #: The seconds from the fault until a torchrun first failed.
        self.noticed_s: float | None = None
        #: The longest that this process was kept from running.
        self.standstill_s = 0.0

    @property
    def restarts(self) -> int:
        return sum(job.starts - 1 for job in self._jobs)

    def events(self, kind: str) -> list[dict[str, Any]]:
        whole_lines = (self.out / "events.jsonl").read_text().split("\n")[:-1]
        return [it for it in map(json.loads, whole_lines) if it["event"] == kind]

    def run(self) -> bool:
        """Returns whether every rank came to the end."""
        if self.options.torchft:
            self._start_lighthouse()
        for job in self._jobs:
            job.start()
        began = time.time()
        while len({it["rank"] for it in self.events("done")}) < COUNT * RANKS_A_HOST:
            slept = time.time()
            time.sleep(POLL_S)
            now, steps = time.time(), self.events("step")
            self.standstill_s = max(self.standstill_s, now - slept)
            if now - (steps[-1]["time"] if steps else began) > self.options.patience:
                return False
            if not self._struck_at and any(it["step"] >= self.options.at for it in steps):
                self._strike()
            if self._wakes_at and now > self._wakes_at:
                self._wakes_at = None
                self._signal(signal.SIGCONT)
            if not all(map(self._keep_running, self._jobs)):
                return False
        for checkpoint in self.out.glob("step-*"):
            shutil.rmtree(checkpoint)
        return True

    def _start_lighthouse(self) -> None:
        main = self.out / "lighthouse.py"
        main.write_text("from torchft._torchft import lighthouse_main\nlighthouse_main()\n")
        command = [sys.executable, main, "--min_replicas=2", "--join_timeout_ms=1000"]
        self.rig.start(self.rig.switch, command, {}, self.out / "lighthouse.log")

    def _strike(self) -> None:
        self._struck_at = time.time()
        match self.fault:
            case "gray" | "nic":
                self.rig.lose(HOST, NIC, 0.005 if self.fault == "gray" else 1)
            case "rank":
                self._signal(signal.SIGKILL)
            case "pause" | "hang":
                self._signal(signal.SIGSTOP)
                self._wakes_at = self._struck_at + PAUSE_S if self.fault == "pause" else None
            case "host":
                self.rig.power_off(HOST)
                # The scheduler does not hear of this exit.
                del self._jobs[-1].agents[HOST]

    def _signal(self, number: signal.Signals) -> None:
        os.kill([it["pid"] for it in self.events("start") if it["rank"] == RANK][-1], number)

    def _keep_running(self, job: Job) -> bool:
        """Restarts the job if it has failed, unless it has with no fault, or again and again."""
        if not any(agent.poll() for agent in job.agents.values()):
            return True
        if not self._struck_at or job.starts >= MOST_STARTS:
            return False
        self.noticed_s = self.noticed_s or time.time() - self._struck_at
        self._wakes_at = None
        if self.fault in ("host", "nic"):
            self.rig.mend()
        job.start()
        return True
