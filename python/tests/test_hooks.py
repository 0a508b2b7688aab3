"""Exceptions in a debugger's or a profiler's function. A signal handler may raise in any of its lines."""

import array
import contextlib
import itertools
import sys
from unittest.mock import Mock

import pytest
import torch
import torch.distributed as dist
from test_signals import Interruption
from test_torch_extras import init

import graywire
import graywire.torch
from graywire._unwinding import Watcher


def settrace(hear):
    def trace(frame, event, _):
        # It names another function each time.
        return hear(frame) or (lambda *args: trace(*args))

    sys.settrace(hear and trace)


def setprofile(hear):
    sys.setprofile(hear and (lambda frame, *_: hear(frame)))


def monitor(hear):
    tools, tool = sys.monitoring, sys.monitoring.DEBUGGER_ID
    tools.get_tool(tool) or tools.use_tool_id(tool, "test")
    events = [tools.events.LINE, tools.events.PY_RETURN]
    for event in events:
        tools.register_callback(tool, event, hear and (lambda *_: hear(sys._getframe(1))))
    tools.set_events(tool, sum(events) if hear else 0)


HOOKS = [settrace, setprofile, *[monitor] * hasattr(sys, "monitoring")]


def interrupt(hook, point, call, *arguments):
    """Raises at the given event under ``call``. Says whether there was one, and whether that came out."""
    points, here = itertools.count(), sys._getframe()

    def hear(frame):
        # An exception inside a generator's finalizer would be ignored.
        is_ours = (
            frame is here or frame.f_code is hook.__code__ or frame.f_code.co_name == "<genexpr>"
        )
        if not is_ours and next(points) == point:
            raise Interruption

    try:
        hook(hear)
        call(*arguments)
    except Interruption:
        return True, True
    finally:
        hook(None)
    return next(points) > point, False


def plain_call(kind):
    comm, data = graywire.init(), array.array("d", [1])
    return (
        comm,
        comm.resync,
        {"blocking": comm.all_reduce, "started": comm.start.all_reduce}[kind],
        data,
    )


def torch_call():
    init()
    return graywire.torch.communicator(), graywire.torch.recover, dist.all_reduce, torch.ones(1)


@pytest.mark.parametrize("hook", HOOKS)
@pytest.mark.parametrize("kind", ["blocking", "started", "torch"])
def test_a_call_that_was_counted_is_fenced_at_whatever_event_a_hook_raises(job, hook, kind):
    job.size = 1

    def main():
        comm, recover, call, data = torch_call() if kind == "torch" else plain_call(kind)

        def reaches(point):
            was_reached, _ = interrupt(hook, point, call, data)
            recover()
            return was_reached

        # Only the last events come after the call has been made.
        first = next(it for it in itertools.count(0, 50) if not reaches(it + 50)) - 50
        for point in itertools.count(max(first, 0)):
            before = comm.calls
            was_reached, has_raised = interrupt(hook, point, call, data)
            if not was_reached:
                break
            is_fenced = isinstance(comm.failure, graywire.Fenced)
            assert is_fenced or comm.calls == before or not has_raised, f"at point {point}"
            recover()
        assert comm.failure is None and point > 20

    job.run(main)


@pytest.mark.parametrize("hook", HOOKS)
def test_a_failure_that_the_caller_is_told_of_does_not_fence(job, hook):
    job.size = 2

    def main():
        comm = graywire.init()
        with pytest.raises(graywire.StepFailed):
            interrupt(hook, -1, comm.all_reduce, array.array("d", [1] * (1 + comm.rank)))
        assert isinstance(comm.failure, graywire.StepFailed)

    job.run(main)


def test_but_it_does_if_an_exception_in_the_watcher_takes_its_place(job):
    job.size = 2

    def main():
        comm = graywire.init()
        Watcher._has_told_caller = Mock(side_effect=[Interruption, True])
        with pytest.raises(Interruption), contextlib.suppress(graywire.GraywireError):
            sys.setprofile(lambda *_: None)
            comm.all_reduce(array.array("d", [1] * (1 + comm.rank)))
        assert isinstance(comm.failure, graywire.Fenced)

    job.run(main)


def test_a_profiler_hears_every_return_and_keeps_its_place(job):
    job.size = 1

    def main():
        comm, events = graywire.init(), []

        def profile(_frame, event, _):
            events.append(event)

        sys.setprofile(profile)
        comm.barrier()
        found = sys.getprofile()
        sys.setprofile(None)
        assert found is profile and events.count("call") == events.count("return")
        assert comm.failure is None

    job.run(main)


@pytest.mark.parametrize("point", range(2))
def test_an_exception_in_an_audit_hook_fences_as_a_profiler_is_moved(job, point):
    job.size = 1

    def main():
        comm, moves = graywire.init(), itertools.count(-1)

        def audit(event, _):
            if event == "sys.setprofile" and next(moves) == point:
                raise Interruption

        sys.addaudithook(audit)
        sys.setprofile(lambda *_: None)
        with pytest.raises(Interruption):
            comm.barrier()
        sys.setprofile(None)
        assert isinstance(comm.failure, graywire.Fenced)

    job.run(main)
