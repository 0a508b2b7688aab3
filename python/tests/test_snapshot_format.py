"""A named run's snapshots from an earlier release open whole.

`python test_snapshot_format.py VERSION`, with that release installed, makes a file of `stored/`.
Version 1's is from 7c2265bb, and version 2's from 7b8df9d9. `2b` is from b3ef519f, which keeps the
steps' digests beside the same records, and `2c` from c39960d5, the last to keep no proof of descent.
The steps' arithmetic is exact, so every processor gives the same bits.
"""

import contextlib
import fcntl
import hashlib
import importlib
import os
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, Job
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel
from training import bits, init

from graywire.torch import Refused, Run, train
from graywire.torch._train import chance
from graywire.torch._train.descent import NOTES
from graywire.torch._train.packing import pack
from graywire.torch._train.state import State

STORED, STEPS = Path(__file__).with_name("stored"), 14
#: Version 2 lists the attributes of PyTorch's objects, which its releases before 2.16 do not all have.
VERSIONS = [1, 2, "2b", "2c"] if torch.__version__ >= "2.16" else [1]


def builder(mesh, seen, stops=()):
    def build():
        torch.manual_seed(dist.get_rank()), random.seed(1), np.random.seed(2)
        layers = [torch.nn.Linear(4, 4, bias=False) for _ in range(2)]
        for layer in layers:
            torch.nn.init.ones_(layer.weight)
        models = DistributedDataParallel(layers[0]), fully_shard(layers[1], mesh=mesh)
        optimizers = [torch.optim.SGD(it.parameters(), 1, momentum=0.5) for it in models]
        schedule = torch.optim.lr_scheduler.StepLR(optimizers[0], 5, 0.5)
        total, notes = torch.zeros(1), {"draws": []}

        def step(n):
            seen.append(n)
            if n in stops:
                dist.barrier()
                raise KeyboardInterrupt
            for model, optimizer in zip(models, optimizers, strict=True):
                model(torch.randint(4, (4,)).float()).sum().backward()
                optimizer.step(), optimizer.zero_grad()
            schedule.step()
            total.add_(dist.get_rank() + n)
            notes["draws"].append([random.randrange(99), int(np.random.randint(99))])

        state = dict(zip(["ddp", "fsdp", "sgd", "sharded"], [*models, *optimizers], strict=True))
        state |= dict(schedule=schedule, total=total, notes=notes)
        return Run(step, state, ignore=[seen, stops])

    return build


def start(folder, stop_at=None, command="script.py"):
    """Gives each rank's first step, and whether it ended with a plain loop's bits."""

    def main():
        os.environ["GRAYWIRE_SERVER"], os.environ["LOCAL_RANK"] = os.environ["RANK"], "0"
        sys.argv, memory, seen = [command], Path(folder, f"host{init()}"), []
        mesh = init_device_mesh("cpu", (2,))
        try:
            run = train(builder(mesh, seen, [stop_at]), STEPS, every=4, memory=memory)
        except (KeyboardInterrupt, Refused) as error:
            return str(error)
        plain = builder(mesh, [])()
        for n in range(STEPS):
            plain.step(n)
        return seen[0], bits(run.state) == bits(plain.state)

    job = Job()
    job.size, job.variables["GRAYWIRE_RUN"] = 2, "stored"
    try:
        return job.run(main)
    finally:
        job.end()


def unpack(archive, folder):
    shutil.unpack_archive(archive, folder)
    digest = hashlib.sha256(repr((os.getuid(), "stored")).encode()).hexdigest()[:32]
    for root in list(folder.glob("*/graywire-named-*")):
        root.rename(root.with_name(f"graywire-named-{digest}")).chmod(0o700)


@pytest.mark.parametrize("lost", [None, "host0"])
@pytest.mark.parametrize("version", VERSIONS)
def test_stored_snapshots_open_whole(tmp_path, version, lost):
    unpack(STORED / f"snapshots-{version}.tar.xz", tmp_path)
    lost and shutil.rmtree(tmp_path / lost)
    assert start(tmp_path) == [(8, True)] * 2
    # Those releases did not say which hosts had copies, so the run's end leaves an empty note.
    assert all(it.name.startswith(NOTES) and not it.stat().st_size for it in tmp_path.glob("*/*"))


def test_nor_are_they_lost_to_another_script_or_to_a_start_that_fails_before_its_commit(tmp_path):
    unpack(STORED / "snapshots-1.tar.xz", tmp_path)
    assert all("a GRAYWIRE_RUN of its own" in it for it in start(tmp_path, command="other.py"))
    assert start(tmp_path, stop_at=8) == [""] * 2
    assert start(tmp_path) == [(8, True)] * 2


def test_sd6_a_snapshot_with_no_notes_loads_a_generator_after_its_loader(job):
    kind = pytest.importorskip("torchdata.stateful_dataloader").StatefulDataLoader

    class Feeder:
        def state_dict(self):
            return None

        def load_state_dict(self, _):
            next(iter(loader))

    loader = kind(range(9), shuffle=True, generator=(generator := torch.Generator()))
    state, wanted = State({"feeder": Feeder(), "generator": generator}), generator.get_state()
    state.complete([], [("feeder.loader", loader)])

    def main():
        state.load([*state.save({}), pack(chance.generators()), *state.save_selves()], {})
        assert torch.equal(generator.get_state(), wanted)

    job.size = 1
    job.run(main)


def test_td6_neither_release_erases_the_others_running_job(job, tmp_path):
    """A job of version 1 locks its directory, and erases any that it can lock."""

    def await_lock(_):
        (root,) = set(tmp_path.iterdir()) - {old}
        with contextlib.suppress(BlockingIOError):
            for _ in range(100 * PATIENCE_S // 4):
                fcntl.flock(lock := os.open(root, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
                os.close(lock), time.sleep(0.01)
            raise AssertionError("the directory is not locked")

    def main():
        init()
        fcntl.flock(os.open(old, os.O_RDONLY), fcntl.LOCK_SH)
        train(lambda: Run(await_lock, {}, ignore=[await_lock]), 1, memory=tmp_path)

    ((old := tmp_path / "graywire-run-old") / "0").mkdir(parents=True)
    job.size = 1
    job.run(main)
    assert (old / "0").exists()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        # A label names the steps' globals by their module.
        assert importlib.import_module(Path(__file__).stem).start(scratch, stop_at=10) == [""] * 2
        shutil.make_archive(str(STORED / f"snapshots-{sys.argv[1]}"), "xztar", scratch)
