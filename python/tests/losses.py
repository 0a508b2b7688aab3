"""For the frameworks' tests: a run that loses a host at each of its hooks in turn, and what it trains.

A loss is an exception on both ranks, after which one's memory is gone and all objects are made anew.
That takes a hundredth of the time of new processes, which `python/frameworks` uses.
"""

import gc
import itertools
import os
import shutil
import warnings

import torch
import torch.distributed as dist
from torch import nn

from graywire.torch.checkpoint import _host


class Lost(BaseException):
    pass


def enter(site):
    """Makes a rank of `Site` look to a framework as one of torchrun's does."""
    warnings.simplefilter("ignore")
    # The frameworks collect garbage at each start, which would take most of the time.
    gc.freeze()
    rank = os.environ["RANK"]
    os.environ |= dict(
        NODE_RANK=rank,
        LOCAL_RANK="0",
        LOCAL_WORLD_SIZE="1",
        MASTER_ADDR="127.0.0.1",
        MASTER_PORT="1",
    )
    os.chdir(site.path)


def lose(site, ranks):
    dist.barrier()
    for it in _host._hosts.values():
        it.directory.close()
    _host._hosts.clear()
    if dist.get_rank() in ranks:
        shutil.rmtree(site.memory, ignore_errors=True)
        site.memory.mkdir()
    dist.barrier()


def through_losses(site, run):
    """`run(strike)` calls `strike(hook, step)`. Returns its result, and the most steps that were undone."""
    struck, undone = [], [0]

    for turn in itertools.count():
        has_begun = False

        def strike(hook, step, *more):
            nonlocal has_begun
            if "start" in hook and not has_begun and (has_begun := True) and struck:
                undone.append(struck[-1][1] - step)
            if (hook, step, *more) not in struck:
                struck.append((hook, step, *more))
                raise Lost

        try:
            result = run(strike)
        except Lost:
            lose(site, [turn % 2])
        else:
            assert len(struck) > 10
            return result, max(undone)


def until(hook, step):
    def strike(*now):
        if now[:2] == (hook, step):
            raise Lost

    return strike


def calm(*_):
    pass


class Lookahead(torch.optim.AdamW):
    """It makes state in its third step, and has a table of its own in its `state_dict`."""

    def __init__(self, *arguments, **named):
        super().__init__(*arguments, **named)
        self.counts = {0: 0}

    @torch.no_grad()
    def step(self, closure=None):
        loss = super().step(closure)
        self.counts[0] += 1
        for it, state in self.state.items() if self.counts[0] % 3 == 0 else ():
            it.copy_(state.setdefault("slow", it.clone()).lerp_(it, 0.5))
            if it.dim() > 1:
                state["first column"] = it[:, 0].clone()
        return loss

    def state_dict(self):
        return super().state_dict() | {"counts": self.counts}

    def load_state_dict(self, state):
        super().load_state_dict(state)
        self.counts = dict(state.get("counts", self.counts))


OPTIMIZERS = {
    "adam": lambda it: torch.optim.AdamW(it, lr=0.05),
    "sgd": lambda it: torch.optim.SGD(it, lr=0.05),
    "momentum": lambda it: torch.optim.SGD(it, lr=0.05, momentum=0.9),
    "adafactor": lambda it: torch.optim.Adafactor(it, lr=0.05),
    "lookahead": lambda it: Lookahead(it, lr=0.05),
}


class Network(nn.Module):
    """One layer never has a gradient, and each replica has running statistics of its own."""

    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.first, self.unused, self.last = (
            nn.Linear(4, 4, bias=False),
            nn.Linear(2, 2),
            nn.Linear(4, 1),
        )
        self.norm = nn.BatchNorm1d(4)

    def forward(self, x, drop=0.0):
        hidden = nn.functional.dropout(self.norm(self.first(x)), drop, self.training)
        return (self.last(hidden.tanh()) - x[:, :1]).square().mean()


def rows(count, seed=0):
    return torch.randn(count, 4, generator=torch.Generator().manual_seed(seed))


def bits(tree):
    if isinstance(tree, dict):
        return {key: bits(it) for key, it in tree.items()}
    if isinstance(tree, list | tuple):
        return [*map(bits, tree)]
    if isinstance(tree, torch.Tensor):
        return (tree.full_tensor() if hasattr(tree, "full_tensor") else tree).tolist()
    return tree


def of_first_rank(it):
    dist.broadcast_object_list(own := [it])
    return own[0]
