"""DP4: an all-to-all of another size names a sound rank.

One rank of four gives an all-to-all another size, and the error names a rank whose call was right.

Promise: D17, "ranks that disagree on a call's size ... all fail, and the error names the odd one
    out".
Trigger: in turn, each rank's `all_to_all`, with the default equal runs, has 50 elements a run and
    the others' have 100.
Control: the same mistake in an `all_gather`.
"""

import sys

from pair import run

RANK = """
import os, graywire, numpy as np

comm = graywire.init()
for step in range(20):
    count = 50 if comm.rank == step % 4 else 100
    try:
        if os.environ["GATHERS"]:
            comm.all_gather(np.ones(count), np.ones(4 * count))
        else:
            comm.all_to_all(np.ones(4 * count), np.ones(4 * count))
    except graywire.StepFailed as error:
        print(error.rank)
    comm.resync(step + 1)
"""

named = run(RANK, ranks=4, GATHERS="1" * ("--control" in sys.argv))[0].split()
if len(named) != 20:
    print(f"COULD NOT RUN: {len(named)} of 20 calls failed")
    sys.exit(2)
wrong = sum(it != str(step % 4) for step, it in enumerate(named))
print(
    f"{wrong} of 20 errors named a rank whose call was right; the odd ones were 0, 1, 2, "
    f"3... and those named {' '.join(named)}"
)
sys.exit(wrong > 0)
