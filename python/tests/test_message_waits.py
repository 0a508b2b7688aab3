"""What a look at a call, or a late wait for one, leaves behind."""

import time
from datetime import timedelta

import numpy as np
import pytest
import torch
import torch.distributed as dist
from test_torch_extras import init

import graywire


def test_a_look_does_not_shorten_the_timeout_that_a_wait_gives(job):
    job.size = 2
    del job.variables["GRAYWIRE_DEADLINE"]
    job.variables["GRAYWIRE_JOIN_TIMEOUT"] = "60"

    def main():
        rank = init()
        group, tensor = dist.new_group(timeout=timedelta(seconds=2)), torch.tensor([7 - 7 * rank])
        dist.barrier()
        if rank == 0:
            time.sleep(4)
            dist.isend(tensor, 1, group).wait(timedelta(seconds=60))
        elif not (work := dist.irecv(tensor, 0, group)).is_completed():
            work.wait(timedelta(seconds=60))
        return int(tensor)

    assert job.run(main) == [7, 7]


def test_calls_that_differ_only_by_an_old_error_name_the_remedy(job):
    job.size = 2

    def main():
        comm = graywire.init()
        old = comm.start.all_reduce(np.zeros(1 + comm.rank))
        assert old.done(None)
        comm.resync(1)
        if comm.rank == 0:
            with pytest.raises(graywire.StepFailed):
                old.wait()
        with pytest.raises(graywire.StepFailed, match=r"resync\(step\)"):
            comm.all_reduce(np.zeros(1))

    job.run(main)
