"""A loop that repeats or skips a whole step pairs no call with another step's, whatever it uses."""

import itertools
from functools import partial

import numpy as np
import pytest
from conftest import PATIENCE_S

import graywire


def grid(comm):
    column, row = comm.rank % 2, comm.rank // 2 * 2
    return comm.subgroup("column", [column, column + 2]), comm.subgroup("row", [row, row + 1])


def add(comm, step):
    comm.all_reduce(data := np.array([10**step]))
    assert data[0] == comm.size * 10**step


def fail(comm):
    """A call that fails on every member, and in no other communicator."""
    comm.all_reduce(np.zeros(1 + comm.rank))


def grid_step(comm, failing):
    """Sums a column and then a row. Rank 0's `failing` (step, communicator) fails once."""
    groups, faults = grid(comm), {failing}

    def do(step):
        for index, group in enumerate(groups):
            if (step, index) in faults and 0 in group.members:
                faults.clear()
                fail(group)
            add(group, step)

    return groups, do


def loop(do, skips=False):
    step = 0
    while step < 9:
        try:
            do(step)
            step += 1
        except graywire.StepFailed:
            step += skips


@pytest.mark.parametrize(
    ("failing", "skips"), [((1, 1), False), ((0, 1), False), ((1, 0), True), ((0, 0), True)]
)
def test_a_grid_that_repeats_or_skips_a_step_is_stopped_on_every_rank(job, failing, skips):
    job.size = 4

    def main():
        comm = graywire.init()
        groups, do = grid_step(comm, failing)
        with pytest.raises(graywire.ResyncNeeded):
            loop(do, skips)
        assert all(it.must_resync for it in (comm, *groups))
        for group in groups:
            with pytest.raises(graywire.ResyncNeeded):
                loop(partial(add, group))
        for each in (comm, *groups):
            each.resync(0)
        loop(do)

    job.run(main)


@pytest.mark.parametrize("receives_first", [False, True])
def test_a_step_with_a_message_and_a_collective_is_not_repeated(job, receives_first):
    job.size = 2

    def main():
        comm, tries = graywire.init(), itertools.count()

        def receive(step):
            comm.receive(out := np.zeros(1, int), 0)
            assert out[0] == step

        def do(step):
            if comm.rank == 0 and receives_first:
                # It runs a step ahead, and so keeps its place.
                for it in itertools.islice(ahead, 2):
                    comm.send(np.array([it]), 1)
            elif comm.rank == 0:
                comm.send(np.array([step]), 1)
            elif receives_first:
                receive(step)
            if next(tries) == 0:
                fail(comm)
            add(comm, step)
            if comm.rank == 1 and not receives_first:
                receive(step)

        ahead = itertools.count()
        with pytest.raises(graywire.ResyncNeeded, match="GRAYWIRE_RETRY_IN_PLACE"):
            loop(do)
        comm.resync(0)
        ahead = itertools.count()
        loop(do)

    job.run(main)


def test_a_step_given_to_the_failed_communicator_does_not_free_the_others(job):
    job.size = 2

    def main():
        comm = graywire.init()
        pair = comm.subgroup("pair", [0, 1])
        add(comm.subgroup("dropped", [0, 1]), 0)
        with pytest.raises(graywire.StepFailed):
            fail(pair)
        for each in (pair, comm, comm.subgroup("dropped", [0, 1])):
            with pytest.raises(graywire.ResyncNeeded):
                loop(partial(add, each))
            each.resync(0)
            add(each, 0)

    job.run(main)


def test_a_message_between_a_failure_and_the_wait_that_raises_it_is_not_repeated(job):
    job.size = 2

    def main():
        comm = graywire.init()
        pair = comm.subgroup("pair", [0, 1])
        handle = comm.start.all_reduce(np.zeros(1 + comm.rank))
        assert handle.done(PATIENCE_S)
        with pytest.raises(graywire.StepFailed):
            pair.send(np.zeros(1), 1 - comm.rank), handle.wait()
        with pytest.raises(graywire.ResyncNeeded):
            loop(lambda _: pair.send(np.zeros(1), 1 - comm.rank))

    job.run(main)


def test_a_call_that_fails_only_for_want_of_a_step_names_no_rank(job):
    job.size = 2

    def main():
        comm = graywire.init()
        pair = comm.subgroup("pair", [0, 1])
        with pytest.raises(graywire.StepFailed):
            fail(comm)
        add(comm, 0)
        with pytest.raises(graywire.StepFailed) as raised:
            add(pair, 0)
        assert raised.value.server is None and "resync(step)" in str(raised.value)

    job.run(main)


def test_a_program_that_says_that_it_retries_in_place_needs_no_step(job):
    job.size = 4

    def main():
        comm = graywire.init(retry_in_place=True)
        for step, group in itertools.product(range(3), grid(comm)):
            if 0 in group.members:
                with pytest.raises(graywire.StepFailed):
                    fail(group)
            add(group, step)

    job.run(main)


def test_a_failure_of_the_whole_job_before_any_other_use_needs_a_step_only_in_subgroups(job):
    job.size = 4

    def main():
        comm = graywire.init()
        groups = grid(comm)
        with pytest.raises(graywire.StepFailed):
            fail(comm)
        add(comm, 0)
        for group in groups:
            assert group.must_resync
            group.resync(0)
            add(group, 0)

    job.run(main)
