"""Puts one NaN or infinity into one rank's input to a drawn call, and compares whom `status` names.

    torchrun --standalone --nproc-per-node 4 audit/lone_numbers.py [--seed N] [--trials N]

In some trials the inputs are finite and only their sum overflows, so nobody may be named. It exits
with 1 at a wrong name or result. Give the ranks different names in GRAYWIRE_SERVER to try partial sums.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from typing import Any

import ml_dtypes
import numpy as np

import graywire

#: Each type, and a power of two that it can hold once but not twice.
LARGEST: dict[Any, float] = {
    np.float16: 2.0**15,
    ml_dtypes.bfloat16: 2.0**127,
    np.float32: 2.0**127,
    np.float64: 2.0**1023,
}
#: More sound calls than a spell of bad ones outlasts.
SOUND_CALLS = 20


def named_at(step: int) -> list[int]:
    time.sleep(1.2)
    command = [sys.executable, "-m", "graywire", "status", "--json", "--job", str(os.getpid())]
    found = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)["bad_numbers"]
    return [it["rank"] for it in found if (it["kind"], it["step"]) == ("not_finite", step)]


def trial(comm: graywire.Communicator, seed: int, number: int) -> bool:
    dice = np.random.default_rng([seed, number])
    dtype, op = list(LARGEST)[dice.integers(len(LARGEST))], dice.choice(["sum", "avg"])
    share = int(2 ** dice.uniform(4, 18))
    kind = dice.choice(["all_reduce", "bucket", "reduce", "reduce_scatter"])
    bad = dice.choice([np.nan, np.nan, np.inf, -np.inf, LARGEST[dtype]])
    sender, root, at = (int(dice.integers(it)) for it in (comm.size, comm.size, share * comm.size))
    array = (comm.empty if kind == "bucket" else np.empty)((share * comm.size,), dtype)
    is_right, step = True, 100 * number + 1
    for call in range(step, step + 1 + SOUND_CALLS):
        array[:] = 1
        if call == step and (comm.rank == sender or np.isfinite(bad)):
            array[at] = bad
        result, first = array, 0
        if kind == "reduce_scatter":
            result, first = np.empty(share, dtype), share * comm.rank
            comm.reduce_scatter(array, result, op, step=call)
        elif kind == "reduce":
            comm.reduce(array, root, op, step=call)
        else:
            comm.all_reduce(array, op, step=call)
        right = np.full(len(array), comm.size if op == "sum" else 1, dtype)
        if call == step:
            right[at] = np.inf if np.isfinite(bad) and op == "sum" else bad
        if kind != "reduce" or comm.rank == root:
            wide = (it.astype(np.float64) for it in (result, right[first:][: len(result)]))
            is_right &= np.array_equal(next(wide), next(wide), equal_nan=True)
    expected = [] if np.isfinite(bad) else [sender]
    named = named_at(step) if comm.rank == 0 else expected
    if not is_right or named != expected:
        what = f"{kind} {op} of {len(array)} {np.dtype(dtype)}, {bad} at {at}"
        print(f"WRONG: trial {number}, {what}: {named}, not {expected}; result right: {is_right}")
    comm.barrier(step=step + 99)
    return is_right and named == expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--trials", type=int, default=30)
    options = parser.parse_args()
    comm = graywire.init()
    held = sum(trial(comm, options.seed, it) for it in range(options.trials))
    if comm.rank == 0:
        print(f"{held} of {options.trials} held", flush=True)
    comm.close()
    return int(held < options.trials)


if __name__ == "__main__":
    sys.exit(main())
