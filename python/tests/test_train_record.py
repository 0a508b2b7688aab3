"""A replacement gets the attributes that its own rank had, or `graywire.torch.train` says why not."""

from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
from test_train import changes_nothing, die, fitting, give_up, plain_script, run, weights
from torch import nn
from torch.nn.parallel import DistributedDataParallel

from graywire.torch import _record, train


@pytest.mark.parametrize("size", [3, 2])
def test_a_ranks_own_attribute_beside_a_buffer_stays_its_own(size):
    class Caching(nn.Linear):
        def __init__(self):
            super().__init__(8, 1)
            self.register_buffer("scale", torch.ones(()))
            self.offset = -1

        def forward(self, x):
            if self.offset < 0:
                self.offset = dist.get_rank()
            return super().forward(x) * self.scale - self.offset

    changes_nothing(plain_script(Caching), size=size)


class Warming(nn.Linear):
    def __init__(self):
        super().__init__(8, 1)
        self.calls, self.norm = 0, 0.0

    def forward(self, x):
        self.calls, self.norm = self.calls + 1, x.norm().item()
        return super().forward(x) * self.calls / 8


def test_a_counter_beside_a_ranks_own_statistic_is_handed_over():
    changes_nothing(plain_script(Warming))


class Carrying(nn.Linear):
    """Its rank's earlier batches live on in a tensor of the last graph, and in a buffer."""

    def __init__(self):
        super().__init__(8, 1)
        self.carried = torch.zeros(())
        self.register_buffer("mean", torch.zeros(()))

    def forward(self, x):
        result = super().forward(x - self.mean.lerp_(x.mean(), 0.5)) + self.carried.detach()
        self.carried = result.mean()
        return result


def apart(model):
    return DistributedDataParallel(model, broadcast_buffers=False)


def test_state_that_a_rank_carries_from_step_to_step_outlives_it():
    changes_nothing(plain_script(Carrying, wrap=apart))


def test_what_is_too_large_to_record_may_be_lost_only_if_it_is_written_first(monkeypatch):
    monkeypatch.setattr(_record, "MOST_BYTES", 0)
    changes_nothing(plain_script(Warming))
    assert all("rank 0 had as Carrying.carried" in it for it in run(plain_script(Carrying), die))


@pytest.mark.parametrize("at", [1, 3])
def test_a_step_in_which_a_replacement_makes_a_hook_again_is_run_once_more(at):
    class Hooking(Warming):
        is_hooked = False

        def forward(self, x):
            if not self.is_hooked:
                self.handle = self.register_forward_pre_hook(lambda _, given: given[0] / 2)
                self.is_hooked = True
            return super().forward(x)

    changes_nothing(plain_script(Hooking, at))


class Chaining(nn.Linear):
    link = SimpleNamespace(count=0)

    def forward(self, x):
        self.link = SimpleNamespace(count=self.link.count + 1)
        return super().forward(x) * self.link.count / 8


def test_all_raise_if_a_replacement_needs_an_object_that_was_lost():
    results = run(plain_script(lambda: Chaining(8, 1), at=1), die)
    assert all("Chaining.link was lost" in it for it in results), results


@pytest.mark.parametrize("is_own", [False, True])
def test_what_a_rank_dies_without_doing_in_an_update_is_made_up_only_if_all_do_it_alike(is_own):
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        model.shift = 0

        def backward(wrapped, step):
            fitting(rank, stumble, None)(lambda x: wrapped(x) + model.shift, step)

        def after_step(step):
            stumble(step == 3)
            model.shift += 1 + rank * is_own

        train(model, torch.optim.SGD(model.parameters(), 0.01), backward, 6, after_step=after_step)
        return weights(model)

    if is_own:
        assert all("Linear.shift was lost" in it for it in run(script, die, size=2))
    else:
        changes_nothing(script, size=2)


def test_a_step_may_fail_while_a_flag_is_switched_or_a_list_is_filled():
    class Stacking(nn.Linear):
        def __init__(self, stumble):
            super().__init__(8, 1)
            self.stumble, self.stack, self.is_busy = stumble, [], False

        def forward(self, x):
            self.stack.append(x)
            self.is_busy = True
            self.stumble()
            dist.barrier()
            self.is_busy = False
            return super().forward(self.stack.pop())

    def script(rank, stumble):
        return plain_script(lambda: Stacking(stumble), None)(rank, stumble)

    changes_nothing(script, give_up)


def test_one_survivor_is_enough_for_a_mode_that_an_update_has_set():
    def script(rank, stumble):
        model = nn.Sequential(nn.Linear(8, 1), nn.Dropout(1))
        return plain_script(lambda: model, after_step=lambda _: model.eval())(rank, stumble)

    changes_nothing(script, size=2)


@pytest.mark.parametrize(("fault", "is_wrapped"), [(die, False), (give_up, True)])
def test_buffers_that_an_update_moves_outlive_a_recovery(fault, is_wrapped):
    """After a pass through DDP without gradients, the next does not begin with rank 0's buffers."""

    def script(rank, stumble):
        model, wrappers = nn.Sequential(nn.Linear(8, 1), nn.BatchNorm1d(1)), []

        def backward(wrapped, step):
            wrappers[:] = [wrapped]
            fitting(rank, stumble, 3)(wrapped.eval(), step)

        def after_step(_):
            with torch.no_grad():
                (wrappers[0] if is_wrapped else model).train()(torch.eye(2, 8) * (1 + rank))

        train(model, torch.optim.SGD(model.parameters(), 0.01), backward, 6, after_step=after_step)
        return weights(model)

    changes_nothing(script, fault)


def test_a_view_that_pytorch_refuses_to_read_is_left_alone():
    class Viewing(nn.Linear):
        def __init__(self):
            super().__init__(8, 1)
            with torch.no_grad():
                self.row = self.weight[0]

    changes_nothing(plain_script(Viewing))


class Meter:
    def __init__(self):
        self.count, self.sums = 0, [torch.zeros(())]


def test_an_object_that_holds_only_data_is_rolled_back_and_handed_over():
    class Metering(nn.Linear):
        def forward(self, x):
            self.meters["input"].count += 1
            self.meters["input"].sums[0] += x.mean()
            return super().forward(x)

    def script(rank, stumble):
        model, meter = Metering(8, 1), Meter()
        model.meters = {"input": meter}

        def backward(wrapped, step):
            fitting(rank, stumble, 3)(lambda x: wrapped(x) + meter.sums[0] / meter.count, step)

        train(model, torch.optim.SGD(model.parameters(), 0.01), backward, 6)
        return weights(model)

    changes_nothing(script)


def test_a_hand_over_does_not_write_to_a_setting_that_an_attribute_has_left():
    def script(rank, stumble):
        model, settings = nn.Linear(8, 1), [{"gain": 1}, {"gain": 2}]
        model.setting = settings[0]

        def backward(wrapped, step):
            model.setting = settings[step in (2, 3)]
            fitting(rank, stumble, 3)(lambda x: wrapped(x) * model.setting["gain"], step)

        train(model, torch.optim.SGD(model.parameters(), 0.01), backward, 6)
        return weights(model)

    changes_nothing(script)


@pytest.mark.parametrize("is_hook", [False, True])
def test_a_layer_or_a_hook_that_is_swapped_for_one_of_its_kind_is_noticed(is_hook):
    def script(rank, stumble):
        model = nn.Sequential(nn.Linear(8, 4), nn.LeakyReLU(0.1))

        def hook(gain):
            return model[0].weight.register_hook(lambda it: it * gain)

        def after_step(step):
            if step == 1 and is_hook:
                first.remove()
                hook(2)
            elif step == 1:
                model[1] = nn.LeakyReLU(0.5)

        first = hook(1)
        return plain_script(lambda: model, after_step=after_step)(rank, stumble)

    if is_hook:
        assert all("hooks or layers of Sequential.0" in it for it in run(script, die))
    else:
        changes_nothing(script)


def test_a_meter_may_grow_large():
    class Metering(nn.Linear):
        def forward(self, x):
            self.meter.values += [0.0] * 6000
            return super().forward(x) / len(self.meter.values) * 6000

    def make():
        (model := Metering(8, 1)).meter = SimpleNamespace(values=[])
        return model

    changes_nothing(plain_script(make))


def test_a_tensor_that_the_script_trains_by_hand_outlives_a_recovery():
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        model.gain = gain = torch.ones((), requires_grad=True)

        def backward(wrapped, step):
            fitting(rank, stumble, 3)(lambda x: wrapped(x) * gain, step)

        def after_step(_):
            gain.data -= gain.grad / 10
            gain.grad = None

        train(model, torch.optim.SGD(model.parameters(), 0.01), backward, 6, after_step=after_step)
        return weights(model)

    changes_nothing(script)
