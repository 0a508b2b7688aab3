"""Signals that come just as handlers are given their stand-ins, or are put back."""

import ctypes
import operator
import signal
import sys
import time
from functools import partial

import pytest

from graywire import _native

libc = ctypes.PyDLL(None)
shelter = partial(_native.shelter, None)


@pytest.fixture
def alone(job):
    job.size = 1
    return job.run


def natively(*steps):
    """The interpreter does not run between them, and so runs no handler."""
    list(map(operator.methodcaller("__call__"), steps))


def sending(number):
    return partial(libc["raise"], int(number))


def test_a_handler_runs_though_an_earlier_one_has_raised(alone):
    def main():
        rung = []
        signal.signal(signal.SIGTERM, lambda *_: rung.append(True))
        both, check = map(sending, [signal.SIGINT, signal.SIGTERM]), libc.PyErr_CheckSignals
        with pytest.raises(KeyboardInterrupt):
            natively(shelter, *both, check)
            time.sleep(0)
        assert rung

    alone(main)


def test_of_two_handlers_that_raise_together_neither_is_lost(alone):
    def main():
        signal.signal(signal.SIGTERM, lambda *_: sys.exit())
        with pytest.raises(SystemExit):
            try:
                natively(sending(signal.SIGINT), sending(signal.SIGTERM), shelter)
                time.sleep(0)
            except KeyboardInterrupt:
                time.sleep(0)
            else:
                pytest.fail("Ctrl-C was lost")

    alone(main)


def test_ctrl_c_is_not_left_ignored_when_another_threads_command_ends(alone):
    """The C library's ``system`` ignores it while the command runs, and then puts back what it found."""

    def main():
        action, number = ctypes.create_string_buffer(1024), int(signal.SIGINT)
        libc.sigaction(number, None, action)
        libc.signal(number, ctypes.c_void_p(signal.SIG_IGN))
        signal.signal(signal.SIGUSR1, lambda *_: libc.sigaction(number, action, None))
        natively(sending(signal.SIGUSR1), shelter)
        with pytest.raises(KeyboardInterrupt):
            signal.raise_signal(signal.SIGINT)

    alone(main)


@pytest.mark.parametrize("install", [sys.setprofile, sys.settrace])
def test_under_a_profiler_a_handler_may_run_as_it_is_put_back(alone, install):
    def main():
        rung = []
        signal.signal(signal.SIGUSR1, lambda *_: rung.append(True))
        watch = partial(_native.watch, sys._getframe(), print)
        send_soon = partial(libc.Py_AddPendingCall, libc["raise"], int(signal.SIGUSR1))
        install(lambda *_: None)
        natively(watch, send_soon, shelter)
        time.sleep(0)
        install(None)
        assert rung

    alone(main)
