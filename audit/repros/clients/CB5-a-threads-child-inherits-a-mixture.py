#!/usr/bin/env python3
"""A thread forks, as a Pool's does to replace a worker, while the main thread sums a strided tensor of ones.

Each child must have all ones or all twos. --control makes the calls in the thread, and forks in the main one.
"""

import threading

from rig import CONTROL, dist, need, os, run, torch, verdict


def main(rank):
    current, statuses, is_done = [torch.ones(1).numpy()], [], threading.Event()

    def forks():
        while not is_done.is_set():
            if not (child := os.fork()):
                os._exit(int(current[0].min() != current[0].max()))
            statuses.append(os.waitpid(child, 0)[1])

    def calls():
        for _ in range(30):
            tensor = torch.ones(8 << 20)[::2]
            current[0] = tensor.numpy()[::512]
            dist.all_reduce(tensor)
        is_done.set()

    (thread := threading.Thread(target=calls if CONTROL else forks)).start()
    forks() if CONTROL else calls()
    thread.join()
    return statuses


statuses = [it for each in need(run(main)) for it in each]
verdict(any(statuses), f"{sum(map(bool, statuses))} of {len(statuses)} children had a mixture")
