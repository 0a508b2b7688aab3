"""Exceptions from signal handlers that land in PyTorch's own code, after the backend has returned."""

import itertools
import queue
import random
import signal
import sys
import threading
import weakref

import pytest
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from test_signals import Interruption, interrupt
from test_torch_extras import init, needs_2_16
from test_torch_waits import as_before_2_16
from torch.utils._python_dispatch import TorchDispatchMode

import graywire.torch
from graywire import _native
from graywire.torch._completer import run_apart


def is_fenced() -> bool:
    return isinstance(graywire.torch.communicator().failure, graywire.Fenced)


def raise_inside_pytorch(_signal, frame):
    """One in the caller's own lines is beyond any library."""
    while frame:
        if frame.f_globals["__name__"].startswith("torch.distributed."):
            raise Interruption
        frame = frame.f_back


def on_a_default_device(tensor):
    torch.set_default_device("cpu")
    return lambda: dist.all_reduce(tensor)


class Subclass(torch.Tensor):
    pass


class Mode(TorchDispatchMode):
    def __torch_dispatch__(self, function, types, args=(), kwargs=None):
        return self.run(function, args, kwargs or {})

    def run(self, function, args, kwargs):
        return function(*args, **kwargs)


def in_a_mode(tensor):
    Mode().__enter__()
    return lambda: dist.all_reduce(tensor)


def beside_ddp(tensor):
    torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 4))
    return lambda: dist.all_reduce(tensor)


CALLS = {
    "beside DDP": beside_ddp,
    "vote": lambda _: lambda: graywire.torch.commit_step(graywire.torch.communicator(), 0),
    "async": lambda tensor: lambda: dist.all_reduce(tensor.t(), async_op=True),
    "two calls": lambda _: lambda: dist.all_gather_object([None], 1),
    "deprecated": lambda tensor: lambda: dist.all_reduce_coalesced([tensor]),
    "default device": on_a_default_device,
    "subclass": lambda tensor: lambda: dist.all_reduce(tensor.as_subclass(Subclass)),
    "mode": in_a_mode,
    "functional": lambda tensor: lambda: functional.all_reduce(tensor, "sum", dist.group.WORLD),
}


@pytest.mark.parametrize("is_called_directly", [False, True])
@pytest.mark.parametrize("kind", CALLS)
@pytest.mark.filterwarnings("ignore::FutureWarning")
def test_a_call_that_was_counted_is_fenced_and_listed(job, kind, is_called_directly):
    job.size = 1

    def main():
        if is_called_directly:
            as_before_2_16()
        init()
        comm, call = graywire.torch.communicator(), CALLS[kind](torch.ones(2, 2))
        call()
        for point in itertools.count():
            graywire.torch._job._groups[0].stream.drain()
            before = comm.calls
            if not interrupt(call, point):
                break
            assert is_fenced() or comm.calls == before, f"at point {point}"
            listed = {it.place for it in comm.fenced_calls}
            assert listed >= set(range(before, comm.calls)), f"at point {point}"
            graywire.torch.recover()
        assert comm.failure is None

    job.run(main)


def test_an_exception_that_takes_a_failures_place_fences_and_the_failure_itself_does_not(job):
    job.size = 2

    def main():
        rank, comm = init(), graywire.torch.communicator()

        def fail():
            try:
                dist.all_reduce(torch.ones(1))
            except graywire.StepFailed:
                sys.setprofile(None)
                told.append(True)

        for point in itertools.count():
            with pytest.raises(graywire.StepFailed):
                dist.all_reduce(torch.ones(1 + rank))
            assert not is_fenced()
            before, told = comm.calls, []
            goes_on = rank == 0 and interrupt(fail, point)
            # PyTorch logs the failure, and Python's logging swallows some exceptions.
            assert is_fenced() == (comm.calls > before and not told), f"at point {point}"
            comm.resync(0)
            dist.broadcast(verdict := torch.tensor(goes_on), 0)
            if not verdict:
                return

    job.run(main)


def test_a_loop_that_calls_again_unless_it_is_fenced_adds_once(job):
    job.size = 1

    def main():
        init()
        comm, tensor, interrupted = graywire.torch.communicator(), torch.ones(1), 0
        signal.signal(signal.SIGALRM, raise_inside_pytorch)
        while interrupted < 500:
            before = comm.calls
            try:
                signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-5, 1e-3))
                while True:
                    dist.all_reduce(tensor)
                    before += 1
                    if not signal.getitimer(signal.ITIMER_REAL)[0]:
                        break
            except Interruption:
                interrupted += 1
                assert is_fenced() or comm.calls == before
            # A signal that has yet to be handled must not land in the recovery.
            signal.signal(signal.SIGALRM, lambda *_: None)
            graywire.torch.recover()
            signal.signal(signal.SIGALRM, raise_inside_pytorch)

    job.run(main)


def test_a_handlers_own_call_is_watched_apart_from_the_one_that_it_interrupted(job):
    job.size = 1

    def main():
        init()
        comm, tensor = graywire.torch.communicator(), torch.ones(1).as_subclass(Subclass)

        class Handler:
            """It runs inside one of PyTorch's functions, as a signal handler may."""

            def __reduce__(self):
                for point in itertools.count():
                    before = comm.calls
                    if not interrupt(lambda: dist.all_reduce(tensor), point):
                        return int, ()
                    assert is_fenced() or comm.calls == before, f"at point {point}"
                    graywire.torch.recover()

        dist.all_gather_object([None], Handler())

    job.run(main)


def test_no_python_runs_as_a_futures_thread_is_dropped():
    """An exception there would be swallowed."""
    thread, called = run_apart(lambda: None), []
    while sys.getrefcount(thread) > 2:
        thread.join()
    sys.setprofile(lambda _frame, event, _: event == "call" and called.append(True))
    del thread
    sys.setprofile(None)
    assert not called


def test_a_frame_that_is_only_off_the_stack_fences_nothing_and_hides_no_other(job):
    """Such is that of a greenlet which has switched to another. A thread's takes its place."""
    job.size = 1

    def main():
        init()
        frames, ended = queue.SimpleQueue(), []

        def pause():
            frames.put(sys._getframe())
            threading.Event().wait()

        def fail():
            _native.watch(sys._getframe(), lambda: ended.append("failed"))
            _native.watch(frames.get(), lambda: ended.append("paused"))
            raise Interruption

        threading.Thread(target=pause, daemon=True).start()
        with pytest.raises(Interruption):
            fail()
        assert not is_fenced() and ended == ["failed"]

    job.run(main)


def test_the_callers_variables_are_not_kept(job):
    job.size = 1

    def main():
        init()

        def step():
            activations = threading.Event()
            dist.all_reduce(torch.ones(1))
            return weakref.ref(activations)

        def is_gone(reference):
            return reference() is None

        assert is_gone(step())

    job.run(main)


@needs_2_16
def test_handlers_are_left_as_they_were(job):
    job.size = 1

    def main():
        init()

        def once(*_):
            signal.signal(signal.SIGALRM, signal.SIG_IGN)
            rung.append(True)

        for _ in range(300):
            rung = []
            signal.signal(signal.SIGALRM, once)
            signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-5, 1e-3))
            while not rung:
                dist.all_reduce(torch.ones(1))
            assert signal.getsignal(signal.SIGALRM) == signal.SIG_IGN
            assert signal.getsignal(signal.SIGINT) is signal.default_int_handler

    job.run(main)
