"""A snapshot yields to a later checkpoint, whether or not the script has given `latest`."""

import contextlib
import os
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


def fit(folder, host, stop=lambda n: False, *, has_latest=True, has_start=True, every=4):
    """Writes a checkpoint every ten steps. Gives each step that it has run, and each `start`."""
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
            if (n + 1) % 10 == 0:
                file.write_text(str(n + 1))
            dist.barrier()
            if stop(n):
                raise KeyboardInterrupt

        options = {"start": start} if has_start else {}
        options |= {"latest": saved_at} if has_latest else {}
        return Run(step, {"total": total}, ignore=[seen, stop], **options)

    with contextlib.suppress(KeyboardInterrupt):
        train(build, 60, every=every, memory=folder / host)
    return seen


def starts(attempt, folder, visits, has_latest, every=4, **variables):
    """Each job of a launcher's is on a host, and ends after a step. Gives how each has begun."""
    for count, (host, last) in enumerate(visits):
        script = partial(fit, folder, host, last.__eq__, has_latest=has_latest, every=every)
        seen = attempt(script, TORCHELASTIC_RESTART_COUNT=str(count), **variables)
        yield seen[: seen.count("start") + 1]


def test_td4_a_named_run_goes_on_from_a_checkpoint_that_other_hosts_have_made(attempt, tmp_path):
    visits = ("A", 13), ("B", 42), ("A", 47), ("A", 49)
    found = starts(attempt, tmp_path, visits, True, GRAYWIRE_RUN="a")
    assert [*found] == [["start", 0], ["start", 10], ["start", 40], [44]]
    assert len({it.name.split(".")[1] for it in tmp_path.glob("A/*/call.*")}) == 1


def test_a_named_run_that_cannot_tell_is_refused_before_its_first_step(attempt, tmp_path):
    refusal = attempt(partial(fit, tmp_path, "A", has_latest=False), GRAYWIRE_RUN="a")
    assert "needs `Run(..., latest=...)`" in refusal and not list(tmp_path.glob("checkpoint*"))


def test_latest_is_refused_without_a_start(attempt, tmp_path):
    assert "`latest` needs a `start`" in attempt(partial(fit, tmp_path, "A", has_start=False))


def test_a_launchers_run_asks_start_if_a_job_has_done_without_the_snapshot(attempt, tmp_path):
    found = [*starts(attempt, tmp_path, [("A", 13), ("B", 42), ("A", 47), ("A", 49)], False)]
    assert found == [["start", 0], ["start", 10], ["start", "start", 40], [44]]


@pytest.mark.parametrize("has_latest", [False, True])
def test_the_snapshot_stays_if_the_checkpoint_has_not_left_it_behind(attempt, tmp_path, has_latest):
    """Steps 8 to 10 are replayed, though there is a checkpoint of step 10."""
    *_, last = starts(attempt, tmp_path, [("A", 10), ("B", 11), ("A", 15)], has_latest)
    assert last == [8] if has_latest else last == ["start", 8]


@pytest.mark.parametrize("has_latest", [False, True])
@pytest.mark.parametrize("cause", ["skipped", "lost"])
def test_so_does_a_living_jobs_if_later_ones_are_skipped_or_lost(job, tmp_path, has_latest, cause):
    def stop(n):
        if n == 10 and cause == "skipped":
            Keeper.commit = lambda keeper, *_, **__: setattr(keeper, "pending", None)
        if n == 10 and dist.get_rank() == 0:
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
        seen = fit(tmp_path, "A", stop, has_latest=has_latest)
        return [it for it in seen if it != "start"]

    job.size, commit = 2, Keeper.commit
    assert job.run(main) == [[*range(43), *range(40, 60)]] * 2


def test_td4_so_does_one_whose_next_snapshot_was_not_yet_due(attempt, tmp_path):
    """By default, snapshots may be many checkpoints apart."""
    visits = ("A", 13), ("B", 42), ("A", 47), ("A", 49)
    found = starts(attempt, tmp_path, visits, True, every=50, GRAYWIRE_RUN="a")
    assert [*found] == [["start", 0], ["start", 10], ["start", 40], [42]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="TD4: the replay writes them again")
def test_known_issue_a_replay_that_is_cut_short_leaves_the_latest_checkpoint(attempt, tmp_path):
    visits = ("A", 42), ("A", 22), ("B", 45)
    *_, last = starts(attempt, tmp_path, visits, True, every=50, GRAYWIRE_RUN="a")
    assert last == ["start", 40]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="TD4: each agent counts for itself")
def test_known_issue_an_agent_that_has_sat_out_a_job_asks_start(attempt, tmp_path):
    for host, count, last in ("A", "0", 13), ("B", "0", 42), ("A", "1", 47):
        script = partial(fit, tmp_path, host, last.__eq__, has_latest=False)
        seen = attempt(script, TORCHELASTIC_RESTART_COUNT=count)
    assert seen[seen.count("start")] == 40
