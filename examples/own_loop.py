"""A loop of its own that outlives a lost host, by checkpoints in the hosts' memory.

python -m graywire.run --nnodes 2 --spares 1 --rdzv-endpoint HOST:29400 examples/own_loop.py

Run that on three hosts that share the working directory, and switch one off.
"""

import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from transformer import digest, learn, parser, replica, say

from graywire.torch.checkpoint import Reader, Writer

options = parser(__doc__)
options.add_argument("--folder", default="latest", help="where the checkpoint is")
args = options.parse_args()

dist.init_process_group("graywire")
model, optimizer = replica(args.width)


def state(done: int) -> dict:
    weights, moments = get_state_dict(model, optimizer)
    return {"model": weights, "optimizer": moments, "done": done}


first = 0
if (reader := Reader(args.folder)).exists():
    dcp.load(it := state(0), storage_reader=reader)
    set_state_dict(model, optimizer, model_state_dict=it["model"], optim_state_dict=it["optimizer"])
    say(f"rank {dist.get_rank()} goes on from step {(first := it['done'])}, from {reader.source}")

for n in range(first, args.steps):
    learn(model, optimizer, n)
    disk = (n + 1) % 500 == 0 or n + 1 == args.steps
    if disk or (n + 1) % 5 == 0:
        dcp.save(state(n + 1), storage_writer=Writer(args.folder, disk=disk))

say(f"rank {dist.get_rank()} weights {digest(model.parameters())}")
dist.destroy_process_group()
