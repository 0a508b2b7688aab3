#!/usr/bin/env python3
"""An average that runs in the background: each all-reduce's callback starts the next, and returns.

One call is open at a time, and nothing waits inside a callback. The control makes the same calls, with
callbacks, from the main thread. With --crash, the ranks have `ulimit -v` 2 GB above what they use.
"""

import os
import resource
import sys
import threading

from rig import CONTROL, brief, dist, need, run, time, torch, verdict

CALLS = 300


def threads():
    return len(os.listdir("/proc/self/task"))


def main(rank):
    value, ended, made, errors = torch.ones(1000), threading.Event(), [], []

    def start(_=None):
        try:
            if len(made) == CALLS:
                return ended.set()
            made.append(None)
            dist.all_reduce(value, dist.ReduceOp.AVG, async_op=True).get_future().then(start)
        except Exception as error:
            errors.append(str(brief(error)))
            ended.set()

    dist.barrier()
    before = threads()
    if "--crash" in sys.argv:
        used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
        resource.setrlimit(resource.RLIMIT_AS, (used + 2**31, used + 2**31))
    if rank == 1:
        try:
            for _ in range(CALLS):
                time.sleep(0.005)
                dist.all_reduce(value, dist.ReduceOp.AVG)
        except RuntimeError:
            pass
    elif CONTROL:
        for _ in range(CALLS):
            dist.all_reduce(value, dist.ReduceOp.AVG, async_op=True).get_future().then(
                made.append
            ).wait()
    else:
        start()
        ended.wait(40)
    return len(made), threads() - before, errors


made, grown, errors = need(run(main, timeout=5))[0]
verdict(grown > 50 or errors, f"{made} calls left {grown} more threads; errors: {errors}")
