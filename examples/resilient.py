"""Training that outlives a killed rank, by a snapshot in the hosts' memory.

graywire launch examples/faults.toml -- python examples/resilient.py

The weights end up the same, bit for bit, as with no faults.
"""

import torch
import torch.distributed as dist
from transformer import Transformer, digest, loss_at, parser, say

import graywire.torch

args = parser(__doc__).parse_args()

graywire.torch.init_process_group()


def build() -> graywire.torch.Run:
    torch.manual_seed(0)
    model = torch.nn.parallel.DistributedDataParallel(Transformer(args.width))
    optimizer = torch.optim.AdamW(model.parameters(), lr=3e-3)

    def step(n: int) -> None:
        loss = loss_at(model, n)
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        if dist.get_rank() == 0:
            say(f"step {n} loss {loss.item():.3f}")

    return graywire.torch.Run(step, {"model": model, "optimizer": optimizer})


run = graywire.torch.train(build, args.steps)

say(f"rank {dist.get_rank()} weights {digest(run.state['model'].parameters())}")
dist.destroy_process_group()
