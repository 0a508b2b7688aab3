"""Exceptions from signal handlers, which can arrive between any two Python calls, and forks."""

import contextlib
import gc
import itertools
import os
import signal
import sys
import time

import numpy as np
import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork

import graywire
import graywire.torch


def test_a_handler_that_raises_early_in_a_call_ends_it(job):
    interrupted = fork.Event()

    def main():
        def ring(*_):
            if not comm.calls:
                return signal.setitimer(signal.ITIMER_REAL, 0.02)
            # The library raises this type too, for a call that it has not started.
            raise ValueError("the alarm")

        comm, data = graywire.init(), np.ones(4)
        if comm.rank == 0:
            signal.signal(signal.SIGALRM, ring)
            with pytest.raises(ValueError, match="the alarm"):
                signal.setitimer(signal.ITIMER_REAL, 0.02)
                comm.all_reduce(data)
            interrupted.set()
            assert isinstance(comm.failure, graywire.Fenced)
        else:
            assert interrupted.wait(PATIENCE_S)
            with pytest.raises(graywire.StepFailed, match=r"rank 0 .* abandoned"):
                comm.all_reduce(data)
        comm.recover()
        assert (data == 1).all()

    job.run(main)


class Interruption(Exception):
    pass


def test_a_second_exception_on_the_way_to_the_guards_clause_still_fences(job):
    """Python 3.10 runs a handler there. A trace function takes its place on any version."""
    job.size, has_ended = 2, fork.Event()

    def main():
        comm, has_raised = graywire.init(), []

        def ring(*_):
            if comm.calls:
                signal.setitimer(signal.ITIMER_REAL, 0)
                raise TimeoutError

        def trace(frame, event, _):
            if has_raised and event == "line":
                raise Interruption
            has_raised.extend([True] * (event == "exception"))
            return trace if frame.f_code.co_name == "_guard" else None

        if comm.rank == 1:
            return has_ended.wait(PATIENCE_S)
        signal.signal(signal.SIGALRM, ring)
        with pytest.raises(Interruption):
            sys.settrace(trace)
            signal.setitimer(signal.ITIMER_REAL, 0.2, 0.2)
            comm.all_reduce(np.ones(4))
        assert isinstance(comm.failure, graywire.Fenced)
        has_ended.set()

    job.run(main)


def interrupt(call, point):
    """Raises at the given one of the points where CPython runs handlers. Says whether there was one.

    Those are the entry to a Python function and the return from a built-in one.
    """
    points, here = itertools.count(), sys._getframe()

    def profile(frame, event, _):
        # An exception inside a generator's finalizer would be ignored.
        is_ours = frame is not here and frame.f_code.co_name != "<genexpr>"
        if event in ("call", "c_return") and is_ours and next(points) == point:
            raise Interruption

    # So would one inside a finalizer that the collector runs for an earlier test's garbage.
    gc.disable()
    try:
        sys.setprofile(profile)
        call()
    except Interruption:
        return True
    finally:
        sys.setprofile(None)
        gc.enable()
    return next(points) > point


def test_an_acknowledge_that_is_interrupted_at_any_point_loses_no_call(job):
    job.size = 1

    def main():
        comm = graywire.init()
        for point in itertools.count():
            comm.abandon()
            with pytest.raises(graywire.Fenced):
                comm.barrier()
            comm.recover()
            if not interrupt(comm.acknowledge, point):
                return point
            assert isinstance(comm.failure, graywire.Fenced), f"no fence at point {point}"
            assert comm.acknowledge() == [(point, point, False)]
            assert comm.failure is None

    assert job.run(main)[0] > 0


@pytest.mark.xfail(
    sys.version_info < (3, 12), strict=True, raises=AssertionError, reason="X9602: it fences"
)
def test_a_profiler_does_not_turn_a_failure_into_a_fence(job):
    job.size = 2

    def step(comm):
        comm.all_reduce(np.ones(1 + comm.rank))

    def main():
        comm = graywire.init()
        sys.setprofile(lambda *_: None)
        with contextlib.suppress(graywire.StepFailed):
            step(comm)
        sys.setprofile(None)
        return type(comm.failure)

    assert job.run(main) == [graywire.StepFailed] * 2


def assert_missed_resync(comm):
    assert isinstance(comm.failure, graywire.Fenced)
    with pytest.raises(graywire.StreamBroken):
        comm.receive(np.zeros(1), 0)
    with pytest.raises(graywire.Fenced):
        comm.barrier()
    comm.resync(0)
    comm.barrier()


def test_a_resync_that_is_interrupted_at_any_point_fences_or_has_no_effect(job):
    job.size = 1

    def main():
        comm, missed = graywire.init(), 0
        for point in itertools.count():
            epoch = comm.status()["groups"][0]["epoch"]
            if not interrupt(comm.resync, point):
                return missed
            if comm.status()["groups"][0]["epoch"] > epoch:
                assert_missed_resync(comm)
                missed += 1

    assert job.run(main)[0] > 0


def test_a_signal_that_is_pending_as_a_resync_ends_fences(job):
    """The handler lets the other rank come, and raises once the resync has committed."""
    job.size, has_rung, has_resynced = 2, fork.Event(), fork.Event()

    def main():
        comm = graywire.init()

        def ring(*_):
            if comm.status()["groups"][0]["epoch"] == 0:
                return signal.setitimer(signal.ITIMER_REAL, 0.05)
            has_rung.set()
            while not comm.status()["groups"][0]["joined"]:
                time.sleep(0.01)
            assert has_resynced.wait(PATIENCE_S)
            raise Interruption

        if comm.rank == 0:
            assert has_rung.wait(PATIENCE_S)
            comm.resync()
            has_resynced.set()
            with pytest.raises(graywire.StepFailed):
                comm.barrier()
            comm.resync(0)
            return comm.barrier()
        signal.signal(signal.SIGALRM, ring)
        signal.setitimer(signal.ITIMER_REAL, 0.05)
        with pytest.raises(Interruption):
            comm.resync()
        return assert_missed_resync(comm)

    job.run(main)


def interrupt_everywhere(job, setup):
    """Interrupts rank 0's call at each point in turn, while rank 1 makes its own at once, or late.

    ``setup`` gives the communicator, a function that makes fresh data and the call on it, and the way to
    recover. Returns how many interruptions came after the result, and how many of those fenced.
    """
    job.size = 2
    meet, is_over = fork.Barrier(2, timeout=PATIENCE_S), fork.RawValue("b", False)

    def main():
        comm, prepare, recover = setup()
        after_result = fenced_after_result = 0
        for point in itertools.count():
            for peer_is_late in (False, True):
                data, call, start = prepare()
                before = data.tolist()
                meet.wait()
                if comm.rank == 0:
                    is_over.value = not interrupt(call, point)
                    seen, is_fenced = data.tolist(), isinstance(comm.failure, graywire.Fenced)
                    if seen != before and not is_over.value:
                        assert len(set(np.ravel(seen))) == 1, f"half a result at point {point}"
                        after_result += 1
                        fenced_after_result += is_fenced
                else:
                    time.sleep(0.005 * peer_is_late)
                    handle = start()
                meet.wait()
                if comm.rank == 1:
                    # If rank 0's call has gone on, this is the time for it to commit.
                    handle.done(within=0.005)
                meet.wait()
                comm.abandon()
                meet.wait()
                recover()
                assert comm.rank == 1 or data.tolist() == seen, f"a late write at point {point}"
                if is_over.value:
                    return after_result, fenced_after_result

    return job.run(main)[0]


@pytest.mark.parametrize("kind", ["all_reduce", "start", "receive"])
def test_a_call_that_is_interrupted_at_any_point_changes_nothing_later(job, kind):
    def setup():
        comm = graywire.init()

        def prepare():
            data = np.full(4, comm.rank + 1.0)
            if kind == "receive":
                return data, lambda: comm.receive(data, 1), lambda: comm.start.send(data, 0)

            def start():
                return comm.start.all_reduce(data)

            def start_and_wait():
                handle = start()
                sys.setprofile(None)
                handle.wait()

            return data, start_and_wait if kind == "start" else lambda: comm.all_reduce(data), start

        # A call that is interrupted before it starts is not counted, and its peer's is.
        return comm, prepare, lambda: comm.resync(0)

    after_result, fenced_after_result = interrupt_everywhere(job, setup)
    # A caller that was not fenced would take the call for one that had not happened, and repeat it.
    assert after_result == fenced_after_result
    assert after_result > 0 or kind == "start"


@pytest.mark.parametrize("kind", ["send", "receive"])
def test_a_transfer_that_is_interrupted_and_repeated_shifts_no_message(job, kind):
    job.size = 2
    meet, is_over = fork.Barrier(2, timeout=PATIENCE_S), fork.RawValue("b", False)

    def main():
        comm, data, got = graywire.init(), np.zeros(1), []
        is_sender = (comm.rank == 0) == (kind == "send")

        def transfer(number):
            if is_sender:
                return comm.send(np.full(1, float(number)), 1 - comm.rank)
            return comm.receive(data, 1 - comm.rank)

        def transfer_from(first):
            with contextlib.suppress(graywire.StreamBroken):
                for number in range(first, 3):
                    transfer(number)
                    got.append(data[0])

        for point in itertools.count():
            got.clear()
            if comm.rank == 1 and is_sender:
                transfer_from(1)
            comm.barrier()
            meet.wait()
            if comm.rank == 0:
                is_over.value = not interrupt(lambda: transfer(1), point)
            meet.wait()
            if is_over.value:
                return
            comm.abandon()
            meet.wait()
            comm.recover()
            assert comm.acknowledge() == []
            if comm.rank == 0 or not is_sender:
                transfer_from(1)
            assert is_sender or got == [1, 2][: len(got)], f"{got} at point {point}"
            meet.wait()
            comm.resync(0)

    job.run(main)


@pytest.mark.parametrize("kind", ["all_reduce", "all_gather", "async", "recv"])
def test_a_pytorch_call_that_is_interrupted_at_any_point_changes_nothing_later(job, kind):
    def setup():
        torch.set_num_threads(1)
        graywire.torch.init_process_group()
        backend = dist.group.WORLD._get_backend(torch.device("cpu"))
        comm = backend.communicator

        def prepare():
            data, peer = torch.ones(2, 4), np.full(4, 2, np.float32)
            twos = torch.full((4,), 2.0)

            def start_and_wait():
                # The backend is called directly, as nothing can guard PyTorch's code after it.
                work = backend.allreduce([data.t()], dist.AllreduceOptions())
                sys.setprofile(None)
                work.wait()

            call, start = {
                "async": (start_and_wait, lambda: comm.start.all_reduce(np.tile(peer, 2))),
                "all_reduce": (
                    lambda: dist.all_reduce(data),
                    lambda: comm.start.all_reduce(np.tile(peer, 2)),
                ),
                "all_gather": (
                    lambda: dist.all_gather(list(data), twos),
                    lambda: comm.start.all_gather(peer, np.tile(peer, 2)),
                ),
                "recv": (lambda: dist.recv(data, 1), lambda: comm.start.send(np.tile(peer, 2), 0)),
            }[kind]
            return data, call, start

        def recover():
            graywire.torch.recover(0)
            assert not torch.is_inference_mode_enabled()

        return comm, prepare, recover

    _, fenced_after_result = interrupt_everywhere(job, setup)
    assert fenced_after_result > 0 or kind == "async"


@pytest.mark.parametrize("through_pytorch", [False, True])
def test_a_forked_child_that_waits_for_its_parents_call_is_refused(job, through_pytorch):
    refused = fork.Event()

    def main():
        rank = int(os.environ["RANK"])
        if through_pytorch:
            graywire.torch.init_process_group()
            start = lambda: dist.barrier(async_op=True)  # noqa: E731
        else:
            start = graywire.init().start.barrier
        assert rank == 0 or refused.wait(PATIENCE_S)
        handle = start()

        def child():
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(20)
            with pytest.raises(graywire.GraywireError, match="forked"):
                handle.wait()

        if rank == 0:
            (process := fork.Process(target=child)).start()
            process.join()
            refused.set()
            assert process.exitcode == 0
        handle.wait()

    job.run(main)


def test_an_interrupted_call_has_been_counted_if_and_only_if_the_rank_is_fenced(job):
    """That is how a caller knows whether its next call takes this one's place among its peers'."""
    job.size = 1

    def main():
        comm = graywire.init()
        for point in itertools.count():
            before = comm.calls
            if not interrupt(comm.barrier, point):
                break
            is_counted = comm.calls > before
            assert is_counted == isinstance(comm.failure, graywire.Fenced), f"at point {point}"
            comm.recover()
            assert [call.place for call in comm.acknowledge()] == [before] * is_counted

    job.run(main)


@pytest.mark.parametrize("is_retry", [False, True])
def test_so_has_a_call_that_fails_or_follows_a_failure(job, is_retry):
    job.size = 2
    meet, is_over = fork.Barrier(2, timeout=PATIENCE_S), fork.RawValue("b", False)

    def main():
        comm = graywire.init()

        def fail():
            try:
                comm.all_reduce(np.ones(1 + comm.rank))
            except graywire.StepFailed:
                sys.setprofile(None)

        for point in itertools.count():
            if is_retry:
                fail()
            meet.wait()
            if comm.rank == 1:
                # It is ready for rank 0 to recover, and then fails its call.
                if is_retry:
                    comm._native.join()
                    while not comm.status()["groups"][0]["joined"] and not meet.n_waiting:
                        time.sleep(0.001)
                comm.abandon()
            else:
                before = comm.calls
                is_over.value = not interrupt(fail, point)
                is_fenced = isinstance(comm.failure, graywire.Fenced)
                assert is_over.value or is_fenced == (comm.calls > before), f"at point {point}"
            meet.wait()
            comm.abandon()
            comm.resync(0)
            if is_over.value:
                return

    job.run(main)


def test_so_has_a_call_that_is_interrupted_in_pytorchs_own_code(job):
    job.size = 1

    def main():
        graywire.torch.init_process_group()
        comm = graywire.torch.communicator()
        for point in itertools.count():
            before = comm.calls
            if not interrupt(lambda: dist.all_reduce(torch.ones(1)), point):
                break
            is_fenced = isinstance(comm.failure, graywire.Fenced)
            assert is_fenced or comm.calls == before, f"at point {point}"
            graywire.torch.recover()

    job.run(main)
