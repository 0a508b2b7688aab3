"""What a script changes, copies or makes once `graywire.torch.train` has begun outlives a recovery."""

import copy
import os
from types import SimpleNamespace

import pytest
import torch
from test_train import changes_nothing, die, fitting, plain_script, run, weights
from test_train_record import apart
from torch import nn

from graywire.torch import train


def in_three_calls(make_model, between, after_step=lambda model, step: None):
    """Rank 0 stumbles in the last. ``between`` is told whether the weights are ahead of the script."""

    def script(rank, stumble):
        model = make_model()
        model.register_buffer("done", torch.zeros(()))
        optimizer = torch.optim.SGD(model.parameters(), 0.01)

        def after(step):
            model.done += 1
            after_step(model, step)

        for start in (0, 2, 4):
            backward = fitting(rank, stumble, 5)
            train(model, optimizer, backward, start + 2, start=start, after_step=after, wrap=apart)
            between(model, model.done > start + 2)
        return weights(model)

    return script


def leaky():
    return nn.Sequential(nn.Linear(8, 4), nn.LeakyReLU(0.1))


@pytest.mark.parametrize(("size", "is_swapped"), [(2, False), (3, True)])
def test_a_setting_that_only_a_replacements_script_has_changed_is_put_back(size, is_swapped):
    def between(model, is_ahead):
        if is_ahead and is_swapped:
            model[1] = nn.LeakyReLU(0.5)
        elif is_ahead:
            model[1].negative_slope = 0.5

    changes_nothing(in_three_calls(leaky, between), size=size)


def test_all_raise_if_only_a_replacements_script_has_added_a_hook():
    def between(model, is_ahead):
        if is_ahead:
            model[1].register_forward_hook(lambda _, given, result: result * 2)

    results = run(in_three_calls(leaky, between), die)
    assert all("hooks or layers of Sequential.1" in it for it in results), results


def test_a_layer_that_is_copied_between_calls_has_the_jobs_attributes():
    def between(model, _):
        model[1] = copy.deepcopy(model[1])

    def after_step(model, step):
        if step == 1:
            model[1].negative_slope = 0.5

    changes_nothing(in_three_calls(leaky, between, after_step))


def test_a_skipped_call_leaves_a_cache_as_its_attribute_tells_of_it():
    class Caching(nn.Linear):
        def __init__(self):
            super().__init__(8, 1)
            self.length = 0
            self.register_buffer("table", torch.ones(0), persistent=False)

        def forward(self, x):
            if self.length != len(x):
                self.length, self.table = len(x), torch.ones(len(x), 1)
            assert len(self.table) == len(x)
            return super().forward(x * self.table)

    changes_nothing(in_three_calls(Caching, lambda model, _: model(torch.ones(9, 8))))


class Gaining(nn.Linear):
    def __init__(self):
        super().__init__(8, 1)
        self.gain = torch.ones((), requires_grad=True)

    def forward(self, x):
        return super().forward(x) * self.gain


def test_a_leaf_that_is_made_between_calls_is_handed_over():
    def between(model, _):
        model.gain = torch.full((), 2.0, requires_grad=True)

    changes_nothing(in_three_calls(Gaining, between))


def test_the_gradient_that_a_leaf_keeps_from_step_to_step_is_handed_over():
    def script(rank, stumble):
        model = Gaining()
        gain = model.gain

        def after_step(step):
            if step == 4:
                gain.data -= gain.grad / 10

        return plain_script(lambda: model, after_step=after_step)(rank, stumble)

    changes_nothing(script)


def test_a_replacement_keeps_its_own_process_id_in_settings_that_change():
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        model.settings = settings = SimpleNamespace(steps=0, process=os.getpid())
        options = {"after_step": lambda _: setattr(settings, "steps", settings.steps + 1)}
        plain_script(lambda: model, **options)(rank, stumble)
        return settings.steps, settings.process == os.getpid()

    assert run(script, die) == [(6, True)] * 3


@pytest.mark.parametrize("function", [torch.tanh, torch.sin])
def test_a_new_layer_may_hold_the_library_function_that_the_first_had(function):
    class Applying(nn.Module):
        def __init__(self, function):
            super().__init__()
            self.function = function

        def forward(self, x):
            return self.function(x)

    def script(rank, stumble):
        model = nn.Sequential(nn.Linear(8, 1), Applying(torch.tanh))

        def after_step(step):
            if step == 1:
                model[1] = Applying(function)

        return plain_script(lambda: model, after_step=after_step)(rank, stumble)

    if function is torch.tanh:
        changes_nothing(script)
    else:
        assert all("Sequential.1.function was lost" in it for it in run(script, die))


def test_each_forward_pass_may_make_a_layer_anew():
    class Making(nn.Linear):
        def forward(self, x):
            self.activation = nn.LeakyReLU(0.1)
            return self.activation(super().forward(x))

    changes_nothing(plain_script(lambda: Making(8, 1)))


def test_the_same_hook_may_be_removed_and_registered_again():
    def clip(gradient):
        return gradient.clamp(-0.1, 0.1)

    def script(rank, stumble):
        model = nn.Linear(8, 1)
        handles = [model.weight.register_hook(clip)]

        def after_step(_):
            handles.pop().remove()
            handles.append(model.weight.register_hook(clip))

        return plain_script(lambda: model, after_step=after_step)(rank, stumble)

    changes_nothing(script)


def test_a_rank_may_die_between_calls_that_each_have_a_new_teacher():
    class Logging(nn.Linear):
        temperature = 1.0

        def forward(self, x):
            self.norm = x.norm().item()
            return super().forward(x) / self.temperature

    def script(rank, stumble):
        model = Logging(8, 1)
        optimizer = torch.optim.SGD(model.parameters(), 0.01)

        def after_step(_):
            model.temperature *= 0.9

        for start in (0, 2, 4):
            options = {"start": start, "after_step": after_step, "also": [copy.deepcopy(model)]}
            train(model, optimizer, fitting(rank, stumble, None), start + 2, **options)
            stumble(start == 2)
        return weights(model)

    changes_nothing(script)


def distilling(
    make_model, between=lambda model: None, after_step=lambda model: None, is_early=False, **options
):
    """The second call has a copy of the model for its teacher. Rank 0 stumbles there, or just before."""

    def script(rank, stumble):
        model = make_model()
        optimizer = torch.optim.SGD(model.parameters(), 0.01)
        common = options | {"after_step": lambda _: after_step(model)}
        train(model, optimizer, fitting(rank, stumble, None), 2, **common)
        stumble(is_early)
        between(model)
        teacher = copy.deepcopy(model).eval().requires_grad_(False)

        def backward(wrapped, step):
            fitting(rank, stumble, None if is_early else 4)(lambda x: wrapped(x) - teacher(x), step)

        train(model, optimizer, backward, 6, start=2, also=[teacher], **common)
        return weights(model)

    return script


def test_a_copy_has_the_jobs_value_of_what_was_first_changed_just_before_it():
    def calibrate(model):
        model[1].negative_slope = model[0].bias.abs().sum().item()

    changes_nothing(distilling(leaky, calibrate))


def normalised():
    return nn.Sequential(nn.Linear(8, 4), nn.BatchNorm1d(4))


def test_a_copy_has_its_own_ranks_running_statistics():
    changes_nothing(distilling(normalised, wrap=apart))


def test_all_raise_if_a_copys_own_statistics_were_in_no_record():
    results = run(distilling(normalised, is_early=True, wrap=apart), die)
    assert all("running_mean was lost" in it for it in results), results


def test_a_copy_that_is_in_no_record_may_hold_a_cache_of_its_ranks_own_size():
    class Caching(nn.Linear):
        def __init__(self):
            super().__init__(8, 1)
            self.register_buffer("table", torch.ones(0), persistent=False)

        def forward(self, x):
            if len(self.table) < (length := len(x) + torch.distributed.get_rank()):
                self.table = torch.ones(length, 1)
            return super().forward(x * self.table[: len(x)])

    changes_nothing(distilling(Caching, is_early=True, wrap=apart))


def test_a_copy_has_the_jobs_value_of_a_buffer_that_is_in_no_checkpoint():
    class Tempered(nn.Linear):
        def __init__(self):
            super().__init__(8, 1)
            self.register_buffer("temperature", torch.ones(()), persistent=False)

        def forward(self, x):
            return super().forward(x) / self.temperature

    changes_nothing(distilling(Tempered, after_step=lambda model: model.temperature.mul_(0.9)))
