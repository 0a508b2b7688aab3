"""Training that outlives a killed rank, whose replacement takes its state from a peer.

graywire launch examples/faults.toml -- python examples/resilient.py

The weights end up the same, bit for bit, as with no faults.
"""

import torch
import torch.distributed as dist
from transformer import Transformer, digest, loss_at, parser, say

import graywire.torch

args = parser(__doc__).parse_args()

graywire.torch.init_process_group()
torch.manual_seed(0)
model = Transformer(args.width)
optimizer = torch.optim.AdamW(model.parameters(), lr=3e-3)


def backward(wrapped: torch.nn.Module, step: int) -> None:
    loss = loss_at(wrapped, step)
    loss.backward()
    if dist.get_rank() == 0:
        say(f"step {step} loss {loss.item():.3f}")


graywire.torch.train(model, optimizer, backward, args.steps)

say(f"rank {dist.get_rank()} weights {digest(model.parameters())}")
dist.destroy_process_group()
