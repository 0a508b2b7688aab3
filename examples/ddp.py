"""DistributedDataParallel. Nothing here knows of Graywire but the backend's name.

torchrun --nproc-per-node 4 examples/ddp.py
"""

import time
from datetime import timedelta

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel
from transformer import Transformer, digest, loss_at, parser, say

options = parser(__doc__)
options.add_argument("--backend", default="graywire")
options.add_argument("--timeout", type=float, default=600, help="in seconds")
args = options.parse_args()

dist.init_process_group(args.backend, timeout=timedelta(seconds=args.timeout))
torch.manual_seed(0)
model = DistributedDataParallel(Transformer(args.width))
optimizer = torch.optim.AdamW(model.parameters(), lr=3e-3)

for step in range(args.steps):
    began = time.perf_counter()
    optimizer.zero_grad()
    loss = loss_at(model, step)
    loss.backward()
    optimizer.step()
    if dist.get_rank() == 0:
        say(f"step {step} loss {loss.item():.3f} seconds {time.perf_counter() - began:.4f}")

say(f"rank {dist.get_rank()} weights {digest(model.parameters())}")
dist.destroy_process_group()
