"""`rank.py ELEMENTS GAP_S` sums gradients whose exact total it knows, step after step.

It prints when each step began and ended, and whether it was `ok`, `wrong` or `failed`.
"""

import itertools
import os
import sys
import time

import numpy as np

import graywire


def main(elements: int, gap_s: float) -> None:
    noise = np.round(np.random.default_rng(1).standard_normal(elements) * 2**24) / 2**24
    noise = noise.astype(np.float32)
    world = graywire.init()
    total = np.zeros(elements)
    for rank in range(int(os.environ["WORLD_SIZE"])):
        total += np.roll(noise, 977 * rank)
    own, expected = np.roll(noise, 977 * int(os.environ["RANK"])), total.astype(np.float32)
    for step in itertools.count():
        # No step's result is the last one's.
        scale = np.float32(2 ** (step % 5))
        buffer, began = own * scale, time.monotonic()
        try:
            world.all_reduce(buffer)
            ended = time.monotonic()
            outcome = "ok" if np.array_equal(buffer, expected * scale) else "wrong"
        except graywire.StepFailed:
            ended, outcome = time.monotonic(), "failed"
        print(began, ended, outcome, flush=True)
        time.sleep(gap_s)


if __name__ == "__main__":
    main(int(sys.argv[1]), float(sys.argv[2]))
