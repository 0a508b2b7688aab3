"""What each rank sees when a call cannot finish, and how the job goes on."""

import contextlib
import os
import pickle
import signal
import threading
import time

import numpy as np
import pytest
from conftest import PATIENCE_S, fork

import graywire


def die():
    os.kill(os.getpid(), signal.SIGKILL)


@pytest.mark.parametrize("victim", [0, 3])
def test_a_retry_loop_that_gives_its_step_outlives_a_killed_rank(job, victim):
    joined = fork.Barrier(job.size)

    def main():
        comm = graywire.init()
        if not comm.is_replacement:
            joined.wait()
            if comm.rank == victim:
                die()
        data, errors = np.full(1000, comm.rank + 1.0), []
        while True:
            try:
                comm.all_reduce(data, step=812)
                return set(data), errors
            except graywire.StepFailed as error:
                assert (data == comm.rank + 1).all()
                errors.append((error.step, error.rank, error.server))
            except graywire.ResyncNeeded:
                assert (data == comm.rank + 1).all()
                comm.resync(812)

    job.start(main)
    job.await_death(victim)
    job.start(main, victim)
    for rank, (values, errors) in enumerate(job.results()):
        assert values == {10}
        assert errors == ([] if rank == victim else [(812, victim, victim // 2)])


def test_survivors_can_shrink_to_their_servers(job):
    joined = fork.Barrier(job.size)

    def main():
        comm = graywire.init()
        joined.wait()
        if comm.rank == 1:
            die()
        with pytest.raises(graywire.StepFailed) as failure:
            comm.barrier()
        if comm.servers[comm.rank] != failure.value.server:
            smaller = comm.shrink([failure.value.server])
            smaller.all_reduce(data := np.array([comm.rank]))
            return smaller.rank, smaller.size, data[0]

    job.start(main)
    assert job.results(0, 2, 3) == [None, (0, 2, 5), (1, 2, 5)]


@pytest.mark.parametrize("is_alone", [False, True])
def test_a_call_that_failed_on_a_process_that_then_died_succeeds_nowhere(job, is_alone):
    told = fork.Event()

    def main():
        comm = graywire.init(variables={"GRAYWIRE_SERVER": os.environ["RANK"]} if is_alone else {})
        if not comm.is_replacement:
            with pytest.raises(graywire.StepFailed):
                comm.all_reduce(np.ones(11 if comm.rank == 2 else 10))
            if comm.rank == 3:
                with pytest.raises(graywire.StepFailed, match="step 1 failed"):
                    comm.start.barrier().wait()
                told.set()
                die()
            assert told.wait(PATIENCE_S)
            comm.recover()
        try:
            comm.barrier()
        except graywire.ResyncNeeded:
            return None
        return comm.calls - 1

    job.start(main)
    job.await_death(3)
    job.start(main, 3)
    assert job.results() == [None] * 4


def test_nor_does_it_succeed_after_a_shrink(job):
    told = fork.Event()

    def first():
        comm = graywire.init()
        with pytest.raises(graywire.StepFailed):
            comm.all_reduce(np.ones(11 if comm.rank == 2 else 10))
        if comm.rank == 1:
            with pytest.raises(graywire.StepFailed, match="step 1 failed"):
                comm.start.barrier().wait()
            told.set()
            die()
        assert told.wait(PATIENCE_S)
        return call(comm.shrink([1])) if comm.rank == 0 else comm.rank

    def call(comm):
        with pytest.raises(graywire.ResyncNeeded):
            comm.barrier()
        comm.resync(2)
        comm.barrier()
        return comm.calls - 1

    job.start(first)
    job.await_death(1)
    job.start(lambda: call(graywire.init(without_servers=[1])), 1)
    assert job.results(0, 1) == [2] * 2


@pytest.mark.parametrize("is_alone", [False, True])
@pytest.mark.parametrize("is_labelled", [False, True])
def test_its_replacement_mixes_no_steps_by_labels_or_by_asking_for_the_count(
    job, is_labelled, is_alone
):
    """The loop skips what fails. With labels, the replacement goes on from where its predecessor was."""
    told = fork.Event()

    def main():
        variables = {"GRAYWIRE_SERVER": os.environ["RANK"]} if is_alone else {}
        comm, step = graywire.init(variables=variables), 1
        if comm.is_replacement:
            comm.recover()
            step = 2 if is_labelled else comm.calls
        else:
            with pytest.raises(graywire.StepFailed):
                comm.all_reduce(np.ones(11 if comm.rank == 2 else 10))
            if comm.rank == 3:
                with pytest.raises(graywire.StepFailed):
                    comm.start.barrier().wait()
                told.set()
                die()
            assert told.wait(PATIENCE_S)
        return [attempt(comm, it) for it in (step, step + 1)]

    def attempt(comm, step):
        try:
            comm.all_reduce(data := np.array([10**step]), step=step if is_labelled else None)
        except graywire.ResyncNeeded:
            return None
        return data[0]

    job.start(main)
    job.await_death(3)
    job.start(main, 3)
    assert job.results() == [[None, None]] * 4


def test_a_rank_of_a_shrunk_job_can_be_replaced(job):
    has_shrunk = fork.Barrier(2)

    def total(comm):
        comm.all_reduce(data := np.array([comm.rank + 1]))
        return data[0]

    def main():
        # The survivors take two turns to get to what the replacement asks for in one.
        comm = graywire.init().shrink([])
        if comm.servers[comm.rank] == 0:
            return None
        smaller = comm.shrink([0])
        has_shrunk.wait()
        if smaller.rank == 1:
            die()
        with pytest.raises(graywire.StepFailed, match="rank 3"):
            total(smaller)
        return go_on(smaller)

    def go_on(comm):
        comm.resync(0)
        return total(comm)

    job.start(main)
    job.await_death(3)
    job.start(lambda: go_on(graywire.init(without_servers=[0])), 3)
    assert job.results(2, 3) == [3, 3]


def test_a_silent_server_that_was_left_out_keeps_no_replacement_from_starting(job):
    job.size, has_shrunk = 6, fork.Barrier(5, timeout=PATIENCE_S)

    def first():
        comm = graywire.init()
        comm.barrier()
        if comm.rank >= 4:
            return None
        smaller = comm.shrink([2])
        has_shrunk.wait()
        if smaller.rank == 1:
            die()
        while True:
            with contextlib.suppress(graywire.GraywireError):
                smaller.barrier()
            with contextlib.suppress(graywire.GraywireError):
                smaller.recover()
            time.sleep(0.05)

    def second():
        with contextlib.suppress(graywire.GraywireError):
            return graywire.init(without_servers=[2], variables={"GRAYWIRE_JOIN_TIMEOUT": "2"}).size

    def starts():
        job.await_death(1)
        job.start(second, 1)
        results = job.results(1)
        job.signal(1, signal.SIGKILL)
        return results == [4]

    job.start(first)
    job.results(4, 5)
    has_shrunk.wait()
    for rank in (4, 5):
        job.signal(rank, signal.SIGSTOP)
    # On a busy machine so short a timeout may pass anyway.
    assert any(starts() for _ in range(10))


def test_a_rank_that_calls_differently_is_named_everywhere(job):
    def main():
        comm = graywire.init()
        with pytest.raises(graywire.StepFailed, match=r"rank 2 \(server 1\) called") as failure:
            comm.all_reduce(np.ones(11 if comm.rank == 2 else 10))
        comm.barrier()
        copy = pickle.loads(pickle.dumps(failure.value))
        return copy.step, copy.committed, copy.rank

    assert job.run(main) == [(0, 0, 2)] * 4


def test_an_old_handle_does_not_fail_a_recovered_communicator(job):
    def main():
        comm = graywire.init()
        handles = [comm.start.all_reduce(np.ones(1 + (comm.rank == 0))) for _ in range(2)]
        for handle in handles:
            with pytest.raises(graywire.StepFailed):
                handle.wait()
            comm.barrier()
            assert comm.failure is None

    job.run(main)


def test_ctrl_c_abandons_the_call_and_the_rank_must_recover_explicitly(job):
    interrupted = fork.Event()

    def interrupt_call(comm):
        while not comm.calls:
            time.sleep(0.01)
        time.sleep(0.3)
        os.kill(os.getpid(), signal.SIGINT)

    def main():
        comm = graywire.init()
        data = np.ones(1000)
        if comm.rank == 1:
            threading.Thread(target=interrupt_call, args=[comm]).start()
            with pytest.raises(KeyboardInterrupt):
                comm.all_reduce(data)
            interrupted.set()
            for _ in range(2):
                with pytest.raises((graywire.Fenced, graywire.StepFailed)):
                    comm.start.all_reduce(data).wait()
        else:
            assert interrupted.wait(PATIENCE_S)
            with pytest.raises(graywire.StepFailed, match=r"rank 1 .* abandoned"):
                comm.all_reduce(data)
        assert (data == 1).all()
        # Rank 1 has made three calls and the others one, so theirs would fail twice more after `recover`.
        assert comm.resync() == 0
        comm.all_reduce(data)
        assert (data == 4).all()

    job.run(main)


def test_a_fenced_rank_never_rejoins_by_itself(job):
    fenced = fork.Event()

    def main():
        comm = graywire.init()
        if comm.rank == 0:
            handle = comm.start.barrier(step=5)
            comm.abandon()
            with pytest.raises(graywire.Fenced) as failure:
                handle.wait()
            assert failure.value.step == 5
            with pytest.raises((graywire.Fenced, graywire.StepFailed)):
                comm.barrier()
            assert isinstance(comm.failure, graywire.Fenced)
            fenced.set()
        assert fenced.wait(PATIENCE_S)

    job.run(main)


def test_a_look_that_times_out_leaves_the_call_running(job):
    timed_out = fork.Event()

    def main():
        comm = graywire.init()
        assert comm.rank == 0 or timed_out.wait(PATIENCE_S)
        handle = comm.start.barrier()
        if comm.rank == 0:
            assert not handle.done(within=0.05)
            timed_out.set()
        handle.wait()

    job.run(main)


def test_ctrl_c_ends_the_wait_for_ranks_that_never_start(job):
    def main():
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
            graywire.init()

    job.start(main, 0)
    job.results(0)


def test_a_failure_is_recorded_though_the_replacement_came_before_the_call(job, tmp_path):
    joined, ended = fork.Barrier(job.size), fork.Event()
    job.variables["GRAYWIRE_FLIGHTS"] = str(tmp_path)

    def await_epoch(comm, epoch):
        while comm.status()["groups"][0]["epoch"] < epoch:
            time.sleep(0.01)

    def main():
        comm = graywire.init()
        if comm.is_replacement:
            return
        joined.wait()
        if comm.rank == 3:
            die()
        await_epoch(comm, 1)
        ended.set()
        await_epoch(comm, 2)
        with pytest.raises(graywire.StepFailed, match=r"rank 3 .* exited"):
            comm.barrier()
        comm.recover()
        comm.close()  # It waits for the record to be written.

    job.start(main)
    assert ended.wait(PATIENCE_S)
    job.start(main, 3)
    job.results()
    assert len(list(tmp_path.glob("rank[012].0.json"))) == 3


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="X6002: their watchers exit with them"
)
def test_the_exits_of_many_servers_at_once_are_all_known(job):
    job.size, ready, killed = 12, fork.Semaphore(0), fork.Event()

    def main():
        comm = graywire.init(variables={"GRAYWIRE_SERVER": os.environ["RANK"]})
        ready.release()
        if comm.rank:
            time.sleep(PATIENCE_S)
        assert killed.wait(PATIENCE_S)
        time.sleep(1)
        return comm.status()["exited"]

    job.start(main)
    assert all(ready.acquire(timeout=PATIENCE_S) for _ in range(job.size))
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for rank in range(1, job.size):
            job.signal(rank, number)
    killed.set()
    assert job.results(0) == [list(range(1, job.size))]
