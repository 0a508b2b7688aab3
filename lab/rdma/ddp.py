"""A rank for the Soft-RoCE rig that trains with PyTorch's DDP, and prints lines as rdma-rank does.

Each rank also works out every other's gradients. Their exact mean, rounded once, must be what DDP
gives, to the bit.
"""

import os

import torch
import torch.distributed as dist

WIDTH = 384


def gradients(model: torch.nn.Module, step: int, rank: int) -> list[torch.Tensor]:
    batch = torch.randn(2, WIDTH, generator=torch.Generator().manual_seed(1000 * step + rank))
    model.zero_grad()
    model(batch).square().mean().backward()
    return [it.grad.clone() for it in model.parameters() if it.grad is not None]


def main() -> None:
    torch.set_num_threads(1)
    dist.init_process_group("graywire")
    # With two ranks, one addition of floats is the exact sum rounded once.
    assert dist.get_world_size() == 2
    torch.manual_seed(0)
    own, twin = (torch.nn.Linear(WIDTH, WIDTH) for _ in range(2))
    model = torch.nn.parallel.DistributedDataParallel(own)
    step, stop = 0, torch.zeros(1)
    while not stop.item():
        twin.load_state_dict(own.state_dict())
        means = [
            a / 2 + b / 2 for a, b in zip(*(gradients(twin, step, r) for r in (0, 1)), strict=True)
        ]
        if not all(map(torch.equal, gradients(model, step, dist.get_rank()), means)):
            raise SystemExit(f"call {step} ddp is WRONG")
        with torch.no_grad():
            for parameter, mean in zip(own.parameters(), means, strict=True):
                parameter -= 0.1 * mean
        print(f"call {step} ddp ok\n", end="", flush=True)
        step, stop = step + 1, torch.tensor([float(os.path.exists("stop"))])
        dist.all_reduce(stop)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
