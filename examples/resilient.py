"""Training that outlives a killed rank, by a snapshot in the hosts' memory.

graywire launch examples/faults.toml -- python examples/resilient.py

The weights end up the same, bit for bit, as with no faults.
"""

import torch.distributed as dist
from transformer import digest, learn, parser, replica, say

import graywire.torch

args = parser(__doc__).parse_args()

graywire.torch.init_process_group()


def build() -> graywire.torch.Run:
    model, optimizer = replica(args.width)

    def step(n: int) -> None:
        learn(model, optimizer, n)

    return graywire.torch.Run(step, {"model": model, "optimizer": optimizer})


run = graywire.torch.train(build, args.steps)

say(f"rank {dist.get_rank()} weights {digest(run.state['model'].parameters())}")
dist.destroy_process_group()
