"""Random models lose ranks, hosts and steps at random places, and must end as in a plain loop.

One that keeps state which it has not declared may instead be refused, in a run with no fault.
For a longer run: `python python/tests/test_train_random.py FIRST_SEED LAST_SEED`.
"""

import random
import sys
import tempfile
from collections import deque
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import torch
import torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel
from training import Drill, assert_refused, assert_same_bits

from graywire.torch import Run

STEPS = 12
TRAITS = [
    *("counter", "own_counter", "labels", "offset", "cache", "average", "history", "toggle"),
    *("carry", "object", "object_chain", "own_buffer", "stack", "array", "alias", "deleted"),
    *("norm", "evaluates", "meter", "preset", "in_update", "own_in_update", "once"),
]
#: These change a model's structure, which cannot be declared.
STRUCTURAL = ["hook", "late_hook", "hook_in_update", "table"]


class Layer(nn.Linear):
    """Each trait is a way to keep state, in `notes`."""

    def __init__(self, traits):
        super().__init__(4, 4)
        self.traits, self.norm = traits, nn.BatchNorm1d(4)
        meter, presets = SimpleNamespace(total=0.0, seen=[0]), [[1], [2], [0]]
        self.notes = dict(calls=0, own=0, average=0.0, gain=1.0, shift=0.0, is_on=False, cache={})
        self.notes |= dict(history=deque(maxlen=3), stack=[], stages=[], array=np.zeros(2))
        self.notes |= dict(meter=meter, shared=meter, presets=presets, preset=presets[0])
        self.notes["chain"] = SimpleNamespace(count=0)
        self.register_buffer("mean", torch.zeros(4), persistent=False)
        self.register_buffer("table", torch.ones(0), persistent=False)

    def forward(self, x):
        x = self.norm(super().forward(x)) if "norm" in self.traits else super().forward(x)
        for trait in self.traits:
            x = x + 0.1 * self.term(trait, x, dist.get_rank(), self.notes)
        return x * self.notes["gain"] + self.notes["shift"] + len(self.notes["stages"]) / 10

    def term(self, trait, x, rank, notes):
        match trait:
            case "counter":
                notes["calls"] += 1
                return notes["calls"]
            case "own_counter":
                notes["own"] += rank
                return notes["own"]
            case "labels":
                return notes.setdefault("labels", torch.arange(4) + rank)
            case "offset":
                return notes.setdefault("offset", rank)
            case "cache":
                return notes["cache"].setdefault(len(x), torch.tensor(rank + len(notes["cache"])))
            case "average":
                notes["average"] = notes["average"] / 2 + x.mean().item()
                return notes["average"]
            case "history":
                notes["history"].append(x.detach().mean())
                return sum(notes["history"])
            case "toggle":
                notes["is_on"] ^= True
                return notes["is_on"]
            case "hook" if "hook" not in notes:
                notes["hook"] = bool(self.bias.register_hook(lambda it: it / 2))
            case "late_hook" if "late" not in notes:
                notes["late"] = bool(self.register_forward_pre_hook(lambda _, it: (it[0] / 2,)))
            case "meter":
                notes["meter"].total += x.mean().item()
                notes["meter"].seen[-1] += 1
                return notes["shared"].total / notes["shared"].seen[-1]
            case "preset":
                notes["preset"] = notes["presets"][notes["preset"][0]]
                return notes["preset"][0]
            case "carry":
                earlier, notes["carried"] = notes.get("carried", 0), x.detach().mean(0)
                return earlier
            case "object":
                return notes.setdefault("helper", SimpleNamespace(rank=rank)).rank
            case "object_chain":
                notes["chain"] = SimpleNamespace(count=notes["chain"].count + 1)
                return notes["chain"].count
            case "own_buffer":
                return self.mean.lerp_(x.detach().mean(0), 0.5).clone()
            case "table":
                if len(x) > len(self.table):
                    self.table = torch.ones(len(x))
                return self.table.sum()
            case "stack":
                notes["stack"].append(x)
                dist.barrier()
                return notes["stack"].pop()
            case "array":
                notes["array"] += [1, rank]
                return notes["array"].sum()
            case "alias":
                if "first" not in notes:
                    notes["first"] = notes["second"] = torch.zeros(())
                notes["first"] += 1 + rank
                return notes["second"].clone()
            case "deleted":
                if notes.pop("odd", None) is not None:
                    return 1
                notes["odd"] = rank
        return 0

    def update(self, step):
        if "in_update" in self.traits:
            self.notes["gain"] *= 0.9
        if "own_in_update" in self.traits and step:
            self.notes["shift"] += dist.get_rank() / 10
        if "once" in self.traits and step == 5:
            self.notes["stages"].append(step)
        if "hook_in_update" in self.traits and step == 5:
            self.weight.register_hook(lambda it: it / 2)
        if "evaluates" in self.traits:
            with torch.no_grad():
                self.eval()(torch.ones(2, 4))
            self.train()


def draw(seed):
    chance = random.Random(seed)
    is_declared = chance.random() < 0.7
    pool = TRAITS if is_declared else TRAITS + STRUCTURAL
    places, kinds = ["before", "between", "after", "update", "updated"], ["rank", "host", "fail"]
    return SimpleNamespace(
        is_declared=is_declared,
        layers=[chance.sample(pool, chance.randint(1, 4 if is_declared else 1)) for _ in range(2)],
        faults=[
            (chance.randrange(4), chance.choice(places), step, chance.choice(kinds))
            for step in sorted(chance.sample(range(STEPS), chance.randint(1, 2)))
        ],
        broadcasts=is_declared and chance.random() < 0.5,
    )


def script_of(case):
    def script(trip):
        def build():
            model, rank = nn.Sequential(*map(Layer, case.layers)), dist.get_rank()
            options = {"broadcast_buffers": case.broadcasts, "find_unused_parameters": True}
            wrapped = DistributedDataParallel(model, **options)
            optimizer = torch.optim.SGD(model.parameters(), 0.01, momentum=0.5)

            def step(n):
                chance = torch.Generator().manual_seed(10 * n + rank)
                trip("before", n)
                loss = wrapped(torch.randn(2 + (n + rank) % 3, 4, generator=chance)).tanh().mean()
                trip("between", n)
                loss.backward()
                trip("after", n)
                optimizer.step(), optimizer.zero_grad()
                trip("update", n)
                for layer in model:
                    layer.update(n)
                trip("updated", n)

            notes = {f"notes{at}": it.notes for at, it in enumerate(model) if case.is_declared}
            return Run(step, dict(model=wrapped, optimizer=optimizer, **notes))

        return build

    return script


def judge(folder, seeds):
    """Returns the seeds that were refused."""

    def run(name, scripts):
        (folder / name).mkdir()
        return Drill(folder / name, scripts, steps=STEPS).run()

    cases = {seed: draw(seed) for seed in seeds}
    calm = {seed: (script_of(it), []) for seed, it in cases.items() if not it.is_declared}
    refused = {seed: ends for seed, ends in run("calm", calm).items() if not ends[1]}
    for ends in refused.values():
        assert_refused(ends, "has changed")
    rest = {seed: (script_of(it), it.faults) for seed, it in cases.items() if seed not in refused}
    for seed, ends in run("harmed", rest).items():
        print(seed, cases[seed])
        assert_same_bits(ends)
    return list(refused)


def test_a_random_model_ends_with_the_same_bits_or_is_refused_with_no_fault(tmp_path):
    assert 0 < len(judge(tmp_path, range(8))) < 8


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        print("refused:", judge(Path(folder), range(int(sys.argv[1]), int(sys.argv[2]) + 1)))
