#!/usr/bin/env python3
"""A rank forks again and again during an all-reduce in place. Each child looks at the tensor.

It must hold the input or the sum. The control waits for the call first.
"""

import multiprocessing
import os
import secrets
import socket

import torch
import torch.distributed as dist
from rig import CONTROL, main


def is_mixed_in_a_child(array):
    if not (child := os.fork()):
        os._exit(int(array.min() != array.max()))
    return os.waitpid(child, 0)[1] != 0


def count_mixtures(rank):
    os.environ |= {"RANK": str(rank), "GRAYWIRE_SERVER": f"s{rank}"}
    dist.init_process_group("graywire")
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


def trial():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        os.environ |= {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(probe.getsockname()[1])}
    os.environ |= {"WORLD_SIZE": "2", "GRAYWIRE_LAUNCH": secrets.token_hex(8)}
    with multiprocessing.get_context("fork").Pool(2) as pool:
        count = sum(pool.map_async(count_mixtures, range(2), 1).get(120))
    return count, f"{count} children inherited a mixture of input and sum"


torch.set_num_threads(1)
main(trial)
