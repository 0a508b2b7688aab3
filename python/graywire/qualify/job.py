"""This server's ranks of one qualifying job, and what their logs and the plugin's metrics say."""

import argparse
import collections
import datetime
import json
import os
import re
import shlex
import subprocess
import sys
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, NamedTuple


class Failed(Exception):
    """The job has ended too soon, or has not done what was waited for."""


class Step(NamedTuple):
    bytes: int
    #: By `time.time`.
    end: float
    seconds: float


class Job:
    def __init__(
        self, options: argparse.Namespace, name: str, port: int, variables: Mapping[str, str]
    ) -> None:
        self.options = options
        self.folder: Path = options.output / name
        self.folder.mkdir(parents=True, exist_ok=True)
        self.ranks = range(options.server * options.gpus, (options.server + 1) * options.gpus)
        self.variables = os.environ | {"MASTER_ADDR": options.first, "MASTER_PORT": str(port)}
        for it in ("NCCL_NET", "NCCL_NET_PLUGIN"):
            if "graywire" in self.variables.get(it, ""):
                del self.variables[it]
        self.variables |= {"GRAYWIRE_LOG": "json", **variables}
        self.processes: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> "Job":
        if self.options.server == 0:
            (self.folder / "stop").unlink(missing_ok=True)
        for gpu, rank in enumerate(self.ranks):
            command = [
                *shlex.split(self.options.rank_command),
                *(f"--folder={self.folder}", f"--bytes={','.join(map(str, self.options.bytes))}"),
                *(f"--rank={rank}", f"--size={2 * self.options.gpus}", f"--gpu={gpu}"),
            ]
            with (self.folder / f"rank{rank}.log").open("w") as log:
                started = subprocess.Popen(command, env=self.variables, stdout=log, stderr=log)
            self.processes.append(started)
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def lines(self, rank: int) -> list[str]:
        return (self.folder / f"rank{rank}.log").read_text(errors="replace").split("\n")[:-1]

    def steps(self, since: float = 0) -> list[Step]:
        rows = (it.split() for it in self.lines(self.ranks[0]) if it.startswith("step "))
        sizes = self.options.bytes
        steps = (Step(sizes[int(it[1]) % len(sizes)], float(it[2]), float(it[3])) for it in rows)
        return [it for it in steps if it.end > since]

    def verdicts(self, since: float = 0) -> list[dict[str, Any]]:
        """What this server's ranks have logged of its links, each with its time as `at`."""
        lines = (it for rank in self.ranks for it in self.lines(rank) if it.startswith("{"))
        found = [json.loads(it) for it in lines if '"event":"verdict"' in it]
        for it in found:
            it["at"] = datetime.datetime.fromisoformat(
                it["time"].replace("Z", "+00:00")
            ).timestamp()
        return sorted((it for it in found if it["at"] > since), key=lambda it: it["at"])

    def sent(self, kind: str = "sent") -> collections.Counter[str]:
        """The payload that each of this server's NICs has sent so far."""
        command = [sys.executable, "-m", "graywire", "metrics", "--job", "nccl"]
        text = subprocess.run(command, capture_output=True, text=True, check=False).stdout
        pattern = rf'^graywire_nic_{kind}_bytes_total.*interface="([^"]+)".* (\S+)$'
        totals = collections.Counter[str]()
        for name, value in re.findall(pattern, text, re.MULTILINE):
            totals[name] += int(float(value))
        return totals

    def run_for(self, seconds: float) -> list[Step]:
        """Returns the all-reduces of so long a time, or of longer if that has not one of each size."""
        start = time.time()

        def begun() -> list[Step]:
            return [it for it in self.steps(start) if it.end - it.seconds > start]

        self.until(
            "the next all-reduces",
            lambda: time.time() > start + seconds and len(begun()) >= len(self.options.bytes),
        )
        return begun()

    def until(self, what: str, is_so: Callable[[], object]) -> None:
        limit = time.monotonic() + self.options.patience
        while not is_so():
            for rank, process in zip(self.ranks, self.processes, strict=True):
                if process.poll() is not None:
                    raise Failed(f"while waiting for {what}: {self._ending(rank, process)}")
            if time.monotonic() > limit:
                raise Failed(f"waited {self.options.patience:g} s in vain for {what}")
            time.sleep(0.2)

    def finish(self) -> None:
        """The first server stops the job, and the second waits for that. Every sum must have been right."""
        if self.options.server == 0:
            (self.folder / "stop").touch()
        limit, steps = time.monotonic() + self.options.patience, 0
        while not any(statuses := [it.poll() for it in self.processes]) and None in statuses:
            if time.monotonic() > limit:
                if self.options.server == 0:
                    raise Failed("the job does not end")
                earlier, steps = steps, len(self.steps())
                if steps == earlier:
                    raise Failed(f"waited {self.options.patience:g} s in vain for the first server")
                limit = time.monotonic() + self.options.patience
            time.sleep(0.2)
        for rank, process in zip(self.ranks, self.processes, strict=True):
            if process.poll():
                raise Failed(self._ending(rank, process))

    def _ending(self, rank: int, process: "subprocess.Popen[bytes]") -> str:
        last = [it for it in self.lines(rank) if it.strip() and not it.startswith("step ")][-1:]
        words = "".join(f" ({it.strip()})" for it in last)
        return f"rank {rank} ended with status {process.returncode}{words}; see {self.folder}"
