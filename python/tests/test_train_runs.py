"""Snapshots belong to one run: they span its starts, no other run takes them, and they end with it."""

import contextlib
import os
import signal
import stat
import subprocess
import sys
import time

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, Job, fork
from training import init

from graywire.torch import Refused, Run, _job, train
from graywire.torch._train import directory

SCRIPT = """
import os, pathlib, signal, sys, torch, torch.distributed as dist, graywire.torch
folder = sys.argv[1]
graywire.torch.init_process_group()

def build():
    total = torch.zeros(1)
    def step(n):
        dist.all_reduce(part := torch.ones(1))
        total.add_(part)
        if dist.get_rank() == 0:
            print(f"step {n}", flush=True)
            if n == (7, 9)[int(os.environ["TORCHELASTIC_RESTART_COUNT"])]:
                os.kill(os.getpid(), signal.SIGKILL)
    return graywire.torch.Run(step, {"total": total})

graywire.torch.train(build, 12, every=4, memory=folder)
"""


def adding(amount, started, stop_at=None):
    def build():
        total = torch.zeros(1)

        def step(n):
            dist.all_reduce(part := torch.tensor([amount]))
            total.add_(part)
            if n == stop_at:
                raise KeyboardInterrupt

        ignore = [started, "stop_at"]
        return Run(step, {"total": total}, lambda: started.append(0) or 0, ignore, lambda: 0)

    return build


def start(memory, amount, stop_at=None, *, steps=9, meanwhile=lambda: None, **variables):
    """One job of four ranks, which are then killed. Gives the total, and whether `start` ran."""
    job = Job()
    job.variables |= variables

    def main():
        init()
        try:
            run = train(adding(amount, started := [], stop_at), steps, every=2, memory=memory)
            return run.state["total"].item(), bool(started)
        except (KeyboardInterrupt, Refused) as error:
            return str(error)

    try:
        first, *others = job.run(main)
        assert others == [first] * 3
        meanwhile()
        return first
    finally:
        job.end()


def await_empty(folder):
    give_up = time.monotonic() + PATIENCE_S
    while list(folder.iterdir()):
        assert time.monotonic() < give_up, "snapshots have outlived their run"
        time.sleep(0.02)


def test_a_later_job_never_resumes_an_earlier_ones_and_killed_jobs_leave_nothing(tmp_path):
    def later():
        (own,) = tmp_path.iterdir()
        assert stat.S_IMODE(own.stat().st_mode) == 0o700 and list(own.glob("*/record-*"))
        assert start(tmp_path, 2, GRAYWIRE_JOB="same") == (72, True)
        assert list(tmp_path.iterdir()) == [own]

    start(tmp_path, 1, stop_at=7, meanwhile=later, GRAYWIRE_JOB="same")
    await_empty(tmp_path)


def test_a_named_run_spans_starts_and_is_refused_by_another_script(tmp_path):
    start(tmp_path, 1, stop_at=7, GRAYWIRE_RUN="a")
    assert start(tmp_path, 2, GRAYWIRE_RUN="b") == (72, True)
    assert "a GRAYWIRE_RUN of its own" in start(tmp_path, 2, steps=10, GRAYWIRE_RUN="a")
    assert start(tmp_path, 1, GRAYWIRE_RUN="a") == (36, False)
    assert not list(tmp_path.iterdir())


def test_a_later_call_never_resumes_one_that_the_script_gave_up(job, tmp_path):
    job.variables["GRAYWIRE_RUN"] = "sweep"

    def main():
        init()
        for amount in 1, 2:
            with pytest.raises(KeyboardInterrupt):
                train(adding(amount, [], stop_at=7), 9, every=2, memory=tmp_path)
        return train(adding(3, []), 9, every=2, memory=tmp_path).state["total"].item()

    assert job.run(main) == [108] * 4 and not list(tmp_path.iterdir())


def test_nor_does_it_erase_their_snapshots_under_a_rank_that_has_yet_to_leave(job, tmp_path):
    job.size, is_waiting = 2, fork.Event()

    def main():
        init()
        with pytest.raises(KeyboardInterrupt):
            train(adding(1, [], stop_at=7), 9, every=2, memory=tmp_path)
        if dist.get_rank() == 0:
            meet = _job.meet
            _job.meet = lambda: is_waiting.set() or meet()
        else:
            assert is_waiting.wait(PATIENCE_S)
        is_kept = dist.get_rank() == 0 or any(tmp_path.iterdir())
        train(adding(2, []), 9, every=2, memory=tmp_path)
        return is_kept

    assert job.run(main) == [True] * 2 and not list(tmp_path.iterdir())


@pytest.mark.parametrize("places", ["0", "*"])
def test_a_damaged_copy_is_never_loaded(tmp_path, places):
    start(tmp_path, 1, stop_at=7, GRAYWIRE_RUN="a")
    for file in tmp_path.glob(f"*/{places}/*-*"):
        data = bytearray(file.read_bytes())
        data[-1] ^= 1
        file.write_bytes(data)
    assert start(tmp_path, 1, GRAYWIRE_RUN="a") == (36, places == "*")


def test_a_directory_that_others_could_write_to_is_refused(tmp_path):
    start(tmp_path, 1, stop_at=7, GRAYWIRE_RUN="a")
    next(tmp_path.iterdir()).chmod(0o777)
    assert "is not private" in start(tmp_path, 1, GRAYWIRE_RUN="a")


def test_snapshots_that_do_not_fit_are_refused_before_the_first_step(tmp_path, monkeypatch):
    monkeypatch.setattr(directory.Directory, "room", lambda _: 1000)
    assert "snapshots do not fit" in start(tmp_path, 1, stop_at=0)
    assert not list(tmp_path.iterdir())
    (tmp_path / "file").touch()
    assert "snapshots cannot be kept in" in start(tmp_path / "file", 1)


def replace_in_a_second_call(job, tmp_path, outcome):
    def die_once(n):
        if dist.get_rank() == 1 and not (tmp_path / "died").exists():
            (tmp_path / "died").touch()
            os.kill(os.getpid(), signal.SIGKILL)

    def main():
        init()
        with outcome:
            train(lambda: Run(lambda n: None, {}), 1)
            train(lambda: Run(die_once, {}), 1)

    job.start(main)
    job.await_death(1)
    job.start(main, 1)
    job.results()


def test_a_replacement_that_is_in_an_earlier_call_is_refused_by_all(job, tmp_path):
    refusal = pytest.raises(Refused, match="only a script's first call")
    replace_in_a_second_call(job, tmp_path, refusal)


@pytest.mark.xfail(strict=True, reason="it cannot repeat the first call alone")
def test_known_issue_kn28_a_replacement_joins_a_second_call(job, tmp_path):
    replace_in_a_second_call(job, tmp_path, contextlib.nullcontext())


def test_torchruns_restart_resumes_and_its_exit_erases(tmp_path):
    (script := tmp_path / "script.py").write_text(SCRIPT)
    command = "-m torch.distributed.run --standalone --nproc-per-node=2 --max-restarts=1"
    done = subprocess.run(
        [sys.executable, *command.split(), script, memory := tmp_path / "memory"],
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
    )
    assert done.stdout.split()[1::2] == list("01234567456789"), done.stderr
    await_empty(memory)
