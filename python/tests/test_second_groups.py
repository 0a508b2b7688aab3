"""A default group that is made after another has been destroyed."""

import os
import signal

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork

import graywire.torch


def total(step):
    dist.all_reduce(value := torch.tensor([(dist.get_rank() + 1) * 10**step]))
    return value.item()


@pytest.mark.parametrize("launch", ["", "stated"])
def test_one_that_follows_an_error_needs_the_step(job, tmp_path, launch):
    job.size, meet = 3, fork.Barrier(3, timeout=PATIENCE_S)
    job.variables |= {"GRAYWIRE_LAUNCH": launch, "GRAYWIRE_STORE": ""}

    def init(name):
        rank = int(os.environ["RANK"])
        dist.init_process_group("graywire", f"file://{tmp_path}/{name}", world_size=3, rank=rank)

    def first_life():
        init("first")
        meet.wait()
        if dist.get_rank() == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        with pytest.raises(graywire.StepFailed):
            total(2)
        dist.destroy_process_group()
        return second_life(2)

    def second_life(step=0):
        init("second")
        with pytest.raises(graywire.ResyncNeeded):
            total(step)
        graywire.torch.recover(2)
        sums = [total(2)]
        # Ranks that leave with no error begin a new job together.
        dist.destroy_process_group()
        init("third")
        return [*sums, total(0)]

    job.start(first_life)
    job.await_death(1)
    job.start(second_life, 1)
    assert job.results() == [[600, 6]] * 3
