"""A future's error counts when its caller is handed it."""

import gc
import os
import signal

import pytest
import torch
import torch.distributed as dist
from conftest import fork
from test_errors import failing, needs_backends, total, until

import graywire.torch


def test_receives_are_refused_until_the_caller_has_heard_of_the_first_refusal(job):
    def main():
        graywire.torch.init_process_group()
        if dist.get_rank() == 0:
            for batch in range(3):
                dist.send(torch.full((4,), batch), 1)
            return dist.barrier()
        dist.barrier()
        futures = []
        for size in 3, 4, 4:
            futures.append(dist.irecv(torch.full((size,), -1), 0).get_future())
            until(futures[-1].done)
        for future in futures:
            with pytest.raises(RuntimeError, match="ValueError"):
                future.wait()
        dist.recv(tensor := torch.full((4,), -1), 0)
        return tensor.tolist()

    job.size = 2
    assert job.run(main)[1] == [0] * 4


@needs_backends
def test_a_step_that_one_from_before_a_shrink_makes_a_rank_repeat_is_not_summed(job):
    def main():
        graywire.torch.init_process_group()
        total(3)
        met.wait()
        if dist.get_rank() == 2:
            os.kill(os.getpid(), signal.SIGKILL)
        old = dist.all_reduce(torch.ones(4), async_op=True).get_future()
        with pytest.raises(graywire.StepFailed):
            total(4)
        dist.shrink_group([2])
        assert total(5) == 10 and not graywire.torch.has_failed()
        survivors.wait()
        if dist.get_rank() == 0:
            with pytest.raises(RuntimeError, match="failed"):
                old.wait()
        with pytest.raises(graywire.GraywireError):
            total(5 + dist.get_rank())

    job.size, met, survivors = 3, fork.Barrier(3), fork.Barrier(2)
    job.start(main)
    job.results(0, 1)


def test_so_it_is_for_one_of_a_default_group_that_has_been_destroyed(job, tmp_path):
    def init(name):
        rank = int(os.environ["RANK"])
        dist.init_process_group("graywire", f"file://{tmp_path}/{name}", world_size=2, rank=rank)

    def main():
        init("first")
        until((old := failing().get_future()).done)
        dist.destroy_process_group()
        init("second")
        gc.collect()
        graywire.torch.recover(5)
        assert total(5) == 10
        met.wait()
        if dist.get_rank() == 0:
            with pytest.raises(RuntimeError, match="failed"):
                old.wait()
        with pytest.raises(graywire.GraywireError):
            total(5 + dist.get_rank())

    job.size, job.variables, met = 2, {"GRAYWIRE_DEADLINE": "60"}, fork.Barrier(2)
    job.run(main)
