import dataclasses
import json
import os
import random
import types
import contextlib
import numpy as np
import torch
import torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel as DDP
from torch.distributed.fsdp import fully_shard
from torch.utils import data as D
from torchdata.stateful_dataloader import StatefulDataLoader as SDL
from graywire.torch import Run


def net():
    return nn.Sequential(nn.Linear(8, 16), nn.GELU(), nn.Dropout(0.1), nn.Linear(16, 8))


def mk(m=None, O=torch.optim.AdamW, **k):  # noqa: E741
    m = DDP(m or net(), **k)
    return m, O(m.parameters(), lr=0.01)


def fs(mesh, m=None, O=torch.optim.AdamW, **k):  # noqa: E741
    m = m or net()
    for x in m.children():
        if list(x.parameters()):
            fully_shard(x, mesh=mesh, **k)
    fully_shard(m, mesh=mesh, **k)
    return m, O(m.parameters(), lr=0.01)


def X():
    return torch.randn(4, 8) + dist.get_rank()


def fit(m, o, x=None, w=1.0):
    loss = m(X() if x is None else x).float().square().mean() * w
    loss.backward()
    o.step()
    o.zero_grad()
    return loss.item()


import time
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict


class AppState:
    def __init__(s, m, o):
        s.m, s.o = m, o

    def state_dict(s):
        return dict(zip("mo", get_state_dict(s.m, s.o)))  # noqa: B905

    def load_state_dict(s, d):
        set_state_dict(s.m, s.o, model_state_dict=d["m"], optim_state_dict=d["o"])


class GroupAdam(torch.optim.Optimizer):
    """Counts its steps in the group, as Apex's FusedAdam does."""

    def __init__(s, p, lr):
        super().__init__(p, dict(lr=lr, step=0))

    @torch.no_grad()
    def step(s, closure=None):
        for g in s.param_groups:
            g["step"] += 1
            for p in g["params"]:
                a = s.state[p].setdefault("a", torch.zeros_like(p)).lerp_(p.grad, 0.1)
                p.sub_(a, alpha=g["lr"] / (1 - 0.9 ** g["step"]))


def g_group(mesh):
    m, o = mk(O=GroupAdam)
    return Run(lambda n: fit(m, o), dict(m=m, o=o, app=AppState(m, o)))


class Tidy:
    def __init__(s, o):
        s.o = o

    def state_dict(s):
        s.o.zero_grad()
        return {}

    def load_state_dict(s, d):
        pass


def g_grads(mesh):
    m, o = mk()

    def step(n):
        m(X()).square().mean().backward()
        if n % 3 == 2:
            o.step()
            o.zero_grad()

    return Run(step, dict(m=m, o=o, t=Tidy(o)))


def t_file(mesh, clock=True):
    m, o = mk()
    path = f"metrics{dist.get_rank()}.jsonl"

    def step(n):
        began = time.perf_counter()
        loss = fit(m, o)
        took = torch.tensor(time.perf_counter() - began)
        dist.all_reduce(took)
        with open(path, "a") as f:
            print(json.dumps(dict(loss=loss, took=took.item())), file=f)
        if n == 10:
            o.param_groups[0]["lr"] *= float(np.mean([json.loads(it)["loss"] for it in open(path)]))

    return Run(step, dict(m=m, o=o))


def t_noclock(mesh):
    m, o = mk()
    path = f"metrics{dist.get_rank()}.jsonl"

    def step(n):
        with open(path, "a") as f:
            print(json.dumps(dict(loss=fit(m, o))), file=f)
        if n == 10:
            o.param_groups[0]["lr"] *= float(np.mean([json.loads(it)["loss"] for it in open(path)]))

    return Run(step, dict(m=m, o=o))


def timed(run):
    inner = run.step

    def step(n):
        began = time.perf_counter()
        inner(n)
        dist.all_reduce(torch.tensor(time.perf_counter() - began))

    run.step = step
    return run


def t_fsdp(mesh):
    m, o = fs(mesh)
    return timed(Run(lambda n: fit(m, o), dict(m=m, o=o)))


def t_mkdir(mesh):
    m, o = mk()

    def step(n):
        fit(m, o)
        os.mkdir(f"samples-{dist.get_rank()}-{n}")

    return timed(Run(step, dict(m=m, o=o)))


def looped(loader, more={}, each=lambda n: None):  # noqa: B006
    m, o = mk()
    it = None

    def step(n):
        nonlocal it
        if it is None or (x := next(it, None)) is None:
            it = iter(loader)
            x = next(it)
        fit(m, o, x.float())
        each(n)

    return Run(step, dict(m=m, o=o, loader=loader, **more))


class Rows(D.Dataset):
    def __init__(s, f):
        s.f = f

    def __len__(s):
        return 80

    def __getitem__(s, i):
        return torch.full((8,), i / 80 + (s.f() if i // 2 % 4 == 3 else 0))


class Level:
    def __init__(s):
        s.n = 0

    def state_dict(s):
        return {"n": s.n}

    def load_state_dict(s, d):
        s.n = d["n"]


def l_object(mesh):
    c = Level()
    return looped(SDL(Rows(lambda: c.n), 2, num_workers=1), dict(c=c), lambda n: setattr(c, "n", n))


def l_namespace(mesh):
    c = types.SimpleNamespace(n=0)
    return looped(SDL(Rows(lambda: c.n), 2, num_workers=1), dict(c=c), lambda n: setattr(c, "n", n))


PROGRESS = {"n": 0}


def l_global(mesh):
    PROGRESS["n"] = 0
    return looped(
        SDL(Rows(lambda: PROGRESS["n"]), 2, num_workers=1),
        dict(c=PROGRESS),
        lambda n: PROGRESS.update(n=n),
    )


@dataclasses.dataclass(slots=True)
class Noise:
    rng: object

    def __call__(s):
        return s.rng.random()


def l_slots(mesh):
    return looped(SDL(Rows(Noise(np.random.default_rng(0))), 2, num_workers=1))


def l_default(mesh):
    return looped(SDL(Rows(lambda rng=np.random.default_rng(0): rng.random()), 2, num_workers=1))  # noqa: B008


def l_bound(mesh):
    return looped(SDL(Rows(random.Random(0).random), 2, num_workers=1))


def l_closure(mesh):
    rng = np.random.default_rng(0)
    return looped(SDL(Rows(lambda: rng.random()), 2, num_workers=1))


class Flowing(D.IterableDataset):
    def __init__(s, f):
        s.f = f

    def __iter__(s):
        return s.f()


def b_epoch(mesh):
    c = {"n": 0}

    def rows():
        g = torch.Generator().manual_seed(c["n"])
        yield from torch.randn(22, 8, generator=g)

    return looped(SDL(Flowing(rows), 2), dict(c=c), lambda n: c.update(n=n))


class Own(D.IterableDataset):
    def __init__(s, k):
        s.rng = random.Random(k)

    def __iter__(s):
        for i in range(9):  # noqa: B007
            yield torch.full((8,), s.rng.random())


def b_own(mesh):
    return looped(SDL(Own(1), 2))


def b_chain(mesh):
    return looped(SDL(D.ChainDataset([Own(1), Own(2)]), 2, num_workers=1, persistent_workers=True))


def b_global(mesh):
    return timed(looped(SDL(Flowing(lambda: (X() * random.random() for _ in range(15))), 2)))


def b_workers(mesh):
    return timed(
        looped(
            SDL(
                Flowing(lambda: (torch.randn(8) * random.random() for _ in range(7))),
                2,
                num_workers=2,
            )
        )
    )


from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook as P, default_hooks as H


def power(hook, **k):
    m, o = mk(nn.Sequential(*(nn.Linear(8, 8) for _ in range(5))), bucket_cap_mb=1e-4, **k)
    s = P.PowerSGDState(None, start_powerSGD_iter=2, min_compression_rate=0.5)
    m.register_comm_hook(s, hook)
    return timed(Run(lambda n: fit(m, o), dict(m=m, o=o, s=s)))


def h_power(mesh):
    return power(P.powerSGD_hook)


def h_batched(mesh):
    return power(P.batched_powerSGD_hook, gradient_as_bucket_view=True)


def h_wrapped(mesh):
    return power(H.bf16_compress_wrapper(P.powerSGD_hook))


def n_stream(mesh):
    c = {"n": 0}

    def rows():
        level = c["n"]
        for i in range(80):
            yield torch.full((8,), i / 80 + level * (i // 2 % 4 == 3))

    return looped(SDL(Flowing(rows), 2), dict(c=c), lambda n: c.update(n=n))


def n_stream_count(mesh):
    c = {"n": 0}

    def rows():
        for i in range(18):
            c["n"] += 1
            yield torch.full((8,), i / 80)

    return looped(SDL(Flowing(rows), 2), dict(c=c))


def n_stream_closure(mesh):
    g = torch.Generator().manual_seed(1)
    return looped(SDL(Flowing(lambda: iter(torch.randn(22, 8, generator=g))), 2), dict(g=g))


def n_sampler(mesh):
    w = torch.ones(80)
    return looped(
        SDL(Rows(lambda: 0), 2, sampler=D.WeightedRandomSampler(w := w.double(), 18)),
        dict(w=w),
        lambda n: w[n : n + 9].mul_(3),
    )


def n_opts(mesh):
    m = DDP(net())
    os_ = [
        torch.optim.Adam(m.module[0].parameters()),
        torch.optim.SGD(m.module[3].parameters(), 0.1, 0.9),
    ]

    def step(n):
        m(X()).square().mean().backward()
        for o in os_:
            o.step()
            o.zero_grad()

    return timed(Run(step, dict(m=m, o=os_)))


def n_optdict(mesh):
    m = net()
    t = {p: torch.optim.Adam([p]) for p in m.parameters()}

    def hook(p):
        t[p].step()
        t[p].zero_grad()

    for p in m.parameters():
        p.register_post_accumulate_grad_hook(hook)
    return timed(Run(lambda n: m(X()).square().mean().backward(), dict(m=m, t=t)))


def n_norms(mesh):
    m, o = mk(
        nn.Sequential(
            nn.utils.weight_norm(nn.Linear(8, 8)), nn.utils.spectral_norm(nn.Linear(8, 8))
        )
    )
    return timed(Run(lambda n: fit(m, o, w=m.module[0].weight.norm().item()), dict(m=m, o=o)))


def n_resize(mesh):
    m = net()
    m.register_buffer("q", torch.zeros(0))
    o = torch.optim.Adam(m.parameters())

    def step(n):
        l = fit(m, o, w=1 + m.q.sum())  # noqa: E741
        m.q.resize_(n % 5 + 1)[-1] = l

    return timed(Run(step, dict(m=m, o=o)))


def n_two_slots(mesh):
    m, o = mk()
    loader = SDL(Rows(lambda: 0), 2, shuffle=True)
    it = None

    def step(n):
        nonlocal it
        if it is None:
            it = iter(loader)
        fit(m, o, next(it).float())
        if n % 6 == 5:
            it = None

    return timed(Run(step, dict(m=m, o=o, l=loader)))


def n_zero(mesh):
    from torch.distributed.optim import ZeroRedundancyOptimizer as Z

    m = DDP(net())
    o = Z(m.parameters(), torch.optim.Adam, lr=0.01)
    return timed(Run(lambda n: fit(m, o), dict(m=m, o=o)))


def n_static(mesh):
    m, o = mk(static_graph=True)
    return timed(Run(lambda n: fit(m, o), dict(m=m.module, o=o)))


def n_accumulate(mesh):
    m, o = mk(gradient_as_bucket_view=True)

    def step(n):
        with m.no_sync() if n % 4 != 3 else contextlib.nullcontext():
            m(X()).square().mean().backward()
        if n % 4 == 3:
            o.step()
            o.zero_grad()

    return timed(Run(step, dict(m=m, o=o)))


def n_static_power(mesh):
    return power(P.powerSGD_hook, static_graph=True)


def n_localsgd(mesh):
    from torch.distributed.algorithms.ddp_comm_hooks import quantization_hooks as Q

    m, o = mk(bucket_cap_mb=1e-4)
    m.register_comm_hook(None, Q.quantization_pertensor_hook)
    return Run(lambda n: fit(m, o), dict(m=m, o=o))


def c_compile(mesh):
    m, o = mk()
    f = torch.compile(m)
    return timed(
        Run(lambda n: fit(f, o, torch.randn(3 + (n + dist.get_rank()) % 5, 8)), dict(m=m, o=o))
    )
