"""The backend. PyTorch's own suite, which python/checks runs, covers the calls more widely."""

import gc
import os
import random
import signal
import time

import pytest
import torch
import torch._dynamo  # Optimizers import it, which is slow: this way it is done once, before the forks.
import torch.distributed as dist
from conftest import PATIENCE_S, Job, fork
from torch import nn
from torch.nn.parallel import DistributedDataParallel

import graywire.torch
from graywire.torch import Run


def init() -> int:
    # Otherwise each collection in `train` goes through all that has been imported.
    gc.freeze()
    torch.set_num_threads(1)
    graywire.torch.init_process_group()
    return dist.get_rank()


def test_reductions(job):
    def main():
        rank, op = init(), dist.ReduceOp
        for reduction, expected in [
            (op.SUM, 24), (op.AVG, 6), (op.PRODUCT, 945), (op.MIN, 3), (op.MAX, 9),
            (op.BAND, 1), (op.BOR, 15), (op.BXOR, 8),
        ]:  # fmt: skip
            dist.all_reduce(value := torch.tensor(3 + 2 * rank), reduction)
            assert value == expected
        for dtype in [torch.bfloat16, torch.float16, torch.complex64, torch.bool]:
            dist.all_reduce(value := torch.ones(3, dtype=dtype))
            assert (value == torch.tensor(4).to(dtype)).all()
        strided = torch.ones(4, 6)
        work = dist.all_reduce(strided[:, ::2], async_op=True)
        assert (work.get_future().wait()[0] == 4).all() and work.is_completed()
        assert strided[0].tolist() == [4, 1] * 3

    job.run(main)


def test_calls_that_gloo_lacks_or_the_suite_skips(job):
    def main():
        rank = init()
        outputs = [torch.empty(rank + peer, 2) for peer in range(4)]
        dist.all_to_all(
            outputs, [torch.full((rank + peer, 2), 10.0 * rank + peer) for peer in range(4)]
        )
        assert all((output == 10 * peer + rank).all() for peer, output in enumerate(outputs))
        rows = torch.empty(4 * rank, 3, dtype=torch.complex64)
        dist.all_to_all_single(rows, torch.full((6, 3), 1j * rank), [rank] * 4, [0, 1, 2, 3])
        assert rows[:, 0].imag.tolist() == sorted([0, 1, 2, 3] * rank)
        dist.reduce_scatter(block := torch.empty(2), list(torch.arange(8.0).split(2)))
        assert block.tolist() == [8 * rank, 8 * rank + 4]
        dist.all_gather_object(objects := [None] * 4, {"rank": rank})
        assert objects == [{"rank": peer} for peer in range(4)]
        pair, _ = dist.new_subgroups_by_enumeration([[0, 2], [1, 3]])
        dist.all_reduce(value := torch.tensor(rank), group=pair)
        assert value == 2 + 2 * (rank % 2)

    job.run(main)


def test_a_callback_may_wait_for_another_future(job):
    def main():
        init()

        def again(future):
            return dist.all_reduce(future.value()[0], async_op=True).get_future().wait()

        assert (
            dist.all_reduce(torch.ones(1), async_op=True).get_future().then(again).wait()[0] == 16
        )

    job.run(main)


def test_what_is_unsupported_says_so(job):
    def main():
        init()
        with pytest.raises((TypeError, RuntimeError), match=r"dense CPU|[sS]parse"):
            dist.broadcast(torch.eye(2).to_sparse(), 0)
        with pytest.raises(ValueError, match="only be summed"):
            dist.all_reduce(torch.eye(2).to_sparse(), dist.ReduceOp.MAX)
        with pytest.raises(TypeError, match="float8"):
            dist.all_reduce(torch.zeros(2, dtype=torch.float8_e5m2))
        with pytest.raises(ValueError, match="expected 4 tensors"):
            dist.all_gather([torch.empty(2) for _ in range(3)], torch.empty(2))
        dist.barrier()

    job.run(main)


def test_a_failure_raises_from_wait_from_the_future_and_from_backward(job):
    def main():
        rank = init()
        model = DistributedDataParallel(nn.Linear(4, 4))
        work = dist.all_reduce(torch.ones(1 + (rank == 3)), async_op=True)
        with pytest.raises(graywire.StepFailed, match="rank 3"):
            work.wait()
        with pytest.raises(RuntimeError, match="rank 3"):
            work.get_future().wait()
        graywire.torch.recover()
        loss = model(torch.ones(4)).sum()
        if rank == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        with pytest.raises(RuntimeError, match=r"failed: rank 1 \(server 0\) exited"):
            loss.backward()

    job.start(main)
    job.results(0, 2, 3)


def undisturbed(main):
    job = Job()
    try:
        return job.run(main)
    finally:
        job.end()


def trainer(deaths):
    """Trains a model with running statistics; each (rank, step) of `deaths` dies in mid-step, once."""
    died = {death: fork.Event() for death in deaths}

    def main():
        rank = init()

        def build():
            torch.manual_seed(0)
            layers = nn.Linear(8, 64), nn.BatchNorm1d(64), nn.Dropout(), nn.Linear(64, 1)
            model = DistributedDataParallel(nn.Sequential(*layers))
            optimizer = torch.optim.Adam(model.parameters())
            schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)

            def step(n):
                torch.manual_seed(4 * n + rank)
                loss = model(torch.randn(5, 8)).square().mean()
                if (rank, n) in died and not died[rank, n].is_set():
                    died[rank, n].set()
                    os.kill(os.getpid(), signal.SIGKILL)
                loss.backward()
                optimizer.step(), optimizer.zero_grad(), schedule.step()

            return Run(step, dict(model=model, optimizer=optimizer, it=schedule), ignore=[died])

        model = graywire.torch.train(build, 8).state["model"].module
        return [p.tolist() for p in model.parameters()], int(model[1].num_batches_tracked)

    return main


def test_training_through_kills_changes_no_bit(job):
    expected = undisturbed(trainer([]))
    deaths = [(2, 0), (0, 3), (2, 7)]
    job.start(main := trainer(deaths))
    for rank, _ in deaths:
        job.await_death(rank)
        job.start(main, rank)
    assert job.results() == expected == expected[:1] * 4


def test_kills_during_recovery_with_overlapping_groups_change_no_bit(job):
    # These have no locks, which a killed rank could leave held.
    progress, killing = fork.RawArray("i", 4), fork.RawValue("b", False)

    def main():
        rank = init()
        pair, _ = dist.new_subgroups_by_enumeration([[0, 2], [1, 3]])

        def build():
            torch.manual_seed(0)
            layers = nn.Linear(8, 300), nn.Tanh(), nn.Linear(300, 1)
            model = DistributedDataParallel(nn.Sequential(*layers))
            optimizer = torch.optim.Adam(model.parameters())

            def step(n):
                torch.manual_seed(4 * n + rank)
                dist.all_reduce(batch := torch.randn(5, 8), group=pair)
                (model(batch) - 1).square().mean().backward()
                optimizer.step(), optimizer.zero_grad()
                progress[rank] = max(progress[rank], n)
                time.sleep(0.02 if killing.value else 0)
                # The job must not end before the last kill, however late that is.
                while killing.value and n >= 110:
                    time.sleep(0.02)

            return Run(step, dict(model=model, optimizer=optimizer), ignore=[progress, killing])

        model = graywire.torch.train(build, 120, every=2).state["model"]
        return [p.tolist() for p in model.parameters()]

    expected = undisturbed(main)
    progress[:], chance = [0] * 4, random.Random(0)
    killing.value = True
    job.start(main)
    while (step := max(progress)) < 60:
        give_up = time.monotonic() + PATIENCE_S
        while min(progress) <= step + 1:
            assert time.monotonic() < give_up, "the job did not recover"
            time.sleep(0.01)
        # One rank is spared each time, since somebody must know which run this is.
        for victim in chance.choices(chance.sample(range(4), 3), k=3):
            job.signal(victim, signal.SIGKILL)
            job.await_death(victim)
            job.start(main, victim)
            time.sleep(chance.random() * 0.05)
    killing.value = False
    assert job.results() == expected


def test_a_rank_paused_past_the_deadline_catches_up(job):
    job.variables["GRAYWIRE_DEADLINE"] = "3"
    paused, failed = fork.Event(), fork.Event()

    def main():
        rank = init()

        def build():
            model = DistributedDataParallel(nn.Linear(4, 1))
            optimizer, steps = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9), []

            def step(n):
                loss = model(torch.full((4,), 1.0 + rank)).square().sum()
                work = dist.barrier(async_op=True)
                if (rank, n) == (3, 2) and not paused.is_set():
                    paused.set()
                    os.kill(os.getpid(), signal.SIGSTOP)
                try:
                    work.wait()
                    loss.backward()
                except RuntimeError:
                    failed.set()
                    raise
                optimizer.step(), optimizer.zero_grad(), steps.append(n)

            state = dict(model=model, optimizer=optimizer, steps=steps)
            return Run(step, state, ignore=[paused, failed])

        state = graywire.torch.train(build, 5).state
        return state["model"].module.weight.tolist(), state["steps"]

    job.start(main)
    assert failed.wait(PATIENCE_S)
    job.signal(3, signal.SIGCONT)
    results = job.results()
    assert results == [(results[0][0], [0, 1, 2, 3, 4])] * 4


def test_with_only_pytorchs_store_groups_come_and_go_and_outlive_rank_0(job, tmp_path):
    job.variables, has_sent = {}, fork.Event()

    def main():
        rank = int(os.environ["RANK"])
        for life, backend in enumerate(["gloo", "graywire", "graywire"]):
            if life:
                dist.destroy_process_group()
            dist.init_process_group(backend, f"file://{tmp_path}/{life}", rank=rank, world_size=4)
            group = dist.new_group([1, 2, 3], backend="graywire")
            if rank:
                dist.all_reduce(value := torch.tensor(rank), group=group)
                assert value == 6
            dist.barrier()
        if rank == 0:
            dist.recv(torch.empty(1), 1)
            # A send fails if its receiver dies before it has confirmed the message.
            assert has_sent.wait(PATIENCE_S)
            os.kill(os.getpid(), signal.SIGKILL)
        dist.barrier(group)
        if rank == 1:
            dist.send(torch.empty(1), 0)
            has_sent.set()
        with pytest.raises(graywire.StepFailed, match=r"rank 0 .* exited"):
            dist.barrier()

    job.start(main)
    job.results(1, 2, 3)
