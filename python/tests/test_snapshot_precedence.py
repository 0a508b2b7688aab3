"""A snapshot yields to a later checkpoint: no recovery takes a checkpoint back."""

import contextlib
import os
import random
import shutil
from functools import partial

import pytest
import torch
import torch.distributed as dist
from test_snapshot_calls import attempt  # noqa: F401
from training import init

import graywire.torch
from graywire.torch import Run, train
from graywire.torch._train.keeper import Keeper

# ruff: noqa: F811


def fit(folder, host, stop=lambda n: False, *, every=4, saves=range(10, 60, 10), **options):
    """Writes a checkpoint before each step of ``saves``. Gives each step run, and each `start`."""
    seen, file = [], folder / f"checkpoint{dist.get_rank()}"

    def saved_at():
        return int(file.read_text()) if file.exists() else 0

    def build():
        total = torch.zeros(1)

        def start():
            seen.append("start")
            return int(total.add_(saved_at()))

        def step(n):
            seen.append(int(total.add_(1)) - 1)
            if n + 1 in saves:
                if n + 1 < saved_at():
                    raise ValueError("the checkpoint would go back")
                file.write_text(str(n + 1))
            dist.barrier()
            if stop(n):
                raise KeyboardInterrupt

        chosen = {"start": start, "latest": saved_at} | options
        return Run(step, {"total": total}, ignore=[seen, stop], **chosen)

    with contextlib.suppress(KeyboardInterrupt):
        train(build, 60, every=every, memory=folder / host)
    return seen


def starts(attempt, folder, visits, counts=range(99), name="", **options):
    """Each job of a launcher's is on a host, and ends in a step. Gives how each has begun."""
    for count, (host, last) in zip(counts, visits, strict=False):
        script = partial(fit, folder, host, last.__eq__, **options)
        seen = attempt(script, TORCHELASTIC_RESTART_COUNT=str(count), GRAYWIRE_RUN=name)
        assert isinstance(seen, list), seen
        yield seen[: seen.count("start") + 1]


@pytest.mark.parametrize("name", ["", "a"])
@pytest.mark.parametrize(("every", "resumed"), [(4, 44), (50, 42)])
def test_td4_a_run_goes_on_from_a_checkpoint_that_other_hosts_have_made(
    attempt, tmp_path, name, every, resumed
):
    visits = ("A", 13), ("B", 42), ("A", 47), ("A", 49)
    found = starts(attempt, tmp_path, visits, name=name, every=every)
    assert [*found] == [["start", 0], ["start", 10], ["start", 40], [resumed]]
    assert len({it.name.split(".")[1] for it in tmp_path.glob("A/*/call.*")}) == 1


def test_td4_so_does_an_agent_that_has_sat_out_a_job_and_not_counted_it(attempt, tmp_path):
    *_, last = starts(attempt, tmp_path, [("A", 13), ("B", 42), ("A", 47)], counts=(0, 0, 1))
    assert last == ["start", 40]


def test_td4_a_replay_that_is_cut_short_leaves_the_latest_checkpoint(attempt, tmp_path):
    """By default, snapshots could be many checkpoints apart."""
    found = starts(attempt, tmp_path, [("A", 42), ("A", 41), ("B", 45)], name="a", every=50)
    assert [*found] == [["start", 0], [40], ["start", 40]]


@pytest.mark.parametrize("name", ["", "a"])
def test_a_run_that_cannot_tell_is_refused_before_its_first_step(attempt, tmp_path, name):
    refusal = attempt(partial(fit, tmp_path, "A", latest=None), GRAYWIRE_RUN=name)
    assert "needs `Run(..., latest=...)`" in refusal and not list(tmp_path.glob("checkpoint*"))


def test_latest_is_refused_without_a_start(attempt, tmp_path):
    assert "`latest` needs a `start`" in attempt(partial(fit, tmp_path, "A", start=Run.start))


@pytest.mark.parametrize(
    ("last", "every", "resumed"), [(9, 4, 8), (9, 50, 2), (10, 4, 10), (10, 50, 10)]
)
def test_the_snapshot_stays_if_its_replay_writes_only_the_latest_again(
    attempt, tmp_path, last, every, resumed
):
    """The kill comes in the step that writes it, or before the next snapshot has committed."""
    *_, found = starts(attempt, tmp_path, [("A", last), ("B", last + 1), ("A", 15)], every=every)
    assert found == [resumed]


def test_the_second_of_two_checkpoints_in_a_row_is_the_only_one_written_again(attempt, tmp_path):
    *_, found = starts(attempt, tmp_path, [("A", 10), ("A", 15)], every=50, saves=(10, 11))
    assert found == [10]


def test_a_latest_that_fails_after_a_step_on_one_rank_brings_on_a_snapshot(attempt, tmp_path):
    def stop(n):
        (tmp_path / f"latest{dist.get_rank()}").write_text("0" * ((n, dist.get_rank()) != (19, 1)))
        return n == 30

    def latest():
        return int(it.read_text()) if (it := tmp_path / f"latest{dist.get_rank()}").exists() else 0

    script = partial(fit, tmp_path, "A", stop, every=50, saves=(), latest=latest)
    assert [attempt(script)[0] for _ in range(2)] == ["start", 20]


@pytest.mark.parametrize("seed", range(3))
def test_no_checkpoint_goes_back_wherever_jobs_run_and_end(attempt, tmp_path, seed):
    chance = random.Random(seed)
    visits = [(chance.choice("AB"), 6 * it + chance.randrange(24)) for it in range(6)]
    saves = tuple(chance.sample(range(1, 60), 20))
    assert len([*starts(attempt, tmp_path, visits, name="a", every=50, saves=saves)]) == 6


@pytest.mark.parametrize("every", [4, 50])
@pytest.mark.parametrize("cause", ["skipped", "lost"])
def test_a_living_jobs_snapshot_yields_if_later_ones_are_skipped_or_lost(
    job, tmp_path, cause, every
):
    def stop(n):
        if n == 10 and cause == "skipped":
            Keeper.commit = lambda keeper, *_, **__: setattr(keeper, "pending", None)
        if n == (10 if every == 4 else 5) and dist.get_rank() == 0:
            shutil.copytree(tmp_path / "A", tmp_path / "old")
        if n == 42 and not os.path.exists(flag := tmp_path / f"failed{dist.get_rank()}"):
            for it in tmp_path.glob(f"A/*/call.*.{dist.get_rank()}.*") if cause == "lost" else ():
                shutil.rmtree(it)
                shutil.copytree(tmp_path / "old" / it.parent.name / it.name, f"{it}0")
            Keeper.commit = commit
            dist.barrier(), flag.touch(), graywire.torch.abandon()
        dist.barrier()

    def main():
        init()
        return [it for it in fit(tmp_path, "A", stop, every=every) if it != "start"]

    job.size, commit = 2, Keeper.commit
    assert job.run(main) == [[*range(43), *range(40, 60)]] * 2
