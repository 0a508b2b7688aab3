"""Fully sharded training. Nothing here knows of Graywire but the backend's name.

torchrun --nproc-per-node 4 examples/fsdp2.py
"""

import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from transformer import Transformer, digest, loss_at, parser, say

args = parser(__doc__).parse_args()

dist.init_process_group("graywire")
mesh = init_device_mesh("cpu", (dist.get_world_size(),))
torch.manual_seed(0)
model = Transformer(args.width)
for module in [*model.blocks, model]:
    fully_shard(module, mesh=mesh)
optimizer = torch.optim.AdamW(model.parameters(), lr=3e-3)

for step in range(args.steps):
    optimizer.zero_grad()
    loss = loss_at(model, step)
    loss.backward()
    optimizer.step()
    if dist.get_rank() == 0:
        say(f"step {step} loss {loss.item():.3f}")

say(f"rank {dist.get_rank()} weights {digest(p.full_tensor() for p in model.parameters())}")
dist.destroy_process_group()
