"""Trains on 4 hosts x 2 ranks x 2 NICs: once with no fault, and then once with each fault.

Seconds lost run from the fault to the last step, less those steps at the run's own earlier pace.
On busy cores that is good to a second or two, so the longest wait for a new step is printed too.
It exits with 1 if any weights differ, a run does not end, a link's fault restarts the job, or an
error or a line of the log names anything but what was struck. Under torchft each replica and each
quorum numbers its own ranks, so names are not checked there.
"""

import argparse
import statistics
import sys
import tempfile
from pathlib import Path

import names
from hosts import Hosts
from trial import FAULTS, Trial


def parse() -> argparse.Namespace:
    faults = "; ".join(f"{name}: {meaning}" for name, meaning in FAULTS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=faults)
    add = parser.add_argument
    add("--backend", choices=["graywire", "gloo"], default="graywire")
    add("--faults", default=",".join(FAULTS))
    add("--torchft", action="store_true", help="two replicas, which heal each other")
    add("--offloads", action="store_true", help="leave segmentation offload on")
    add("--rate", default="1gbit", help="of each NIC; empty for no limit")
    add("--steps", type=int, default=18)
    add("--at", type=int, default=10, help="the step after which the fault comes")
    add("--width", type=int, default=256)
    add("--timeout", type=float, default=10, help="the job's, in seconds")
    add("--patience", type=float, default=120, help="the seconds without a step that are a stall")
    add("--logs", type=Path, help="by default in memory, since a busy disk would pass for a fault")
    options = parser.parse_args()
    options.faults = [it for it in options.faults.split(",") if it]
    if not set(options.faults) <= set(FAULTS):
        parser.error(f"the faults are {', '.join(FAULTS)}")
    if not 3 <= options.at < options.steps:
        parser.error("--at must be 3 or more, and less than --steps")
    options.logs = options.logs or Path(tempfile.mkdtemp(prefix="hsdp-", dir="/dev/shm"))
    return options


def weights(trial: Trial) -> dict[int, str]:
    return {it["rank"]: it["weights"] for it in trial.events("done")}


def timing(trial: Trial) -> str:
    at, last = trial.options.at, trial.options.steps
    steps = [(it["step"], it["time"]) for it in trial.events("step") if it["rank"] == 0]
    # After a restart a step is done again.
    first, final = dict(reversed(steps)), dict(steps)
    before = statistics.median(first[n] - first[n - 1] for n in range(3, at + 1))
    after = statistics.median(final[n] - final[n - 1] for n in range(at + 1, last + 1))
    worst = max(first[n] - first[n - 1] for n in range(at + 1, last + 1))
    lost = final[last] - first[at] - before * (last - at)
    return f"step {before:.2f} -> {after:.2f} s, worst {worst:.1f} s, lost {lost:.1f} s"


def report(trial: Trial, expected: dict[int, str]) -> bool:
    """Returns whether the trial has passed."""
    is_same = weights(trial) == expected
    state = "checkpoint" if trial.events("reload") else "peer" if trial.events("heal") else "kept"
    named, wrong = (0, []) if trial.options.torchft else names.check(trial.out, trial.fault)
    parts = [timing(trial), f"restarts {trial.restarts}"]
    parts += [f"first exit after {trial.noticed_s:.1f} s"] if trial.noticed_s else []
    parts += [f"state: {state}", f"weights {'match' if is_same else 'DIFFER'}"]
    parts += [f"{named - len(wrong)} of {named} names right"] if named else []
    print(f"{trial.fault:6}", ", ".join(parts), flush=True)
    for line in wrong:
        print(f"       WRONG: {line}", flush=True)
    if trial.standstill_s > 1:
        print(f"       the machine itself stood still for {trial.standstill_s:.1f} s", flush=True)
    return is_same and not wrong and not (trial.fault in ("gray", "nic") and trial.restarts)


def main() -> bool:
    options, expected, has_passed = parse(), None, True
    print(f"logs are in {options.logs}", flush=True)
    for fault in ["none", *options.faults]:
        with Hosts(options.rate, options.offloads) as rig:
            trial = Trial(rig, fault, options.logs / fault, options)
            has_ended = trial.run()
        if has_ended:
            expected = expected or weights(trial)
            has_passed &= report(trial, expected)
            continue
        print(f"{fault:6} did not end", flush=True)
        has_passed = False
        if expected is None:
            break
    print(f"{options.backend}: {'passed' if has_passed else 'FAILED'}")
    return has_passed


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
