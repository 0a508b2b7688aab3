"""Whole programs and their faults, drawn from a seed, with the default settings.

Every value names its step. One `try` stands around a step, as in the documents' loops.
`GRAYWIRE_TEST_SEEDS=100..2000` asks for more than a few.
"""

import contextlib
import os
import random
import signal
import time

import numpy as np
import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork

import graywire
import graywire.torch

FIRST, END = map(int, os.environ.get("GRAYWIRE_TEST_SEEDS", "0..4").split(".."))
STEPS = 60
ERRORS = graywire.StepFailed, graywire.Fenced, graywire.ResyncNeeded, graywire.TimedOut


def partitions(size):
    """Columns, rows and lone members."""
    keys = (lambda it: it % 2), (lambda it: it // 2), (lambda it: it)
    sets = [[[it for it in range(size) if key(it) == n] for n in range(size)] for key in keys]
    return [list(filter(None, it)) for it in sets]


class Arrays:
    """The calls of a program that has only Graywire's communicators."""

    def join(self, _folder):
        self.groups = [graywire.init()]

    def leave(self):
        self.groups[0].close()

    def shrink(self):
        self.groups = [self.groups[0].shrink([1])]

    def has_failed(self):
        return len(self.groups) == 1 or any(it.failure or it.must_resync for it in self.groups)

    def resync(self, step):
        world = self.groups[0]
        world.resync(step)
        for index, sets in enumerate(partitions(world.size), 1):
            if index == len(self.groups):
                members = next(it for it in sets if world.rank in it)
                self.groups.append(world.subgroup(str(index), members))
            self.groups[index].resync(step)

    def communicator(self, group):
        return group

    def start(self, group, array):
        return group.start.all_reduce(array)

    def send(self, group, array):
        group.send(array, (group.rank + 1) % group.size)

    def receive(self, group, array):
        group.receive(array, (group.rank - 1) % group.size)


class Tensors:
    """The same under PyTorch, with Graywire as the default group."""

    has_failed = staticmethod(graywire.torch.has_failed)
    resync = staticmethod(graywire.torch.recover)
    communicator = staticmethod(graywire.torch.communicator)

    def join(self, _folder):
        graywire.torch.init_process_group()
        self.groups = [dist.group.WORLD, *map(self.own, partitions(4))]

    def leave(self):
        dist.destroy_process_group()

    def own(self, sets):
        groups = [dist.new_group(it, backend="graywire") for it in sets]
        return next(it for it, ranks in zip(groups, sets, strict=True) if dist.get_rank() in ranks)

    def start(self, group, array):
        return dist.all_reduce(torch.from_numpy(array), group=group, async_op=True)

    def send(self, group, array):
        to = dist.get_global_rank(group, (group.rank() + 1) % group.size())
        if to == dist.get_rank():
            return self.communicator(group).send(array, 0)
        dist.send(torch.from_numpy(array), to, group)

    def receive(self, group, array):
        source = dist.get_global_rank(group, (group.rank() - 1) % group.size())
        if source == dist.get_rank():
            return self.communicator(group).receive(array, 0)
        dist.recv(torch.from_numpy(array), source, group)


class BesideGloo(Tensors):
    """Each group has an engine of its own, and none has all the ranks."""

    def join(self, folder):
        if not dist.is_initialized():
            rank = int(os.environ["RANK"])
            dist.init_process_group("gloo", f"file://{folder}/store", world_size=4, rank=rank)
        self.groups = list(map(self.own, [[[0, 3], [1, 2]], *partitions(4)]))

    def leave(self):
        for group in self.groups:
            with contextlib.suppress(graywire.GraywireError):
                dist.destroy_process_group(group)


def draw_step(rng):
    """The two sums keep the ranks within a step of each other."""
    program = [("sum", 0), ("sum", 1)]
    for _ in range(rng.randint(2, 5)):
        group, at = rng.randrange(4), rng.randint(0, len(program))
        first, *second = rng.choice([["sum"], ["send", "receive"], ["start", "wait"]])
        program.insert(at, (first, group))
        for act in second:
            program.insert(
                rng.randint(at + 1 if first == "send" else 0, len(program)), (act, group)
            )
    return program


def draw_faults(rng, calls, length):
    """By the rank, the step and the place in that step."""
    kinds = ["abandon"] * 5 + ["abandon all", "time out", "time out", "join again"]
    kinds += ["die"] * (calls is not BesideGloo)
    rng.shuffle(kinds)
    # A new process is at its program's first job, and so is refused in the second.
    kinds.sort(key=lambda it: it != "die")
    kinds += ["shrink"] * (calls is Arrays)
    return {(rng.randrange(4), 2 + 5 * n, rng.randrange(length)): it for n, it in enumerate(kinds)}


class Rank:
    def __init__(self, calls, program, faults, shared, folder):
        self.calls, self.program, self.faults, self.folder = calls, program, faults, folder
        self.steps, self.struck, self.everyone = shared
        self.rank, self.step, self.started = int(os.environ["RANK"]), 0, []
        #: How many calls from before a resync it will still wait for.
        self.carelessness = 0

    def run(self):
        self.calls.join(self.folder)
        while True:
            with contextlib.suppress(*ERRORS):
                if self.calls.has_failed():
                    self.catch_up()
                for place, (act, group) in enumerate(self.program):
                    self.strike(place, self.calls.groups[group])
                    self.act(act, self.calls.groups[group])
                self.step += 1
                self.steps[self.rank] = self.step

    def catch_up(self):
        try:
            self.calls.resync(self.step)
        except graywire.StepMismatch as error:
            self.step = error.highest
            self.calls.resync(self.step)
        del self.started[self.carelessness :]
        self.carelessness = 0

    def act(self, act, group):
        array, size = np.array([self.step]), self.calls.communicator(group).size
        if act == "send":
            self.calls.send(group, array)
        elif act == "receive":
            self.calls.receive(group, array := np.array([-1]))
            assert array[0] == self.step
        elif act != "wait":
            self.started.append((self.calls.start(group, array), array, size * self.step))
        if act in ("sum", "wait") and self.started:
            handle, array, right = self.started.pop(-1 if act == "sum" else 0)
            handle.wait()
            assert array[0] == right

    def strike(self, place, group):
        if place == 0 and self.step % 5 == 1:
            self.carelessness = 1
        # All ranks take part in these. Each gets as far as the start of the step that is struck.
        for (rank, step, at), kind in list(self.faults.items()):
            if kind in ("join again", "shrink") and step == self.step and not self.struck[step]:
                del self.faults[rank, step, at]
                self.start_afresh(kind, rank)
        kind = self.faults.get((self.rank, self.step, place))
        if kind is None or self.struck[self.step]:
            return
        self.struck[self.step], comm = True, self.calls.communicator(group)
        if kind == "die":
            os.kill(os.getpid(), signal.SIGKILL)
        elif kind == "time out":
            comm.start.receive(np.zeros(1), tag=9).wait(0.01)
        for each in self.calls.groups if kind == "abandon all" else [group]:
            self.calls.communicator(each).abandon()

    def start_afresh(self, kind, rank):
        """One rank has had an error, and skips the step."""
        self.everyone.wait()
        self.struck[self.step] = True
        if self.rank == rank % 2:
            with pytest.raises(graywire.GraywireError):
                comm = self.calls.communicator(self.calls.groups[rank])
                comm.start.receive(np.zeros(1), tag=9).wait(0.01)
            self.step += 1
        self.started.clear()
        self.everyone.wait()
        if kind == "join again":
            with contextlib.suppress(graywire.GraywireError):
                self.calls.leave()
            self.everyone.wait()
            self.calls.join(self.folder)
        elif self.rank < 2:
            self.calls.shrink()
        else:
            self.steps[self.rank] = STEPS
            time.sleep(PATIENCE_S)
        for group in self.calls.groups:
            self.act("sum", group)
        raise AssertionError("no call was refused")


@pytest.mark.parametrize("seed", range(FIRST, END))
@pytest.mark.parametrize("calls", [Arrays, Tensors, BesideGloo])
def test_no_call_succeeds_with_another_steps_value_and_the_job_goes_on(job, tmp_path, calls, seed):
    rng = random.Random(seed)
    program = draw_step(rng)
    faults = draw_faults(rng, calls, len(program))
    print(program, faults)
    steps = fork.RawArray("i", job.size)
    shared = steps, fork.RawArray("b", STEPS), fork.Barrier(job.size, timeout=PATIENCE_S)
    if calls is BesideGloo:
        job.variables = {"GRAYWIRE_DEADLINE": "60", "GLOO_SOCKET_IFNAME": "lo"}

    def main():
        Rank(calls(), program, faults, shared, tmp_path).run()

    job.start(main)
    until = time.monotonic() + PATIENCE_S / 2
    while min(steps) < STEPS:
        assert time.monotonic() < until, f"the ranks stand at steps {list(steps)}"
        for rank, (process, pipe) in list(job._ranks.items()):
            if pipe.poll(0.01):
                with contextlib.suppress(EOFError):
                    job.results(rank)
                job.await_death(rank)
                process.close()
                job.start(main, rank)
