"""Runs one DDP script on Gloo and on Graywire, under torchrun, while a NIC loses frames or dies."""

import argparse
import os
import re
import statistics
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import namespaces

SCRIPT = Path(__file__).parents[2] / "examples" / "ddp.py"
TIMEOUT_S = 60
#: What a job that cannot go on is charged: the time to restart it from a checkpoint.
RELOAD_S = 2400
#: The steps before the fault, which are not timed.
WARM_UP = 5


@dataclass
class Run:
    #: Of each step after the fault began.
    seconds: list[float]
    #: Their digest, if every rank finished and all agree.
    weights: str | None
    dropped: int
    output: str


def train(backend: str, loss: float, *, hosts: int, nics: int, steps: int, width: int) -> Run:
    with namespaces.Network(hosts, nics) as network:
        names = ",".join(network.interfaces)
        env = {
            **os.environ,
            "GRAYWIRE_INTERFACES": names,
            "GRAYWIRE_KEY": os.urandom(16).hex(),
            "GLOO_SOCKET_IFNAME": names,
            "OMP_NUM_THREADS": "1",
        }
        reader, writer = os.pipe()
        for index, host in enumerate(network.hosts):
            command = host.command(
                sys.executable, "-m", "torch.distributed.run", f"--master-addr={network.master}",
                f"--nnodes={hosts}", f"--node-rank={index}", f"--nproc-per-node={nics}",
                SCRIPT, f"--backend={backend}", f"--steps={steps}", f"--width={width}",
                f"--timeout={TIMEOUT_S}",
            )  # fmt: skip
            launcher = network.enter_context(
                subprocess.Popen(command, env=env, stdout=writer, stderr=writer)
            )
            network.callback(launcher.terminate)
        os.close(writer)
        output = ""
        with open(reader) as lines:
            for line in lines:
                output += line
                if loss and line.startswith(f"step {WARM_UP - 1} "):
                    network.lose(hosts - 1, nics - 1, loss)
        dropped = network.dropped()
    digests = re.findall(r"weights (\w{64})", output)
    agreed = digests == digests[:1] * (hosts * nics) and digests
    seconds = [float(value) for value in re.findall(r"seconds (\S+)", output)]
    return Run(seconds[WARM_UP:], digests[0] if agreed else None, dropped, output)


def row(runs: list[Run], twins: list[Run]) -> str:
    if not all(run.weights for run in runs):
        died = sum(not run.weights for run in runs)
        return f"{died} of {len(runs)} runs died | | {TIMEOUT_S} + {RELOAD_S} |"
    steps = [seconds for run in runs for seconds in run.seconds]
    twin = statistics.median(sum(run.seconds) for run in twins)
    lost = sorted(sum(run.seconds) - twin for run in runs)
    return (
        f"{statistics.median(steps) * 1e3:.0f} | {max(steps) * 1e3:.0f} | "
        f"{statistics.median(lost):.2f} ({lost[0]:.2f} to {lost[-1]:.2f}) |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in [("hosts", 3), ("nics", 2), ("steps", 30), ("width", 256), ("repeats", 3)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    size = vars(parser.parse_args())
    if not namespaces.available():
        sys.exit(f"this {namespaces.NEEDS}")
    runs = {(loss, backend): [] for loss in (0, 0.005, 0.05, 1) for backend in ("gloo", "graywire")}
    for _ in range(size.pop("repeats")):
        for (loss, backend), earlier in runs.items():
            earlier.append(run := train(backend, loss, **size))
            print(
                f"{backend} at {loss:.1%}: {len(run.seconds)} steps in {sum(run.seconds):.2f} s",
                file=sys.stderr,
            )
    print("| Loss | Backend | Median step, ms | Worst step, ms | Seconds lost: median (range) |")
    print("|---|---|---|---|---|")
    for (loss, backend), these in runs.items():
        print(f"| {loss:.1%} | {backend} | {row(these, runs[0, backend])}")
    print(f"\nLoad average: {os.getloadavg()[1]:.1f} on {os.cpu_count()} cores")


if __name__ == "__main__":
    main()
