"""Scripts that `graywire.torch.train` still does not bring through a recovery unchanged."""

import copy
import itertools
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
from test_train import changes_nothing, die, fitting, give_up, plain_script, run, weights
from test_train_attributes import changing_once
from test_train_between_calls import distilling, in_three_calls, leaky, normalised
from test_train_holders import compressing
from test_train_record import Chaining, apart
from torch import nn
from torch.nn.utils import prune

import graywire
from graywire.torch import train


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("X8309: the retry leaves the length alone, and so `train` raises")
def test_known_issue_a_retry_may_have_a_shorter_batch_than_the_failed_try():
    class Growing(nn.Linear):
        longest = 4

        def forward(self, x):
            if len(x) > self.longest:
                self.longest = len(x)
            return super().forward(x)

    def script(rank, stumble):
        model, lengths = Growing(8, 1), iter([4, 4, 4, 9, 4, 4, 4])

        def backward(wrapped, step):
            loss = wrapped(torch.ones(next(lengths), 8)).mean()
            dist.barrier()
            stumble(step == 3)
            loss.backward()

        train(model, torch.optim.SGD(model.parameters(), 0.01), backward, 6)
        return "finished"

    assert run(script, give_up) == ["finished"] * 3


@known("X8312: the rollback undoes it, the retry does not make it again, and so `train` raises")
@pytest.mark.parametrize("kind", ["hook", "tensor", "list"])
def test_known_issue_a_change_that_backward_makes_once_stays_made(kind):
    changes_nothing(changing_once(kind), give_up)


@known("X8701: what such an object holds is neither rolled back nor handed over")
def test_known_issue_a_count_inside_an_object_that_is_more_than_data_outlives_a_recovery():
    class Counting(nn.Linear):
        def __init__(self):
            super().__init__(8, 1)
            self.state = itertools.count(1)

        def forward(self, x):
            return super().forward(x) / next(self.state)

    changes_nothing(plain_script(Counting))


@known("X8701: the others know nothing of it")
def test_known_issue_what_only_a_lost_rank_would_have_done_in_its_update_is_done():
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        model.shift = 0

        def backward(wrapped, step):
            fitting(rank, stumble, None)(lambda x: wrapped(x) + model.shift, step)

        def after_step(step):
            stumble(step == 3)
            model.shift += (rank, step) == (0, 3)

        train(model, torch.optim.SGD(model.parameters(), 0.01), backward, 6, after_step=after_step)
        return weights(model)

    changes_nothing(script)


@known("X9508: that state has no copy yet, and so `train` raises")
def test_known_issue_the_first_step_whose_backward_writes_to_the_momentum_may_fail():
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        optimizer = torch.optim.SGD(model.parameters(), 0.1, 0.9)

        def backward(wrapped, step):
            if step >= 3:
                optimizer.state[model.bias]["momentum_buffer"].mul_(0.5)
            fitting(rank, stumble, 3)(wrapped, step)

        train(model, optimizer, backward, 6)
        return weights(model)

    changes_nothing(script, give_up)


@known("X8702: the object cannot be sent, and so `train` raises")
def test_known_issue_an_object_that_each_step_makes_from_the_last_is_handed_over():
    changes_nothing(plain_script(lambda: Chaining(8, 1)))


@known("X9303: its state goes with DDP's wrapper, and so `train` raises")
def test_known_issue_a_communication_hooks_state_outlives_a_recovery():
    changes_nothing(compressing, give_up)


@known("X9312: the replacement takes the state after that step")
def test_known_issue_a_rank_that_dies_in_an_update_still_saves_its_checkpoint(tmp_path):
    def script(rank, stumble):
        def after_step(step):
            stumble(step == 5)
            (tmp_path / f"{rank}-{step}").touch()

        return plain_script(lambda: nn.Linear(8, 1), None, after_step=after_step)(rank, stumble)

    run(script, die)
    assert (tmp_path / "0-5").exists()


@known("X7007: the replacement's sum has no partner")
def test_known_issue_a_script_may_make_a_sum_between_calls_that_a_replacement_skips():
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        for start in (0, 2):
            train(model, optimizer, fitting(rank, stumble, 3), start + 2, start=start)
            # Only the replacement's error is waited for: the others wait for its successor.
            try:
                dist.all_reduce(torch.ones(1))
            except graywire.GraywireError as error:
                raise AssertionError(error) from error
        return weights(model)

    changes_nothing(script)


@known("X7901: it cannot be told from a rank's own state, and so `train` raises")
def test_known_issue_they_may_come_back_to_a_new_object_around_a_skipped_calls_state():
    def script(rank, stumble):
        model, state = nn.Linear(8, 1), {"steps": 0}
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        for start in (0, 3, 6):
            holder = SimpleNamespace(state_dict=state.copy, load_state_dict=state.update)
            counting = {"also": [holder], "after_step": lambda step: state.update(steps=step)}
            options = {} if start == 3 else counting
            train(model, optimizer, fitting(rank, stumble, 4), start + 3, start=start, **options)
        return weights(model)

    changes_nothing(script)


@known("X9502: it cannot be told from a counter, and so `train` raises")
def test_known_issue_a_rank_may_die_while_another_grows_a_cache():
    class Caching(nn.Linear):
        table = torch.ones(4, 1)

        def forward(self, x):
            if len(x) > len(self.table):
                self.table = torch.ones(len(x), 1)
            return super().forward(x * self.table[: len(x)])

    def script(rank, stumble):
        model = Caching(8, 1)

        def after_step(step):
            stumble(step == 3)
            if (rank, step) == (1, 3):
                model(torch.ones(9, 8))

        return plain_script(lambda: model, None, after_step=after_step)(rank, stumble)

    changes_nothing(script)


@known("X9519: the replacement's optimizer lacks that layer, and so `train` raises")
def test_known_issue_a_calls_optimizer_may_be_made_for_what_an_earlier_update_unfroze():
    def script(rank, stumble):
        model = nn.Sequential(nn.Linear(8, 4).requires_grad_(False), nn.Linear(4, 1))
        for start in (0, 2):
            optimizer = torch.optim.SGD([it for it in model.parameters() if it.requires_grad], 0.1)
            options = {"start": start, "after_step": lambda _: model.requires_grad_()}
            train(model, optimizer, fitting(rank, stumble, 3), start + 2, **options)
        return weights(model)

    changes_nothing(script)


@known("X10301: the record is older than that change, so the replacement keeps it")
def test_known_issue_a_death_between_calls_leaves_no_change_that_only_its_replacement_made():
    def script(rank, stumble):
        model, last = leaky(), None
        optimizer = torch.optim.SGD(model.parameters(), 0.01)
        for start in (0, 2, 4):
            train(model, optimizer, fitting(rank, stumble, None), start + 2, start=start)
            stumble(start == 2)
            if (loss := model(torch.ones(8)).sum().item()) == last:
                model[1].negative_slope = 0.5
            last = loss
        return weights(model)

    changes_nothing(script)


@known("X10305: only a new layer's data is compared with the first layer's")
def test_known_issue_a_function_that_only_a_replacements_new_layer_holds_is_noticed():
    class Applying(nn.Module):
        def __init__(self, function):
            super().__init__()
            self.function = function

        def forward(self, x):
            return self.function(x)

    def between(model, is_ahead):
        if is_ahead:
            model[1] = Applying(torch.sin)

    script = in_three_calls(lambda: nn.Sequential(nn.Linear(8, 1), Applying(torch.tanh)), between)
    results = run(script, die)
    assert all("was lost" in it for it in results) or results == run(script)


@known("X10306: the job's state does not fit the model that the replacement has so far")
def test_known_issue_a_script_may_prune_between_calls_that_a_replacement_skips():
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        optimizer = torch.optim.SGD(model.parameters(), 0.01)
        try:
            train(model, optimizer, fitting(rank, stumble, None), 2)
            prune.l1_unstructured(model, "weight", 0.25)
            train(model, optimizer, fitting(rank, stumble, 3), 4, start=2)
        except RuntimeError as error:
            return str(error)
        return weights(model)

    changes_nothing(script, GRAYWIRE_JOIN_TIMEOUT="5")


@known("X10304: the copy is in no record, so `train` raises, or takes a lone survivor's statistics")
@pytest.mark.parametrize("size", [2, 3])
def test_known_issue_a_copy_has_its_own_ranks_running_statistics_after_a_death_between_calls(size):
    changes_nothing(distilling(normalised, is_early=True, wrap=apart), size=size)


def taught_by_an_earlier_copy(make_model, is_early=False, **options):
    """The first call's model teaches in the third. Rank 0 stumbles after the first or the second."""

    def script(rank, stumble):
        model, fit = make_model(), fitting(rank, stumble, None)
        optimizer = torch.optim.SGD(model.parameters(), 0.01)
        train(model, optimizer, fit, 2, **options)
        stumble(is_early)
        teacher = copy.deepcopy(model).eval().requires_grad_(False)
        train(model, optimizer, fit, 4, start=2, **options)
        stumble()

        def backward(wrapped, step):
            fit(lambda x: wrapped(x) - teacher(x), step)

        train(model, optimizer, backward, 6, start=4, also=[teacher], **options)
        return weights(model)

    return script


@known("X10501: one rank does not show that they were alike, and so `train` raises")
def test_known_issue_a_lone_survivor_hands_over_an_earlier_copys_statistics():
    changes_nothing(taught_by_an_earlier_copy(normalised), size=2)


@known("X10502: it passes for a cache, so the replacement keeps its own")
def test_known_issue_a_lone_survivor_hands_over_an_earlier_copys_temperature():
    class Cooling(nn.Linear):
        def __init__(self):
            super().__init__(8, 1)
            self.register_buffer("temperature", torch.ones(()), persistent=False)

        def forward(self, x):
            if self.training:
                self.temperature.mul_(0.9)
            return super().forward(x) / self.temperature

    changes_nothing(taught_by_an_earlier_copy(Cooling), size=2)


@known("X10503: the replacement copies a peer's, and `train` meets the copy too late to tell")
def test_known_issue_a_copy_that_waits_for_a_later_call_has_its_own_ranks_statistics():
    changes_nothing(taught_by_an_earlier_copy(normalised, is_early=True, wrap=apart))
