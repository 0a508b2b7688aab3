"""A child that is forked during a call inherits the input or the result."""

import contextlib
import os
import resource
import signal
import threading
import time
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S
from test_torch_extras import init

import graywire

COUNT = 8 << 20


def seen_by_a_child(tensor):
    values = tensor.numpy()[::512]
    if not (child := os.fork()):
        os._exit(int(values[0]) if values.min() == values.max() else 99)
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


def start(kind, rank):
    """A call that turns a tensor of ones into one of twos."""
    tensor = torch.ones(2 * COUNT)[::2] if kind == "strided" else torch.ones(COUNT)
    if kind == "gathered":
        part = torch.full((COUNT // 2,), 2.0)
        return tensor, [dist.group.WORLD._allgather_base(tensor, part)]
    if kind == "received":
        return tensor, [dist.isend(tensor + 1, 1 - rank), dist.irecv(tensor, 1 - rank)]
    if kind == "shared":
        tensor.share_memory_()
    return tensor, [dist.all_reduce(tensor, async_op=True)]


@pytest.mark.parametrize("kind", ["in place", "strided", "gathered", "received"])
def test_no_child_inherits_a_mixture(job, kind):
    def main():
        rank, seen = init(), set()
        for _ in range(12):
            tensor, works = start(kind, rank)
            futures = [it.get_future() for it in works]
            while not all(it.done() for it in futures):
                seen.add(seen_by_a_child(tensor))
            assert seen_by_a_child(tensor) == 2 and (tensor == 2).all()
        return seen - {1, 2}

    job.size = 2
    assert job.run(main) == [set()] * 2


def test_a_child_never_writes_to_memory_that_it_shares(job):
    def main():
        rank, struck = init(), torch.zeros(1)
        while struck < 24:
            tensor, (work,) = start("shared", rank)
            children, values = [], tensor.numpy()[::4096]
            while values.max() == 1:
                pass
            is_half_written = torch.tensor([float(values.min() == 1)])
            while not work.is_completed():
                children.append(os.fork() or os._exit(0))
            tensor.zero_()
            assert all(os.waitpid(it, 0)[1] == 0 for it in children) and not tensor.any()
            dist.all_reduce(is_half_written.mul_(bool(children)))
            struck += is_half_written

    job.size = 2
    job.run(main)


def test_nor_does_the_child_of_another_thread_inherit_a_mixture(job):
    def main():
        init()
        seen, tensor = set(), torch.ones(1)

        def fork_all_the_time():
            while (current := tensor) is not None:
                seen.add(seen_by_a_child(current))

        (thread := threading.Thread(target=fork_all_the_time)).start()
        for _ in range(12):
            dist.all_reduce(tensor := torch.ones(COUNT)[::2])
        tensor = None
        thread.join()
        return seen | {1, 2}

    job.size = 2
    assert job.run(main) == [{1, 2}] * 2


@pytest.mark.xfail(strict=True, reason="CB16: a fork holds up every thread that writes to memory")
def test_known_issue_a_call_ends_beside_forks_with_no_pause(job):
    def main():
        values = torch.ones(4 * COUNT).share_memory_()
        comm = graywire.init(deadline=1)
        handle = comm.start.all_reduce(values.numpy())
        while not handle.done():
            os.fork() or os._exit(0)
        handle.wait()

    job.size = 2
    job.run(main)


def test_a_fork_waits_for_no_other_rank(job):
    def main():
        comm, values = graywire.init(), torch.ones(COUNT)
        if comm.rank == 1:
            comm.receive(bytearray(1), 0)
        handle = comm.start.all_reduce(values.numpy())
        if comm.rank == 0:
            assert seen_by_a_child(values) == 1
            comm.send(b"1", 1)
        handle.wait()
        return seen_by_a_child(values)

    job.size = 2
    assert job.run(main) == [2, 2]


def test_a_signal_handler_may_wait_for_a_thread_that_forks(job):
    def handle(*_):
        thread = threading.Thread(target=lambda: os.waitpid(os.fork() or os._exit(0), 0))
        thread.start(), thread.join(PATIENCE_S / 4)
        assert not thread.is_alive()
        signal.setitimer(signal.ITIMER_REAL, 0.02)

    def main():
        rank, tensor = init(), torch.zeros(COUNT)[::2]
        signal.signal(signal.SIGALRM, handle)
        if rank == 0:
            handle()
        for _ in range(40):
            dist.all_reduce(tensor)
        signal.signal(signal.SIGALRM, signal.SIG_IGN)

    job.size = 2
    job.run(main)


@contextlib.contextmanager
def no_descriptor_left():
    """A limit of 0 would not do, since libuv's handler of forks closes a pipe and opens it again."""
    with contextlib.ExitStack() as stack:
        usual = resource.getrlimit(resource.RLIMIT_NOFILE)
        highest = max(map(int, os.listdir("/proc/self/fd")))
        resource.setrlimit(resource.RLIMIT_NOFILE, (highest + 1, usual[1]))
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, usual)
        with contextlib.suppress(OSError):
            while True:
                stack.callback(os.close, os.dup(2))
        yield


@pytest.mark.parametrize(
    ("most_bytes", "descriptors"),
    [
        (resource.RLIM_INFINITY, contextlib.nullcontext),
        (1 << 20, contextlib.nullcontext),
        (resource.RLIM_INFINITY, no_descriptor_left),
    ],
)
def test_a_lone_ranks_early_writes_are_undone_whatever_the_limit_on_files(
    job, most_bytes, descriptors
):
    def main():
        os.environ |= {"GRAYWIRE_SERVER": os.environ["RANK"], "LOCAL_RANK": "0"}
        rank, seen = init(), set()
        dist.all_reduce(torch.ones(COUNT))
        resource.setrlimit(resource.RLIMIT_FSIZE, (most_bytes,) * 2)
        for _ in range(12):
            tensor, (work,) = start("in place", rank)
            while not work.is_completed():
                with descriptors():
                    seen.add(seen_by_a_child(tensor))
                # A result overwrites the input early only between forks.
                time.sleep(0.003)
        return seen - {1, 2}

    job.size = 2
    assert job.run(main) == [set()] * 2


def test_a_fork_with_no_room_for_a_copy_harms_neither_the_rank_nor_the_child(job):
    def main():
        init()
        dist.all_reduce(tensor := torch.ones(8 * COUNT))
        used = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
        resource.setrlimit(resource.RLIMIT_AS, (used + 6 * COUNT,) * 2)
        for _ in range(3):
            work = dist.all_reduce(tensor, async_op=True)
            while not work.is_completed():
                assert seen_by_a_child(tensor) != 99
        return tensor.min().item(), tensor.max().item()

    job.size = 2
    assert job.run(main) == [(16, 16)] * 2
