#!/usr/bin/env python3
"""A receive is waited for with a timeout of 30 s, in a group whose own is 3 s. Its message comes after 5 s.

The trigger is one `is_completed()` before the wait. The control has none; `--gloo` keeps it, on Gloo.
"""

from rig import CONTROL, dist, graywire, need, run, sys, time, timedelta, torch, verdict


def main(rank):
    group, tensor = dist.new_group(timeout=timedelta(seconds=3)), torch.tensor([7 - 7 * rank])
    dist.barrier()
    if rank == 0:
        time.sleep(5)
        return dist.send(tensor, 1, group)
    work = dist.irecv(tensor, 0, group)
    try:
        if CONTROL or not work.is_completed():
            work.wait(timedelta(seconds=30))
    except graywire.TimedOut as error:
        return str(error)
    return tensor.item()


result = need(run(main, 2, "gloo" if "--gloo" in sys.argv else "graywire"))[1]
verdict(result != 7, f"the wait of 30 s gave: {result}")
