"""Shows what a label catches that counts a rank's updates and its `ValueError`s (KN4, KN7).

Run it by `torchrun --standalone --nproc-per-node 2`. Batch n has the gradient n on both ranks, so a
gradient that is no whole number is a sum of two steps. Rank 1 has the accident, once, at batch 1.
"""

import contextlib

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

import graywire
import graywire.torch

MISTAKES = "repeats before its update", "repeats after it", "skips", "skips after a ValueError"
SOUND = "no accident", "retries after a ValueError", "runs out, under join", "never updates"


def train(case: str, has_labels: bool) -> str:
    graywire.torch.label(None)
    graywire.torch.recover(0)
    model = DistributedDataParallel(module := torch.nn.Linear(1, 1, bias=False))
    optimizer, count, seen = torch.optim.SGD(module.parameters()), 0, []
    own = case if dist.get_rank() else ""
    batches = [0, 1, 1, 2] if "repeats" in own else [0, 1, 2, 3, 4] if "skips" in own else range(4)
    with model.join(enable="join" in case):
        for index, batch in enumerate(batches[:2] if "join" in own else batches):
            if index == 1 and "ValueError" in own:
                with contextlib.suppress(ValueError):
                    graywire.torch.communicator().broadcast(bytearray(1), 2)
                count += 1
            if index == 1 and "skips" in own:
                continue
            graywire.torch.label(count if has_labels else None)
            optimizer.zero_grad()
            model(torch.full([1], float(batch))).backward()
            seen.append(module.weight.grad.item())
            if own != "never updates" and not (index == 1 and "before" in own):
                optimizer.step()
                count += 1
        graywire.torch.label(count if has_labels else None)
    return "mixed" if "join" not in case and any(it % 1 for it in seen) else "right"


dist.init_process_group("graywire")
for case in *MISTAKES, *SOUND:
    found = []
    for has_labels in False, True:
        try:
            found.append(train(case, has_labels))
        except RuntimeError:
            found.append("refused")
    if not dist.get_rank():
        print(f"{case}: {found[0]}, and with labels {found[1]}")
dist.destroy_process_group()
