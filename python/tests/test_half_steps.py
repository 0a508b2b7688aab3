"""A step that a recovery has come into is never finished, or repeated, as if it were whole."""

import copy
import itertools
import os
import pickle
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from test_torch_extras import init
from test_torch_wrappers import can_reset, layers, loss, sharded
from torch.distributed import fsdp
from torch.distributed.algorithms.model_averaging.averagers import PeriodicModelAverager
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh
from torch.distributed.optim import PostLocalSGDOptimizer, ZeroRedundancyOptimizer
from torch.nn.parallel import DistributedDataParallel
from torch.optim import SGD
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch.utils.checkpoint import checkpoint

import graywire.torch


def test_a_backward_pass_from_before_a_recovery_is_refused_and_any_later_one_is_not(job):
    def main():
        init()
        # This graph saves no weight, so PyTorch does not notice a new wrapper's broadcast.
        model = DistributedDataParallel(module := layers()[:1])
        for wraps in (True, True, False):
            old = loss(model, 0)
            if not wraps:
                del model
            graywire.torch.recover(0)
            loss(pickle.loads(pickle.dumps(module)), 0).backward()
            with torch.no_grad():
                loss(module, 0)
            model = DistributedDataParallel(module) if wraps else module
            loss(module, 0).backward()
            loss(model, 0).backward()
            with pytest.raises(graywire.GraywireError, match="would not be summed"):
                old.backward()
            assert not any(it._forward_pre_hooks for it in module.modules())

    job.run(main)


class Averaging(SGD):
    """Its call comes after its base class's step, whose hooks PyTorch runs too."""

    def step(self, closure=None):
        super().step(closure)
        dist.barrier()


class Clipping(SGD):
    """Its call comes before any write."""

    def step(self, closure=None):
        dist.barrier()
        super().step(closure)


class Stealthy(SGD):
    """Its write raises no version."""

    averager = None

    def step(self, closure=None):
        self.param_groups[0]["params"][0].data.add_(1)
        dist.barrier()


class Wrapping(torch.optim.Optimizer):
    """It skips its base class's constructor, and so PyTorch runs no hooks for it."""

    def __init__(self, inner):
        self.inner, self.param_groups = inner, inner.param_groups

    def step(self):
        self.inner.step()
        dist.barrier()

    def state_dict(self):
        return self.inner.state_dict()

    def load_state_dict(self, state):
        self.inner.load_state_dict(state)


OPTIMIZERS = {
    "wrapping": lambda it: Wrapping(SGD(it, lr=1)),
    "stealthy": lambda it: Stealthy(it, lr=1),
    "fused zero": lambda it: ZeroRedundancyOptimizer(it, SGD, lr=1, fused=True),
    "zero": lambda it: ZeroRedundancyOptimizer(it, SGD, lr=1),
    "local": lambda it: PostLocalSGDOptimizer(SGD(it, lr=1), PeriodicModelAverager(1)),
    "own": lambda it: Averaging(it, lr=1),
    "clipping": lambda it: Clipping(it, lr=1),
    "closure": lambda it: SGD(it, lr=1),
}


@pytest.mark.parametrize("kind", OPTIMIZERS)
def test_an_update_that_was_cut_short_is_refused_until_it_is_loaded(job, kind):
    def main():
        init()
        # This has PyTorch hook the base class's step.
        SGD(layers().parameters())
        model = DistributedDataParallel(module := layers())
        optimizer = OPTIMIZERS[kind](list(module.parameters()))
        plain = SGD(module.parameters(), lr=1)
        saved = copy.deepcopy((plain if "zero" in kind else optimizer).state_dict())
        loss(model, 0).backward()
        dist.barrier()
        graywire.torch.abandon()
        with pytest.raises(graywire.GraywireError):
            optimizer.step(*[dist.barrier] * (kind == "closure"))
        graywire.torch.recover(0)
        if kind != "closure":
            with pytest.raises(graywire.GraywireError, match="would apply that twice"):
                optimizer.step()
            if "zero" in kind:
                optimizer.consolidate_state_dict(0)
            for use in (
                pickle.dumps,
                copy.deepcopy,
                optimizer.load_state_dict,
                plain.load_state_dict,
            ):
                if "zero" not in kind or dist.get_rank() == 0:
                    with pytest.raises(graywire.GraywireError, match="would apply that twice"):
                        use(optimizer.state_dict())
            optimizer.load_state_dict(saved)
        optimizer.step()

    job.size = 2
    job.run(main)


@pytest.mark.skipif(
    not hasattr(fsdp.FSDPModule, "finalize_backward"), reason="this FSDP2 finalizes by itself"
)
def test_roots_that_share_a_context_are_reset_whichever_has_a_reduction_open(job):
    def main():
        init()
        mesh = init_device_mesh("cpu", (2,))
        stages = [fsdp.fully_shard(torch.nn.Linear(8, 8), mesh=mesh) for _ in range(3)]
        fsdp.share_comm_ctx(stages)
        for stage in stages:
            stage.set_manual_backward_finalization(True)
            loss(stage, 0).backward()
            stage.finalize_backward()
        for stage in stages:
            stage.zero_grad()
            loss(stage, 0).backward()
            stage.finalize_backward(async_op=True)
            graywire.torch.recover(0)

    job.size = 2
    job.run(main)


@can_reset
@pytest.mark.parametrize("place", ["forward", "backward", "within"])
def test_fsdp2_is_reset_after_a_failure_in_its_pass_though_it_shards_on_gloo(job, tmp_path, place):
    def fail_once(*_):
        while faults:
            graywire.torch.abandon()
            faults.pop()
            if place == "within":
                return graywire.torch.recover(0)
            dist.barrier()

    def gradients(model):
        model.zero_grad()
        loss(model, 0).backward()
        return [it.grad.to_local().tolist() for it in model.parameters()]

    def main():
        rank = int(os.environ["RANK"])
        dist.init_process_group("graywire", f"file://{tmp_path}/store", rank=rank, world_size=2)
        model = sharded(DeviceMesh.from_group(dist.new_group(backend="gloo"), "cpu"))
        model[1].set_all_reduce_hook(fail_once)
        if place == "forward":
            model[1].register_forward_pre_hook(fail_once)
        expected = gradients(model)
        dist.barrier()
        faults.append(True)
        if place != "within":
            with pytest.raises(graywire.GraywireError):
                gradients(model)
            graywire.torch.recover(0)
        return [gradients(model) for _ in range(2)] == [expected] * 2

    job.size, job.variables["GLOO_SOCKET_IFNAME"], faults = 2, "lo", []
    assert all(job.run(main))


@can_reset
def test_nor_does_it_keep_microbatches_from_before_a_recovery(job, tmp_path):
    def main():
        rank = int(os.environ["RANK"])
        dist.init_process_group("graywire", f"file://{tmp_path}/store", rank=rank, world_size=2)
        model = sharded(DeviceMesh.from_group(dist.new_group(backend="gloo"), "cpu"))
        gradients = []
        for has_failed in False, True:
            if has_failed:
                model.set_requires_gradient_sync(False)
                loss(model, 1).backward()
                graywire.torch.recover(0)
                model.set_requires_gradient_sync(True)
            model.zero_grad()
            loss(model, 0).backward()
            gradients.append([it.grad.to_local().tolist() for it in model.parameters()])
        return gradients[0] == gradients[1]

    job.size, job.variables["GLOO_SOCKET_IFNAME"] = 2, "lo"
    assert all(job.run(main))


def test_a_label_ends_with_another_backends_default_group(job, tmp_path):
    def main():
        rank = int(os.environ["RANK"])
        for run in range(2):
            dist.init_process_group("gloo", f"file://{tmp_path}/{run}", rank=rank, world_size=2)
            dist.all_reduce(torch.ones(1), group=dist.new_group(backend="graywire"))
            graywire.torch.label(rank)
            dist.destroy_process_group()

    job.size, job.variables["GLOO_SOCKET_IFNAME"] = 2, "lo"
    job.run(main)


@can_reset
def test_another_threads_pass_of_an_fsdp2_on_gloo_goes_on_through_a_recovery(job, tmp_path):
    def main():
        rank = int(os.environ["RANK"])
        dist.init_process_group("graywire", f"file://{tmp_path}/store", rank=rank, world_size=2)
        model = sharded(DeviceMesh.from_group(dist.new_group(backend="gloo"), "cpu"))
        evaluate, meet = torch.no_grad()(lambda: loss(model, 0).item()), threading.Barrier(2)
        expected = evaluate()

        def pause(*_):
            meet.wait()
            meet.wait()

        model[1].register_forward_pre_hook(pause)
        found = ThreadPoolExecutor().submit(evaluate)
        meet.wait()
        graywire.torch.recover(0)
        meet.wait()
        return found.result() == expected

    job.size, job.variables["GLOO_SOCKET_IFNAME"] = 2, "lo"
    assert all(job.run(main))


def test_a_scheduler_hides_no_update_that_was_cut_short():
    script = """
import torch, torch.distributed as dist, graywire.torch
from torch.distributed.optim import PostLocalSGDOptimizer
class Averager:
    def average_parameters(self, params):
        raise graywire.GraywireError("a call has failed")
dist.init_process_group("graywire", store=dist.HashStore(), rank=0, world_size=1)
module = torch.nn.Linear(1, 1)
optimizer = PostLocalSGDOptimizer(torch.optim.SGD(module.parameters()), Averager())
scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1)
torch.nn.parallel.DistributedDataParallel(module)
for _ in range(2):
    try:
        optimizer.step()
    except graywire.GraywireError as error:
        print(error)
        graywire.torch.recover(0)
"""
    assert "twice" in subprocess.check_output([sys.executable, "-c", script], text=True)


def is_refused(action):
    try:
        action()
    except graywire.GraywireError:
        return True
    return False


class Returning(torch.nn.Linear):
    def __init__(self, how):
        super().__init__(2, 2)
        self.how = how

    def forward(self, inputs):
        return self.how(super().forward, inputs)


#: What the model does, and how the program gets a tensor from its output after the recovery.
GRAPHS = {
    "object": (lambda f, x: torch.distributions.Normal(f(x), 1), lambda it: it.mean),
    "view": (lambda f, x: f(x)[:1], lambda it: it.mul_(2)),
    "function": (lambda f, x: f(x).clone, lambda it: it()),
    "subclass": (lambda f, x: f(x).as_subclass(type("Own", (torch.Tensor,), {})), lambda it: it),
    "reentrant": (lambda f, x: checkpoint(f, x, use_reentrant=True), lambda it: it),
    "compiled": (lambda f, x: f(x), lambda it: it),
}


@pytest.mark.parametrize("kind", GRAPHS)
def test_an_old_graph_is_refused_however_it_was_made_and_kept(job, kind):
    def main():
        init()
        (how, take), inputs = GRAPHS[kind], torch.ones(2, requires_grad=True)

        def wrapped():
            model = DistributedDataParallel(module)
            return torch.compile(model, backend="aot_eager") if kind == "compiled" else model

        module = Returning(how)
        old, unrelated = wrapped()(inputs), inputs * 2
        graywire.torch.recover(0)
        unrelated.sum().backward()
        assert is_refused(take(old).sum().backward) and module.weight.grad is None
        model = wrapped()
        take(model(inputs * dist.get_rank())).sum().backward()
        return module.weight.grad.tolist()

    job.size = 2
    first, second = job.run(main)
    assert first == second


def cut_short(optimizer, *closure):
    dist.barrier()
    graywire.torch.abandon()
    assert is_refused(lambda: optimizer.step(*closure))
    graywire.torch.recover(0)
    return optimizer


class Perturbing(SGD):
    """It writes before its closure, and raises no version."""

    def step(self, closure):
        self.param_groups[0]["params"][0].data.add_(1)
        super().step(closure)


class Summed(torch.Tensor):
    """A gradient whose every use makes a call, as a DTensor's can."""

    @classmethod
    def __torch_function__(cls, *_, **__):
        dist.barrier()


@pytest.mark.parametrize("place", ["after", "within", "after PyTorch's", "second"])
def test_a_closure_spares_no_step_that_may_have_written(job, place):
    def main():
        init()
        weight, calls = torch.nn.Parameter(torch.ones(1)), itertools.count()
        weight.grad = torch.ones(1)
        if place == "after PyTorch's":
            weight.grad = weight.grad.as_subclass(Summed)
        kind, closure = {
            "after": (Stealthy, lambda: None),
            "within": (Perturbing, dist.barrier),
            "after PyTorch's": (SGD, lambda: None),
            "second": (torch.optim.LBFGS, lambda: (next(calls) and dist.barrier()) or 1.0),
        }[place]
        optimizer = cut_short(kind([weight], lr=1), closure)
        return is_refused(lambda: optimizer.step(closure))

    job.size = 2
    assert all(job.run(main))


@pytest.mark.parametrize("kind", ["own", "wrapping"])
def test_nor_does_compiling_it(job, kind):
    def main():
        init()
        loss(module := layers(), 0).backward()
        optimizer = OPTIMIZERS[kind](list(module.parameters()))
        optimizer.step = torch.compile(optimizer.step, backend="eager")
        optimizer.step()
        graywire.torch.recover(0)
        optimizer.step()
        return is_refused(cut_short(optimizer).step)

    job.size = 2
    assert all(job.run(main))


@pytest.mark.parametrize("momentum", [0, 0.5])
def test_an_update_that_was_cut_short_gives_a_template_to_load_into(job, tmp_path, momentum):
    def state():
        return dict(zip("mo", get_state_dict(module, optimizer), strict=True))

    def step(*cut):
        module(torch.ones(8)).square().sum().backward()
        cut_short(optimizer) if cut else optimizer.step()
        optimizer.zero_grad()
        return [it.tolist() for it in module.parameters()]

    def main():
        nonlocal module, optimizer
        init()
        optimizer = Averaging((module := layers()).parameters(), lr=0.125, momentum=momentum)
        step()
        dcp.save(state(), checkpoint_id=tmp_path)
        expected = step()
        step("cut")
        loaded = state()
        assert is_refused(optimizer.step)
        dcp.load(loaded, checkpoint_id=tmp_path)
        set_state_dict(
            module, optimizer, model_state_dict=loaded["m"], optim_state_dict=loaded["o"]
        )
        return step() == expected

    job.size, module, optimizer = 2, None, None
    assert all(job.run(main))


@pytest.mark.parametrize("rate", [0, 0.0, None, "tensor"])
def test_no_learning_rate_spares_an_update_that_was_cut_short(job, rate):
    def main():
        init()
        optimizer = Stealthy(layers().parameters())
        optimizer.param_groups[0]["lr"] = torch.tensor(0.0) if rate == "tensor" else rate
        return is_refused(cut_short(optimizer).step)

    job.size = 2
    assert all(job.run(main))


@pytest.mark.parametrize("is_global", [False, True])
def test_an_update_lasts_until_its_last_hook_has_returned(job, is_global):
    def main():
        init()
        (optimizer := SGD(layers().parameters())).step()
        own = optimizer.register_step_post_hook
        (register_optimizer_step_post_hook if is_global else own)(lambda *_: dist.barrier())
        optimizer.step()
        graywire.torch.recover(0)
        optimizer.step()
        return is_refused(cut_short(optimizer).step)

    job.size = 2
    assert all(job.run(main))
