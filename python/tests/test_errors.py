"""An error counts from when its caller is handed it, in all that the process takes part in."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import numpy as np
import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork
from test_rendezvous import free_port

import graywire
import graywire.torch
from graywire._pytorch import torch_version
from graywire.torch import _job

needs_backends = pytest.mark.skipif(torch_version() < (2, 16), reason="needs PyTorch 2.16")


def total(value, group=None):
    dist.all_reduce(tensor := torch.tensor([value]), group=group)
    return int(tensor)


def failing(group=None):
    """A call that fails on every member."""
    return dist.all_reduce(torch.zeros(1 + dist.get_rank()), group=group, async_op=True)


def until(condition):
    while not condition():
        time.sleep(0.01)


def test_an_old_handles_error_lets_no_send_be_repeated(job):
    job.size = 2

    def main():
        comm = graywire.init()
        old = comm.start.all_reduce(np.zeros(1 + comm.rank))
        old.done(PATIENCE_S)
        comm.resync(5)
        comm.send(np.array([5]), 1 - comm.rank)
        comm.barrier()
        with pytest.raises(graywire.StepFailed):
            old.wait()
        assert comm.must_resync
        with pytest.raises(graywire.StepFailed):
            comm.send(np.array([5]), 1 - comm.rank)

    job.run(main)


@pytest.mark.parametrize("hearers", [[0], [0, 1]])
def test_one_communicator_goes_on_from_an_old_error_only_if_all_have_heard_it(job, hearers):
    job.size = 2

    def main():
        comm = graywire.init()
        old = comm.start.all_reduce(np.zeros(1 + comm.rank))
        old.done(PATIENCE_S)
        comm.resync(5)
        if comm.rank in hearers:
            with pytest.raises(graywire.StepFailed):
                old.wait()
        with contextlib.suppress(graywire.StepFailed):
            comm.all_reduce(np.zeros(1))
        return comm.failure is not None

    assert job.run(main) == [hearers == [0]] * 2


def test_a_loop_that_undoes_each_resync_by_an_old_error_is_stopped(job):
    job.size = 1

    def main():
        comm = graywire.init()
        with pytest.raises(ValueError, match="drop the handles"):
            for _ in range(100):
                old = comm.start.receive(np.zeros(1))
                comm.resync(5)
                with pytest.raises(graywire.GraywireError):
                    old.wait()

    job.run(main)


def test_a_flush_that_fails_calls_for_a_step(job):
    job.size, job.variables["GRAYWIRE_DEADLINE"] = 2, "1"
    joined, paused = fork.Semaphore(0), fork.Event()

    def main():
        comm = graywire.init()
        joined.release()
        if comm.rank == 0:
            paused.wait()
            comm.send(np.array([5]), 1)
            with pytest.raises(graywire.GraywireError, match="may be lost"):
                comm.flush()
            assert comm.must_resync

    job.start(main)
    assert all(joined.acquire(timeout=PATIENCE_S) for _ in range(job.size))
    job.signal(1, signal.SIGSTOP)
    os.waitid(os.P_PID, job._ranks[1][0].pid, os.WSTOPPED)
    paused.set()
    job.results(0)


@pytest.mark.parametrize("is_future", [False, True])
def test_an_old_work_calls_for_a_recovery_only_once_it_raises(job, is_future):
    job.size = 2

    def main():
        graywire.torch.init_process_group()
        work = failing()
        old = work.get_future() if is_future else work
        graywire.torch.recover(1)
        dist.send(torch.ones(1), 1 - dist.get_rank())
        assert work.is_completed() and total(1) == 2 and not graywire.torch.has_failed()
        with pytest.raises(RuntimeError, match="step 0 failed"):
            old.wait()
        assert graywire.torch.has_failed()

    job.run(main)


def test_a_recovery_that_is_interrupted_once_the_ranks_have_met_must_be_made_again(job):
    job.size = 2

    def main():
        graywire.torch.init_process_group()
        reset, _job.reset_wrappers = _job.reset_wrappers, lambda: signal.raise_signal(signal.SIGINT)
        meet = _job._rejoin
        _job._rejoin = lambda step: (meet(step), met.wait())
        with pytest.raises(KeyboardInterrupt):
            graywire.torch.recover(1)
        assert graywire.torch.has_failed()
        _job.reset_wrappers = reset
        graywire.torch.recover(1)
        assert total(1) == 2

    met = fork.Barrier(2, timeout=PATIENCE_S)
    job.run(main)


@pytest.mark.parametrize("answer", ["retry", "no step", "remake", "one ahead"])
def test_an_error_in_a_row_beside_gloo_stops_the_columns(job, tmp_path, answer):
    job.variables = {"GRAYWIRE_DEADLINE": "60", "GLOO_SOCKET_IFNAME": "lo"}

    def own(*sets):
        groups = [dist.new_group(it, backend="graywire") for it in sets]
        return groups[dist.get_rank() in sets[1]]

    def main():
        rank = int(os.environ["RANK"])
        dist.init_process_group("gloo", f"file://{tmp_path}/store", world_size=4, rank=rank)
        row, column = own([0, 1], [2, 3]), own([0, 2], [1, 3])
        total(1, column)
        if rank < 2:
            with pytest.raises(graywire.StepFailed):
                failing(row).wait()
        dist.barrier()
        if answer == "no step":
            with pytest.raises(graywire.ResyncNeeded):
                graywire.torch.recover()
        elif answer == "remake":
            dist.destroy_process_group(row)
            dist.destroy_process_group(column)
            row, column = own([0, 1], [2, 3]), own([0, 2], [1, 3])
        with pytest.raises((graywire.StepFailed, graywire.Fenced, graywire.ResyncNeeded)):
            total(1 + rank // 2, column)
        step = [0, 1, 0, 2][rank] if answer == "one ahead" else 1 + rank // 2
        while graywire.torch.has_failed():
            try:
                graywire.torch.recover(step)
            except graywire.StepMismatch as error:
                step = error.highest
        assert step == 2
        return total(2, column), total(2, row)

    assert job.run(main) == [(4, 4)] * 4


@pytest.mark.parametrize("is_later", [False, True])
def test_an_error_stops_a_job_of_another_thread_and_one_that_is_joined_later(job, is_later):
    job.size, job.variables["GRAYWIRE_STORE"] = 2, ""

    def join():
        variables = {"GRAYWIRE_LAUNCH": os.environ["GRAYWIRE_LAUNCH"] + "-side"}
        with ThreadPoolExecutor() as pool:
            return pool.submit(graywire.init, variables=variables).result()

    def main():
        comm, side = graywire.init(), None if is_later else join()
        with pytest.raises(graywire.StepFailed):
            comm.all_reduce(np.zeros(1 + comm.rank))
        assert (side or join()).must_resync

    job.run(main)


def test_and_a_job_of_the_same_launch_in_which_the_process_has_another_rank(job):
    job.size, ports = 2, [free_port(), free_port()]

    def main():
        rank = int(os.environ["RANK"])
        first, second = (
            graywire.init(variables=dict(GRAYWIRE_STORE="", MASTER_PORT=str(port), RANK=str(it)))
            for port, it in zip(ports, [rank, 1 - rank], strict=True)
        )
        second.barrier()
        with pytest.raises(graywire.StepFailed):
            first.all_reduce(np.zeros(1 + rank))
        return second.must_resync

    assert job.run(main) == [True, True]


def test_the_joins_that_new_group_leaves_behind_end_nothing(job):
    job.size, job.variables["GRAYWIRE_JOIN_TIMEOUT"] = 3, "10"
    closed = fork.Event()

    def main():
        graywire.torch.init_process_group()
        if (rank := dist.get_rank()) == 2:
            dist.destroy_process_group()
            return closed.set()
        closed.wait()
        until(lambda: not graywire.torch.communicator()._native.is_whole)
        pair = dist.new_group([0, 1])
        time.sleep(11)
        assert total(1, pair) == 2
        dist.send(torch.ones(1), 1) if rank == 0 else dist.recv(torch.ones(1), 0)

    job.run(main)


def test_a_group_that_has_an_earlier_ones_name_has_none_of_its_messages(job):
    job.size = 2

    def main():
        graywire.torch.init_process_group()
        for value in (1, 2):
            comm = _job._derive(_job._live()[0], "same", [0, 1], timedelta(minutes=1)).communicator
            for _ in range(2):
                comm.send(np.array([value]), 1 - comm.rank)
            comm.receive(got := np.array([0]))
            assert got == value

    job.run(main)


def test_a_receive_that_nobody_waits_for_ends_nothing(job):
    job.size = 3

    def main():
        graywire.torch.init_process_group()
        rank = dist.get_rank()
        _listener = dist.irecv(torch.zeros(1), 1, tag=7) if rank == 0 else None
        dist.barrier()
        if rank == 1:
            return dist.destroy_process_group()
        until(lambda: not graywire.torch.communicator()._native.is_whole)
        dist.send(torch.ones(1), 2) if rank == 0 else dist.recv(torch.ones(1), 0)

    job.run(main)


def test_nor_does_it_stop_the_receives_from_anyone_once_its_sender_has_closed(job):
    job.size = 3

    def main():
        with graywire.init() as comm:
            spare = None if comm.rank else comm.start.receive(np.zeros(1), 1)
            comm.barrier()
            if spare:
                spare.done(PATIENCE_S), comm.send(np.ones(1), 2)
                return comm.receive(np.zeros(1))
            if comm.rank == 2:
                comm.receive(np.zeros(1), 0), time.sleep(0.2), comm.send(np.ones(1), 0)

    assert job.run(main)[0] == 2


@pytest.mark.xfail(strict=True, reason="RD1: a caller that sees it complete may never wait")
def test_known_issue_a_look_at_a_spare_receive_stops_no_other_group(job):
    job.size = 3

    def main():
        graywire.torch.init_process_group()
        group = dist.new_group([1, 2])
        spare = dist.get_rank() and dist.irecv(torch.zeros(1), 0)
        dist.barrier()
        if not spare:
            return dist.destroy_process_group()
        until(spare.is_completed)
        return total(1, group)

    assert job.run(main) == [None, 2, 2]


@pytest.mark.parametrize("closes", [True, False])
def test_ranks_that_must_resync_and_have_had_no_error_cannot_join_again_instead(job, closes):
    job.size = 2

    def main():
        comm = graywire.init()
        if not comm.is_replacement:
            comm.barrier()
            if comm.rank:
                os.kill(os.getpid(), signal.SIGKILL)
            until(lambda: not comm._native.is_whole)
            comm.recover()
        if closes:
            comm.close()
        with pytest.raises(graywire.ResyncNeeded):
            graywire.init().barrier()

    job.start(main)
    job.await_death(1)
    job.start(main, 1)
    job.results()


def test_a_recovery_ends_the_receives_of_a_group_that_was_destroyed(job):
    job.size = 2

    def main():
        graywire.torch.init_process_group()
        group = dist.new_group([0, 1])
        work = dist.irecv(torch.zeros(1), 1 - dist.get_rank(), group=group)
        dist.destroy_process_group(group)
        graywire.torch.recover(5)
        assert total(1) == 2 and work.is_completed()
        dist.destroy_process_group()

    job.run(main)


@needs_backends
@pytest.mark.parametrize("has_error", [False, True])
def test_a_subgroups_shrink_needs_a_step_only_after_an_error(job, has_error):
    def main():
        graywire.torch.init_process_group(timeout=timedelta(seconds=PATIENCE_S))
        group, rank = dist.new_group([0, 1, 2]), dist.get_rank()
        dist.barrier()
        if rank < 3 and has_error:
            with pytest.raises(graywire.StepFailed):
                failing(group).wait()
        elif rank < 3:
            dist.barrier(group)
        small = dist.shrink_group([2], group) if rank < 2 else None
        if has_error:
            return small and graywire.torch.communicator(small).must_resync
        return total(1), small and total(1, small)

    assert job.run(main)[:2] == [True if has_error else (4, 2)] * 2


@needs_backends
def test_a_recovery_raises_a_subgroups_warning_of_lost_steps(job):
    job.size, job.variables["GRAYWIRE_JOIN_TIMEOUT"] = 5, "60"
    shrunk, replaced = fork.Barrier(2, timeout=PATIENCE_S), fork.Event()

    def main():
        graywire.torch.init_process_group()
        group = dist.new_group([2, 3, 4])
        if not graywire.torch.communicator().is_replacement:
            dist.barrier()
            if dist.get_rank() > 2:
                total(1, dist.shrink_group([0], group))
                shrunk.wait()
                os.kill(os.getpid(), signal.SIGKILL)
            replaced.wait()
        with pytest.raises(graywire.LeftOut, match="from its last checkpoint"):
            graywire.torch.recover(0)

    job.start(main)
    job.await_death(3)
    job.await_death(4)
    job.start(main, 3, 4)
    replaced.set()
    job.results(2)
