"""DistributedDataParallel on NCCL, in which every rank takes a step or none does.

TORCH_NCCL_ASYNC_ERROR_HANDLING=2 torchrun --nproc-per-node 8 examples/nccl_commit.py

After a failure all the ranks have the weights of the same step, so any of them can save those.
"""

import os

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel
from transformer import Transformer, digest, loss_at, parser, say

import graywire.torch

options = parser(__doc__)
options.add_argument("--backend", default="nccl", help="or gloo, to try it with no GPU")
options.add_argument("--fail-at", type=int, help="the last rank has an error in this step")
args = options.parse_args()

if args.backend == "nccl":
    torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
    torch.set_default_device("cuda")
dist.init_process_group(args.backend)
comm = graywire.init()
torch.manual_seed(0)
model = DistributedDataParallel(Transformer(args.width))
optimizer = torch.optim.AdamW(model.parameters(), lr=3e-3)

for step in range(args.steps):
    optimizer.zero_grad()
    try:
        loss_at(model, step).backward()
        ok = (step, comm.rank) != (args.fail_at, comm.size - 1)
    except RuntimeError as error:
        say(f"rank {comm.rank}: {error}")
        ok = False
    if not graywire.torch.commit_step(comm, step, ok=ok):
        say(f"rank {comm.rank} stops before step {step}")
        break
    optimizer.step()
else:
    dist.destroy_process_group()

say(f"rank {comm.rank} weights {digest(it.cpu() for it in model.parameters())}")
