"""`graywire.torch.train` keeps tensors in step with the attributes that say what was done to them."""

import contextlib

import numpy as np
import pytest
import torch
import torch.distributed as dist
from test_train import changes_nothing, die, fitting, give_up, plain_script, run, weights
from torch import nn
from torch.nn.parallel import DistributedDataParallel

import graywire
from graywire.torch import train
from graywire.torch._snapshot import Snapshot


class Merging(nn.Linear):
    """As an adapter does, it shifts its weight for evaluation, and notes that it has."""

    def __init__(self):
        super().__init__(8, 1)
        self.merged = []

    def train(self, mode=True):
        if bool(self.merged) == mode:
            self.weight.data += self.merged.pop() if mode else 1
            self.merged.extend([] if mode else [-1])
        return super().train(mode)


def evaluating(make_model, stumbles_first=False):
    def script(rank, stumble):
        model = make_model()

        def backward(wrapped, step):
            if stumbles_first:
                stumble(step == 3)
                dist.barrier()
            fitting(rank, stumble, 3)(wrapped.train(), step)

        optimizer = torch.optim.SGD(model.parameters(), 0.01)
        train(model, optimizer, backward, 6, after_step=lambda _: model.eval())
        return weights(model)

    return script


@pytest.mark.parametrize(("fault", "size"), [(die, 2), (give_up, 3)])
def test_a_flag_goes_with_the_weights_that_it_tells_of(fault, size):
    changes_nothing(evaluating(Merging), fault, size=size)


@pytest.mark.parametrize(("fault", "stumbles_first"), [(give_up, False), (die, True)])
def test_all_raise_if_such_a_flag_is_out_of_reach(fault, stumbles_first):
    class Hiding(Merging):
        merged = []  # noqa: RUF012

        def __init__(self):
            nn.Linear.__init__(self, 8, 1)

    results = run(evaluating(Hiding, stumbles_first), fault)
    assert all("only on state that `train` holds" in it for it in results), results


def test_a_flag_in_the_optimizers_groups_is_rolled_back():
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        optimizer = torch.optim.SGD(model.parameters(), 0.01)

        def backward(wrapped, step):
            if optimizer.param_groups[0].get("shifted") != step:
                model.weight.data += 1
                optimizer.param_groups[0]["shifted"] = step
            fitting(rank, stumble, 3)(wrapped, step)

        train(model, optimizer, backward, 6)
        return weights(model)

    changes_nothing(script, give_up)


def test_an_attribute_of_each_ranks_own_stays_so():
    class Labels(nn.Module):
        cache = None

        def forward(self, x):
            self.cache = torch.tensor(dist.get_rank()) if self.cache is None else self.cache
            return x + self.cache

    class Ranked(nn.Linear):
        def __init__(self):
            super().__init__(8, 1)
            self.rank, self.labels = dist.get_rank(), Labels()

        def forward(self, x):
            return self.labels(super().forward(x + self.rank))

    changes_nothing(plain_script(Ranked))


def test_what_wrap_does_to_a_replacements_parameters_stays():
    def wrap(model):
        model.weight.data = model.weight.data.t().contiguous().t()
        return DistributedDataParallel(model)

    def script(rank, stumble):
        model = nn.Linear(8, 2)
        return plain_script(lambda: model, wrap=wrap)(rank, stumble), model.weight.stride()

    changes_nothing(script)


def test_a_survivor_takes_a_tables_length_with_the_table():
    class Growing(nn.Linear):
        def __init__(self):
            super().__init__(8, 1)
            self.length = 4
            self.register_buffer("table", torch.ones(4), persistent=False)

        def forward(self, x):
            if (needed := 4 if dist.get_rank() else 6) > self.length:
                self.length, self.table = needed, torch.ones(needed)
            return super().forward(x * self.table[:needed].sum())

    def tear():
        give_up()
        dist.barrier()

    def script(rank, stumble):
        def after_step(step):
            with contextlib.suppress(graywire.GraywireError):
                dist.barrier()
            stumble(step == 1)

        def wrap(model):
            return DistributedDataParallel(model, broadcast_buffers=False)

        return plain_script(Growing, None, after_step=after_step, wrap=wrap)(rank, stumble)[0]

    changes_nothing(script, tear, GRAYWIRE_JOIN_TIMEOUT="30")


def test_a_rollback_writes_to_no_weight_through_a_buffer():
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        model.register_buffer("target", torch.zeros(1, 8))

        def backward(wrapped, step):
            if step == 3:
                model.target.data = model.weight.data
            fitting(rank, stumble, 3)(wrapped, step)

        train(model, torch.optim.SGD(model.parameters(), 0.01), backward, 5)
        return weights(model)

    changes_nothing(script, give_up)


@pytest.mark.filterwarnings("ignore:.*not writable")
def test_a_rollback_writes_to_no_file_that_is_mapped_for_reading(job, tmp_path):
    job.size = 1
    np.save(tmp_path / "saved.npy", np.ones((1, 8), "f"))

    def main():
        teacher = nn.Linear(8, 1)
        teacher.weight.data = torch.from_numpy(np.load(tmp_path / "saved.npy", mmap_mode="r"))
        return Snapshot([teacher]).restore()

    assert job.run(main) == [[]]


class Labelled(nn.Linear):
    labels = None

    def forward(self, x):
        self.labels = torch.tensor(dist.get_rank()) if self.labels is None else self.labels
        return super().forward(x) + self.labels


class Caching(nn.Linear):
    def __init__(self, *sizes):
        super().__init__(*sizes)
        self.labels = {}

    def forward(self, x):
        return super().forward(x) + self.labels.setdefault(len(x), torch.tensor(dist.get_rank()))


class Hooking(nn.Linear):
    is_hooked = False

    def forward(self, x):
        if not self.is_hooked:
            self.weight.register_hook(lambda it: it / 2)
            self.is_hooked = True
        return super().forward(x)


class Counting(nn.Linear):
    """It also has two views of one table, and keeps its result."""

    def __init__(self, *sizes):
        super().__init__(*sizes)
        self.calls, self.table = 0, torch.ones(1, dtype=torch.cfloat)
        self.cosines, self.mask = self.table.real, 1 << 4096

    def forward(self, x):
        self.calls += 1
        self.result = super().forward(x) * self.cosines / self.calls
        return self.result


@pytest.mark.parametrize(
    ("kind", "fault", "at", "size"),
    [
        (Labelled, die, 3, 2),
        (Labelled, die, 3, 3),
        (Caching, die, 3, 2),
        (Hooking, die, 3, 3),
        (Hooking, give_up, 0, 3),
        (Counting, die, 3, 3),
    ],
)
def test_what_a_forward_pass_makes_is_made_once_on_each_rank(kind, fault, at, size):
    changes_nothing(plain_script(lambda: kind(8, 1), at), fault, size=size)


def test_what_the_script_sets_in_backward_outlives_a_recovery():
    """It fills a tensor of the model's, sets a rate once an epoch, and puts noise on the weights."""

    def script(rank, stumble):
        model, gain, epochs = nn.Linear(8, 1), torch.ones(()), set()
        model.gain, optimizer = gain, torch.optim.SGD(model.parameters(), 0.1)

        def backward(wrapped, step):
            gain.fill_(1 / (1 + step))
            if step // 3 not in epochs:
                epochs.add(step // 3)
                optimizer.param_groups[0]["lr"] = 0.1 / len({0, step // 3})
            kept = model.weight.data.clone()
            model.weight.data += 0.1
            fitting(rank, stumble, 3)(lambda x: wrapped(x) * model.gain, step)
            model.weight.data.copy_(kept)

        train(model, optimizer, backward, 6)
        return weights(model)

    changes_nothing(script)


def test_a_step_may_fail_in_a_pass_that_evaluates():
    def script(rank, stumble):
        model = nn.Linear(8, 1)

        def backward(wrapped, step):
            model.eval()
            stumble(step == 3)
            dist.all_reduce(model(torch.ones(8)).detach())
            model.train()
            fitting(rank, stumble, None)(wrapped, step)

        train(model, torch.optim.SGD(model.parameters(), 0.1), backward, 6)
        return weights(model), len(model._forward_hooks)

    changes_nothing(script)


def test_a_tensor_that_has_escaped_from_vmap_is_left_alone():
    def script(rank, stumble):
        model = nn.Linear(8, 1)

        def keep(x):
            model.last = x.detach()
            return x

        options = {"after_step": lambda _: torch.vmap(keep)(torch.ones(2))}
        return plain_script(lambda: model, **options)(rank, stumble)

    changes_nothing(script)


def changing_once(kind):
    class Scaled(nn.Linear):
        def __init__(self):
            super().__init__(8, 1)
            self.scale, self.stages = torch.ones(()), []

        def forward(self, x):
            return super().forward(x) * self.scale

    def script(rank, stumble):
        model, is_made = Scaled(), False

        def backward(wrapped, step):
            nonlocal is_made
            if step >= 3 and not is_made:
                is_made = True
                if kind == "hook":
                    model.weight.register_hook(lambda gradient: gradient / 2)
                elif kind == "tensor":
                    model.scale.fill_(0.5)
                else:
                    model.stages.append(step)
            dist.barrier()
            fitting(rank, stumble, 3)(wrapped, step)

        train(model, torch.optim.SGD(model.parameters(), 0.01), backward, 6)
        return weights(model), model.stages

    return script


@pytest.mark.parametrize("kind", ["hook", "tensor", "list"])
def test_all_raise_if_a_change_that_backward_makes_once_is_lost(kind):
    assert all("its retry did not" in it for it in run(changing_once(kind), give_up))
