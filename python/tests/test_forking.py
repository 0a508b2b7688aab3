"""The tests' own barrier, at which other tests stop and kill their ranks."""

import os
import signal
import threading
import time

import pytest
from conftest import PATIENCE_S, fork


def test_a_process_that_is_stopped_at_the_barrier_holds_nobody():
    meet = fork.Barrier(3, timeout=PATIENCE_S)
    stopped, other = (fork.Process(target=meet.wait) for _ in range(2))
    stopped.start(), other.start()
    try:
        while meet.n_waiting < 2:
            time.sleep(0.01)
        # It has then let go of the lock under which it was counted.
        with meet._arrivals.get_lock():
            os.kill(stopped.pid, signal.SIGSTOP)
        meet.wait()
        other.join(PATIENCE_S)
        assert other.exitcode == 0
    finally:
        stopped.kill(), stopped.join()


def test_nobody_passes_alone():
    meet = fork.Barrier(2, timeout=0.05)
    for _ in range(2):
        with pytest.raises(threading.BrokenBarrierError):
            meet.wait()
