"""What `graywire.torch.train` hands over, rolls back and refuses."""

import contextlib
import os
import signal
import time
from datetime import timedelta
from types import SimpleNamespace

import numpy as np
import pytest
import torch
import torch._dynamo  # Optimizers import it, which is slow: this way it is done once, before the forks.
import torch.distributed as dist
from conftest import Job, fork
from torch import nn
from torch.nn.parallel import DistributedDataParallel

import graywire.torch
from graywire.torch import train


def run(script, fault=None, *, victim=0, size=3, **variables):
    """Runs ``script(rank, stumble)``. The victim's first ``stumble()`` is the ``fault``, if there is one.

    Gives what each rank returned, or the message of its ``GraywireError``.
    """
    job, has_struck = Job(), fork.RawValue("b", fault is None)
    job.size = size
    job.variables |= variables

    def main():
        torch.set_num_threads(1)
        graywire.torch.init_process_group()
        torch.manual_seed(0)

        def stumble(is_time=True):
            if is_time and dist.get_rank() == victim and not has_struck.value:
                has_struck.value = True
                fault()

        try:
            return script(dist.get_rank(), stumble)
        except graywire.GraywireError as error:
            return str(error)

    try:
        job.start(main)
        if fault is die:
            job.await_death(victim)
            job.start(main, victim)
        return job.results()
    finally:
        job.end()


def die():
    os.kill(os.getpid(), signal.SIGKILL)


def give_up():
    """The step fails on every rank, and none is lost."""
    graywire.torch.communicator().abandon()


def fitting(rank, stumble, at, dtype=torch.float32):
    """A ``backward`` that stumbles between the two passes of step ``at``."""

    def backward(wrapped, step):
        chance = torch.Generator().manual_seed(10 * step + rank)
        loss = (wrapped(torch.randn(4, 8, generator=chance).to(dtype)) - 1).square().mean()
        stumble(step == at)
        loss.backward()

    return backward


def weights(model):
    return [it.tolist() for it in model.parameters()]


def changes_nothing(script, fault=die, **options):
    calm = run(script, **options)
    assert not isinstance(calm[0], str), calm[0]
    assert run(script, fault, **options) == calm


def plain_script(make_model, at=3, **options):
    def script(rank, stumble):
        model = make_model()
        optimizer = torch.optim.SGD(model.parameters(), 0.01)
        train(model, optimizer, fitting(rank, stumble, at), 6, **options)
        return weights(model), [it.tolist() for it in model.buffers()]

    return script


def test_an_optimizers_state_keeps_its_types_and_may_hold_numpys_numbers():
    def script(rank, stumble):
        model = nn.Linear(8, 1).double()
        optimizer = torch.optim.NAdam(model.parameters())
        schedule = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: np.cos(step / 10))
        backward = fitting(rank, stumble, 2, torch.float64)
        train(model, optimizer, backward, 9, after_step=lambda _: schedule.step(), also=[schedule])
        return weights(model)

    changes_nothing(script, victim=2)


class Counter:
    """It loses a little whenever it is loaded."""

    def __init__(self, count):
        self.count = count

    def state_dict(self):
        return {"count": self.count}

    def load_state_dict(self, state):
        self.count = state["count"] - 0.5


@pytest.mark.parametrize("is_own", [False, True])
def test_state_that_differs_after_a_catch_up_raises_everywhere_unless_it_is_each_ranks_own(is_own):
    def script(rank, stumble):
        return plain_script(lambda: nn.Linear(8, 1), also=[Counter(rank * is_own)])(rank, stumble)

    results = run(script, die, victim=1)
    assert all(("Counter on rank 1" in it) != is_own for it in results), results


def test_weights_that_have_parted_raise_everywhere_after_a_failure():
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        optimizer = torch.optim.SGD(model.parameters(), 0.01 * (1 + (rank == 2)))
        train(model, optimizer, fitting(rank, stumble, 3), 6)

    assert all("Linear on rank 2" in str(it) for it in run(script, give_up))


def test_state_that_could_not_be_handed_over_is_refused_at_once():
    def script(rank, stumble):
        with pytest.raises(TypeError, match="Counter"):
            plain_script(lambda: nn.Linear(8, 1), also=[Counter(Counter(0))])(rank, stumble)

    run(script, size=1)


class Adaptive(nn.Linear):
    """Its forward pass uses and changes buffers of every kind, and its extra state."""

    def __init__(self):
        super().__init__(8, 1)
        self.calls = 0
        self.register_buffer("mean", torch.zeros(8))
        self.register_buffer("seen", torch.zeros(()), persistent=False)
        self.register_buffer("table", torch.ones(1), persistent=False)
        self.register_buffer("first", None)

    def forward(self, x):
        self.calls += 1
        self.seen += 1
        self.mean += x.mean(0) / 10
        self.table = torch.cat([self.table, self.seen.view(1)])
        if self.first is None and self.calls == 4:
            self.first = self.mean.clone()
        gain = self.table.sum() / self.calls + (0 if self.first is None else self.first.sum())
        return super().forward((x - self.mean) * gain / 10)

    def get_extra_state(self):
        return self.calls

    def set_extra_state(self, calls):
        self.calls = calls


@pytest.mark.parametrize(("fault", "at"), [(die, 4), (give_up, 0), (give_up, 3)])
def test_buffers_are_handed_over_and_rolled_back_whatever_becomes_of_them(fault, at):
    changes_nothing(plain_script(Adaptive, at), fault)


class Trailing(nn.Linear):
    """Its forward pass moves parameters: in place, through ``data``, and by replacing them."""

    def __init__(self):
        super().__init__(8, 1)
        self.table = nn.Embedding(1, 8, max_norm=0.7)
        self.mean, self.last, self.count = (nn.Parameter(torch.ones(1, 8), False) for _ in range(3))

    def forward(self, x):
        self.mean.data.lerp_(self.last.data, 0.5)
        self.last.data = self.weight.data + self.last.data / 2
        self.count = nn.Parameter(self.count + 1, False)
        return super().forward(x * self.mean / self.count + self.table(torch.tensor([0])))


@pytest.mark.parametrize(("fault", "at"), [(die, 4), (give_up, 0)])
def test_parameters_that_the_forward_pass_moves_are_rolled_back(fault, at):
    def script(rank, stumble):
        model = Trailing()
        optimizer = torch.optim.SGD([it for it in model.parameters() if it.requires_grad], 0.1)
        train(model, optimizer, fitting(rank, stumble, at), 6)
        return weights(model)

    changes_nothing(script, fault)


def test_the_buffers_of_a_module_beside_the_model_are_handed_over():
    def script(rank, stumble):
        model, beside = nn.Linear(8, 1), Adaptive()
        optimizer = torch.optim.SGD(model.parameters(), 0.1)

        def backward(wrapped, step):
            shift = beside(torch.ones(4, 8)).detach()
            fitting(rank, stumble, 4)(lambda x: wrapped(x) + shift, step)

        train(model, optimizer, backward, 6, also=[beside])
        return weights(model)

    changes_nothing(script)


def test_a_survivor_takes_a_buffer_that_has_come_round_to_its_first_value():
    """Rank 0's update of step 1 is torn, which puts its place in the queue back by one."""

    def script(rank, stumble):
        model = nn.Linear(8, 1)
        model.register_buffer("place", torch.zeros(()), persistent=False)

        def after_step(step):
            model.place.add_(1).remainder_(2)
            if step == 1:
                with contextlib.suppress(graywire.GraywireError):
                    dist.barrier()
                stumble()

        def wrap(module):
            return DistributedDataParallel(module, broadcast_buffers=False)

        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        train(model, optimizer, fitting(rank, stumble, None), 3, after_step=after_step, wrap=wrap)
        return float(model.place)

    def tear():
        give_up()
        dist.barrier()

    changes_nothing(script, tear)


def test_master_weights_that_only_the_optimizer_holds_are_handed_over():
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        pairs = [(it, nn.Parameter(it.detach().double())) for it in model.parameters()]
        optimizer = torch.optim.Adam([master for _, master in pairs], 0.1)

        def backward(wrapped, step):
            model.zero_grad()
            fitting(rank, stumble, 3)(wrapped, step)
            for weight, master in pairs:
                master.grad = weight.grad.double()

        def after_step(_):
            for weight, master in pairs:
                weight.data.copy_(master)

        train(model, optimizer, backward, 6, after_step=after_step)
        return weights(model)

    changes_nothing(script)


def test_gradients_that_are_kept_stay_views_of_ddps_buckets():
    """DDP divides such a gradient by the three ranks, and would multiply any other by a third."""

    def script(rank, stumble):
        model = nn.Sequential(nn.Linear(8, 64), nn.Linear(64, 1))
        first, second = (torch.optim.SGD(layer.parameters(), 0.01) for layer in model)

        def wrap(module):
            return DistributedDataParallel(module, gradient_as_bucket_view=True)

        train(model, first, fitting(rank, stumble, 3), 4, also=[second], wrap=wrap)
        return model[1].weight.grad.tolist()

    changes_nothing(script, give_up)


@pytest.mark.parametrize("fault", [die, give_up])
def test_what_backward_changes_beside_the_optimizers_gradients_is_rolled_back(fault):
    """The head has an optimizer of its own, which steps half as often, and the loss has a buffer."""

    def script(rank, stumble):
        model, norm = nn.Sequential(nn.Linear(8, 8), nn.Linear(8, 1)), nn.BatchNorm1d(1)
        first, second = (torch.optim.SGD(it.parameters(), 0.1) for it in model)

        def backward(wrapped, step):
            norm(torch.arange(2.0).view(2, 1))
            fitting(rank, stumble, None)(lambda x: wrapped(x) + norm.running_mean, step)
            stumble(step == 3)
            dist.barrier()

        def after_step(step):
            if step % 2:
                second.step()
                second.zero_grad()

        train(model, first, backward, 6, after_step=after_step, also=[second, norm])
        return weights(model)

    changes_nothing(script, fault)


def test_a_constant_of_each_ranks_own_stays_so():
    class Masked(nn.Linear):
        def __init__(self):
            super().__init__(8, 1)
            self.register_buffer("mask", torch.arange(8) > dist.get_rank(), persistent=False)

        def forward(self, x):
            return super().forward(x * self.mask)

    def wrap(model):
        return DistributedDataParallel(model, broadcast_buffers=False)

    changes_nothing(plain_script(Masked, wrap=wrap))


@pytest.mark.parametrize("victim", [0, 1])
def test_a_constant_that_ddp_hands_out_only_at_first_reaches_a_replacement(victim):
    def wrap(module):
        wrapped = DistributedDataParallel(module)
        # As `forward_sync_buffers=False` does, which older versions lack.
        wrapped.broadcast_buffers = False
        return wrapped

    def script(rank, stumble):
        model = nn.Linear(8, 1)
        model.register_buffer("features", torch.full([2], rank + 1.0), persistent=False)
        return plain_script(lambda: model, wrap=wrap)(rank, stumble)

    changes_nothing(script, victim=victim)


def test_rank_0s_weights_are_the_first_even_if_it_dies_before_it_has_shared_them():
    def script(rank, stumble):
        torch.manual_seed(rank)
        stumble()
        return plain_script(lambda: nn.Linear(8, 1))(rank, stumble)

    changes_nothing(script)


def test_a_step_that_fails_after_the_weights_have_moved_is_not_applied_again():
    def script(rank, stumble):
        def after_step(step):
            stumble(step == 2)
            dist.barrier()

        return plain_script(lambda: nn.Linear(8, 1), None, after_step=after_step)(rank, stumble)

    assert all("no rank holds the state" in it for it in run(script, give_up))


def epochs(is_numbered, is_seeded=True):
    def script(rank, stumble):
        if not is_seeded:
            torch.seed()
        model = nn.Linear(8, 1)
        optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
        for epoch in range(4):
            start = 3 * epoch * is_numbered
            backward = fitting(rank + 100 * epoch, stumble, start + 1 if epoch == 2 else None)
            train(model, optimizer, backward, start + 3, start=start)
        return weights(model)

    return script


@pytest.mark.parametrize("is_numbered", [False, True])
def test_a_replacement_skips_the_calls_that_the_job_has_left(is_numbered):
    changes_nothing(epochs(is_numbered))


def test_a_replacement_leaves_a_call_that_it_skips_with_no_blank_state_to_save():
    def script(rank, stumble):
        model, saved = nn.Linear(8, 1), []
        optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
        schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        options = {"also": [schedule], "after_step": lambda _, it=schedule: it.step()}
        for start in range(0, 9, 3):
            train(model, optimizer, fitting(rank, stumble, 6), start + 3, start=start, **options)
            momenta = [it["momentum_buffer"].tolist() for it in optimizer.state.values()]
            saved.append((weights(model), momenta, schedule.last_epoch))
        return saved

    replaced, survivor, _ = run(script, die)
    assert replaced == [survivor[1], *survivor[1:]]


@pytest.mark.parametrize("is_used_again", [False, True])
def test_they_may_come_back_to_an_optimizer_whose_call_was_skipped(is_used_again):
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        first, second, third = (torch.optim.SGD(model.parameters(), 0.1, 0.9) for _ in range(3))
        for epoch, optimizer in enumerate([first, second, first if is_used_again else third]):
            train(model, optimizer, fitting(rank, stumble, 4), 3 * epoch + 3, start=3 * epoch)
        return weights(model)

    changes_nothing(script)


@pytest.mark.parametrize(("size", "victim"), [(3, 1), (2, 0)])
def test_they_may_come_back_to_a_scheduler_whose_call_was_skipped(size, victim):
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        decaying = {"also": [schedule], "after_step": lambda _: schedule.step()}
        for start, options in [(0, decaying), (3, {}), (6, decaying)]:
            train(model, optimizer, fitting(rank, stumble, 4), start + 3, start=start, **options)
        return weights(model)

    changes_nothing(script, size=size, victim=victim)


@pytest.mark.parametrize("victim", [0, 1])
def test_new_weights_after_a_skipped_call_are_rank_0s_unless_it_has_skipped(victim):
    def script(rank, stumble):
        model = nn.Linear(8, 1)
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        for start in (0, 3, 6):
            if start == 6:
                torch.manual_seed(int(graywire.torch.communicator().is_replacement))
                model.reset_parameters()
            train(model, optimizer, fitting(rank, stumble, 4), start + 3, start=start)
        return weights(model)

    if victim == 0:
        assert all("the state of Linear" in it for it in run(script, die))
    else:
        changes_nothing(script, victim=victim)


def test_survivors_say_why_if_replacements_keep_failing_between_the_calls(job):
    job.size = 3

    def main():
        graywire.torch.init_process_group()
        model, rank = nn.Linear(8, 1), dist.get_rank()
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        backward = fitting(rank, lambda is_time: is_time and die(), 3 if rank == 1 else None)
        try:
            for start in (0, 2):
                train(model, optimizer, backward, start + 2, start=start, most_retries=2)
                dist.all_reduce(torch.ones(1))
        except graywire.GraywireError as error:
            return die() if rank == 1 else str(error)

    job.start(main)
    for _ in range(4):
        job.await_death(1)
        job.start(main, 1)
    assert all("belongs in after_step" in it for it in job.results(0, 2))


def test_pytorchs_most_detailed_debugging_changes_nothing():
    dist.set_debug_level(dist.DebugLevel.DETAIL)
    try:
        changes_nothing(plain_script(lambda: nn.Linear(8, 1)))
    finally:
        dist.set_debug_level(dist.DebugLevel.OFF)


def test_all_raise_if_it_is_unknown_which_call_a_replacement_is_in():
    assert all("which call" in it for it in run(epochs(False, is_seeded=False), die))


def test_an_earlier_replacements_checkpoint_does_not_say_which_call_the_next_is_in(job):
    job.size, job.variables["GRAYWIRE_JOIN_TIMEOUT"] = 3, "30"

    def main():
        graywire.torch.init_process_group()
        torch.manual_seed(first := int(graywire.torch.communicator().is_replacement))
        model, rank = nn.Linear(8, 1), dist.get_rank()
        for epoch, steps in list(enumerate([1, 2, 2, 2]))[first:]:
            is_victim = not first and rank == epoch > 0
            backward = fitting(rank, lambda is_time: is_time and die(), 1 if is_victim else None)
            try:
                train(model, torch.optim.SGD(model.parameters(), 0.1), backward, steps)
            except graywire.GraywireError as error:
                return str(error)

    job.start(main)
    for victim in (1, 2):
        job.await_death(victim)
        job.start(main, victim)
    assert all("which call" in str(it) for it in job.results())


@pytest.mark.parametrize("is_numbered", [False, True])
def test_a_checkpoint_from_the_first_calls_last_step_does_not_put_a_replacement_ahead(is_numbered):
    """Numbered, the replacement has other first weights only because it was not seeded."""

    def script(rank, stumble):
        torch.manual_seed(is_new := int(graywire.torch.communicator().is_replacement))
        model = nn.Linear(8, 1)
        optimizer, backward = torch.optim.SGD(model.parameters(), 0.1), fitting(rank, stumble, None)
        for epoch in range(is_new and not is_numbered, 3):
            start = 2 * epoch * is_numbered
            options = {"start": start, "after_step": lambda step: stumble(step == 1)}
            train(model, optimizer, backward, start + 2, **options)
        return weights(model)

    results = run(script, die, GRAYWIRE_JOIN_TIMEOUT="30")
    assert results == run(script) if is_numbered else all("which call" in it for it in results)


def test_a_replacement_may_start_from_a_later_checkpoint():
    def script(rank, stumble):
        start = 2 * graywire.torch.communicator().is_replacement
        return plain_script(lambda: nn.Linear(8, 1), start=start)(rank, stumble)

    changes_nothing(script)


def test_a_message_that_is_late_fails_the_step_and_not_the_job():
    timed_out = fork.Event()

    def script(rank, stumble):
        model, pair = nn.Linear(8, 1), dist.new_group([0, 1])
        hasty = graywire.torch.communicator(pair).start.within(0.2)

        def backward(wrapped, step):
            stumble(step == 1)
            if rank == 1 and step == 1 and not timed_out.is_set():
                try:
                    hasty.receive(np.zeros(1), 0, tag=7).wait()
                finally:
                    timed_out.set()
            dist.send(torch.full((8,), 1.0 + rank + step), 1 - rank)
            dist.recv(batch := torch.zeros(8), 1 - rank)
            wrapped(batch).sum().backward()

        train(model, torch.optim.SGD(model.parameters(), 0.1), backward, 3)
        return weights(model)

    late = run(script, lambda: timed_out.wait() and time.sleep(0.1), size=2)
    assert late == run(script, size=2)


def test_a_rank_that_is_in_no_subgroup_recovers_with_those_that_are():
    def script(rank, stumble):
        dist.new_group([1, 2])
        return plain_script(lambda: nn.Linear(8, 1))(rank, stumble)

    changes_nothing(script, GRAYWIRE_JOIN_TIMEOUT="30")


def test_a_rank_that_comes_first_disturbs_no_message_of_the_others():
    def script(rank, stumble):
        value = torch.full((1,), float(rank))
        if rank == 1:
            time.sleep(0.5)
            dist.send(value, 2)
            dist.send(value, 0)
        elif rank == 2:
            dist.recv(value, 1)
        plain_script(lambda: nn.Linear(8, 1))(rank, stumble)
        if rank == 0:
            dist.recv(value, 1)
        return value.item()

    assert run(script, GRAYWIRE_JOIN_TIMEOUT="30") == [1] * 3


def test_a_rank_that_is_fenced_in_the_last_barrier_ends_though_the_others_have_left(job):
    job.size, job.variables["GRAYWIRE_JOIN_TIMEOUT"] = 3, "30"

    def main():
        graywire.torch.init_process_group()
        world, barrier = graywire.torch.communicator(), dist.barrier

        def interrupted():
            """It commits, but this rank's caller is not told."""
            (call := world.start.barrier()).wait()
            world._native.interrupt([call._native], False)
            raise world.failure

        dist.barrier = interrupted if world.rank == 1 else barrier
        result = plain_script(lambda: nn.Linear(8, 1))(world.rank, lambda _: None)
        dist.destroy_process_group()
        return result

    first, *others = job.run(main)
    assert others == [first] * 2


@pytest.mark.parametrize("has_straggler", [False, True])
def test_a_replacement_whose_checkpoint_ends_a_call_waits_in_the_next(tmp_path, has_straggler):
    """Rank 0 saves in the last step of a call, and dies before the others can leave that."""

    def script(rank, stumble):
        model = nn.Linear(8, 1)
        optimizer = torch.optim.SGD(model.parameters(), 0.01, momentum=0.5)
        is_replacement, first = graywire.torch.communicator().is_replacement, 0
        if is_replacement:
            first = 3
            model.load_state_dict(torch.load(tmp_path / "saved"))

        def after_step(step):
            if (rank, step) == (0, 2):
                torch.save(model.state_dict(), tmp_path / "saved")
                stumble()
            if (rank, step, has_straggler) == (2, 2, True):
                # If this fails, the rank must take a peer's state before it leaves.
                dist.recv(torch.zeros(1), 0)
            if (rank, step, has_straggler) == (0, 2, True):
                dist.send(torch.zeros(1), 2)

        for start in range(first, 9, 3):
            backward = fitting(rank, stumble, None)
            train(model, optimizer, backward, start + 3, start=start, after_step=after_step)
        return weights(model)

    changes_nothing(script)


def test_its_retries_outlast_deadlines_that_one_wait_for_a_core_has_shortened(monkeypatch):
    """The step fails for as long as they are short, and the clock moves only while the rank sleeps."""
    rest, sleep = [10.0], time.sleep

    def pass_time(seconds):
        rest[0] = max(rest[0] - seconds, 0)
        sleep(min(seconds, 0.01))

    def script(rank, _):
        if rank == 0:
            monkeypatch.setattr("graywire.torch._training.time", SimpleNamespace(sleep=pass_time))
            shortened_for = lambda _: timedelta(seconds=rest[0])  # noqa: E731
            monkeypatch.setattr("graywire._native.Communicator.shortened_for", shortened_for)
        model = nn.Linear(8, 1)
        backward = fitting(rank, lambda _: rank == 0 and rest[0] and give_up(), 0)
        train(model, torch.optim.SGD(model.parameters()), backward, 2, most_retries=4)
        return "done"

    assert run(script, size=2) == ["done"] * 2
