"""What `graywire.torch.train` keeps of optimizers, of `also` and of DDP, besides the model's tensors."""

import functools

import pytest
import torch
import torch.distributed as dist
from test_train import changes_nothing, die, fitting, give_up, plain_script, run, weights
from test_train_record import Warming
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook as power
from torch.nn.parallel import DistributedDataParallel

from graywire.torch import train


@pytest.mark.parametrize("fault", [die, give_up])
def test_a_layer_that_is_frozen_during_a_recovery_is_summed_once_it_thaws(fault):
    def script(rank, stumble):
        model = nn.Sequential(nn.Linear(8, 8), nn.Linear(8, 1))

        def backward(wrapped, step):
            model[0].requires_grad_(step >= 4)
            fitting(rank, stumble, 2)(wrapped, step)

        wrap = functools.partial(DistributedDataParallel, find_unused_parameters=True)
        train(model, torch.optim.SGD(model.parameters(), 0.1), backward, 6, wrap=wrap)
        return weights(model)

    changes_nothing(script, fault)


class Scaling(torch.optim.SGD):
    """It counts its steps in an attribute, and its caller moves a part of its state."""

    steps = 0

    def note(self):
        for it in self.param_groups[0]["params"]:
            self.state[it].setdefault("scale", torch.ones(())).data.mul_(0.9)

    def step(self):
        self.steps += 1
        for it in self.param_groups[0]["params"]:
            it.grad *= self.state[it]["scale"] / self.steps
        super().step()


@pytest.mark.parametrize("fault", [die, give_up])
def test_an_optimizers_count_and_the_state_that_backward_moves_outlive_a_recovery(fault):
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        optimizer = Scaling(model.parameters(), 0.1)

        def backward(wrapped, step):
            optimizer.note()
            fitting(rank, stumble, 3)(wrapped, step)

        train(model, optimizer, backward, 6)
        return weights(model)

    changes_nothing(script, fault)


def test_all_raise_if_a_step_fails_after_backward_has_first_stepped_the_optimizer():
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        optimizer = torch.optim.Adam(model.parameters())

        def backward(wrapped, step):
            fitting(rank, stumble, None)(wrapped, step)
            if step == 3:
                optimizer.step()
            fitting(rank, stumble, 3)(wrapped, step)

        train(model, optimizer, backward, 6)

    assert all("no rank holds the state" in str(it) for it in run(script, give_up))


def compressing(rank, stumble):
    def wrap(model):
        wrapped = DistributedDataParallel(model)
        state = power.PowerSGDState(None, start_powerSGD_iter=2, min_compression_rate=1)
        wrapped.register_comm_hook(state, power.powerSGD_hook)
        return wrapped

    return plain_script(lambda: nn.Linear(8, 8), wrap=wrap)(rank, stumble)


def test_all_raise_if_a_communication_hooks_state_is_lost():
    assert all("PowerSGDState" in it for it in run(compressing, die))


@pytest.mark.parametrize("at", [3, 5])
def test_all_raise_if_an_update_after_a_recovery_parts_the_weights(at):
    def script(rank, stumble):
        model, steps = nn.Linear(8, 1), []

        def after_step(step):
            steps.append(step)
            model.bias.data += len(steps) * (step == at)

        return plain_script(lambda: model, after_step=after_step)(rank, stumble)

    assert all("have parted" in it for it in run(script, die))


def test_the_script_may_hold_an_optimizers_group_and_its_rate():
    def script(rank, stumble):
        model, rate = nn.Linear(8, 1), torch.tensor(0.1)
        optimizer = torch.optim.Adam(model.parameters(), rate)
        group = optimizer.param_groups[0]

        def after_step(step):
            rate.fill_(0.1 / (step + 2))
            group["weight_decay"] = step / 10

        train(model, optimizer, fitting(rank, stumble, 3), 6, after_step=after_step)
        return weights(model)

    changes_nothing(script)


class Sampler(dict):
    state_dict, load_state_dict = dict.copy, dict.update


@pytest.mark.parametrize("is_in_update", [False, True])
def test_a_ranks_own_state_in_also_is_given_back_or_else_all_raise(is_in_update):
    def script(rank, stumble):
        model, sampler = nn.Linear(8, 1), Sampler(place=rank)

        def backward(wrapped, step):
            fitting(sampler["place"], stumble, None if is_in_update else 3)(wrapped, step)

        def after_step(step):
            stumble(step == 3)
            sampler["place"] += 3

        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        train(model, optimizer, backward, 6, after_step=after_step, also=[sampler])
        return weights(model)

    if is_in_update:
        assert all("Sampler is each rank's own" in it for it in run(script, die))
    else:
        changes_nothing(script)


def test_a_replacement_may_make_a_group_after_a_call_that_it_skips():
    def script(rank, stumble):
        model, pair = nn.Linear(8, 1), None
        optimizer = torch.optim.SGD(model.parameters(), 0.1)

        def backward(wrapped, step):
            if step >= 3 and rank < 2:
                dist.barrier(pair)
            fitting(rank, stumble, 4)(wrapped, step)

        train(model, optimizer, backward, 3)
        pair = dist.new_group([0, 1])
        train(model, optimizer, backward, 6, start=3)
        return weights(model)

    changes_nothing(script, GRAYWIRE_JOIN_TIMEOUT="30")


def test_all_raise_if_they_come_back_to_a_ranks_own_state_whose_call_was_skipped():
    def script(rank, stumble):
        model, sampler = nn.Linear(8, 1), Sampler(place=rank)
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        for start, also in [(0, [sampler]), (3, []), (6, [sampler])]:
            train(model, optimizer, fitting(rank, stumble, 4), start + 3, start=start, also=also)

    assert all("Sampler is each rank's own" in str(it) for it in run(script, die, size=2))


def test_ordered_sums_on_a_ring_are_the_same_in_a_retry():
    def script(rank, stumble):
        model = nn.Sequential(nn.Linear(8, 256), *(nn.Linear(256, 256) for _ in range(7)))
        train(model, torch.optim.SGD(model.parameters(), 1), fitting(rank, stumble, 2), 3)
        return [it.detach().view(torch.int32).sum().item() for it in model.parameters()]

    changes_nothing(script, give_up, size=6, GRAYWIRE_SUM="ordered", GRAYWIRE_SCHEDULE="ring")


def test_a_call_that_is_skipped_leaves_the_scripts_settings_and_frozen_layers_alone():
    def script(rank, stumble):
        model = nn.Sequential(nn.Linear(8, 8).requires_grad_(False), nn.Linear(8, 1))
        model.settings = settings = {"gain": 1.0}
        optimizer = torch.optim.SGD(model[1].parameters(), 0.1)
        for start in (0, 3):

            def backward(wrapped, step, gain=settings["gain"]):
                fitting(rank, stumble, 4)(lambda x: wrapped(x) * gain, step)

            train(model, optimizer, backward, start + 3, start=start)
            settings["gain"] /= 2
            if frozen := [it for it in model.parameters() if not it.requires_grad]:
                optimizer.add_param_group({"params": [it.requires_grad_() for it in frozen]})
        return weights(model)

    changes_nothing(script)


def test_backward_may_write_to_the_momentum_of_pytorchs_own_optimizer():
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        optimizer = torch.optim.SGD(model.parameters(), 0.1, 0.9)

        def backward(wrapped, step):
            for state in optimizer.state.values():
                state["momentum_buffer"].mul_(0.5)
            fitting(rank, stumble, 3)(wrapped, step)

        train(model, optimizer, backward, 6)
        return weights(model)

    changes_nothing(script, give_up)


@pytest.mark.parametrize("size", [2, 3])
def test_all_raise_if_state_first_parts_in_the_update_in_which_a_rank_dies(size):
    """With two ranks it is a count of passes, and the survivor alone makes one more."""

    def script(rank, stumble):
        model, sampler = Warming(), Sampler(place=0)

        def after_step(step):
            stumble(step == 3)
            if step == 3 and size == 3:
                sampler["place"] = rank
            elif step == 3 and rank == 1:
                model.calls += 1

        options = {"after_step": after_step, "also": [sampler]}
        return plain_script(lambda: model, None, **options)(rank, stumble)

    assert all("was lost" in it for it in run(script, die, size=size))
