#!/usr/bin/env python3
"""A group of Graywire's is split, and then destroyed. The part must go on.

The trigger is that the default group is Gloo's. The control's is Graywire's; with `--gloo` every group is Gloo's.
"""

from rig import CONTROL, dist, graywire, need, run, sys, torch, verdict


def main(rank):
    parent = dist.new_group(backend="gloo" if "--gloo" in sys.argv else "graywire")
    part = dist.split_group(parent, [[0, 1], [2, 3]])
    dist.barrier()
    dist.destroy_process_group(parent)
    try:
        dist.all_reduce(tensor := torch.tensor([10.0**rank]), group=part)
    except graywire.GraywireError as error:
        return str(error)
    return tensor.item()


results = need(run(main, 4, "graywire" if CONTROL else "gloo"))
verdict(results != [11, 11, 1100, 1100], f"the parts' sums were {results}")
