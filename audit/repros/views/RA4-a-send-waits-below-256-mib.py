#!/usr/bin/env python3
"""No fault. In each step rank 0 sends 250 messages of 1 MiB, all meet in a barrier, and rank 1 receives them. At most 250 MiB are ever unread.

With --control a step has 230 messages.
"""

from rig import CONTROL, Job, each, run

STEP = """
for _ in range(count * (comm.rank == 0)): send(1, 1, size=1 << 17)
comm.barrier()
for _ in range(count * (comm.rank == 1)): receive(0, size=1 << 17)
comm.barrier()
"""


def main(folder):
    ranks = Job(folder, [1, 1], GRAYWIRE_DEADLINE=15).start_all()
    each(ranks, f"count = {230 if CONTROL else 250}")
    for step in range(4):
        ends = each(ranks, STEP)
        if any(it[0] != "ok" for it in ends):
            return True, f"step {step} stood at send {ranks[0].do('_')[1]}: {ends}"
    return False, "four steps passed"


run(main)
