"""Memory that one open call writes is in no other. Rank 1 is held back, so rank 0's calls stay open."""

import numpy as np
import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork

import graywire
import graywire.torch

IN_USE = "overlaps one in a call that is still under way"


@pytest.fixture
def ahead(job):
    """Rank 1 waits in ``ahead(rank, 1)`` until rank 0 has come to ``ahead(rank, 0)``."""
    job.size, meet = 2, fork.Barrier(2, timeout=PATIENCE_S)

    def turn(rank, of):
        if rank == of:
            meet.wait()

    return turn


def test_an_array_in_a_second_open_call_is_refused_and_the_first_is_unharmed(job, ahead):
    def main():
        comm, tied, other = graywire.init(), np.ones(300_000, np.int64), np.ones(2, np.int64)
        pair = comm.subgroup("pair", [0, 1])
        ahead(comm.rank, 1)
        first = comm.start.all_reduce(tied[1:])
        for call in [
            lambda: comm.start.all_reduce(tied),
            lambda: comm.all_reduce(tied[-1:]),
            lambda: pair.start.all_reduce(tied[:2]),
            lambda: comm.start.all_gather(tied[5:6], other),
            lambda: comm.start.all_gather(other[:1], tied[5:7]),
            lambda: comm.start.send(tied, 1),
            lambda: comm.receive(tied.view(np.uint8)[:9], 1),
        ] * (comm.rank == 0):
            with pytest.raises(ValueError, match=IN_USE):
                call()
        neighbours = [comm.start.all_reduce(it) for it in (tied[:1], tied[7:7])]
        ahead(comm.rank, 0)
        # Calls end in order, so the first need not be waited for.
        neighbours[-1].wait()
        comm.all_reduce(tied)
        first.wait()
        comm.send(other, 1 - comm.rank)
        comm.receive(other)
        return set(tied), comm.calls, comm.failure

    assert job.run(main) == [({4}, 4, None)] * 2


def test_many_calls_may_read_one_array_until_one_would_write_it(job, ahead):
    def main():
        comm, given, taken = graywire.init(), np.arange(2001), np.zeros((2000, 4), np.int64)
        ahead(comm.rank, 1)
        calls = [comm.start.all_gather(given[n % 1000 :][:2], taken[n]) for n in range(2000)]
        if comm.rank == 0:
            for array in (given[500:501], taken[1234, 3:]):
                with pytest.raises(ValueError, match=IN_USE):
                    comm.start.receive(array, 1)
        ahead(comm.rank, 0)
        calls[-1].wait()
        comm.all_reduce(given)
        return taken[1234].tolist(), given[500]

    assert job.run(main) == [([234, 235, 234, 235], 1000)] * 2


def test_a_posted_receive_holds_its_array_until_it_ends_even_in_an_error(job):
    job.size = 1

    def main():
        comm, data = graywire.init(), np.ones(3)
        comm.start.receive(data)
        with pytest.raises(ValueError, match=IN_USE):
            comm.all_reduce(data)
        comm.abandon()
        comm.resync()
        comm.all_reduce(data)

    job.run(main)


@pytest.mark.parametrize("second", ["collective", "message"])
def test_a_tensor_in_calls_of_two_groups_is_refused_and_keeps_its_place(job, ahead, second):
    """One group orders its own calls. The error comes at the wait, so no later call may take the place."""
    job.variables["GRAYWIRE_RETRY_IN_PLACE"] = "true"

    def main():
        graywire.torch.init_process_group()
        rank, group, tied = dist.get_rank(), dist.new_group([0, 1]), torch.ones(1000)
        ahead(rank, 1)
        works = [dist.all_reduce(tied, async_op=True)]
        if rank == 0:
            call = {
                "collective": lambda it: dist.all_reduce(it, group=group, async_op=True),
                "message": lambda it: dist.isend(it, 1, group=group),
            }[second]
            refused, later = call(tied), call(torch.ones(1000))
            with pytest.raises(ValueError, match=IN_USE):
                refused.wait()
            with pytest.raises(
                graywire.Fenced if second == "collective" else graywire.StreamBroken
            ):
                later.wait()
        works.append(dist.all_reduce(tied, async_op=True))
        ahead(rank, 0)
        works[-1].wait()
        return set(tied.tolist())

    assert job.run(main) == [{4}] * 2


def test_so_is_one_that_goes_through_a_copy_but_not_the_column_beside_it(job, ahead):
    def main():
        graywire.torch.init_process_group()
        rank, group, matrix = dist.get_rank(), dist.new_group([0, 1]), torch.ones(100, 2)
        ahead(rank, 1)
        works = [dist.all_reduce(matrix[:, 0], async_op=True) for _ in range(2)]
        if rank == 0:
            with pytest.raises(ValueError, match=IN_USE):
                dist.all_reduce(matrix[:, 0], group=group, async_op=True)
            with pytest.raises(ValueError, match=IN_USE):
                dist.isend(matrix[:, 0], 1)
        works.append(dist.all_reduce(matrix[:, 1], group=group, async_op=True))
        ahead(rank, 0)
        for work in works:
            work.wait()
        dist.all_reduce(matrix[:, 0], group=group)
        return matrix.unique(dim=0).tolist()

    assert job.run(main) == [[[8, 2]]] * 2


def listed(matrix):
    return dist.all_gather([matrix[:50], matrix[50:]], torch.ones(50, 2), async_op=True)


def summed(view):
    return lambda matrix: dist.all_reduce(view(matrix), async_op=True)


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (summed(lambda it: it[:, 0]), lambda it: it),
        (summed(lambda it: it), lambda it: it[:, 1]),
        (summed(lambda it: it[::2]), lambda it: it[3::3]),
        (summed(lambda it: it.t()), lambda it: it[99]),
        (listed, lambda it: it[49:51]),
    ],
)
def test_different_views_that_share_an_element_are_refused(job, ahead, first, second):
    def main():
        graywire.torch.init_process_group()
        rank, group, matrix = dist.get_rank(), dist.new_group([0, 1]), torch.ones(100, 2)
        ahead(rank, 1)
        work = first(matrix)
        if rank == 0:
            with pytest.raises(ValueError, match=IN_USE):
                dist.all_reduce(second(matrix), group=group, async_op=True)
            with pytest.raises(ValueError, match=IN_USE):
                dist.isend(second(matrix), 1)
        ahead(rank, 0)
        work.wait()
        before = second(matrix).clone()
        dist.all_reduce(second(matrix), group=group)
        return second(matrix).equal(2 * before)

    assert job.run(main) == [True] * 2


def test_a_sparse_tensor_is_in_open_calls_of_one_group_only(job, ahead):
    def main():
        graywire.torch.init_process_group()
        rank, group, tensor = dist.get_rank(), dist.new_group([0, 1]), torch.ones(1).to_sparse()
        ahead(rank, 1)
        works = [dist.all_reduce(tensor, async_op=True) for _ in range(2)]
        if rank == 0:
            with pytest.raises(ValueError, match=IN_USE):
                dist.all_reduce(tensor, group=group, async_op=True)
        ahead(rank, 0)
        for work in works:
            work.wait()
        dist.all_reduce(tensor, group=group)
        return tensor.to_dense().item()

    assert job.run(main) == [8] * 2


def test_the_tensor_of_a_call_that_is_held_back_is_in_no_other(job, ahead):
    def main():
        graywire.torch.init_process_group()
        rank, group = dist.get_rank(), dist.new_group([0, 1])
        other, tensor = torch.ones(1), torch.ones(1)
        ahead(rank, 1)
        works = [dist.all_reduce(it, async_op=True) for it in (other, other, tensor)]
        if rank == 0:
            with pytest.raises(ValueError, match=IN_USE):
                dist.all_reduce(tensor, group=group, async_op=True)
        ahead(rank, 0)
        works[-1].wait()
        # The refused call was not counted, so its retry meets rank 1's first.
        dist.all_reduce(tensor, group=group)
        return tensor.item(), graywire.torch.communicator(group).calls

    assert job.run(main) == [(4, 1)] * 2
