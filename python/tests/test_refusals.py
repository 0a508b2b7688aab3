"""Calls that must be refused or fail, though the engine could move their bytes."""

import numpy as np
import pytest
import torch
import torch.distributed as dist
from random_programs import all_gather_single

import graywire
import graywire.torch


def init() -> int:
    torch.set_num_threads(1)
    graywire.torch.init_process_group()
    return dist.get_rank()


def test_a_call_whose_count_comes_to_zero_must_fit_its_tensors(job):
    def main():
        init()
        comm = graywire.torch.communicator()
        for call in [
            lambda: dist.all_to_all_single(torch.empty(2, 9), torch.ones(2, 9)),
            lambda: dist.all_to_all_single(torch.empty(4), torch.ones(4), [0] * 4, [0] * 4),
            lambda: all_gather_single(torch.empty(4), torch.ones(0)),
            lambda: comm.all_to_all(np.ones(2), np.empty(2)),
            lambda: comm.reduce_scatter(np.ones(2), np.empty(0)),
        ]:
            with pytest.raises(ValueError, match="of 0 bytes"):
                call()
        dist.barrier()

    job.run(main)


def test_bfloat16_with_its_bytes_swapped_is_refused():
    class Swapped(np.ndarray):
        """NumPy has no bfloat16 of its own. It will not export dates either."""

        class dtype:
            name, isnative = "bfloat16", False

    with pytest.raises(TypeError, match="swapped"):
        graywire.Buffer.of(np.zeros(2, "M8[s]").view(Swapped))


def test_ranks_that_disagree_on_blocks_or_on_the_true_type_all_fail(job):
    def main():
        is_odd = init() == 0
        comm, sizes = graywire.torch.communicator(), [4, 3, 2, 1] if is_odd else [1, 2, 3, 4]
        blocks = list(torch.ones(10).split(sizes))
        small = torch.zeros(2, dtype=torch.float8_e5m2 if is_odd else torch.float8_e4m3fn)
        for words, call in [
            ("blocks", lambda: dist.reduce_scatter(blocks[comm.rank].clone(), blocks)),
            ("blocks", lambda: dist.group.WORLD.allreduce_coalesced(blocks).wait()),
            ("float8_e5m2", lambda: all_gather_single(small.new_zeros(8), small)),
            ("uint32", lambda: comm.all_reduce(np.ones(2, "u4" if is_odd else "i4"))),
        ]:
            with pytest.raises(graywire.StepFailed, match=words):
                call()
            graywire.torch.recover()

    job.run(main)


def test_different_collectives_that_travel_alike_all_fail(job):
    job.size = 2

    def main():
        rank = init()
        own, pair, blocks = torch.ones(1), [torch.ones(1)] * 2, list(torch.ones(3).split([1, 2]))
        for words, calls in {
            "for scatter": (lambda: dist.gather(own, pair, 0), lambda: dist.scatter(own, pair, 1)),
            "for reduce_scatter": (
                lambda: dist.reduce_scatter(own, blocks),
                lambda: dist.group.WORLD.allreduce_coalesced(blocks).wait(),
            ),
        }.items():
            with pytest.raises(graywire.StepFailed, match=words):
                calls[rank]()
            graywire.torch.recover()

    job.run(main)


def test_an_init_that_fails_leaves_no_engine_behind(job):
    job.size = 1

    def main():
        def interrupted(_):
            raise KeyboardInterrupt

        graywire.Communicator.recover = interrupted
        closed, close = [], graywire.Communicator.close
        graywire.Communicator.close = lambda comm: closed.append(close(comm))
        with pytest.raises(KeyboardInterrupt):
            graywire.init()
        assert closed

    job.run(main)
