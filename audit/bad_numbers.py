"""Gives DDP's ranks bad batches at known steps, and compares whom `graywire status` names.

    torchrun --standalone --nproc-per-node 4 audit/bad_numbers.py CASE

A step whose gradients are not finite is skipped, as under a scaler. It exits with 1 at a wrong name.
"""

import json
import math
import os
import subprocess
import sys
import time

import torch
import torch.distributed as dist

import graywire.torch

STEPS, NAN = 80, math.nan
ALWAYS = range(60, STEPS)
#: What each rank's loss is multiplied by in which steps, and the lasting faults that must be named.
CASES: dict[str, tuple[list[tuple[int, range, float]], list[tuple[str, int]]]] = {
    "sound": ([], []),
    "nan": ([(2, ALWAYS, NAN)], [("not_finite", 2)]),
    "huge": ([(1, range(STEPS - 1, STEPS), 1e6)], [("huge", 1)]),
    "passed": ([(3, range(5, 6), NAN)], []),
    "passed-then-nan": ([(3, range(5, 6), NAN), (1, ALWAYS, NAN)], [("not_finite", 1)]),
    "first-step": ([(3, range(1), NAN)], []),
    "first-step-then-nan": ([(3, range(1), NAN), (1, ALWAYS, NAN)], [("not_finite", 1)]),
}


def main() -> int:
    faults, expected = CASES[sys.argv[1]]
    graywire.torch.init_process_group()
    layers = torch.nn.Sequential(*(torch.nn.Linear(512, 512) for _ in range(3)))
    model = torch.nn.parallel.DistributedDataParallel(layers)
    optimizer, rank = torch.optim.SGD(model.parameters(), lr=1e-9), dist.get_rank()
    for step in range(STEPS):
        factor = math.prod(it for who, steps, it in faults if who == rank and step in steps)
        (model(torch.randn(4, 512)).square().mean() * factor).backward()
        if all(it.grad is not None and it.grad.isfinite().all() for it in model.parameters()):
            optimizer.step()
        optimizer.zero_grad()
    named = expected
    if rank == 0:
        time.sleep(1.5)
        command = [sys.executable, "-m", "graywire", "status", "--json", "--job", str(os.getpid())]
        found = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)["bad_numbers"]
        named = [(it["kind"], it["rank"]) for it in found if it["lasting"]]
        print(f"{sys.argv[1]}: {'held' if named == expected else 'WRONG'}: {found}")
    dist.barrier()
    dist.destroy_process_group()
    return named != expected


if __name__ == "__main__":
    sys.exit(main())
