"""Runs scripts in a plain loop and under `train`, many in one job, and strikes ranks where told.

A script is a function of a `trip`, which returns `build`. Steps may keep no state in memory, so the
faults that have struck are noted in files.
"""

import gc
import hashlib
import json
import os
import shutil
import signal
import time
from pathlib import Path

import torch
import torch._dynamo  # Optimizers import it, which is slow: this way it is done once, before the forks.
import torch.distributed as dist
from conftest import PATIENCE_S, Job
from torch.distributed.tensor import DTensor

import graywire.torch
from graywire.torch import Refused, _train, train


def init():
    # Otherwise each rebuild's collection goes through all that has been imported.
    gc.freeze()
    torch.set_num_threads(1)
    graywire.torch.init_process_group()
    return dist.get_rank()


def bits(value):
    """All tensors and numbers in some state, by way of PyTorch's own `state_dict`."""
    if isinstance(value, torch.nn.Module):
        tensors = [*value.state_dict().values(), *value.buffers()]
        return bits([*tensors, *(it.grad for it in value.parameters())])
    if hasattr(value, "state_dict"):
        return bits(value.state_dict())
    if isinstance(value, torch.Tensor):
        value = value.to_local() if isinstance(value, DTensor) else value
        data = value.detach().to_dense().cpu().double().numpy().tobytes()
        return f"{value.dtype} {hashlib.sha256(data).hexdigest()[:16]}"
    if isinstance(value, dict):
        return {str(key): bits(it) for key, it in value.items() if key != "_base_seed"}
    if isinstance(value, list | tuple):
        return [bits(it) for it in value]
    return value if isinstance(value, int | float | str) else None


class Drill:
    """A fault is (rank, place, step, what). It strikes once, and only after the one before it."""

    def __init__(self, folder: Path, scripts, *, steps=12, size=4, prepare=lambda: None, **options):
        """``scripts`` gives each name's script and faults. Meshes are made in ``prepare``."""
        self.folder, self.scripts, self.steps, self.size = str(folder), scripts, steps, size
        self.prepare, self.options = prepare, {"every": 4, **options}
        self.names = list(scripts)

    def run(self):
        """For each name: the ranks' ends under `train`, and after a plain loop if none refused."""
        job, folder = Job(), Path(self.folder)
        job.size = self.size
        try:
            job.start(self._main)
            for index, (_, faults) in enumerate(self.scripts.values()):
                for number, (rank, _, _, what) in enumerate(faults):
                    end = folder / f"{index}-train-{rank}"
                    self._await(job, folder / f"{index}-fault-{number}", end)
                    hosts = {"host": [rank // 2], "hosts": range(1, self.size // 2)}.get(what, [])
                    lost = [it for it in range(self.size) if it // 2 in hosts or it == rank]
                    for it in lost * (what != "fail"):
                        job.signal(it, signal.SIGKILL)
                        job.await_death(it)
                    for host in hosts:
                        shutil.rmtree(folder / f"memory{host}")
                    if what != "fail":
                        job.start(lambda index=index: self._main(index), *lost)
                # Patience is for one script that hangs, and not for the sum of a hundred.
                if index + 1 < len(self.scripts):
                    self._await(job, folder / f"{index}-train-0")
            job.results()
        finally:
            job.end()
        assert not list(folder.glob("memory*/*")), "snapshots have outlived their run"

        def read(index, kind):
            files = sorted(folder.glob(f"{index}-{kind}-*"))
            return [json.loads(it.read_text()) for it in files]

        return {it: (read(at, "train"), read(at, "plain")) for at, it in enumerate(self.names)}

    def _await(self, job, fault, end=None):
        give_up = time.monotonic() + PATIENCE_S
        while not fault.exists():
            for rank, (_, pipe) in job._ranks.items():
                assert not pipe.poll() or fault.exists(), job.results(rank)
            ended = end and end.exists() and end.read_text()
            assert not ended, f"{fault.name} never struck: {ended}"
            assert time.monotonic() < give_up, f"the job hangs before {fault.name}"
            time.sleep(0.005)

    def _main(self, first=0):
        rank, folder = init(), Path(self.folder)
        prepared = self.prepare()
        for index, (script, faults) in list(enumerate(self.scripts.values()))[first:]:
            # A replacement goes straight to the script that the job is in.
            _train._calls = index
            arguments = () if prepared is None else (prepared,)
            torch.manual_seed(index)
            build = script(_tripper(f"{folder}/{index}-fault", faults, rank), *arguments)
            try:
                run = train(build, self.steps, memory=folder / f"memory{rank // 2}", **self.options)
            except Refused as error:
                (folder / f"{index}-train-{rank}").write_text(json.dumps(str(error)))
                continue
            (folder / f"{index}-train-{rank}").write_text(json.dumps(bits(run.state)))
            torch.manual_seed(index)
            run = script(lambda *_: None, *arguments)()
            for step in range(run.start(), self.steps):
                run.step(step)
            (folder / f"{index}-plain-{rank}").write_text(json.dumps(bits(run.state)))


def _tripper(prefix, faults, rank):
    def trip(place, step):
        for number, (*where, what) in enumerate(faults):
            is_next = number == 0 or os.path.exists(f"{prefix}-{number - 1}")
            if (
                where == [rank, place, step]
                and is_next
                and not os.path.exists(f"{prefix}-{number}")
            ):
                Path(f"{prefix}-{number}").touch()
                graywire.torch.abandon() if what == "fail" else time.sleep(PATIENCE_S)
                return

    return trip


def assert_same_bits(ends):
    trained, plain = ends
    assert trained and not isinstance(trained[0], str), trained
    assert trained == plain


def assert_refused(ends, *words):
    """All ranks say the same."""
    trained, plain = ends
    assert not plain and len(trained) > 1 and len(set(trained)) == 1, trained
    assert all(it in trained[0] for it in words), trained[0]
