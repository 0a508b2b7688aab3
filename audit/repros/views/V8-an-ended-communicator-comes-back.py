#!/usr/bin/env python3
"""The job shrinks, regrows and makes a collective, so the first small communicator has ended for good.

It shrinks and regrows once more. `resync` on the first small communicator must still give `LeftOut`.
With --control there is no second shrink.
"""

from rig import CONTROL, Job, all_ok, each, run


def main(folder):
    ranks = Job(folder, [1, 1, 1], GRAYWIRE_DEADLINE=5, GRAYWIRE_JOIN_TIMEOUT=15).start_all()
    all_ok(
        each(ranks[:2], "first = comm.shrink([2]); reduce(1, first)")
        + each(ranks, "comm.resync(1); reduce(1); time.sleep(0.2)")
    )
    if not CONTROL:
        all_ok(each(ranks[:2], "second = comm.shrink([2]); reduce(1, second)"))
    all_ok(each(ranks, "comm.resync(3)"))
    ends = [it[0] for it in each(ranks[:2], "first.resync(3); reduce(1, first)")]
    return ends != ["LeftOut"] * 2, f"a resync and a sum on the communicator that had ended: {ends}"


run(main)
