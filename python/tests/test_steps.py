"""No ordinary loop adds up different steps. Step n's input is 10 ** n, so a sum shows what is in it."""

import contextlib
import os
import signal
import socket
from datetime import timedelta

import numpy as np
import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork
from torch.distributed.device_mesh import init_device_mesh

import graywire
import graywire.torch


def die():
    os.kill(os.getpid(), signal.SIGKILL)


def total(comm, step):
    """The package's own retry loop."""
    while True:
        try:
            comm.all_reduce(data := np.array([10**step]))
            return data[0]
        except graywire.StepFailed:
            pass


def torch_total(step, group=None):
    dist.all_reduce(data := torch.tensor([10**step]), group=group)
    return data.item()


@pytest.mark.parametrize("api", ["native", "torch"])
def test_a_wait_that_times_out_ends_the_call_so_that_a_retry_is_in_step(job, api):
    job.size, timed_out = 2, fork.Event()

    def main():
        if api == "torch":
            graywire.torch.init_process_group()
        comm = graywire.init() if api == "native" else graywire.torch.communicator()

        def add(step, seconds):
            data = np.array([10**step])
            if api == "native":
                comm.start.all_reduce(data).wait(seconds)
            else:
                work = dist.all_reduce(torch.from_numpy(data), async_op=True)
                work.wait(timedelta(seconds=seconds))
            return data[0]

        if comm.rank == 0:
            with pytest.raises(graywire.TimedOut, match=r"fenced.*done\(within\)"):
                add(0, 0.05)
            timed_out.set()
            assert isinstance(comm.failure, graywire.Fenced)
        else:
            assert timed_out.wait(PATIENCE_S)
            with pytest.raises(graywire.StepFailed, match=r"rank 0 .* abandoned"):
                add(0, PATIENCE_S)
        comm.recover()
        assert comm.acknowledge() == [(0, 0, False)] * (comm.rank == 0)
        return [add(step, PATIENCE_S) for step in range(3)]

    assert job.run(main) == [[2, 20, 200]] * 2


def test_a_script_that_is_started_again_is_refused_by_the_plain_retry_loop(job):
    job.size, meet = 3, fork.Barrier(3, timeout=PATIENCE_S)

    def main():
        comm, sums = graywire.init(), []
        with pytest.raises(graywire.ResyncNeeded, match=r"resync\(step\)"):
            for step in range(4):
                if step == 2 and not comm.is_replacement:
                    meet.wait()
                    if comm.rank == 1:
                        die()
                sums.append(total(comm, step))
        with pytest.raises(graywire.ResyncNeeded):
            comm.resync()
        return sums, comm.must_resync

    job.start(main)
    job.await_death(1)
    job.start(main, 1)
    assert job.results() == [([3, 30], True), ([], True), ([3, 30], True)]


@pytest.mark.parametrize("lost", [0, 1])
def test_so_is_a_stage_of_a_pipeline(job, lost):
    job.size, meet = 2, fork.Barrier(2, timeout=PATIENCE_S)

    def exchange(comm, step):
        while True:
            with contextlib.suppress(graywire.StepFailed):
                comm.send(np.array([10**step]), 1 - comm.rank)
                comm.receive(data := np.array([0]), 1 - comm.rank)
                return data[0]

    def main():
        comm, got = graywire.init(), []
        with pytest.raises(graywire.ResyncNeeded):
            for step in range(4):
                if step == 2 and not comm.is_replacement:
                    meet.wait()
                    if comm.rank == lost:
                        die()
                got.append(exchange(comm, step))
        comm.resync(2)
        return [*got, exchange(comm, 2)]

    job.start(main)
    job.await_death(lost)
    job.start(main, lost)
    assert job.results(1 - lost, lost) == [[1, 10, 100], [100]]


def test_so_is_it_if_the_survivors_close_and_join_again(job):
    job.size, meet = 3, fork.Barrier(3, timeout=PATIENCE_S)

    def main():
        comm, step = graywire.init(), 0
        if not comm.is_replacement:
            step = 2
            meet.wait()
            if comm.rank == 1:
                die()
            with pytest.raises(graywire.StepFailed):
                comm.all_reduce(np.array([10**step]))
            comm.close()
            meet.wait()
            comm = graywire.init()
        with pytest.raises(graywire.ResyncNeeded):
            total(comm, step)
        comm.resync(2)
        sums = [total(comm, 2)]
        # Ranks that leave with no error begin a new job together.
        comm.close()
        meet.wait()
        return [*sums, total(graywire.init(), 0)]

    job.start(main)
    job.await_death(1)
    meet.wait()
    job.start(main, 1)
    assert job.results() == [[300, 3]] * 3


def test_an_error_in_one_job_asks_nothing_of_another_that_has_the_same_launch(job):
    job.size = 1

    def main():
        first = graywire.init()
        first.abandon()
        with pytest.raises(graywire.Fenced):
            first.barrier()
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = str(free.getsockname()[1])
        other = {"GRAYWIRE_KEY": os.urandom(16).hex(), "GRAYWIRE_STORE": "", "MASTER_PORT": port}
        with graywire.init(variables=other) as second:
            return total(second, 1)

    assert job.run(main) == [10]


@pytest.mark.parametrize("victim", [0, 2])
def test_it_learns_the_step_from_the_mismatch_and_takes_the_state_from_the_leader(job, victim):
    job.size, meet = 3, fork.Barrier(3, timeout=PATIENCE_S)

    def main():
        comm, weights, step = graywire.init(), np.array([0]), 0
        while step < 4:
            if step == 2 and not comm.is_replacement and not meet.broken:
                meet.wait()
                if comm.rank == victim:
                    die()
            try:
                weights += total(comm, step)
                step += 1
            except graywire.ResyncNeeded:
                meet.abort()
                with pytest.raises(graywire.StepMismatch) as caught:
                    comm.resync(step)
                error = caught.value
                assert (error.lowest, error.highest, error.leader) == (0, 2, int(victim == 0))
                comm.resync(error.highest)
                comm.broadcast(weights, error.leader)
                step = error.highest
        return weights[0]

    job.start(main)
    job.await_death(victim)
    job.start(main, victim)
    assert job.results() == [3333] * 3


@pytest.mark.parametrize("step", [-1, 2**64, 1.5, "3"])
def test_a_step_that_is_no_count_is_refused_and_harms_nothing(job, step):
    job.size = 1

    def main():
        comm = graywire.init()
        with pytest.raises((ValueError, TypeError)):
            comm.resync(step)
        return total(comm, 1)

    assert job.run(main) == [10]


def test_every_group_of_a_mesh_waits_for_the_step(job):
    """A whole server is replaced, so one group has only new processes."""
    has_groups = fork.Barrier(job.size, timeout=PATIENCE_S)

    def main():
        graywire.torch.init_process_group()
        mesh, step = init_device_mesh("cpu", (2, 2)), 0
        groups = [None, *mesh.get_all_groups()]
        if graywire.torch.communicator().is_replacement:
            assert graywire.torch._job.has_failed()
            for group in groups:
                with pytest.raises(graywire.ResyncNeeded, match=r"torch\.recover\(step\)"):
                    torch_total(step, group)
            with pytest.raises(graywire.ResyncNeeded):
                graywire.torch.recover()
        else:
            step = 2
            has_groups.wait()
            if dist.get_rank() >= 2:
                die()
            with pytest.raises(graywire.StepFailed):
                torch_total(step)
        with pytest.raises(graywire.StepMismatch) as caught:
            graywire.torch.recover(step)
        for group in groups[:2]:
            with pytest.raises(graywire.GraywireError):
                torch_total(step, group)
        graywire.torch.recover(step := caught.value.highest)
        groups.append(dist.new_group([0, 1, 2, 3]))
        return [torch_total(step, group) for group in groups]

    job.start(main)
    for rank in (2, 3):
        job.await_death(rank)
    job.start(main, 2, 3)
    assert job.results() == [[400, 200, 200, 400]] * 4


def test_a_late_rank_of_a_mesh_leaves_the_ranks_at_different_steps(job):
    """No rank is replaced. Ranks 2 and 3 finish the step that fails for ranks 0 and 1."""
    has_failed = fork.Barrier(job.size, timeout=PATIENCE_S)

    def main():
        graywire.torch.init_process_group()
        columns, rows = init_device_mesh("cpu", (2, 2)).get_all_groups()
        step = dist.get_rank() // 2
        assert torch_total(0, columns) == 2
        if step:
            assert torch_total(0, rows) == 2
        elif dist.get_rank() == 0:
            with pytest.raises(graywire.TimedOut):
                work = dist.all_reduce(torch.tensor([1]), group=rows, async_op=True)
                work.wait(timedelta(seconds=0.05))
        has_failed.wait()
        with pytest.raises(graywire.ResyncNeeded, match=r"torch\.recover\(step\)"):
            graywire.torch.recover()
        with pytest.raises(graywire.StepMismatch):
            graywire.torch.recover(step)
        graywire.torch.recover(1)
        return torch_total(1, columns)

    assert job.run(main) == [20] * 4
