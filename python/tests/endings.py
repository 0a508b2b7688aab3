"""Drawn calls, every way for one rank to end them, and what must hold once it has.

Rank 1 ends its calls without having waited for them, and at once overwrites or frees their memory.
Rank 0 is its neighbour, reads its buckets where they lie, and is paused at a drawn moment. No rank
may then have a wrong result from a call that succeeded, and nothing may write rank 1's memory again.
"""

import contextlib
import dataclasses
import gc
import os
import random
import signal
import threading
import time
from datetime import timedelta
from typing import Any

import numpy as np
import torch
import torch.distributed as dist

import graywire
import graywire.torch
from graywire.torch import _buckets, _tensors

READER, ENDER, SIZE = 0, 1, 4
SPOILT = -1000
KINDS = ("reduce_scatter", "all_reduce", "all_gather", "broadcast", "receive", "send")


class Interrupted(Exception):
    pass


@dataclasses.dataclass
class Call:
    handle: Any
    memory: list
    output: Any
    expected: Any


def interrupted(wait):
    def interrupt(*_):
        raise Interrupted

    signal.signal(signal.SIGALRM, interrupt)
    with contextlib.suppress(Interrupted):
        try:
            wait(lambda: signal.setitimer(signal.ITIMER_REAL, 0.05))
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)


class Arrays:
    """A caller of the Python package."""

    MEMORY = ("bucket", "bucket", "part of a bucket", "ordinary")

    def __init__(self):
        self.comm = graywire.init()
        self.rank = self.comm.rank

    def allocate(self, memory, count):
        if memory == "ordinary":
            return np.empty(count, np.float32)
        skipped = 1000 * (memory == "part of a bucket")
        return self.comm.empty(skipped + count, np.float32)[skipped:]

    def start(self, kind, *operands):
        return getattr(self.comm.start, kind)(*operands)

    def has_ended(self, handle):
        return handle.done()

    def resync(self, step):
        self.comm.resync(step)

    def abandon(self):
        self.comm.abandon()

    def timeout(self):
        self.comm.start.barrier().wait(0.001)

    def signal(self):
        handle = self.comm.start.barrier()
        interrupted(lambda arm: (arm(), handle.wait()))

    def recover(self):
        """Rank 2 fails the calls, and rank 1 hears of that by another."""
        if self.rank == 2:
            time.sleep(0.03)
            self.comm.abandon()
        with contextlib.suppress(graywire.StepFailed, graywire.Fenced):
            self.comm.start.barrier().wait()
        self.comm.recover()

    def shrink(self):
        if self.rank < 2:
            self.comm.shrink([1])

    def close(self):
        self.comm.close()

    def exit(self):
        graywire._exit._own().run()

    def close_twice(self):
        """The second to come must wait for the first."""
        threading.Thread(target=self.comm.close).start()
        while self.comm.failure is None:
            try:
                self.comm.status()
            except graywire.GraywireError:
                break
        self.comm.close()

    def call_after_close(self, memory):
        for it in memory:
            with contextlib.suppress(graywire.GraywireError):
                self.comm.all_reduce(it)


class Tensors:
    """A caller of PyTorch, whose results take their time to be copied into strided tensors."""

    MEMORY = ("bucket", "strided", "strided", "ordinary")

    def __init__(self, store=None):
        torch.set_num_threads(1)
        self.rank, self.landing = int(os.environ["RANK"]), []
        write_back = _tensors.Flat.write_back

        def write_slowly(flat):
            self.landing.append(flat)
            time.sleep(0.25 * (self.rank == ENDER and bool(flat._runs)))
            write_back(flat)
            self.landing.pop()

        _tensors.Flat.write_back = write_slowly
        if store is None:
            graywire.torch.init_process_group()
            return
        store = dist.FileStore(store)
        dist.init_process_group(
            "graywire", store=store, rank=0, world_size=1, enable_reconfigure=True
        )
        store.set(f"handle{self.rank}", dist._get_reconfigure_handle())
        dist._reconfigure(0, [store.get(f"handle{it}").decode() for it in range(SIZE)]).wait()

    def allocate(self, memory, count):
        if memory == "bucket":
            comm = graywire.torch.communicator()
            return _buckets.allocate(comm, count, torch.float32, torch.device("cpu"))
        return torch.empty(count, 2)[:, 0] if memory == "strided" else torch.empty(count)

    def start(self, kind, first, second=None):
        return {
            "reduce_scatter": lambda: dist.reduce_scatter_tensor(second, first, async_op=True),
            "all_reduce": lambda: dist.all_reduce(first, async_op=True),
            "all_gather": lambda: dist.all_gather(list(second.chunk(SIZE)), first, async_op=True),
            "broadcast": lambda: dist.broadcast(first, second, async_op=True),
            "receive": lambda: dist.irecv(first, second),
            "send": lambda: dist.isend(first, second),
        }[kind]()

    def has_ended(self, _):
        """To ask the work would land its result."""
        return not self.landing

    def resync(self, step):
        graywire.torch.recover(step)

    def abandon(self):
        graywire.torch.abandon()

    def timeout(self):
        dist.barrier(async_op=True).wait(timedelta(milliseconds=1))

    def signal(self):
        interrupted(lambda arm: (arm(), dist.all_reduce(torch.ones(1))))

    def shrink(self):
        if self.rank < 2:
            dist.shrink_group([2, 3], shrink_flags=dist.distributed_c10d.SHRINK_ABORT)

    def abort(self):
        dist.group.WORLD.abort()

    def destroy(self):
        dist.destroy_process_group()

    def exit(self):
        graywire._exit._own().has_raised = True
        graywire._exit._own().run()

    def reconfigure(self):
        dist._reconfigure(1, [dist._get_reconfigure_handle()]).wait()

    def call_after_close(self, memory):
        pass


def prepare(caller, kind, memory, count):
    """The memory of one call, filled, and a function that makes the call. Rank n's input is 2 ** n."""
    rank = caller.rank
    if kind in ("receive", "send") and rank not in (ENDER, 2):
        return None
    given = caller.allocate(memory, count // SIZE if kind == "all_gather" else count)
    given[:] = 2**rank
    if kind in ("reduce_scatter", "all_gather"):
        output = caller.allocate(memory, count // SIZE if kind == "reduce_scatter" else count)
        output[:] = 0
        expected = 15 if kind == "reduce_scatter" else np.repeat([1, 2, 4, 8], count // SIZE)
        return lambda: Call(caller.start(kind, given, output), [given, output], output, expected)
    if kind in ("receive", "send"):
        sender = ENDER if kind == "send" else 2
        kind = "send" if rank == sender else "receive"
        operands, expected = [ENDER + 2 - rank], 2**sender
    else:
        operands, expected = ([], 15) if kind == "all_reduce" else ([ENDER], 2**ENDER)
    return lambda: Call(caller.start(kind, given, *operands), [given], given, expected)


def fork_and_wait():
    if not (child := os.fork()):
        os._exit(0)
    os.waitpid(child, 0)


def play(caller, ending, step, dice, meeting, readers_pid):
    """One round. It returns how many calls of the other ranks succeeded, and so were checked."""
    # Only a reduce-scatter is voted for while its input may still be read, so half begin with one.
    drawn = [("reduce_scatter", "bucket")] * (step % 2 == 0)
    drawn += [(dice.choice(KINDS), dice.choice(caller.MEMORY)) for _ in range(dice.randint(1, 3))]
    # In these rounds the calls succeed first, and rank 1's results may still be on their way.
    if succeeds := step % 8 == 1:
        drawn = [("all_reduce", caller.MEMORY[1]), ("receive", caller.MEMORY[1])]
    counts = [dice.choice([1 << 10, 1 << 18, 1 << 20]) for _ in drawn]
    counts[0] = max(counts[0], 1 << 18)
    starts = [prepare(caller, *it, count) for it, count in zip(drawn, counts, strict=True)]
    delays = [dice.choice([0, 0.001, 0.003, 0.01, 0.05]) for _ in range(2)]
    pauses_first, frees, forks = (dice.random() < it for it in (0.5, 0.5, 0.15))
    if step == 0:
        # The neighbour has lent its input, and has yet to read this rank's when that has voted.
        delays, pauses_first, forks = [0.1, 0.2], True, False
    elif succeeds:
        delays, pauses_first, frees, forks = [0.02, 0], False, False, False
    is_joint = ending in ("resync", "recover", "shrink")

    def end():
        with contextlib.suppress(graywire.GraywireError):
            caller.resync(step) if ending == "resync" else getattr(caller, ending)()

    def pause():
        time.sleep(delays[0])
        os.kill(readers_pid, signal.SIGSTOP)

    meeting.wait()
    if caller.rank != ENDER:
        calls = [start() for start in starts if start]
        if succeeds:
            for call in calls:
                call.handle.wait()
            meeting.wait()
        if is_joint:
            end()
        checked = 0
        for call in calls:
            with contextlib.suppress(graywire.GraywireError):
                call.handle.wait()
                assert (np.asarray(call.output) == call.expected).all(), (step, drawn)
                checked += 1
        meeting.wait()
        return checked

    if pauses_first:
        pause()
    calls = [start() for start in starts]
    if succeeds:
        meeting.wait()
    if not pauses_first:
        pause()
    if forks:
        fork_and_wait()
    time.sleep(delays[1])
    # Some endings wait for the neighbour.
    waits = is_joint or ending == "destroy"
    waking = threading.Timer(0.03 if waits else 3, os.kill, [readers_pid, signal.SIGCONT])
    waking.start()
    end()
    assert all(caller.has_ended(it.handle) for it in calls), (step, drawn)
    memory = [] if frees else [it for call in calls for it in call.memory]
    del calls, starts
    for it in memory:
        it[:] = SPOILT
    if frees:
        gc.collect(0)
    elif "close" in ending:
        caller.call_after_close(memory)
    waking.cancel()
    os.kill(readers_pid, signal.SIGCONT)
    meeting.wait()
    time.sleep(0.04)
    assert all((it == SPOILT).all() for it in memory), (step, drawn)
    return 0


def run(job, fork, make_caller, ending, rounds, seed):
    """Plays so many rounds of one ending in a new job."""
    meeting, pid = fork.Barrier(SIZE), fork.RawValue("i")

    def main():
        caller, dice, checked = make_caller(), random.Random(f"{ending} {seed}"), 0
        if caller.rank == READER:
            pid.value = os.getpid()
        meeting.wait()
        try:
            for step in range(seed, seed + rounds):
                checked += play(caller, ending, step, dice, meeting, pid.value)
                if rounds > 1:
                    caller.resync(step)
        except BaseException as error:
            os.kill(pid.value, signal.SIGCONT)
            # Only the first rank to fail says why.
            if not (meeting.broken and isinstance(error, threading.BrokenBarrierError)):
                meeting.abort()
                raise
        return checked

    job.start(main)
    return sum(job.results(ENDER, READER, 2, 3))
