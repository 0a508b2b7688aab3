#!/usr/bin/env python3
"""A rank forks again and again during an all-reduce in place. Each child looks at the tensor.

It must hold the input or the sum. The control waits for the call first.
"""

from rig import CONTROL, dist, need, os, run, torch, verdict


def is_mixed_in_a_child(array):
    if not (child := os.fork()):
        os._exit(int(array.min() != array.max()))
    return os.waitpid(child, 0)[1] != 0


def main(rank):
    mixed = 0
    for _ in range(30):
        tensor = torch.ones(16 << 20)
        work = dist.all_reduce(tensor, async_op=True)
        if CONTROL:
            work.wait()
        while True:
            mixed += is_mixed_in_a_child(tensor.numpy()[::4096])
            if work.is_completed():
                break
    return mixed


count = sum(need(run(main, 2)))
verdict(count, f"{count} children inherited a mixture of input and sum")
