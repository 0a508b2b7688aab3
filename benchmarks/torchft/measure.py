"""Seconds lost under torchft, on Gloo and on Graywire, to a killed or paused replica and to a bad link.

    sudo python benchmarks/torchft/measure.py --runs 5

Three replicas are each a host with two NICs, made of network namespaces. The lighthouse and the stores are
on a management network, which is never harmed. The fault strikes the last replica at a random moment, and
stays. The seconds lost are the time that the first replica's next steps take, less as many healthy steps.
A run is cut short after three of torchft's timeouts, so a figure near that means "at least".
The figures are medians. It needs torchft, and a quiet machine.
"""

import argparse
import contextlib
import itertools
import json
import os
import queue
import random
import signal
import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import IO, NamedTuple

HERE = Path(__file__).parent
sys.path.insert(0, str(HERE.parents[1] / "python" / "checks"))

import namespaces  # noqa: E402

REPLICAS = 3
FAULTS = ["none", "killed", "paused", "gray", "dead"]
LIGHTHOUSE = """
import signal, sys
from torchft.coordination import LighthouseServer
server = LighthouseServer(bind="0.0.0.0:29510", min_replicas=2, join_timeout_ms=int(sys.argv[1]))
signal.pause()
"""


class Run(NamedTuple):
    backend: str
    fault: str
    step_s: float
    #: None if the job stopped committing steps.
    lost_s: float | None
    worst_step_s: float | None
    #: How many replicas took part in the last step.
    replicas: int


class Steps:
    """The steps that a replica commits: when, and among how many."""

    def __init__(self, lines: IO[str]) -> None:
        self._lines: queue.SimpleQueue[str] = queue.SimpleQueue()
        threading.Thread(target=self._read, args=(lines,), daemon=True).start()

    def _read(self, lines: IO[str]) -> None:
        with contextlib.suppress(ValueError):  # The pipe is closed when the run ends.
            for line in lines:
                self._lines.put(line)
        self._lines.put("")

    def next(self, patience: float) -> tuple[float, int]:
        if not (line := self._lines.get(timeout=patience)):
            sys.exit("the first replica has exited, and --verbose will show why")
        at, replicas, is_right = line.split()
        if is_right != "1":
            sys.exit("a step committed with a wrong sum")
        return float(at), int(replicas)


def measure(backend: str, fault: str, args: argparse.Namespace) -> Run:
    with namespaces.Network(REPLICAS, 2) as network, contextlib.ExitStack() as stack:
        nics = ",".join(network.interfaces)
        variables = os.environ | {
            "TORCHFT_LIGHTHOUSE": f"http://{network.master}:29510",
            "GLOO_SOCKET_IFNAME": nics,
            "GRAYWIRE_INTERFACES": nics,
            "GRAYWIRE_KEY": os.urandom(16).hex(),
            "OMP_NUM_THREADS": "1",
        }

        def start(host: int, *words: object) -> subprocess.Popen:
            # torchft tells its peers the host's name, so that is made its address.
            named = "unshare", "--uts", "sh", "-c", f'hostname 10.0.0.{host + 1} && exec "$@"', "-"
            command = network.hosts[host].command(*named, sys.executable, *map(str, words))
            errors = None if args.verbose else subprocess.DEVNULL
            process = subprocess.Popen(
                command, env=variables, stdout=subprocess.PIPE, stderr=errors, text=True
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        start(0, "-c", LIGHTHOUSE, round(1000 * args.join_timeout))
        work = args.elements, args.compute, args.timeout
        replicas = [
            start(host, HERE / "replica.py", backend, host, *work) for host in range(REPLICAS)
        ]
        steps = Steps(replicas[0].stdout)
        healthy: list[float] = []
        while len(healthy) <= 5 + args.steps:
            at, size = steps.next(patience=120)
            healthy = [*healthy, at] if size == REPLICAS else []
        step = (healthy[-1] - healthy[5]) / args.steps
        time.sleep(random.uniform(0, step))
        if fault in ("killed", "paused"):
            replicas[-1].send_signal(signal.SIGKILL if fault == "killed" else signal.SIGSTOP)
        elif fault != "none":
            network.lose(REPLICAS - 1, 0, args.loss if fault == "gray" else 1)
        times, window = healthy[-1:], 3 * args.timeout
        try:
            while len(times) <= args.steps and times[-1] - times[0] < window:
                at, size = steps.next(window)
                times.append(at)
        except queue.Empty:
            return Run(backend, fault, step, None, None, 0)
        if fault in ("gray", "dead") and not network.dropped():
            sys.exit(f"{backend} sent nothing over the bad link, so this measures nothing")
        spans = [later - earlier for earlier, later in itertools.pairwise(times)]
        # Two replicas step faster than three, which must not be set against the time that was lost.
        is_lost = fault in ("killed", "paused")
        usual = statistics.mean(spans[len(spans) // 2 :]) if is_lost else step
        return Run(backend, fault, step, sum(spans) - len(spans) * usual, max(spans), size)


def row(runs: list[Run]) -> str:
    lost = [run.lost_s for run in runs if run.lost_s is not None]
    cells = [f"{statistics.median(lost):.2f} ({min(lost):.2f} to {max(lost):.2f})"] if lost else []
    cells += [f"stopped in {len(runs) - len(lost)} of {len(runs)}"] * (len(lost) < len(runs))
    step = statistics.median(run.step_s for run in runs) * 1000
    worst = [run.worst_step_s for run in runs if run.worst_step_s]
    stall = f"{statistics.median(worst) * 1000:.0f}" if worst else ""
    left = min(run.replicas for run in runs)
    return f"| {runs[0].fault} | {runs[0].backend} | {step:.0f} | {stall} | {'; '.join(cells)} | {left} |"


def main() -> None:
    options = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    options.add_argument("--runs", type=int, default=5)
    options.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    options.add_argument("--backends", nargs="+", default=["gloo", "graywire"])
    options.add_argument("--steps", type=int, default=30, help="before the fault, and after it")
    options.add_argument("--elements", type=int, default=1 << 20, help="floats in the gradient")
    options.add_argument("--compute", type=float, default=0.1, help="seconds in each step")
    options.add_argument("--timeout", type=float, default=10, help="torchft's, in seconds")
    options.add_argument(
        "--join-timeout",
        type=float,
        default=1,
        help="how long the lighthouse waits for a replica, in seconds. A lost one costs that much on "
        "either backend, and with less than a step the replicas may take turns in the quorum for ever",
    )
    options.add_argument("--loss", type=float, default=0.05, help="of the gray link")
    options.add_argument("--json", type=Path, help="write every run here")
    options.add_argument("--verbose", action="store_true")
    args = options.parse_args()
    if not namespaces.available():
        sys.exit(f"this {namespaces.NEEDS}")
    print(
        "| Fault | Backend | Healthy step, ms | Worst step, ms | Seconds lost (range) | Replicas left |"
    )
    print("|---|---|---|---|---|---|")
    every = []
    for fault in args.faults:
        runs = [measure(it, fault, args) for _ in range(args.runs) for it in args.backends]
        for backend in args.backends:
            print(row([run for run in runs if run.backend == backend]), flush=True)
        every += runs
    if args.json:
        args.json.write_text(json.dumps([run._asdict() for run in every], indent=1))


if __name__ == "__main__":
    main()
