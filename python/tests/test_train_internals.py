"""What libraries keep to themselves is left alone by a snapshot, and brought back by a load."""

import contextlib
import random
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from plain_loop import Trial
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks, powerSGD_hook
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor import Shard, distribute_tensor
from torch.nn.parallel import DistributedDataParallel

from graywire.torch import Run

pytestmark = pytest.mark.filterwarnings("ignore")


def layers():
    return nn.Sequential(nn.Linear(8, 16), nn.GELU(), nn.Linear(16, 16), nn.Linear(16, 8))


def sharded(mesh):
    fully_shard((model := layers())[2], mesh=mesh)
    return fully_shard(model, mesh=mesh)


def fitting(model, before=lambda n: None, after=lambda n: None, **state):
    """What ``before`` returns is the step's batch."""
    optimizer = torch.optim.AdamW(model.parameters())

    def step(n):
        rows = before(n)
        model(torch.randn(4, 8) if rows is None else rows).square().mean().backward()
        optimizer.step()
        optimizer.zero_grad()
        after(n)

    return Run(step, dict(model=model, optimizer=optimizer, **state))


def j5_a_teachers_root_stays_gathered_while_its_shards_change(mesh):
    model, teacher = sharded(mesh), sharded(mesh)
    weights, averages = list(model.parameters()), list(teacher.parameters())
    target = torch.no_grad()(lambda n: teacher(torch.randn(4, 8)))
    average = torch.no_grad()(lambda n: torch._foreach_lerp_(averages, weights, 0.1))
    return fitting(model, target, average, teacher=teacher)


def j6_gradients_wait_in_ddps_buckets(_):
    model = DistributedDataParallel(layers(), gradient_as_bucket_view=True)
    optimizer = torch.optim.Adam(model.parameters())

    def step(n):
        with contextlib.nullcontext() if n % 4 == 3 else model.no_sync():
            model(torch.randn(4, 8)).square().mean().backward()
        if n % 4 == 3:
            optimizer.step()
            optimizer.zero_grad(set_to_none=False)

    return Run(step, dict(model=model, optimizer=optimizer))


def j7_a_sampler_has_drawn_its_order(_):
    from torchdata.stateful_dataloader import StatefulDataLoader

    sampler = torch.utils.data.WeightedRandomSampler(range(1, 101), 100)
    batches = iter(loader := StatefulDataLoader(torch.randn(100, 8), 4, sampler=sampler))
    return fitting(layers(), lambda n: next(batches) if n % 2 else None, loader=loader)


def feeding(state=(), after=lambda n: None, **options):
    from torchdata.stateful_dataloader import StatefulDataLoader

    batches = iter(loader := StatefulDataLoader(torch.randn(64, 8), **options))
    return fitting(layers(), lambda n: next(batches), after, loader=loader, **dict(state))


def j7_ta5_a_sampler_draws_for_each_row_and_counts(_):
    class Blend(torch.utils.data.Sampler):
        def __iter__(self):
            count = 0
            while True:
                count += random.random() < 0.3
                yield count % 64

    return feeding(after=lambda n: random.random(), sampler=Blend(), batch_size=4)


def j7_ta8_an_inner_sampler_has_its_own_generator(_):
    class Joined(torch.utils.data.Sampler):
        def __init__(self, *parts):
            self.parts = parts

        def __iter__(self):
            return iter([[it] for part in self.parts for it in part])

    generator = torch.Generator().manual_seed(0)
    shuffled = torch.utils.data.RandomSampler(range(24), generator=generator)
    sampler = Joined(torch.utils.data.SequentialSampler(range(10)), shuffled)
    return feeding({"generator": generator}, batch_sampler=sampler)


class Feeder:
    def __init__(self, loader):
        self.loader, self.batches = loader, iter(loader)

    def state_dict(self):
        return self.loader.state_dict()

    def load_state_dict(self, state):
        self.loader.load_state_dict(state)
        self.batches = iter(self.loader)


def kn2_workers_augment_rows_for_a_loader_in_another_object(_):
    from drawn_scripts import Augmented, StatefulDataLoader, StatefulDistributedSampler

    sampler = StatefulDistributedSampler(rows := Augmented(torch.randn(100, 8)))
    feeder = Feeder(StatefulDataLoader(rows, 4, sampler=sampler, num_workers=2))
    return fitting(layers(), lambda n: next(feeder.batches) if n % 2 else None, feeder=feeder)


def j8_a_step_changes_a_setting_of_fsdp2s(mesh):
    model = sharded(mesh)
    return fitting(model, lambda n: model.set_reshard_after_backward(False) if n == 5 else None)


def j9_a_scaler_has_found_an_overflow(_):
    optimizer = torch.optim.Adam((model := layers()).parameters())
    scaler = torch.amp.GradScaler("cpu")

    def step(n):
        if n % 4 == 3:
            scaler.scale(model(torch.randn(8)).sum() * float("inf")).backward()
            scaler.step(optimizer)
            optimizer.zero_grad()
        if n in (5, 9):
            scaler.update()

    return Run(step, dict(model=model, optimizer=optimizer, scaler=scaler))


def j11_a_replay_begins_in_inference_mode(mesh):
    model = layers()
    for layer in model[0], model[2], model[3], model:
        fully_shard(layer, mesh=mesh)

    @torch.inference_mode()
    def validate(n):
        if n and n % 4 == 0:
            model(torch.ones(4, 8))

    return fitting(model, validate)


def j14_an_epoch_has_begun_and_drawn_nothing(_):
    from torchdata.stateful_dataloader import StatefulDataLoader, sampler

    order = sampler.StatefulDistributedSampler(rows := torch.randn(64, 8))
    batches = iter(loader := StatefulDataLoader(rows, 4, sampler=order))

    def turn(n):
        nonlocal batches
        if n == 7:
            order.set_epoch(1)
            batches = iter(loader)

    return fitting(layers(), lambda n: next(batches), turn, loader=loader)


def ld4_a_dictionary_holds_shards_that_learn(mesh):
    made = distribute_tensor(torch.zeros(8, requires_grad=True), mesh, [Shard(0)])
    later = distribute_tensor(torch.zeros(8), mesh, [Shard(0)]).requires_grad_()
    prompts = {"made": made, "later": later, "sparse": torch.eye(2).to_sparse().requires_grad_()}

    def step(n):
        for it in [prompts["made"], prompts["later"]] * (n % 4 == 3):
            (it - n).square().sum().full_tensor().backward()
            torch.optim.SGD([it], 0.05).step()
            it.grad = None

    return Run(step, {"prompts": prompts})


def marking(graph, inputs):
    """A compiler whose general kernel gives other bits than its kernel for one size."""
    is_general = any(isinstance(it, torch.SymInt) for it in inputs)
    return lambda *inputs: [it + is_general for it in graph(*inputs)]


def ld21_compiled_code_has_met_several_sizes(_):
    spread = torch.compile(lambda x: x / x.std(), backend=marking)
    return fitting(layers(), lambda n: None if n % 3 else spread(torch.randn(4 + n, 8)))


def ld21_only_its_validation_has_met_another(_):
    spread, notes = torch.compile(lambda x: x / x.std(), backend=marking), []
    validate = torch.no_grad()(lambda n: n % 4 == 3 and notes.append(spread(torch.randn(9, 8))))
    return fitting(layers(), lambda n: spread(torch.randn(4, 8)), validate, notes=notes)


def kn28_powersgd_is_declared(_):
    model = DistributedDataParallel(layers(), bucket_cap_mb=1)
    compressor = powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2)
    model.register_comm_hook(compressor, powerSGD_hook.powerSGD_hook)
    return fitting(model, compressor=compressor)


def stepping(model, optimizer, rows=lambda: torch.randn(4, 8)):
    def step(n):
        model(rows()).square().mean().backward()
        optimizer.step()
        optimizer.zero_grad(set_to_none=False)

    return Run(step, dict(model=model, optimizer=optimizer))


def j6_a_sparse_gradient_is_emptied_in_place_beside_them(_):
    model = nn.Sequential(nn.Embedding(9, 8, sparse=True), nn.Linear(8, 8))
    model = DistributedDataParallel(model, gradient_as_bucket_view=True)
    return stepping(model, torch.optim.SGD(model.parameters(), 0.1), lambda: torch.randint(9, (4,)))


def kn28_ranks_share_out_the_optimizers_state(_):
    model = DistributedDataParallel(layers())
    return stepping(model, ZeroRedundancyOptimizer(model.parameters(), torch.optim.Adam))


def a_hook_clips_each_bucket(_):
    def clip(_, bucket):
        bucket.buffer().div_(bucket.buffer().norm())
        return default_hooks.allreduce_hook(None, bucket)

    model = DistributedDataParallel(layers(), bucket_cap_mb=0.0005)
    model.register_comm_hook(None, clip)
    return fitting(model)


@pytest.mark.parametrize(
    "script",
    [
        j5_a_teachers_root_stays_gathered_while_its_shards_change,
        j6_gradients_wait_in_ddps_buckets,
        j7_a_sampler_has_drawn_its_order,
        j7_ta5_a_sampler_draws_for_each_row_and_counts,
        j7_ta8_an_inner_sampler_has_its_own_generator,
        j8_a_step_changes_a_setting_of_fsdp2s,
        j9_a_scaler_has_found_an_overflow,
        j11_a_replay_begins_in_inference_mode,
        j14_an_epoch_has_begun_and_drawn_nothing,
        ld4_a_dictionary_holds_shards_that_learn,
        ld21_compiled_code_has_met_several_sizes,
        ld21_only_its_validation_has_met_another,
        kn2_workers_augment_rows_for_a_loader_in_another_object,
        kn28_powersgd_is_declared,
        kn28_ranks_share_out_the_optimizers_state,
        j6_a_sparse_gradient_is_emptied_in_place_beside_them,
        a_hook_clips_each_bucket,
    ],
)
def test_every_step_has_a_plain_loops_bits(tmp_path, script):
    if script.__name__.startswith(("j7", "j14", "kn2_")):
        pytest.importorskip("torchdata")
    # Only a size that is no power of two tells a division from a product with the reciprocal.
    Trial(tmp_path, script, size=2 + script.__name__.startswith("j6")).check([8])


def kn2_steps_count_in_a_file_and_in_a_librarys_global(_):
    def count(n):
        with open(f"count{dist.get_rank()}", "a") as file:
            file.write(".")
        torch.nn.parameter.__doc__ = f"{torch.nn.parameter.__doc__}."
        counts = Path(file.name).stat().st_size + len(torch.nn.parameter.__doc__)
        return torch.randn(4, 8) * (counts if n > 10 else 1)

    return fitting(layers(), count)


def test_kn2_with_no_fault_state_that_cannot_be_seen_does_no_harm(tmp_path):
    Trial(tmp_path, kn2_steps_count_in_a_file_and_in_a_librarys_global).check_calm()
