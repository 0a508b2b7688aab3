"""Random models lose ranks and steps at random places, and must end as with no fault, or else raise.

For a longer run: `python python/tests/test_train_random.py FIRST_SEED LAST_SEED`.
"""

import contextlib
import random
import sys
import time
from collections import deque
from types import SimpleNamespace

import numpy as np
import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, Job, fork
from test_train import die, give_up, weights
from torch import nn
from torch.nn.parallel import DistributedDataParallel

import graywire.torch
from graywire.torch import _record, train

STEPS = 6
#: A rank that dies in an update takes with it what it made there, and the last is guarded by the script.
MAY_RAISE = {"own_in_update", "in_update", "hook_in_update", "object_chain", "once"}
TRAITS = [
    *("counter", "own_counter", "labels", "offset", "cache", "statistic", "average", "history"),
    *("toggle", "hook", "carry", "result", "object", "own_buffer", "table", "stack", "array"),
    *(
        "alias",
        "deleted",
        "norm",
        "evaluates",
        "between",
        "late_hook",
        "meter",
        "preset",
        *sorted(MAY_RAISE),
    ),
]


class Layer(nn.Linear):
    """Each trait is a way to keep state."""

    def __init__(self, traits):
        super().__init__(4, 4)
        self.traits, self.calls, self.own, self.offset, self.size = traits, 0, 0, -1, 0
        self.labels = self.carried = self.helper = None
        self.cache, self.history, self.stack, self.array = {}, deque(maxlen=3), [], np.zeros(2)
        self.average, self.gain, self.shift, self.epoch, self.stages = 0.0, 1.0, 0.0, 0, []
        self.meter = self.shared = SimpleNamespace(total=0.0, seen=[0])
        self.presets = [[1], [2], [0]]
        self.preset = self.presets[0]
        self.is_on = self.is_hooked = False
        self.chain, self.norm = SimpleNamespace(count=0), nn.BatchNorm1d(4)
        self.register_buffer("mean", torch.zeros(4), persistent=False)
        self.register_buffer("table", torch.ones(0), persistent=False)

    def forward(self, x):
        x = self.norm(super().forward(x)) if "norm" in self.traits else super().forward(x)
        for trait in self.traits:
            x = x + 0.1 * self.term(trait, x, dist.get_rank())
        return x * self.gain + self.shift + (self.epoch + len(self.stages)) / 10

    def term(self, trait, x, rank):
        match trait:
            case "counter":
                self.calls += 1
                return self.calls
            case "own_counter":
                self.own += rank
                return self.own
            case "labels":
                self.labels = torch.arange(4) + rank if self.labels is None else self.labels
                return self.labels
            case "offset":
                self.offset = rank if self.offset < 0 else self.offset
                return self.offset
            case "cache":
                return self.cache.setdefault(len(x), torch.tensor(rank + len(self.cache)))
            case "statistic":
                self.last = x.norm().item()
            case "average":
                self.average = self.average / 2 + x.mean().item()
                return self.average
            case "history":
                self.history.append(x.detach().mean())
                return sum(self.history)
            case "toggle":
                self.is_on = not self.is_on
                return self.is_on
            case "hook" if not self.is_hooked:
                self.handle, self.is_hooked = self.bias.register_hook(lambda it: it / 2), True
            case "late_hook" if not hasattr(self, "late"):
                self.late = self.register_forward_pre_hook(lambda _, given: (given[0] / 2,))
            case "meter":
                self.meter.total += x.mean().item()
                self.meter.seen[-1] += 1
                return self.shared.total / self.shared.seen[-1]
            case "preset":
                self.preset = self.presets[self.preset[0]]
                return self.preset[0]
            case "carry":
                earlier, self.carried = self.carried, x.mean(0)
                return 0 if earlier is None else earlier.detach()
            case "result":
                self.result = torch.distributions.Normal(x, 1)
                return self.result.mean
            case "object":
                self.helper = self.helper or SimpleNamespace(rank=rank)
                return self.helper.rank
            case "object_chain":
                self.chain = SimpleNamespace(count=self.chain.count + 1)
                return self.chain.count
            case "own_buffer":
                return self.mean.lerp_(x.detach().mean(0), 0.5).clone()
            case "table":
                if len(x) > self.size:
                    self.size, self.table = len(x), torch.ones(len(x))
                return self.table[self.size - 1] * self.size
            case "stack":
                self.stack.append(x)
                dist.barrier()
                return self.stack.pop()
            case "array":
                self.array += [1, rank]
                return self.array.sum()
            case "alias":
                if not hasattr(self, "first"):
                    self.first = self.second = torch.zeros(())
                self.first += 1 + rank
                return self.second.clone()
            case "deleted":
                if hasattr(self, "odd"):
                    del self.odd
                    return 1
                self.odd = rank
        return 0

    def update(self, step):
        if "in_update" in self.traits:
            self.gain *= 0.9
        if "own_in_update" in self.traits and step:
            self.shift += dist.get_rank() / 10
        if "hook_in_update" in self.traits and step == 2:
            self.weight.register_hook(lambda it: it / 2)


def draw(seed):
    chance = random.Random(seed)
    size = chance.randint(2, 4)
    pool = TRAITS if chance.random() < 0.4 else [it for it in TRAITS if it not in MAY_RAISE]
    places = ["before", "between", "between", "after", "update", "updated", "calls"]
    faults = []
    for step in sorted(chance.sample(range(STEPS), chance.randint(1, 2))):
        place = chance.choice(places)
        is_death = place in ("updated", "calls") or chance.random() < 0.7
        faults.append((step, place, chance.randrange(size), is_death))
    layers = [chance.sample(pool, chance.randint(1, 4)) for _ in range(2)]
    return SimpleNamespace(
        size=size,
        layers=layers,
        faults=faults,
        broadcasts=chance.random() < 0.5 and not any("table" in it for it in layers),
        calls=chance.choice([[STEPS], [STEPS // 2, STEPS]]),
        has_room=chance.random() < 0.85,
    )


def script(case, stumble):
    rank, seen = dist.get_rank(), set()
    model = nn.Sequential(*map(Layer, case.layers))
    optimizer = torch.optim.SGD(model.parameters(), 0.01, momentum=0.5)

    def batch(step):
        chance = torch.Generator().manual_seed(10 * step + rank)
        return torch.randn(2 + (step + rank) % 3, 4, generator=chance)

    def wrap(module):
        options = {"broadcast_buffers": case.broadcasts, "find_unused_parameters": True}
        return DistributedDataParallel(module, **options)

    def backward(wrapped, step):
        stumble(step, "before")
        for layer in model:
            if "once" in layer.traits and (step, layer) not in seen:
                seen.add((step, layer))
                layer.stages.append(step)
        loss = wrapped(batch(step)).tanh().mean()
        stumble(step, "between")
        loss.backward()
        stumble(step, "after")

    def after_step(step):
        if any(it[:2] == (step, "update") and not it[3] for it in case.faults):
            with contextlib.suppress(graywire.GraywireError):
                dist.barrier()
        stumble(step, "update")
        for layer in model:
            layer.update(step)
            if "evaluates" in layer.traits and "stack" not in layer.traits:
                with torch.no_grad():
                    layer.eval()(torch.ones(2, 4))
                layer.train()
        stumble(step, "updated")

    for start, steps in zip([0, *case.calls], case.calls, strict=False):
        train(model, optimizer, backward, steps, start=start, after_step=after_step, wrap=wrap)
        if steps < STEPS:
            stumble(steps - 1, "calls")
            for layer in model:
                layer.epoch += "between" in layer.traits
    return weights(model)


def outcome(case, faults):
    job, struck = Job(), fork.RawArray("b", len(faults))
    job.size = case.size

    def stumble(step, place):
        for index, (*where, is_death) in enumerate(faults):
            if where == [step, place, dist.get_rank()] and not struck[index]:
                struck[index] = True
                (die if is_death else give_up)()
                if place == "update":
                    dist.barrier()

    def main():
        torch.set_num_threads(1)
        graywire.torch.init_process_group()
        torch.manual_seed(0)
        _record.MOST_BYTES *= case.has_room
        try:
            return script(case, stumble)
        except graywire.GraywireError as error:
            return str(error)

    try:
        job.start(main)
        until, ranks = time.monotonic() + PATIENCE_S, job._ranks
        while not all(pipe.poll() and it.is_alive() for it, pipe in ranks.values()) or (
            time.sleep(0.2) or not all(it.is_alive() for it, _ in ranks.values())
        ):
            assert time.monotonic() < until, "a rank hangs"
            if dead := [rank for rank, (it, _) in ranks.items() if not it.is_alive()]:
                job.start(main, *dead)
            time.sleep(0.02)
        return job.results()
    finally:
        job.end()


def judge(seed):
    """Returns the error, if the job has ended in one that says why."""
    case = draw(seed)
    calm, harmed = outcome(case, []), outcome(case, case.faults)
    assert not isinstance(calm[0], str), calm[0]
    if harmed == calm:
        return None
    assert all(isinstance(it, str) for it in harmed), f"other weights, and no error: {case}"
    assert any(it in harmed[0] for it in ("was lost", "retry did not", "no rank holds")), harmed
    return harmed[0]


@pytest.mark.parametrize(("seed", "may_raise"), [(0, False), (1, False), (2, True)])
def test_a_random_model_ends_with_the_same_weights_or_a_clear_error(seed, may_raise):
    error = judge(seed)
    assert may_raise or error is None, error


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        try:
            error = judge(seed)
            print(seed, f"raises: {error[:60]}: {draw(seed)}" if error else "same", flush=True)
        except AssertionError as error:
            print(seed, "WRONG", error, flush=True)
