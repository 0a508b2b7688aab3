"""A loop of its own that outlives a lost host, by checkpoints in the hosts' memory.

python -m graywire.run --nnodes 2 --spares 1 --rdzv-endpoint HOST:29400 examples/own_loop.py

Run that on three hosts that share the working directory, and switch one off.
"""

import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from transformer import digest, learn, parser, replica, say

from graywire.torch.checkpoint import Reader, Writer, restore, state_of

options = parser(__doc__)
options.add_argument("--folder", default="latest", help="where the checkpoint is")
args = options.parse_args()

dist.init_process_group("graywire")
model, optimizer = replica(args.width)

first = 0
if (reader := Reader(args.folder)).exists():
    first = restore(reader, model, optimizer)["done"]
    say(f"rank {dist.get_rank()} goes on from step {first}, from {reader.source}")

for n in range(first, args.steps):
    learn(model, optimizer, n)
    disk = (n + 1) % 500 == 0 or n + 1 == args.steps
    if disk or (n + 1) % 5 == 0:
        state = state_of(model, optimizer, done=n + 1)
        dcp.save(state, storage_writer=Writer(args.folder, disk=disk))

say(f"rank {dist.get_rank()} weights {digest(model.parameters())}")
dist.destroy_process_group()
