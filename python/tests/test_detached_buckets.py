"""A fork or a failed call gives a bucket other pages. That must cost no deadline, limit or pin."""

import ctypes
import os
import re
import resource
import signal
import time
from pathlib import Path

import numpy as np
import pytest
from conftest import PATIENCE_S, fork
from endings import fork_and_wait
from test_buckets import COUNT, is_lent

import graywire

libc = ctypes.CDLL(None)


def with_failed_call(job, prepare, check):
    """Rank 1 abandons a call whose input it has lent to rank 0, which does not come."""
    has_checked = fork.Event()

    def main():
        comm = graywire.init()
        if comm.rank == 0:
            return has_checked.wait(PATIENCE_S)
        try:
            bucket = prepare(comm)
            bucket[:] = 1
            handle = comm.start.all_reduce(bucket)
            time.sleep(0.2)
            os.kill(neighbour.value, signal.SIGSTOP)
            comm.abandon()
            handle.done(None)
            return check(bucket)
        finally:
            os.kill(neighbour.value, signal.SIGCONT)
            has_checked.set()

    job.size, neighbour = 2, fork.RawValue("i")
    job.start(main, 0)
    neighbour.value = job._ranks[0][0].pid
    job.start(main, 1)
    return job.results()[1]


def kib_of(field, text):
    return int(re.search(rf"^{field}:\s*(\d+)", text, re.MULTILINE)[1])


def test_a_failed_call_takes_no_more_of_a_limit_on_data(job):
    def counted():
        return kib_of("VmData", Path("/proc/self/status").read_text()) << 10

    def prepare(comm):
        resource.setrlimit(resource.RLIMIT_DATA, (1 << 40, resource.RLIM_INFINITY))
        bucket = comm.empty(16 * COUNT, np.float32)
        before.append(counted())
        return bucket

    before = []
    assert with_failed_call(job, prepare, lambda it: counted() - before[0] < it.nbytes / 2)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root may lock so much memory")
def test_a_failed_call_copies_no_page_of_a_process_that_locks_its_memory(job):
    def prepare(comm):
        future = 2
        assert libc.mlockall(future) == 0
        return comm.empty(COUNT, np.float32)

    def copied(bucket):
        mapping = Path("/proc/self/smaps").read_text().partition(f"\n{bucket.ctypes.data:x}-")[2]
        return is_lent(bucket.ctypes.data), kib_of("Anonymous", mapping), bool(all(bucket == 1))

    assert with_failed_call(job, prepare, copied) == (False, 0, True)


def test_a_bucket_is_copied_after_a_fork_only_by_a_sum_that_has_the_time(job):
    def main():
        comm = graywire.init()
        bucket = comm.empty(COUNT, np.float32)
        bucket[:] = comm.rank + 1
        fork_and_wait()
        comm.broadcast(bucket, 1)
        states = [is_lent(bucket.ctypes.data)]
        comm.all_reduce(bucket)
        states += [is_lent(bucket.ctypes.data), bool(all(bucket == 4))]
        comm.barrier()
        fork_and_wait()
        comm.start.within(0).all_reduce(bucket)
        return [*states, is_lent(bucket.ctypes.data)]

    job.size = 2
    assert job.run(main) == [[False, True, True, False]] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="KB4")
def test_a_bucket_keeps_the_pages_that_something_other_than_a_gpu_has_pinned(job):
    """A pipe holds the page that it is given, as a NIC's registration does."""
    reader, writer = os.pipe()

    def prepare(comm):
        bucket = comm.empty(COUNT, np.float32)
        bucket[:] = 1
        libc.vmsplice(writer, (ctypes.c_size_t * 2)(bucket.ctypes.data, 4), 1, 0)
        return bucket

    def seen_by_device(bucket):
        bucket[0] = 2
        return np.frombuffer(os.read(reader, 4), np.float32)[0]

    assert with_failed_call(job, prepare, seen_by_device) == 2
