"""Graywire, Gloo and Open MPI in turn, between network namespaces, with every result checked.

    race.py bf16:25M all_gather:f32:1M buckets:bf16:2G --shape 2x4 --cores 6 --nics 4

It needs root, and times the Graywire that is installed in the Python that runs it. A sample is the
slowest rank's time for a call, or its mean over a batch of small calls. `bf16:25Mx300` times 300
calls. A figure is the median of the rounds' medians.

Each library leaves every rank the whole result in memory of its own, and any copy that this needs is
timed. `ddp` and `ddp_views` also time the reducer's own passes, for Graywire and Gloo. Open MPI has
no reducer, so there it only sums the gradients in place, with neither a division nor a copy.

  speed     the best rival's time over the entrant's, so above 1 the entrant is faster
  tail      the slowest sample in a hundred over the median, given as many samples
  CPU s/GB  a rank's processor time
  wire      what a host sent, over the least that it must send
  held MiB  a host's memory after the last call, beyond its ranks' buffers

On limited links a row also gives the share of their rate that the least bytes would have taken.
"""

import argparse
import math
import random
import sys
from collections.abc import Callable
from functools import partial

import inputs
from case import REDUCERS, Case, parse_shape
from entrants import MPI_ALGORITHMS, Job, Result, Stalled
from hosts import Hosts, run_as_root, track_options
from report import Runs, report

Entrant = Callable[[list[Case]], dict[Case, Result]]


def options() -> argparse.ArgumentParser:
    parser = track_options(__doc__)
    add = parser.add_argument
    add("cases", nargs="*", default=["f32:4K", "bf16:25M", "bf16:256M"], help="[call:]type:size")
    add("--shape", default="4x1", help="hosts x ranks a host, or each host's ranks as in 8+4")
    add("--cores", type=int, default=3, help="for each host")
    fault = parser.add_mutually_exclusive_group().add_argument
    fault("--loss", type=float, help="the percent that one NIC loses; compare with --loss 0")
    fault("--strike", type=float, help="the same from the middle call on, for Graywire in Python")
    add("--rounds", type=int, default=3)
    add("--patience", type=float, default=180, help="seconds after which a job has stalled")
    add("--sum", default="exact", choices=["exact", "ordered"])
    add("--data", default="binades", choices=inputs.KINDS)
    tensors = ["ordinary", "fresh", "unaligned", "backend"]
    add("--tensors", default="ordinary", choices=tensors, help="`backend` allocates as DDP does")
    add("--only", nargs="+", default=[""], help="entrants whose names have one of these")
    return parser


def entrants(job: Job, args: argparse.Namespace) -> dict[str, Entrant]:
    chosen: dict[str, Entrant] = {}
    baselines = {f"baseline {it.name}": str(it / "bin" / "python") for it in args.baseline}
    for name, python in ({"graywire": sys.executable} | baselines).items():
        chosen[f"{name} torch"] = partial(job.python, python, "graywire")
        chosen[f"{name} numpy"] = partial(job.python, python, "numpy")
        # `graywire perf` has inputs and buffers of its own.
        is_usual = args.tensors in ("ordinary", "backend")
        if is_usual and (args.data, args.strike) == ("binades", None):
            chosen[f"{name} rust"] = partial(job.library, python)
    if args.strike is None:
        chosen["gloo"] = partial(job.python, sys.executable, "gloo")
        chosen |= {f"mpi {name}": partial(job.mpi, name) for name in MPI_ALGORITHMS}
    return {name: it for name, it in chosen.items() if any(word in name for word in args.only)}


def race(args: argparse.Namespace) -> Runs:
    """Runs the entrants in turn, in a random order that is reversed in every other round."""
    cases = [Case.parse(it) for it in args.cases]
    shape = parse_shape(args.shape)
    if args.strike is not None and (len(cases) > 1 or cases[0].turns[1] < 3):
        raise ValueError("--strike takes one case, of at least three samples")
    if sum(shape).bit_count() > 1 and any(it.operation in REDUCERS for it in cases):
        raise ValueError("DDP divides by the number of ranks, which must be a power of two")
    runs: Runs = {case: {} for case in cases}
    with Hosts(len(shape), args.cores, args.nics, args.mtu, args.mbits) as hosts:
        for dtype in {it.dtype for it in cases}:
            inputs.write_table(hosts.folder / dtype, args.data, dtype, sum(shape))
        if args.loss is not None or args.strike not in (None, 100):
            hosts.split_frames()
        if args.loss is not None:
            hosts.harm(args.loss)
        job = Job(hosts, shape, args.sum, args.tensors, args.strike, args.patience)
        everyone = entrants(job, args)
        names = random.sample(list(everyone), len(everyone))
        for turn in range(args.rounds):
            for name in names[:: -1 if turn % 2 else 1]:
                try:
                    results = everyone[name](cases)
                except Stalled:
                    results = dict.fromkeys(cases, Result([math.inf]))
                for case, result in results.items():
                    runs[case].setdefault(name, []).append(result)
    return {case: {it: runs[case][it] for it in everyone if it in runs[case]} for case in cases}


if __name__ == "__main__":
    run_as_root(options(), lambda args: report(args, race(args)))
