"""Draws a training script from a seed, out of the parts that people combine."""

import contextlib
import os
import random
from types import SimpleNamespace

import numpy as np
import torch
import torch.distributed as dist
from torch import nn, optim
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.nn.parallel import DistributedDataParallel
from torch.optim import lr_scheduler, swa_utils
from torch.utils import data
from torchdata.stateful_dataloader import StatefulDataLoader
from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler

from graywire.torch import Run


class Lion(optim.Optimizer):
    def __init__(self, parameters, lr):
        super().__init__(parameters, dict(lr=lr))

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for weight in (it for it in group["params"] if it.grad is not None):
                average = self.state[weight].setdefault("average", torch.zeros_like(weight))
                weight.add_(average.lerp(weight.grad, 0.1).sign(), alpha=-group["lr"])
                average.lerp_(weight.grad, 0.01)


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.last = nn.Linear(8, 12), nn.Linear(12, 8)
        self.block = nn.Sequential(nn.LayerNorm(12), nn.Linear(12, 12), nn.GELU(), nn.Dropout(0.1))

    def forward(self, rows):
        return self.last(self.block(self.first(rows)))


class Augmented(data.TensorDataset):
    def __getitem__(self, at):
        return self.tensors[0][at] * torch.rand(8) + random.random() * np.random.rand()


class Buckets(data.Sampler):
    """Shuffles whole batches, as a sampler that groups rows by length does."""

    def __iter__(self):
        batches = [list(range(it, it + 3 + it % 3)) for it in range(0, 20, 4)]
        random.shuffle(batches)
        yield from batches


class Endless(data.Sampler):
    def __iter__(self):
        while True:
            yield from np.random.permutation(10).tolist()


def hooked(model, _mesh):
    model = DistributedDataParallel(model)
    model.register_comm_hook(None, default_hooks.fp16_compress_hook)
    return model


def replicated(**options):
    return lambda model, _: DistributedDataParallel(model, **options)


def sharded(**options):
    return lambda model, mesh: [fully_shard(x, mesh=mesh, **options) for x in (model.block, model)][
        1
    ]


def own_generator():
    return torch.Generator().manual_seed(dist.get_rank())


WRAPPERS = {
    "ddp": replicated(),
    "ddp with views": replicated(gradient_as_bucket_view=True),
    "ddp with unused": replicated(find_unused_parameters=True, gradient_as_bucket_view=True),
    "ddp with a static graph": replicated(static_graph=True, gradient_as_bucket_view=True),
    "ddp with a hook": hooked,
    "fsdp2": sharded(),
    "fsdp2 that keeps": sharded(reshard_after_forward=False),
    "fsdp2 in bfloat16": sharded(mp_policy=MixedPrecisionPolicy(torch.bfloat16, torch.float32)),
}
OPTIMIZERS = {
    "adamw": optim.AdamW,
    "lion": Lion,
    "sgd": lambda parameters, lr: optim.SGD(parameters, lr, 0.9),
    "rmsprop": optim.RMSprop,
    "nadam": optim.NAdam,
}
SCHEDULERS = {
    "lambda": lambda it: lr_scheduler.LambdaLR(it, lambda n: 1 / (1 + n)),
    "cosine": lambda it: lr_scheduler.CosineAnnealingWarmRestarts(it, 3),
    "cycle": lambda it: lr_scheduler.OneCycleLR(it, 0.02, 30, cycle_momentum=False),
    "warm-up": lambda it: lr_scheduler.SequentialLR(
        it, [lr_scheduler.LinearLR(it), lr_scheduler.ExponentialLR(it, 0.9)], [3]
    ),
    "plateau": lambda it: lr_scheduler.ReduceLROnPlateau(it, patience=1),
}
SAMPLERS = {
    "in order": lambda rows: {},
    "shuffled": lambda rows: dict(shuffle=True),
    "shuffled by a generator": lambda rows: dict(shuffle=True, generator=own_generator()),
    "random": lambda rows: dict(sampler=data.RandomSampler(rows)),
    "weighted": lambda rows: dict(sampler=data.WeightedRandomSampler(range(1, 27), 26)),
    "a subset": lambda rows: dict(sampler=data.SubsetRandomSampler(range(22), own_generator())),
    "distributed": lambda rows: dict(sampler=data.DistributedSampler(rows)),
    "stateful": lambda rows: dict(sampler=StatefulDistributedSampler(rows)),
    "buckets": lambda rows: dict(batch_sampler=Buckets(), batch_size=1),
    "endless": lambda rows: dict(sampler=Endless()),
}
CHOICES = {
    "size": [2, 3],
    "wrapper": list(WRAPPERS),
    "optimizer": list(OPTIMIZERS),
    "scheduler": [None, *SCHEDULERS],
    "sampler": list(SAMPLERS),
    "workers": [0, 0, 1, 2],
    "loads_every": [1, 2],
    "epoch": [None, 4, 6],
    "scales": [False, False, True],
    "average": [None, "module", "tensors"],
    "validation": [None, "no_grad", "inference_mode"],
    "validates_first": [False, True],
    "accumulation": [None, "within", "across"],
    "zeroes_in_place": [False, True],
    "compiles": [False, False, False, False, True],
    "checkpoint": [None, "saves", "resumes"],
    "augments": [False, True],
    "keeps_workers": [False, True],
}


def draw(seed):
    chance = random.Random(seed)
    return SimpleNamespace(**{name: chance.choice(it) for name, it in CHOICES.items()})


def script_of(case):
    return lambda mesh: build(case, mesh)


def feed(case, state):
    """Returns a function that gives a step's batch, and one that begins an epoch."""
    rows = Augmented(torch.randn(50, 8)) if case.augments else torch.randn(50, 8)
    options = {"batch_size": 4, "num_workers": case.workers} | SAMPLERS[case.sampler](rows)
    options["persistent_workers"] = case.keeps_workers and case.workers > 0
    state["loader"] = loader = StatefulDataLoader(rows, **options)
    batches, notes = iter(loader), state["notes"]

    def begin(epoch):
        nonlocal batches
        notes["epoch"] = epoch
        if hasattr(loader.sampler, "set_epoch"):
            loader.sampler.set_epoch(epoch)
        batches = iter(loader)

    def batch(n):
        if (n + 1) % case.loads_every:
            return torch.randn(4, 8)
        if (it := next(batches, None)) is None:
            begin(notes["epoch"] + 1)
        return next(batches) if it is None else it

    return batch, begin


def build(case, mesh):
    is_ddp, inner, notes = case.wrapper.startswith("ddp"), Model(), {"epoch": 0}
    state = {"notes": notes}
    if case.average == "module" and is_ddp:
        state["average"] = swa_utils.AveragedModel(inner)
    if case.compiles:
        inner.block.compile(backend="aot_eager")
    state["model"] = model = WRAPPERS[case.wrapper](inner, mesh)
    weights = list(model.parameters())
    state["optimizer"] = optimizer = OPTIMIZERS[case.optimizer](weights, lr=0.01)
    state["scaler"] = scaler = torch.amp.GradScaler(
        "cpu", 64.0, growth_interval=3, enabled=case.scales and is_ddp
    )
    if case.scheduler:
        state["scheduler"] = SCHEDULERS[case.scheduler](optimizer)
    if case.average == "tensors":
        state["averages"] = [it.detach().clone() for it in weights]
    batch, begin = feed(case, state)
    saving = [it for it in ("model", "optimizer", "scheduler", "loader") if it in state]

    def validate():
        with getattr(torch, case.validation)():
            notes["score"] = model.eval()(torch.ones(5, 8)).sum().item()
        model.train()

    def learn(n):
        loss = model(batch(n)).float().square().mean()
        scaler.scale(loss * (float("inf") if n == 6 and scaler.is_enabled() else 1)).backward()
        return loss.item()

    def update(loss):
        scaler.unscale_(optimizer)
        nn.utils.clip_grad_norm_(weights, 1.0)
        scaler.step(optimizer)
        scaler.update()
        optimizer.zero_grad(set_to_none=not case.zeroes_in_place)
        if case.scheduler:
            state["scheduler"].step(*[loss] * (case.scheduler == "plateau"))
        if "average" in state:
            state["average"].update_parameters(inner)
        for average, weight in zip(state.get("averages", ()), weights, strict=False):
            average.lerp_(weight.detach(), 0.1)

    def save():
        torch.save({it: state[it].state_dict() for it in saving}, f"part{dist.get_rank()}")
        os.rename(f"part{dist.get_rank()}", f"checkpoint{dist.get_rank()}")

    def step(n):
        if case.validation and case.validates_first and n and n % 4 == 0:
            validate()
        if case.accumulation == "within":
            can_wait = is_ddp and "static" not in case.wrapper
            with model.no_sync() if can_wait else contextlib.nullcontext():
                learn(n)
        loss = learn(n)
        if case.accumulation != "across" or n % 3 == 0:
            update(loss)
        if case.validation and not case.validates_first and n % 4 == 3:
            validate()
        if case.epoch and (n + 1) % case.epoch == 0:
            begin(notes["epoch"] + 1)
        if case.checkpoint and n % 5 == 0:
            save()

    def start():
        if case.checkpoint != "resumes":
            return 0
        step(0)
        saved = torch.load(f"checkpoint{dist.get_rank()}", weights_only=False)
        for name in saving:
            state[name].load_state_dict(saved[name])
        begin(notes["epoch"])
        return 1

    return Run(step, state, start)
