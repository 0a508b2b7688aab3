"""Jobs that share a key and a port, and have no launcher to tell them apart."""

import contextlib
import os
import secrets
import select
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

#: Does as it is told through a pipe of its own. Its arguments and its variables say nothing of its input.
RANK = """
import contextlib, os, graywire, numpy
with open(os.environ["ORDERS"]) as orders, open(os.environ["ANSWERS"], "w", 1) as answers:
    print(os.getpid(), file=answers)
    for order in orders:
        try:
            if order == "init\\n":
                world, answer = graywire.init(), "joined"
            elif order == "outlast\\n":
                with contextlib.suppress(graywire.StepFailed):
                    world.barrier()
                answer = world.recover()
            else:
                value = numpy.array([int(order)])
                world.resync()
                world.all_reduce(value)
                answer = value[0]
        except Exception as error:
            answer = repr(error)
        print(answer, file=answers)
"""
REFUSED = "two jobs seem to share a key"


class Rank:
    def __init__(self, pipes):
        self._orders, self._answers = open(f"{pipes}.in", "w", 1), open(f"{pipes}.out")  # noqa: SIM115
        self.pid = int(self.answer())

    def tell(self, order):
        print(order, file=self._orders)

    def answer(self):
        return self._answers.readline().strip()

    def close(self):
        self._orders.close()
        self._answers.close()


def ask(ranks, order):
    for rank in ranks:
        rank.tell(order)
    return [rank.answer() for rank in ranks]


@pytest.fixture
def launch(tmp_path):
    """Starts some ranks, from a script of their own or, with no ``form``, from this process."""
    key, launchers, started = secrets.token_hex(16), [], []

    def launch(*ranks, form="{} &", argument="", **variables):
        env = os.environ | {"TMPDIR": str(tmp_path), "GRAYWIRE_KEY": key, "WORLD_SIZE": "2"}
        env |= {"GRAYWIRE_JOIN_TIMEOUT": "60", "PYTHON": sys.executable, "CODE": RANK} | variables
        names = [tmp_path / secrets.token_hex(4) for _ in ranks]
        lines = []
        for rank, name in zip(ranks, names, strict=True):
            own = {"RANK": str(rank), "ORDERS": f"{name}.in", "ANSWERS": f"{name}.out"}
            os.mkfifo(own["ORDERS"])
            os.mkfifo(own["ANSWERS"])
            if form:
                words = [f"{name}={value}" for name, value in own.items()]
                lines.append(form.format(f'{" ".join(words)} "$PYTHON" -c "$CODE"'))
            else:
                command = [sys.executable, "-c", RANK, argument]
                launchers.append(subprocess.Popen(command, env=env | own, start_new_session=True))
        if form:
            script = tmp_path / secrets.token_hex(4)
            script.write_text("\n".join([*lines, "wait"]))
            launchers.append(subprocess.Popen(["sh", script], env=env, start_new_session=True))
        started.extend(map(Rank, names))
        return started[-len(ranks) :]

    yield launch
    for launcher in launchers:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(launcher.pid, signal.SIGKILL)
        launcher.wait()
    for rank in started:
        rank.close()


def running(ranks):
    assert ask(ranks, "init") == ["joined"] * 2
    return ranks


@pytest.mark.parametrize(
    "how", [{}, {"form": None, "argument": "another"}], ids=["script", "command"]
)
def test_a_second_job_takes_no_rank_of_one_that_is_running(launch, how):
    first = running(launch(0, 1, form=how.get("form", "{} &")))
    assert all(REFUSED in it for it in ask(launch(0, 1, **how), "init"))
    assert ask(first, 1) == ["2", "2"]


def test_a_rank_of_the_second_of_two_scripts_does_not_fill_a_gap_in_the_first(launch):
    (a0, a1), (b0, b1) = launch(0, 1), launch(0, 1)
    a0.tell("init")
    b1.tell("init")
    # Whichever came first has the job.
    winner, (late, loser) = (a0, (a1, b1)) if first_to_answer(a0, b1) is b1 else (b1, (b0, a0))
    assert REFUSED in loser.answer()
    assert ask([late], "init") == [winner.answer()] == ["joined"]
    assert ask([winner, late], 1) == ["2", "2"]


def first_to_answer(*ranks):
    pipes = {rank._answers: rank for rank in ranks}
    return pipes[select.select(list(pipes), [], [])[0][0]]


@pytest.mark.parametrize("dead", [0, 1])
def test_a_second_script_does_not_replace_the_dead_beside_an_orphan(launch, dead):
    os.kill(running(launch(0, 1))[dead].pid, signal.SIGKILL)
    assert REFUSED in ask([launch(0, 1)[dead]], "init")[0]


def test_twins_end_a_job_that_may_be_a_mixture(launch):
    [a0], [b1], [a1] = launch(0), launch(1), launch(1)
    running([a0, b1])
    assert REFUSED in ask([a1], "init")[0]
    a0.tell(1)
    assert "Superseded" in ask([b1], 1000)[0]


def test_two_jobs_that_one_program_starts_together_do_not_begin(launch):
    (a0, a1), (_, b1) = launch(0, 1, form=None), launch(0, 1, form=None)
    a0.tell("init")
    b1.tell("init")
    # Long enough for those two to have begun, if they did not wait.
    time.sleep(0.5)
    a1.tell("init")
    assert all(REFUSED in it.answer() for it in (a0, b1, a1))


def test_jobs_of_different_names_stay_apart(launch):
    (_, dead), [other] = running(launch(0, 1, GRAYWIRE_JOB="a")), launch(1, GRAYWIRE_JOB="b")
    os.kill(dead.pid, signal.SIGKILL)
    assert "every job needs a fresh key" in ask([other], "init")[0]


@pytest.mark.parametrize(
    ("ours", "theirs", "advice"),
    [
        (
            dict(GRAYWIRE_JOB="a", GRAYWIRE_LAUNCH="0"),
            dict(GRAYWIRE_JOB="b", GRAYWIRE_LAUNCH="0"),
            "0+a",
        ),
        (dict(GRAYWIRE_JOB="a"), {}, "a"),
        ({}, dict(GRAYWIRE_JOB="b"), "none"),
        ({}, dict(GRAYWIRE_LAUNCH="7.0"), "none"),
        (dict(SLURM_JOB_ID="6"), dict(SLURM_JOB_ID="7"), "6"),
    ],
)
def test_jobs_that_differ_in_name_or_launch_stay_apart_though_one_has_none(
    launch, ours, theirs, advice
):
    (_, dead), [other] = running(launch(0, 1, **ours)), launch(1, **theirs)
    os.kill(dead.pid, signal.SIGKILL)
    assert f"needs GRAYWIRE_LAUNCH={advice}" in ask([other], "init")[0]


@pytest.mark.parametrize("how", ["dead", "paused", "repeated"])
def test_a_rank_can_still_be_replaced(launch, how):
    kept, old = running(launch(0, 1, form=None))
    if how != "repeated":
        os.kill(old.pid, signal.SIGKILL if how == "dead" else signal.SIGSTOP)
    [new] = launch(1, form=None if how == "repeated" else "{} &")
    kept.tell("outlast")
    assert ask([new], "init") == ["joined"]
    kept.answer()
    assert ask([kept, new], 1) == ["2", "2"]


def orphan(rank):
    """Kills its script, which leaves it to whoever adopts orphans."""

    def parent():
        return int(Path(f"/proc/{rank.pid}/stat").read_text().rsplit(")")[-1].split()[1])

    script = parent()
    os.kill(script, signal.SIGKILL)
    while parent() == script:
        time.sleep(0.01)
    return rank


def test_a_script_need_not_wait_for_its_ranks(launch):
    early, late = launch(0, 1)
    early.tell("init")
    # Usually long enough for the first to have met its script.
    time.sleep(2)
    assert ask([orphan(late)], "init") == ["joined"] == [early.answer()]


@pytest.mark.parametrize("is_script_gone", [False, True])
def test_a_replacement_may_be_an_orphan_as_the_store_or_other_ranks_are(launch, is_script_gone):
    kept, old = launch(0) + launch(1)
    kept.tell("init")
    # Usually long enough for it to have started the store.
    time.sleep(1)
    assert ask([old], "init") == ["joined"] == [kept.answer()]
    if is_script_gone:
        orphan(kept)
    os.kill(old.pid, signal.SIGKILL)
    new = orphan(*launch(1))
    kept.tell("outlast")
    assert ask([new], "init") == ["joined"]
    kept.answer()
    assert ask([kept, new], 1) == ["2", "2"]


def test_a_second_job_of_orphans_does_not_replace_the_dead_beside_an_orphan(launch):
    kept, old = running(launch(0, 1))
    os.kill(old.pid, signal.SIGKILL)
    orphan(kept)
    assert REFUSED in ask([orphan(launch(0, 1)[1])], "init")[0]


def test_each_rank_of_a_job_with_a_key_may_have_a_script_of_its_own(launch):
    assert ask(running(launch(0) + launch(1)), 1) == ["2", "2"]


@pytest.mark.parametrize("form", ["({}; true) &", "cd / && {} && true &", "({} | cat) &"])
def test_each_rank_of_a_job_with_no_key_may_have_a_subshell(launch, form):
    assert ask(running(launch(0, 1, form=form, GRAYWIRE_KEY="")), 1) == ["2", "2"]


@pytest.mark.xfail(
    strict=True, reason="X2: these are the very processes of one job started by hand"
)
def test_the_halves_of_two_jobs_are_not_taken_for_one(launch):
    halves = launch(0) + launch(1)
    assert ask(halves, "init") != ["joined"] * 2
