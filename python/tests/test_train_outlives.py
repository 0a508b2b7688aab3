"""A sound run under `train` outlives what a plain checkpoint would."""

import errno
import os
import socket
from functools import partial

import pytest
import torch
import torch.distributed as dist
from plain_loop import Trial
from test_snapshot_calls import STEPS, attempt  # noqa: F401
from test_snapshot_trials import add_up
from test_train_internals import fitting
from torch import nn

from graywire.torch import Refused, Run, train

# ruff: noqa: F811


@pytest.fixture
def ordered(monkeypatch):
    make = Trial._main

    def main(trial, mode):
        os.environ["GRAYWIRE_SUM"] = "ordered"
        return make(trial, mode)

    monkeypatch.setattr(Trial, "_main", main)


@pytest.mark.xfail(strict=True, reason="FC9: a static graph's buckets get another order")
def test_known_issue_fc9_ddp_with_ordered_sums_and_a_static_graph(tmp_path, ordered):
    def script(_):
        layers = nn.Sequential(nn.Linear(8, 64), nn.Linear(64, 4096), nn.Linear(4096, 16))
        return fitting(nn.parallel.DistributedDataParallel(layers, static_graph=True))

    trial = Trial(tmp_path, script, size=4, steps=8)
    assert not any(trial.run("harmed", stop=5) + trial.run("harmed"))


class Notes:
    def __init__(self):
        self.rows = self.seconds = 0

    def state_dict(self):
        return dict(vars(self))

    def load_state_dict(self, saved):
        vars(self).update(saved)


@pytest.mark.parametrize("kind", ["dictionary", "object"])
@pytest.mark.parametrize("odd", ["seconds", "rows"])
def test_tr7_only_what_ignore_names_in_the_state_may_differ_in_a_replay(
    attempt, tmp_path, kind, odd
):
    def script(dies_in):
        def build():
            notes = Notes() if kind == "object" else {"rows": 0, "seconds": 0}

            def step(n):
                (notes if kind == "dictionary" else vars(notes))[odd] += os.getpid()
                dist.barrier()
                if n == dies_in:
                    raise KeyboardInterrupt

            return Run(step, {"notes": notes}, ignore=["notes.seconds", "dies_in"])

        try:
            train(build, 12, every=3, memory=tmp_path)
        except (KeyboardInterrupt, Refused) as error:
            return str(error)
        return "returned"

    attempt(partial(script, 8), GRAYWIRE_RUN="a")
    end = attempt(partial(script, None), GRAYWIRE_RUN="a")
    assert end == "returned" if odd == "seconds" else "step 6 gave other bits" in end


def test_tr2_ddp_with_ordered_sums_gets_its_buckets_back(tmp_path, ordered):
    def script(_):
        layers = nn.Linear(8, 64), nn.Linear(64, 4096), nn.Linear(4096, 16)
        return fitting(nn.parallel.DistributedDataParallel(nn.Sequential(*layers)))

    Trial(tmp_path, script, size=4, steps=8).check()


@pytest.mark.parametrize("has_digests", [False, True])
def test_op6_an_ordered_replay_is_compared_unless_its_folder_has_no_digests(
    tmp_path, ordered, has_digests
):
    """A file stands for the order of a sum, which has changed since folders had none."""

    def script(_):
        total = torch.zeros(1)
        return Run(lambda n: total.add_(1 + os.path.exists("upgraded")), {"total": total})

    trial = Trial(tmp_path, script, size=1)
    trial.run("harmed", stop=10)
    (tmp_path / "harmed/upgraded").touch()
    for it in () if has_digests else tmp_path.glob("memory0/*/*/steps.*"):
        it.unlink()
    (refusal,) = trial.run("harmed")
    assert "step 8 gave other bits" in refusal if has_digests else refusal is None


def test_tr8_a_variable_that_has_the_hosts_name_may_differ(attempt, tmp_path):
    def script(name, *end):
        os.environ["HOSTNAME"], socket.gethostname = name, lambda: name
        return add_up(tmp_path, lambda n: len(os.environ["HOSTNAME"]), *end)

    attempt(partial(script, "A", 7), GRAYWIRE_RUN="a")
    assert attempt(partial(script, "B"), GRAYWIRE_RUN="a") == 6


@pytest.mark.parametrize("error", [OSError(errno.ESTALE, "stale"), MemoryError()], ids=repr)
def test_tr14_a_passing_error_in_a_load_is_no_refusal(attempt, tmp_path, error):
    class Reader:
        def state_dict(self):
            return {}

        def load_state_dict(self, _):
            if os.path.exists(f"{folder}/stumbles"):
                raise error

    def script(dies_at=-1):
        def step(n):
            seen.append(n), dist.barrier()
            if n == dies_at:
                raise KeyboardInterrupt

        seen, ignore = [], ["seen", "dies_at", "error"]
        try:
            train(lambda: Run(step, {"it": Reader()}, ignore=ignore), STEPS, every=2, memory=folder)
        except (KeyboardInterrupt, OSError, MemoryError) as it:
            return type(it).__name__
        return seen[0]

    folder = str(tmp_path)
    attempt(partial(script, 7))
    (tmp_path / "stumbles").touch()
    assert attempt(script) == type(error).__name__
    (tmp_path / "stumbles").unlink()
    assert attempt(script) == 6


@pytest.mark.xfail(strict=True, reason="TR8: a copy of a launcher's variable counts as a setting")
def test_known_issue_tr8_a_copy_of_the_count_of_restarts_may_differ(attempt, tmp_path):
    def script(*end):
        count = int(os.environ["TORCHELASTIC_RESTART_COUNT"])
        return add_up(tmp_path, lambda n: 0 * count, *end)

    attempt(partial(script, 7), TORCHELASTIC_RESTART_COUNT="0")
    assert attempt(script, TORCHELASTIC_RESTART_COUNT="1") == 6
