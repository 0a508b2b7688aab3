"""A callback that is slow but waits for nothing keeps its turn, as the calls that it makes must."""

import ctypes
import threading
import time
from types import SimpleNamespace

from conftest import PATIENCE_S

from graywire.torch import _completer


def order_of(first, meanwhile=lambda: None):
    """Of the ends of ``first``, which is given the completer, and of a callback behind it."""
    completer, order, has_ended = _completer.Completer(runs_callbacks=True), [], threading.Event()
    completer.add(lambda: (first(completer), order.append("first")))
    completer.add(lambda: (order.append("second"), has_ended.set()))
    meanwhile()
    assert has_ended.wait(PATIENCE_S)
    completer.stop()
    return order


def test_a_callback_that_waits_for_its_own_calls_future_keeps_its_turn_while_that_is_completed():
    def first(completer):
        def complete():
            until = time.monotonic() + 0.3
            while time.monotonic() < until:
                pass
            is_complete.set()

        is_complete = threading.Event()
        completer.add(complete)
        is_complete.wait()

    assert order_of(first) == ["first", "second"]


def test_a_callback_that_is_given_no_processor_keeps_its_turn(monkeypatch):
    """Its thread spins, and so can run, while its clock stands still."""
    libc, lock, clocks = ctypes.CDLL(None), ctypes.pointer(ctypes.c_int()), []
    libc.pthread_spin_init(lock, 0)
    libc.pthread_spin_lock(lock)

    def first(_):
        clocks.append(time.pthread_getcpuclockid(threading.get_ident()))
        libc.pthread_spin_lock(lock)

    def starve():
        while not clocks or time.clock_gettime(clocks[0]) < 0.02:
            time.sleep(0.001)
        with monkeypatch.context() as patch:
            stopped = SimpleNamespace(**vars(time) | {"clock_gettime": lambda _: 0.02})
            patch.setattr(_completer, "time", stopped)
            time.sleep(0.3)
        libc.pthread_spin_unlock(lock)

    assert order_of(first, starve) == ["first", "second"]


def test_a_job_goes_behind_one_that_another_groups_callback_has_added():
    row, column = (_completer.Completer(runs_callbacks=True) for _ in range(2))
    order, is_added, may_end, has_ended = [], *(threading.Event() for _ in range(3))

    def first():
        _completer.await_calls(may_end.wait, PATIENCE_S)
        order.append("first")

    row.add(lambda: (column.add(lambda: first(), holds_turn=True), is_added.set()))
    assert is_added.wait(PATIENCE_S) and column.is_turn_held()
    column.add(lambda: (order.append("second"), has_ended.set()), holds_turn=True)
    assert not has_ended.wait(0.2)
    may_end.set()
    assert has_ended.wait(PATIENCE_S) and order == ["first", "second"]
    row.stop()
    column.stop()
