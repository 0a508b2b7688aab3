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
import torch
from conftest import PATIENCE_S, Job, fork

import graywire
import graywire.torch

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
        comm, names["average"] = graywire.init(), np.zeros(100_000, np.float32)
        column = Subgroup(comm, "column", [comm.rank % 2, comm.rank % 2 + 2])
        row = Subgroup(comm, "row", [comm.rank & 2, comm.rank | 1])

        def do(step):
            column.all_reduce(gradients := gradients_of(comm.rank, step))
            row.all_reduce(gradients)
            names["weights"] -= gradients

        names |= {"comm": comm, "column": column, "row": row, "do": do}
        names["gradients_at"] = functools.partial(gradients_of, comm.rank)
    exec(source_of(loop), names)
    return np.stack(names.get("state", [names["weights"]]))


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
    for loop, sums, recovery in ("plain", 1, 4), ("manual", 1, 3), ("subgroups", 2, 8):
        first = STRUCK_STEP * sums
        yield from ((loop, first + call, None, 0) for call in range(sums))
        for victim in 0, 3:
            yield from ((loop, first, victim, call) for call in range(recovery + sums))


def run_through_kills(job, main, kills):
    job.start(main)
    for _ in range(kills):
        running = {process.sentinel: rank for rank, (process, _) in job._ranks.items()}
        (ended, *_) = wait(running, PATIENCE_S)
        job.await_death(running[ended])
        job.start(main, running[ended])
    return job.results()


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

    weights, *others = run_through_kills(job, main, 1 if victim is None else 2)
    assert all((it == weights).all() for it in others)
    np.testing.assert_allclose(weights[0], expected, atol=1e-3)


def train_with_pytorch(_loop):
    exec(printed("pytorch.md", "# recovering.py"), names := {})
    return np.concatenate([it.detach().numpy().ravel() for it in names["module"].parameters()])


#: Each loop, what it calls, and how many calls lie between a failure and the end of its retry.
PAIRS = {
    "plain": (train, graywire.Communicator, "all_reduce", 5),
    "manual": (train, graywire.Communicator, "all_reduce", 4),
    "recovering": (train_with_pytorch, torch.Tensor, "backward", 6),
}
RECOVERY = [
    (graywire.Communicator, "resync"),
    (graywire.Communicator, "broadcast"),
    (graywire.torch, "recover"),
    (torch.distributed, "broadcast"),
    (torch.nn.parallel.DistributedDataParallel, "__init__"),
]


@functools.cache
def calm_pair(loop):
    job = Job()
    job.size = 2
    try:
        return job.run(lambda: PAIRS[loop][0](loop))[0]
    finally:
        job.end()


@pytest.mark.parametrize("victim", [0, 1])
@pytest.mark.parametrize(
    ("loop", "second"), [(loop, call) for loop, it in PAIRS.items() for call in range(it[3])]
)
def test_no_rank_keeps_part_of_a_copy_when_the_only_other_dies(job, loop, second, victim):
    run, owner, step, _ = PAIRS[loop]
    job.size, deaths = 2, fork.Value("i")

    def main():
        rank, steps, since_failure = int(os.environ["RANK"]), [], []

        def strike_before(owner, name):
            method = getattr(owner, name)

            def struck(*arguments, **options):
                (
                    since_failure if deaths.value and (since_failure or name != step) else steps
                ).append(name)
                is_first = (rank, deaths.value) == (0, 0) and steps.count(step) > STRUCK_STEP
                if is_first or (
                    (rank, deaths.value) == (victim, 1) and len(since_failure) > second
                ):
                    deaths.value += 1
                    os.kill(os.getpid(), signal.SIGKILL)
                return method(*arguments, **options)

            setattr(owner, name, struck)

        for each in *RECOVERY, (owner, step):
            strike_before(*each)
        return run(loop)

    assert all((it == calm_pair(loop)).all() for it in run_through_kills(job, main, 2))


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
