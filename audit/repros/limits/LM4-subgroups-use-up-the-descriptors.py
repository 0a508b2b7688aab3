"""LM4: each server that a rank has ever shared a small subgroup with costs it 16 descriptors for good,
until it has none.

Promise: a dropped subgroup keeps half a KB, or a few. A rank leaves a quarter of `ulimit -n` to its
    program.
Trigger: 66 servers of one rank and 8 NICs, with the usual `ulimit -n` of 1,024. In each round the
    ranks average in pairs, as in gossip training, with a new partner each time. Each drops its
    subgroup afterwards, and opens a file. There is no fault.
Control: the same number of subgroups, among the same three partners.
"""

import os
import re
import time

from rig import CONTROL, Net, finish, main, option

HOSTS = option("hosts", 66)


def partner(rank, turn):
    """Everybody meets everybody, as in a tournament."""
    last = HOSTS - 1
    if rank == last:
        return next(it for it in range(last) if 2 * it % last == turn)
    return last if (turn - rank) % last == rank else (turn - rank) % last


def rank():
    import numpy as np

    import graywire

    comm = graywire.init()
    for turn in range(HOSTS - 1):
        pair = comm.subgroup(
            f"round {turn}", sorted([comm.rank, partner(comm.rank, turn % 3 if CONTROL else turn)])
        )
        pair.all_reduce(values := np.ones(4, np.float32))
        assert values[0] == 2
        del pair
        try:
            open(os.devnull).close()
            print("ROUND", turn + 1, len(os.listdir("/proc/self/fd")))
        except OSError as error:
            print("REFUSED", turn + 1, error)
    print("DONE")
    time.sleep(200)


def trial(folder):
    net = Net(folder, HOSTS, 8)
    # The detector only costs cores here.
    ranks = net.start_all(
        1, before=["prlimit", "--nofile=1024"], GRAYWIRE_DETECTION="off", GRAYWIRE_DEADLINE=60
    )
    net.await_text(range(HOSTS), "DONE", 150)
    logs = [net.log(it) for it in range(HOSTS)]
    finish(ranks, 0)
    counts = re.findall(r"ROUND (\d+) (\d+)", logs[0])
    growth = (
        f"rank 0 had {counts[0][1]} descriptors after round 1, "
        f"and {counts[-1][1]} after round {counts[-1][0]}"
    )
    refused = [it for log in logs if (it := re.search(r"REFUSED (\d+) (.*)", log))]
    if refused:
        return (
            True,
            f"{growth}; {len(refused)} of {HOSTS} ranks could not open a file, "
            f"from round {refused[0][1]} on: {refused[0][2]}",
        )
    return False, growth


main(trial, rank)
