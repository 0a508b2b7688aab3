"""A named run on hosts that each have a memory of their own, and an oracle that reads those."""

import errno
import itertools
import json
import logging
import os
import pickle
import shutil
import signal
import time

import numpy as np
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, Job
from training import init

from graywire.torch import Run, train
from graywire.torch._train.folder import Folder
from graywire.torch._train.pieces import name_of

EVERY = 3


def note(path, *words):
    with open(f"{path}/events", "a") as file:
        file.write(json.dumps(words) + "\n")


def spring(path, place):
    """Kills this process if the trap is set for it here, and it has come often enough."""
    if os.path.exists(trap := f"{path}/trap {dist.get_rank()} {place}"):
        if not (left := os.path.getsize(trap)):
            os.remove(trap)
            os.kill(os.getpid(), signal.SIGKILL)
        os.truncate(trap, left - 1)


def builder(path):
    """Its state has pieces that replicas share, that one rank has, and that never change."""

    def build():
        torch.manual_seed(dist.get_rank())
        shared = torch.nn.ParameterList([torch.arange(300_000.0)]).requires_grad_(False)
        frozen, own = torch.rand(600_000), torch.rand(1000)

        def step(n):
            if path:
                note(path, "step", dist.get_rank(), n)
                while os.path.exists(f"{path}/hold") or os.path.exists(f"{path}/hold {n}"):
                    time.sleep(0.005)
                spring(path, "step")
            dist.all_reduce(part := own[:1] + frozen[n])
            shared[0].add_(part)
            own.mul_(0.5).add_(torch.rand(1000))

        def start():
            if path:
                note(path, "start", dist.get_rank())
            return 0

        return Run(step, dict(shared=shared, frozen=frozen, own=own), start, latest=lambda: 0)

    return build


def whole_steps(memories):
    """The steps of all snapshots that have a sound record, and a sound copy of each piece."""
    files = [it for memory in memories for it in memory.glob("*/*/*-*")]
    sound = {
        it.name: data
        for it in files
        if (data := it.read_bytes()) and it.name.endswith(name_of([np.frombuffer(data, np.uint8)]))
    }
    records = [pickle.loads(data) for name, data in sound.items() if name.startswith("record-")]
    return {
        it["step"]
        for it in records
        if sound.keys() >= set(itertools.chain(*it["labels"], *itertools.chain(*it["table"])))
    }


class Hosts:
    """A host is a letter. A job is a string of them, one for each rank."""

    def __init__(self, path, steps=10_000):
        self.path, self.steps, self.job, self.places = path, steps, None, []
        (path / "events").touch()

    def start(self, places):
        self.stop()
        self.job, self.places = Job(), list(places)
        self.job.size = len(places)
        self.job.variables["GRAYWIRE_RUN"] = "run"
        self.servers = [self.places.index(it) for it in places]
        self.job.start(self._main)

    def replace(self, rank, host):
        self.places[rank] = host
        self.job.start(self._main, rank)

    def stop(self):
        if self.job:
            self.job.end()
        self.job = None

    def hold(self, step=""):
        """Ranks wait at the top of that step, or of any."""
        (self.path / f"hold {step}".strip()).touch()

    def let_go(self, step=""):
        (self.path / f"hold {step}".strip()).unlink()

    def set_trap(self, rank, place, passes=0):
        (self.path / "next").write_bytes(bytes(passes))
        (self.path / "next").rename(self.path / f"trap {rank} {place}")

    def run_for(self, places, steps):
        """A job that is lost after so many steps. Gives its first."""
        since = len(self.events())
        self.set_trap(0, "step", steps)
        self.start(places)
        self.await_death(0)
        self.stop()
        return self.steps_since(since)[0]

    def await_death(self, rank):
        self.until(lambda: not self.job._ranks[rank][0].is_alive())

    def until(self, condition):
        give_up = time.monotonic() + PATIENCE_S
        while not condition():
            assert not (errors := self.events("error")), errors[0][1]
            assert time.monotonic() < give_up, "the job hangs"
            time.sleep(0.01)

    def events(self, kind=None, since=0):
        events = map(json.loads, (self.path / "events").read_text().split("\n")[since:-1])
        return [it for it in events if kind in (None, it[0])]

    def steps_since(self, since, rank=0):
        return [n for _, its, n in self.events("step", since) if its == rank]

    def warnings(self, words, since=0):
        return [it for it in self.events("log", since) if words in it[2]]

    def is_full(self, host):
        return (self.path / f"{host} is full").exists()

    def set_full(self, host, is_full):
        flag = self.path / f"{host} is full"
        flag.touch() if is_full else flag.unlink(missing_ok=True)

    def _main(self):
        rank, path = int(os.environ["RANK"]), str(self.path)
        os.environ["GRAYWIRE_SERVER"] = str(self.servers[rank])
        os.environ["LOCAL_RANK"] = str(self.servers[:rank].count(self.servers[rank]))
        init()
        _instrument(path, memory := self.path / self.places[rank])
        try:
            trained = train(builder(path), self.steps, every=EVERY, memory=memory).state
        except Exception as error:
            note(path, "error", repr(error))
            raise
        plain = builder("")()
        for n in range(self.steps):
            plain.step(n)
        pairs = (trained["own"], plain.state["own"]), (*trained["shared"], *plain.state["shared"])
        return all(itertools.starmap(torch.equal, pairs))


def _instrument(path, memory):
    """Adds the traps within a commit, a file system that can be full, and a log."""
    filled, keep, allocate, usage = (
        Folder.filled,
        Folder.keep,
        os.posix_fallocate,
        shutil.disk_usage,
    )

    def fill(folder, name):
        spring(path, "record" if name.startswith("record-") else "piece")
        filled(folder, name)

    def give_up(folder, names):
        spring(path, "erase")
        keep(folder, names)
        spring(path, "erased")

    def allocate_unless_full(*arguments):
        if os.path.exists(f"{memory} is full"):
            raise OSError(errno.ENOSPC, "No space left on device")
        allocate(*arguments)

    def usage_unless_full(of):
        return usage(of)._replace(free=0) if os.path.exists(f"{memory} is full") else usage(of)

    Folder.filled, Folder.keep = fill, give_up
    os.posix_fallocate, shutil.disk_usage = allocate_unless_full, usage_unless_full
    handler = logging.Handler()
    handler.emit = lambda record: note(path, "log", dist.get_rank(), record.getMessage())
    logging.getLogger("graywire").addHandler(handler)
