"""A message that was sent OK is received once and in its place, or an error says that it was not."""

import os
import signal
import time
from datetime import timedelta

import numpy as np
import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork

import graywire
import graywire.torch

#: More than a close lingers for of its own accord.
PAUSE_S = 1.5
#: More than the sockets and the window in flight can hold.
LONG = 4 << 20


def leave_by_close(comm):
    comm.close()


def leave_as_multiprocessing_does(_comm):
    import multiprocessing.util

    multiprocessing.util._exit_function()


@pytest.mark.parametrize("leave", [leave_by_close, leave_as_multiprocessing_does])
def test_a_sender_that_leaves_waits_for_a_receiver_that_is_paused(job, leave):
    job.size, ready, paused = 3, fork.Semaphore(0), fork.Event()

    def main():
        comm = graywire.init()
        ready.release()
        if comm.rank == 0:
            assert paused.wait(PATIENCE_S)
            comm.send(np.arange(LONG), 2)
            leave(comm)
            os._exit(0)
        if comm.rank == 2:
            comm.receive(out := np.zeros(LONG, np.int64), 0)
            return bool((out == np.arange(LONG)).all())

    job.start(main)
    assert all(ready.acquire(timeout=PATIENCE_S) for _ in range(job.size))
    job.signal(2, signal.SIGSTOP)
    paused.set()
    time.sleep(PAUSE_S)
    job.signal(2, signal.SIGCONT)
    assert job.results(2) == [True]


def test_close_raises_if_a_message_has_not_arrived_by_its_deadline(job):
    job.size, ready, paused = 3, fork.Semaphore(0), fork.Event()

    def main():
        comm = graywire.init()
        ready.release()
        if comm.rank == 0:
            assert paused.wait(PATIENCE_S)
            comm.start.send(np.ones(LONG), 2).wait()
            comm._native.limit_all(timedelta(seconds=0.1))
            with pytest.raises(graywire.GraywireError, match="message to rank 2"):
                comm.close()
            comm.close()

    job.start(main)
    assert all(ready.acquire(timeout=PATIENCE_S) for _ in range(job.size))
    job.signal(2, signal.SIGSTOP)
    paused.set()
    job.results(0)


def test_a_blocking_transfer_recovers_only_if_it_must(job):
    job.variables["GRAYWIRE_RETRY_IN_PLACE"] = "true"

    def main():
        comm, out = graywire.init(), np.zeros(1)
        if comm.rank == 0:
            comm.send(np.ones(1), 2)
            return comm.close()
        with pytest.raises(graywire.StepFailed, match=r"rank 0 .* exited"):
            comm.barrier()
        if comm.rank == 1:
            comm.send(np.full(1, 2.0), 2)
        if comm.rank == 2:
            return [(comm.receive(out, source), out[0])[1] for source in (0, 1)]

    assert job.run(main)[2] == [1, 2]


@pytest.mark.parametrize("kind", ["send", "receive"])
def test_a_transfer_whose_recovery_times_out_breaks_its_stream(job, kind):
    job.variables["GRAYWIRE_RETRY_IN_PLACE"] = "true"
    job.size, meet = 2, fork.Barrier(2, timeout=PATIENCE_S)

    def main():
        comm, data = graywire.init(), np.ones(1)
        if comm.rank == 1:
            comm.abandon()
        else:
            with pytest.raises(graywire.StepFailed):
                comm.barrier()
            comm.recover = lambda: comm._native.join(timedelta(seconds=0.2)).result()
            with pytest.raises(graywire.TimedOut):
                getattr(comm, kind)(data, 1)
            del comm.recover
        meet.wait()
        comm.recover()
        if comm.rank == 1 and kind == "receive":
            comm.send(data, 0)
        else:
            with pytest.raises(graywire.StreamBroken):
                (comm.receive if comm.rank else getattr(comm, kind))(data, 1 - comm.rank)
        meet.wait()

    job.run(main)


@pytest.mark.parametrize("resyncs", [False, True])
@pytest.mark.parametrize("kind", ["send", "receive"])
def test_it_breaks_the_stream_with_a_replacement_that_has_yet_to_come(job, kind, resyncs):
    job.size, timed_out, meet = 2, fork.Event(), fork.Barrier(2, timeout=PATIENCE_S)

    def main():
        comm, data = graywire.init(), np.ones(1)
        if not comm.is_replacement:
            meet.wait()
            if comm.rank == 1:
                os.kill(os.getpid(), signal.SIGKILL)
            with pytest.raises(graywire.StepFailed):
                comm.barrier()
            comm.recover = lambda: comm._native.join(timedelta(seconds=0.2)).result()
            with pytest.raises(graywire.TimedOut):
                getattr(comm, kind)(data, 1)
            del comm.recover
            timed_out.set()
            comm.recover()
        if resyncs:
            comm.resync(0)
        sends = (comm.rank == 0) == (kind == "send")
        try:
            (comm.send if sends else comm.receive)(data, 1 - comm.rank)
            is_broken = False
        except graywire.StreamBroken:
            is_broken = True
        except graywire.ResyncNeeded:
            is_broken = comm.is_replacement
        meet.wait()
        return is_broken

    job.start(main)
    job.await_death(1)
    assert timed_out.wait(PATIENCE_S)
    job.start(main, 1)
    assert job.results() == [not resyncs] * 2


def test_a_wait_that_times_out_takes_its_receive_with_it(job):
    job.variables["GRAYWIRE_RETRY_IN_PLACE"] = "true"
    job.size, given_up = 2, fork.Barrier(2)

    def main():
        graywire.torch.init_process_group()
        comm, native, first = graywire.torch.communicator(), np.zeros(1), torch.zeros(1)
        if comm.rank == 1:
            with pytest.raises(graywire.TimedOut):
                dist.irecv(first, 0).wait(timedelta(seconds=0.05))
            with pytest.raises(graywire.TimedOut):
                comm.start.receive(native, 0, tag=1).wait(0.05)
        given_up.wait(PATIENCE_S)
        if comm.rank == 0:
            comm.send(np.ones(1), 1, tag=1)
            dist.send(torch.ones(1), 1)
        dist.barrier()
        if comm.rank == 1:
            for again in (lambda: dist.recv(first, 0), lambda: comm.receive(native, 0, tag=1)):
                with pytest.raises(graywire.StreamBroken):
                    again()
        assert first == native[0] == 0

    job.run(main)


def test_a_receive_that_is_posted_ahead_times_out_only_from_its_wait(job):
    job.size, posted = 2, fork.Barrier(2)

    def main():
        graywire.torch.init_process_group()
        backend = dist.group.WORLD._get_backend(torch.device("cpu"))
        if dist.get_rank() == 0:
            posted.wait(PATIENCE_S)
            dist.send(torch.ones(1), 1)
            return posted.wait(PATIENCE_S)
        backend.set_timeout(timedelta(seconds=0.05))
        ahead, in_vain = (
            dist.irecv(value := torch.zeros(1), 0),
            dist.irecv(torch.zeros(1), 0, tag=1),
        )
        time.sleep(0.2)
        posted.wait(PATIENCE_S)
        posted.wait(PATIENCE_S)
        ahead.wait(timedelta(seconds=PATIENCE_S))
        assert value == 1
        with pytest.raises(graywire.TimedOut):
            in_vain.wait()

    job.run(main)


def test_a_pytorch_send_that_has_returned_outlives_any_exit(job):
    job.size = 3

    def main():
        graywire.torch.init_process_group()
        dist.barrier()
        if dist.get_rank() == 0:
            dist.send(torch.arange(LONG), 2)
            os._exit(0)
        if dist.get_rank() == 2:
            dist.recv(out := torch.zeros(LONG, dtype=torch.int64), 0)
            return torch.equal(out, torch.arange(LONG))

    job.start(main)
    assert job.results(2) == [True]
