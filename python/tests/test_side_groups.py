"""Recoveries and shrinks in which the ranks have different groups or unread messages."""

import os
import time

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork
from test_errors import needs_backends, total
from torch.distributed.distributed_c10d import _new_process_group_helper, _world

import graywire.torch


@pytest.mark.parametrize("trainers", ["gloo", "graywire"])
def test_a_group_that_spans_two_default_groups_recovers(job, tmp_path, trainers):
    def main():
        rank = int(os.environ["RANK"])
        own, size = rank % 2, 2 - rank // 2
        os.environ.update(RANK=str(own), WORLD_SIZE=str(size))
        backend, store = "gloo" if rank == 2 else trainers, dist.FileStore(f"{tmp_path}/side")
        dist.init_process_group(backend, f"file://{tmp_path}/{size}", rank=own, world_size=size)
        side, _ = _new_process_group_helper(
            3, rank, [], "graywire", store, "side", timeout=dist.default_pg_timeout
        )
        _world.pg_group_ranks[side] = {it: it for it in range(3)}
        with pytest.raises(graywire.StepFailed):
            dist.all_reduce(torch.ones(1 + rank), group=side)
        graywire.torch.recover(5)
        return total(1, side), total(1)

    job.size = 3
    job.variables = dict(
        GRAYWIRE_DEADLINE="30", GRAYWIRE_JOIN_TIMEOUT="30", GLOO_SOCKET_IFNAME="lo"
    )
    assert job.run(main) == [(3, 2), (3, 2), (3, 1)]


@needs_backends
@pytest.mark.parametrize("is_late", [False, True])
def test_a_shrink_discards_no_message_unasked(job, is_late):
    is_sent = fork.Event()

    def main():
        graywire.torch.init_process_group()
        rank, batch = dist.get_rank(), torch.tensor([5])
        if rank == 2:
            return None
        if rank == 0:
            dist.send(batch, 1)
            is_sent.set()
        # A shrink would fail a send that had yet to arrive.
        assert is_sent.wait(PATIENCE_S)
        dist.shrink_group([2])
        # Rank 1's recovery ends the epoch.
        while is_late and rank == 0 and graywire.torch.communicator()._native.is_whole:
            time.sleep(0.01)
        with pytest.raises(graywire.ResyncNeeded):
            dist.recv(batch, 0) if rank else dist.send(batch + 1, 1)
        graywire.torch.recover(5)
        return total(1)

    job.size = 3
    assert job.run(main) == [2, 2, None]


def test_a_side_group_that_was_never_used_needs_no_step(job, tmp_path):
    def main():
        rank, store = int(os.environ["RANK"]), dist.FileStore(f"{tmp_path}/side")
        dist.init_process_group("graywire", f"file://{tmp_path}/own", rank=rank, world_size=2)
        _new_process_group_helper(
            2, rank, [], "graywire", store, "side", timeout=dist.default_pg_timeout
        )
        with pytest.raises(graywire.StepFailed):
            dist.all_reduce(torch.ones(1 + rank))
        graywire.torch.recover()
        return total(1)

    job.size, job.variables = 2, dict(GRAYWIRE_DEADLINE="30", GRAYWIRE_JOIN_TIMEOUT="30")
    assert job.run(main) == [2, 2]
