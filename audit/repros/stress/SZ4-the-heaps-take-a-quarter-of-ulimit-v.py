"""Two ranks have the same `ulimit -v` of 32 GiB, and each has mapped a data set of 25 GiB. They sum 4 KB.

The control's data set is of 20 GiB.
"""

from pathlib import Path

import rig

JOB = """
import graywire, numpy as np
samples = np.memmap("samples", mode="r")
with graywire.init() as comm:
    comm.all_reduce(gradients := np.ones(1000, np.float32))
    assert (gradients == 2).all()
"""


def trial():
    Path("job.py").write_text(JOB)
    with open("samples", "w") as file:
        file.truncate((20 if rig.CONTROL else 25) << 30)
    ranks = [
        rig.start_rank(it, 2, before=["prlimit", f"--as={32 << 30}"], GRAYWIRE_JOIN_TIMEOUT=10)
        for it in range(2)
    ]
    statuses = [it.wait(60) for it in ranks]
    return statuses != [
        0,
        0,
    ], f"statuses {statuses}; {''.join(rig.text('r0.log').splitlines()[-1:])[:200]}"


rig.main(trial)
