"""The documents' loops, taken from their text, and struck at each of their calls."""

import functools
import os
import re
import signal
import textwrap
from multiprocessing.connection import wait
from pathlib import Path

import numpy as np
import pytest
from conftest import PATIENCE_S

import graywire

DOCS = Path(__file__).parents[2] / "docs"
STEPS, STRUCK_STEP = 30, 3


def printed(page, words):
    blocks = re.findall(r"```python\n(.*?)```", (DOCS / page).read_text(), re.DOTALL)
    (block,) = [it for it in blocks if words in it]
    return block


def gradients_of(rank, step):
    return np.random.default_rng([rank, step]).random(100_000, np.float32)


def source_of(loop):
    plain = printed("python.md", "def catch_up")
    if loop != "subgroups":
        return plain if loop == "plain" else printed("manual.md", "# loop.py")
    body = textwrap.indent(printed("python.md", "(column, row)"), "    ")
    return f"{plain.split('while')[0]}while step < steps:\n{body}"


class Subgroup:
    """It is opened just before its first use, as the documents tell a replacement to."""

    def __init__(self, comm, name, members):
        self.opened = functools.cache(lambda: comm.subgroup(name, members))

    def __getattr__(self, name):
        return getattr(self.opened(), name)


def train(loop):
    names = {"graywire": graywire, "steps": STEPS, "weights": np.zeros(100_000, np.float32)}
    if loop != "manual":
        comm = graywire.init()
        column = Subgroup(comm, "column", [comm.rank % 2, comm.rank % 2 + 2])
        row = Subgroup(comm, "row", [comm.rank & 2, comm.rank | 1])

        def do(step):
            column.all_reduce(gradients := gradients_of(comm.rank, step))
            row.all_reduce(gradients)
            names["weights"] -= gradients

        names |= {"comm": comm, "column": column, "row": row, "do": do}
        names["gradients_at"] = functools.partial(gradients_of, comm.rank)
    exec(source_of(loop), names)
    return names["weights"]


def strike(first, victim, second):
    """Rank 3 dies at its ``first`` sum, and the ``victim`` at the ``second`` call of the recovery."""
    rank, calls = int(os.environ["RANK"]), []

    def struck(name, method, comm, *arguments):
        calls.append(name)
        is_first = (rank, comm.incarnation) == (3, 0) and calls.count("all_reduce") > first
        is_victim = (rank, comm.incarnation) == (victim, int(victim == 3))
        if is_first or (is_victim and calls[-1 - second :][0] == "resync" and len(calls) > second):
            os.kill(os.getpid(), signal.SIGKILL)
        return method(comm, *arguments)

    for name in "all_reduce", "broadcast", "resync", "subgroup":
        call = functools.partial(struck, name, getattr(graywire.Communicator, name))
        setattr(graywire.Communicator, name, lambda *arguments, call=call: call(*arguments))


def cases():
    for loop, sums, recovery in ("plain", 1, 3), ("manual", 1, 3), ("subgroups", 2, 7):
        first = STRUCK_STEP * sums
        yield from ((loop, first + call, None, 0) for call in range(sums))
        for victim in 0, 3:
            yield from ((loop, first, victim, call) for call in range(recovery + sums))


@pytest.fixture(scope="module")
def expected():
    steps = (gradients_of(rank, step).astype(float) for rank in range(4) for step in range(STEPS))
    return -sum(steps)


@pytest.mark.parametrize(("loop", "first", "victim", "second"), list(cases()))
def test_a_loop_outlives_kills_at_any_of_its_calls(job, expected, loop, first, victim, second):
    # A loop that waits for a deadline, or for a join's timeout, fails.
    job.variables["GRAYWIRE_DEADLINE"] = "600"

    def main():
        strike(first, victim, second)
        return train(loop)

    job.start(main)
    for _ in range(1 if victim is None else 2):
        running = {process.sentinel: rank for rank, (process, _) in job._ranks.items()}
        (ended, *_) = wait(running, PATIENCE_S)
        job.await_death(running[ended])
        job.start(main, running[ended])
    weights, *others = job.results()
    assert all((it == weights).all() for it in others)
    np.testing.assert_allclose(weights, expected, atol=1e-3)


def test_a_shrunk_jobs_replacement_joins_earlier_subgroups_and_a_regrowth(job):
    job.size = 3

    def go_on(small, pair=None):
        small.resync(1)
        pair = pair or small.origin.subgroup("pair", [0, 1])
        pair.resync(1)
        pair.all_reduce(total := np.ones(1))
        return regrow(small.origin, total)

    def regrow(world, total):
        world.resync(2)
        world.all_reduce(total)
        return total[0]

    def main():
        if (world := graywire.init()).rank == 2:
            return regrow(world, np.ones(1))
        pair, small = world.subgroup("pair", [0, 1]), world.shrink([1])
        small.resync(0)
        if world.rank == 1:
            small.receive(np.zeros(1), 0)
            os.kill(os.getpid(), signal.SIGKILL)
        small.send(np.zeros(1), 1)
        return go_on(small, pair)

    job.start(main)
    job.await_death(1)
    job.start(lambda: go_on(graywire.init(without_servers=[1])), 1)
    assert job.results() == [5, 5, 5]
