"""Compares every step of a script under `train` with a plain loop's.

A script is a `build` that takes the job's mesh. It runs in a plain loop, under `train` with no
fault, and under `train` with faults: one step fails, and all ranks are killed after each snapshot.
"""

import hashlib
import itertools
import os
import random
import time
from pathlib import Path

import numpy as np
import torch
import torch._dynamo
import torch.distributed as dist
from conftest import Job
from training import init

import graywire.torch
from graywire.torch import Refused, Run, train


def bits(it):
    """Asks no module or loader for its `state_dict`, which would change some."""
    if isinstance(it, torch.nn.Module):
        return bits(
            {name: (x, x.grad) for name, x in (*it.named_parameters(), *it.named_buffers())}
        )
    if isinstance(it, torch.optim.Optimizer):
        return bits(
            [it.param_groups, [it.state.get(p) for x in it.param_groups for p in x["params"]]]
        )
    if hasattr(it, "state_dict") and not isinstance(it, torch.utils.data.DataLoader):
        return bits(it.state_dict())
    if isinstance(it, torch.Tensor):
        data = getattr(it, "_local_tensor", it).detach().to_dense().double().clone().numpy()
        return it.requires_grad, hashlib.sha256(data.tobytes()).hexdigest()
    if isinstance(it, dict):
        return sorted((str(key), repr(bits(x))) for key, x in it.items())
    if isinstance(it, list | tuple):
        return [*map(bits, it)]
    return it if isinstance(it, int | float | str) else None


def assert_alike(lines, plain):
    for got, expected in itertools.zip_longest(lines, plain):
        assert got == expected, f"{got}, and in a plain loop {expected}"


class Trial:
    def __init__(self, folder, script, *, size=2, steps=14, every=4):
        self.folder, self.script, self.size = str(folder), script, size
        self.steps, self.every = steps, every

    def run(self, mode, stop=None, fail=None):
        """One start. Returns each rank's refusal, or nothing. All are killed after step ``stop``."""
        job = Job()
        job.size, job.variables["GRAYWIRE_RUN"] = self.size, mode
        marks = [Path(f"{self.folder}/stopped-{stop}-{it}") for it in range(self.size)]
        try:
            job.start(lambda: self._main(mode))
            Path(self.folder, "next").write_text(f"{stop} {fail}")
            Path(self.folder, "next").rename(f"{self.folder}/faults")
            for _ in range(30_000):
                if all(it.exists() for it in marks):
                    return [None] * self.size
                if ended := [rank for rank, (_, pipe) in job._ranks.items() if pipe.poll()]:
                    others = [it for it in range(self.size) if it not in ended]
                    return job.results(*ended, *others)
                time.sleep(0.01)
            raise TimeoutError("the job hangs")
        finally:
            job.end()
            os.remove(f"{self.folder}/faults")

    def log(self, mode):
        """For each rank, each step that it has run, with the digests of the state after it."""
        return [
            Path(f"{self.folder}/{mode}-{it}").read_text().splitlines() for it in range(self.size)
        ]

    def check_calm(self):
        assert not any(refusals := self.run("plain")), refusals
        assert not any(refusals := self.run("calm")), refusals
        for calm, plain in zip(self.log("calm"), self.log("plain"), strict=True):
            assert_alike(calm, plain)

    def check(self, snapshots=None):
        self.check_calm()
        first = int(self.log("plain")[0][0].split()[0])
        later = (it for it in range(first + 3, self.steps - 1) if it % self.every == 0)
        snapshots = snapshots or [first + 2, *later]
        for it in snapshots:
            assert not any(refusals := self.run("harmed", stop=it + 1)), refusals
        assert not any(refusals := self.run("harmed", fail=self.steps - 1)), refusals
        for harmed, plain in zip(self.log("harmed"), self.log("plain"), strict=True):
            assert_alike(dict.fromkeys(harmed), plain)
            steps = [int(it.split()[0]) for it in harmed]
            resumed = [b for a, b in itertools.pairwise(steps) if b <= a]
            assert resumed[:-1] == snapshots and resumed[-1] >= snapshots[-1], steps

    def _main(self, mode):
        rank, folder, script = init(), self.folder, self.script
        mesh = dist.device_mesh.init_device_mesh("cpu", (self.size,))
        os.makedirs(f"{folder}/{mode}", exist_ok=True)
        os.chdir(f"{folder}/{mode}")
        while not os.path.exists(f"{folder}/faults"):
            time.sleep(0.01)

        def build():
            torch.manual_seed(rank), random.seed(rank), np.random.seed(rank)
            run = script(mesh)
            whole, state = run.step, run.state

            def step(n):
                stop, fail = Path(folder, "faults").read_text().split()
                if (rank, str(n)) == (0, fail) and not os.path.exists("failed"):
                    Path("failed").touch()
                    graywire.torch.abandon()
                whole(n)
                dist.barrier()
                digests = (hashlib.sha256(repr(bits(state[it])).encode()) for it in sorted(state))
                words = (
                    f"{k}={v.hexdigest()[:8]}" for k, v in zip(sorted(state), digests, strict=True)
                )
                with open(f"{folder}/{mode}-{rank}", "a") as log:
                    print(n, *words, file=log)
                if str(n) == stop:
                    Path(f"{folder}/stopped-{stop}-{rank}").touch()
                    time.sleep(300)

            # No script's steps write the checkpoint that its `start` reads.
            run.step, run.latest = step, None if run.start is Run.start else lambda: 0
            return run

        if mode == "plain":
            run = build()
            for n in range(run.start(), self.steps):
                run.step(n)
            return None
        try:
            train(build, self.steps, every=self.every, memory=f"{folder}/memory{rank // 2}")
        except Refused as error:
            return str(error)
