"""Jobs on the hosts of python/checks/namespaces.py, and how a script reports. It needs root.

Host h is called node{h}, and has a TMPDIR of its own.
"""

import json
import os
import re
import secrets
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NoReturn

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python" / "checks"))

from namespaces import Network

PYTHON, GRAYWIRE = os.environ.get("PYTHON", sys.executable), os.environ.get("GRAYWIRE", "graywire")
CONTROL = "--control" in sys.argv

#: The loop of docs/python.md, which checks each sum.
LOOP = """
import os, time, numpy, graywire
comm = graywire.init()
step, pace = 0, float(os.environ.get("PACE", 0.05))
base = numpy.arange(int(os.environ.get("BYTES", 1 << 15)) // 4, dtype=numpy.int32)
while True:
    data, began = base + (step + comm.rank), time.monotonic()
    try:
        if comm.failure or comm.must_resync:
            try:
                comm.resync(step)
            except graywire.StepMismatch as error:
                comm.resync(step := error.highest)
            continue
        comm.all_reduce(data)
    except (graywire.StepFailed, graywire.Fenced, graywire.ResyncNeeded, graywire.TimedOut) as it:
        print("error", step, type(it).__name__, it, flush=True)
        continue
    ended = time.monotonic()
    is_right = (data == (base + step) * comm.size + sum(range(comm.size))).all()
    print(f"{'ok' if is_right else 'WRONG'} {step} {began:.4f} {ended:.4f}", flush=True)
    step += 1
    time.sleep(pace)
"""


def until(condition: Callable[[], object], seconds: float, what: str) -> None:
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            raise TimeoutError(f"waited in vain for {what}")
        time.sleep(0.05)


class World(Network):
    def __init__(self, hosts: int, nics: int = 2) -> None:
        super().__init__(hosts, nics)
        folder = tempfile.TemporaryDirectory(prefix="gw-", ignore_cleanup_errors=True)
        self.folder = Path(self.enter_context(folder))
        for index, host in enumerate(self.hosts):
            (self.folder / f"node{index}").mkdir()
            self.callback(host.kill)

    def start(
        self, host: int, *command: object, env: dict[str, object] | None = None, **options: Any
    ) -> "subprocess.Popen[str]":
        folder = self.folder / f"node{host}"
        clean = {name: it for name, it in os.environ.items() if not name.startswith("GRAYWIRE")}
        variables = {**clean, "TMPDIR": folder, "OMP_NUM_THREADS": 1, **(env or {})}
        named = "unshare", "--uts", "sh", "-c", f'hostname node{host} && exec "$@"', "-"
        options |= {"env": {name: str(it) for name, it in variables.items()}, "cwd": folder}
        return self.hosts[host].start(*named, *command, text=True, **options)

    def graywire(self, host: int, *arguments: str) -> tuple[int, str]:
        """The command's exit status, and all that it printed."""
        process = self.start(
            host, GRAYWIRE, *arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        text = process.communicate(timeout=60)[0]
        return process.returncode, text.strip()

    def status(self, host: int) -> Any:
        return json.loads(self.graywire(host, "status", "--json")[1])

    def ports(self) -> list[str]:
        return [f"h{host}-{nic}" for host in range(len(self.hosts)) for nic in self.interfaces]


def job_variables(world: World, places: Sequence[int]) -> dict[str, object]:
    return {
        "WORLD_SIZE": len(places),
        "MASTER_ADDR": f"10.0.0.{places[0] + 1}",
        "GRAYWIRE_KEY": secrets.token_hex(16),
        "GRAYWIRE_LAUNCH": secrets.token_hex(8),
        "GRAYWIRE_INTERFACES": ",".join(world.interfaces),
    }


class Job:
    """Ranks that run `LOOP`. `places` has each one's host."""

    def __init__(self, world: World, places: Sequence[int], **env: object) -> None:
        self.world, self.env = world, job_variables(world, places) | env
        self.ranks: dict[int, subprocess.Popen[str]] = {}
        for rank, place in enumerate(places):
            self.start(rank, place)
        self.wait_for_steps()

    def _log(self, rank: int) -> Path:
        return self.world.folder / f"rank{rank}"

    def start(self, rank: int, place: int, **env: object) -> None:
        with self._log(rank).open("w") as log:
            self.ranks[rank] = self.world.start(
                place,
                PYTHON,
                "-c",
                LOOP,
                env=self.env | {"RANK": rank} | env,
                stdout=log,
                stderr=log,
            )

    def kill(self, rank: int) -> None:
        self.ranks[rank].kill()
        self.ranks[rank].wait()

    def steps(self, since: float, rank: int = 0) -> list[float]:
        """How long each step took that has ended since then."""
        spans = re.findall(r"^ok \d+ (\S+) (\S+)$", self._log(rank).read_text(), re.M)
        return [float(ended) - float(began) for began, ended in spans if float(ended) >= since]

    def wait_for_steps(self) -> None:
        since = time.monotonic()
        until(lambda: all(len(self.steps(since, it)) >= 3 for it in self.ranks), 30, "steps")

    def remarks(self) -> str:
        lines = (
            (rank, it) for rank in self.ranks for it in self._log(rank).read_text().splitlines()
        )
        return "\n".join(f"[{rank}] {it}" for rank, it in lines if not it.startswith("ok "))


def main(trial: Callable[[], tuple[object, str]]) -> NoReturn:
    """`trial` returns whether the bug showed, and a line that says so."""
    try:
        is_broken, line = trial()
    except Exception as error:
        traceback.print_exc()
        print(f"COULD NOT RUN: {error!r}")
        sys.exit(2)
    print(("BUG: " if is_broken else "HELD: ") + line)
    sys.exit(1 if is_broken else 0)
