"""Scripts that write logs and checkpoints, and read those when they start again."""

import argparse
import ast
import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from functools import partial

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S
from plain_loop import Trial
from test_snapshot_calls import STEPS, attempt  # noqa: F401
from test_train_internals import layers, stepping
from training import init

from graywire.torch import Run, train
from graywire.torch._train import twin

# ruff: noqa: F811


FAULTS = []


class Trainer:
    def __init__(self, folder, dies_at, seen, gain=1):
        self.folder, self.total, self.seen, self.gain = folder, torch.zeros(1), seen, gain
        FAULTS[:] = [dies_at]

    def step(self, n):
        self.seen.append(n), print(f"{self.folder}/{n}.pt"), dist.barrier()
        if n in FAULTS:
            raise KeyboardInterrupt
        self.total.add_(self.gain * (n == 0))


class Saving(Trainer):
    def state_dict(self):
        return self.total

    def load_state_dict(self, saved):
        self.total.copy_(saved)


def fit(memory, make, *ignore):
    """Gives the first step that it has run."""
    seen = []

    def build():
        it = make(seen)
        state = {"it": it if isinstance(it, Saving) else it.total}
        return Run(it.step, state, ignore=[seen, FAULTS, *ignore])

    with contextlib.suppress(KeyboardInterrupt):
        train(build, STEPS, every=2, memory=memory)
    return seen[0]


def advised(refusal):
    """The names that a refusal says to ignore."""
    return ast.literal_eval(re.search(r"`ignore=(\[.*\])`", refusal)[1])


@pytest.mark.parametrize("kind", [Trainer, Saving])
def test_td1_build_may_pass_a_dated_folder_on_if_ignore_names_it(attempt, tmp_path, kind):
    def script(dies_at, *ignore):
        def make(seen):
            return kind({"best": os.path.join(folder, "best")}, dies_at, seen)

        folder = f"runs/{time.time_ns()}"
        return fit(tmp_path, make, *ignore)

    named = partial(attempt, GRAYWIRE_RUN="a")
    assert named(partial(script, 5)) == 0
    ignore = advised(named(partial(script, 7)))
    assert [named(partial(script, it, *ignore)) for it in (7, -1)] == [4, 6]


def test_td1_or_make_one(attempt, tmp_path):
    def script(dies_at, *ignore):
        return fit(tmp_path, lambda seen: Trainer(f"runs/{os.getpid()}", dies_at, seen), *ignore)

    named = partial(attempt, GRAYWIRE_RUN="a")
    assert named(partial(script, 7)) == 0
    assert named(partial(script, -1, *advised(named(partial(script, -1))))) == 6


NUMBERED = """
import os, pathlib, sys, torch, torch.distributed as dist, graywire.torch
dist.init_process_group("graywire", store=dist.HashStore(), rank=0, world_size=1)
os.makedirs(counted := f"runs/{len(list(pathlib.Path().glob('runs/*'))):03d}", exist_ok=True)
scheduled = pathlib.Path(os.environ["SLURM_JOB_ID"])
scheduled.mkdir()

def build():
    best, last = os.path.join(counted, "best.pt"), scheduled / "last.pt"
    def step(n):
        print(n, flush=True), torch.save(n, best), torch.save(n, last)
        if n == 7:
            os._exit(0)
    return graywire.torch.Run(step, {}, ignore=os.environ["GRAYWIRE_TEST_IGNORE"].split())

graywire.torch.train(build, 9, every=2, memory="memory")
"""


def test_tg3_or_one_that_is_numbered_by_a_count_or_by_the_scheduler(tmp_path):
    assert_resumes(tmp_path, NUMBERED)


def test_th2_or_by_the_first_number_that_is_free(tmp_path):
    count = "len(list(pathlib.Path().glob('runs/*')))"
    assert_resumes(tmp_path, NUMBERED.replace(count, "int(os.path.exists('runs/000'))"))


def assert_resumes(tmp_path, program):
    (tmp_path / "program.py").write_text(program)

    def start(job, ignore=()):
        variables = {
            "GRAYWIRE_RUN": "a",
            "SLURM_JOB_ID": job,
            "GRAYWIRE_TEST_IGNORE": " ".join(ignore),
        }
        options = dict(cwd=tmp_path, env=os.environ | variables, timeout=PATIENCE_S)
        return subprocess.run(
            [sys.executable, "program.py"], capture_output=True, text=True, **options
        )

    assert start("4711").stdout.startswith("0")
    assert start("4713", advised(start("4712").stderr)).stdout.startswith("6")


def test_tg6_a_later_snapshot_waits_no_longer_for_a_twins_sake(attempt, tmp_path):
    def script():
        def build():
            return Run(seen.append, {"it": Saving("runs", -1, None)}, ignore=[seen, waits, FAULTS])

        waits, seen = [], []
        twin.catch_up = lambda wait=twin.catch_up: (waits.append(len(seen)), wait())
        train(build, STEPS, every=2, memory=tmp_path)
        return max(waits)

    assert attempt(script) == 2


def test_td1_but_no_setting(attempt, tmp_path):
    def script(dies_at, number):
        return fit(tmp_path, lambda seen: Trainer("runs", dies_at, seen, number))

    assert [attempt(partial(script, *it)) for it in ((7, 1), (-1, 2))] == [0, 0]


def test_te2_nor_a_text_that_is_not_drawn(attempt, tmp_path):
    def script(dies_at, data):
        return fit(tmp_path, lambda seen: Trainer(data, dies_at, seen))

    assert [attempt(partial(script, *it)) for it in ((7, "books"), (-1, "papers"))] == [0, 0]


def test_td2_start_may_load_a_checkpoint_that_was_read_before(tmp_path):
    def make():
        optimizer = torch.optim.AdamW((model := layers()).parameters())
        scheduler = torch.optim.lr_scheduler.MultiStepLR(optimizer, [11])
        run = stepping(model, optimizer)
        return Run(lambda n: (run.step(n), scheduler.step()), run.state | {"scheduler": scheduler})

    def script(_):
        def start():
            for name, it in run.state.items():
                it.load_state_dict(checkpoint[name])
            return 1

        return Run((run := make()).step, run.state, start)

    earlier = make().state
    for it in earlier["model"].parameters():
        it.grad = torch.ones_like(it)
    earlier["optimizer"].step()
    checkpoint = {name: it.state_dict() for name, it in earlier.items()}
    Trial(tmp_path, script).check([8])


@pytest.mark.parametrize(("ignore", "resumed"), [((), 0), (["first"], 6)])
def test_td5_a_step_from_the_checkpoint_must_be_ignored(attempt, tmp_path, ignore, resumed):
    def script(first, dies_at):
        class Timed(Trainer):
            def step(self, n):
                dist.all_reduce(rate := torch.tensor(n + 1 - first))
                print(f"{rate} steps"), super().step(n)

        return fit(tmp_path, lambda seen: Timed("runs", dies_at, seen), *ignore)

    assert [attempt(partial(script, *it)) for it in ((0, 7), (4, -1))] == [0, resumed]


@pytest.mark.xfail(strict=True, reason="TG7: it looks like a trial with another first state")
def test_known_issue_build_may_take_a_declared_value_from_a_checkpoint(attempt, tmp_path):
    def script(best, dies_at):
        def build():
            it = Trainer("runs", dies_at, seen)
            return Run(it.step, {"total": it.total, "notes": {"best": best}}, ignore=[seen, FAULTS])

        seen = []
        with contextlib.suppress(KeyboardInterrupt):
            train(build, STEPS, every=2, memory=tmp_path)
        return seen[0]

    assert [attempt(partial(script, *it)) for it in ((9.5, 7), (0.5, -1))] == [0, 6]


@pytest.mark.parametrize(("is_shared", "first"), [(False, 6), (True, 4)])
def test_te3_starts_step_counts_only_if_the_steps_can_reach_it(attempt, tmp_path, is_shared, first):
    def script(saved_at, dies_at):
        def resume():
            return saved.resume_step

        def build():
            def step(n):
                it.step(n)
                it.total.add_(getattr(options, f"{'ab'[n % 2]}_weight"))

            it = Trainer("runs", dies_at, seen)
            return Run(step, {"total": it.total}, lambda: resume(), [seen, FAULTS], lambda: 0)

        options, seen = argparse.Namespace(a_weight=1, b_weight=2), []
        (saved := options if is_shared else argparse.Namespace()).resume_step = saved_at
        with contextlib.suppress(KeyboardInterrupt):
            train(build, STEPS, every=2, memory=tmp_path)
        return seen[0]

    assert [attempt(partial(script, *it)) for it in ((0, 7), (4, -1))] == [0, first]


def test_td9_a_worker_that_dies_during_a_snapshot_is_no_refusal(job, tmp_path):
    class Feeder:
        def state_dict(self):
            os.kill(batches[0]._workers[0].pid, signal.SIGKILL)
            for _ in range(PATIENCE_S):
                time.sleep(0.5)

        load_state_dict = print

    def main():
        init()
        batches.append(iter(torch.utils.data.DataLoader(range(9), num_workers=1)))
        with pytest.raises(RuntimeError, match=r"^DataLoader worker"):
            train(lambda: Run(print, {"feeder": Feeder()}, ignore=[batches]), 1, memory=tmp_path)

    job.size, batches = 1, []
    job.run(main)
