"""A side group that is declared a separate job fails apart, and a group's members can be changed."""

import os
import signal
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork
from test_errors import needs_backends, total
from test_group_ownership import side_group

import graywire.torch
from graywire.torch import separate_job

KEY = os.urandom(16).hex()


def join_own_job(folder):
    """Ranks 0 and 1 are a trainer, and each other is an engine. Each job has its own key and names."""
    rank = int(os.environ["RANK"])
    name, own, size = (f"engine{rank}", 0, 1) if rank > 1 else ("trainer", rank, 2)
    os.environ.update(RANK=str(own), WORLD_SIZE=str(size), GRAYWIRE_SERVER="0", GRAYWIRE_STORE="")
    os.environ.update(
        GRAYWIRE_JOB=name, GRAYWIRE_LAUNCH=name, GRAYWIRE_KEY=f"{max(rank, 1)}{KEY[1:]}"
    )
    dist.init_process_group("graywire", f"file://{folder}/{name}", rank=own, world_size=size)
    return rank


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_lost_engine_does_not_stop_the_trainer(job, tmp_path, number):
    has_shared = fork.Barrier(2, timeout=PATIENCE_S)

    def share(name, rank):
        with separate_job(key=KEY):
            side = side_group(dist.FileStore(f"{tmp_path}/{name}"), rank)
        return side, total(rank + 1, side)

    def main():
        if (rank := join_own_job(tmp_path)) == 3:
            return share("second", 1)[1]
        side, first = share("first", rank // 2) if rank != 1 else (None, 3)
        assert first == 3 and (rank == 1 or has_shared.wait() >= 0)
        if rank == 2:
            os.kill(os.getpid(), number)
        if rank == 0:
            side.set_timeout(timedelta(seconds=2))
            with pytest.raises((graywire.StepFailed, graywire.Fenced)):
                total(1, side)
        sums = [total(1)]
        assert not graywire.torch.has_failed()
        if rank == 0:
            dist.destroy_process_group(side)
            sums.append(share("second", 0)[1])
        return [*sums, total(2)]

    job.start(main)
    assert job.results(0, 1, 3) == [[2, 3, 4], [2, 4], 3]


def test_nor_does_the_trainers_recovery_wait_for_it(job, tmp_path):
    def main():
        if (rank := join_own_job(tmp_path)) != 1:
            with separate_job(KEY):
                side = side_group(dist.FileStore(f"{tmp_path}/side"), rank // 2)
        if rank < 2:
            with pytest.raises(graywire.StepFailed):
                dist.all_reduce(torch.ones(1 + rank))
            graywire.torch.recover(5)
        return total(1), rank != 1 and total(1, side)

    job.size = 3
    assert job.run(main) == [(2, 2), (2, False), (1, 2)]


def test_bad_declarations_are_refused(job):
    def main():
        with pytest.raises(ValueError, match="only for a side group"), separate_job():
            graywire.torch.init_process_group()
        graywire.torch.init_process_group()
        with pytest.raises(ValueError, match="only for a side group"), separate_job():
            dist.new_group()
        with pytest.raises(ValueError, match=r"(?i)key"), separate_job(key="short"):
            pass
        return total(1, dist.new_group())

    job.size = 2
    assert job.run(main) == [2, 2]


@needs_backends
def test_a_group_is_reconfigured_past_a_killed_rank_and_takes_a_new_one(job, tmp_path):
    have_trained = fork.Barrier(3, timeout=PATIENCE_S)

    def main():
        rank, store = int(os.environ["RANK"]), dist.FileStore(f"{tmp_path}/store")
        os.environ["GRAYWIRE_SERVER"] = "0"
        dist.init_process_group(
            "graywire", store=store, rank=0, world_size=1, enable_reconfigure=True
        )
        assert dist._supports_reconfigure()
        store.set(f"handle{rank}", dist._get_reconfigure_handle())
        with pytest.raises(RuntimeError, match="no members"):
            total(1)

        def change(uuid, *members):
            handles = [store.get(f"handle{it}").decode() for it in members]
            dist._reconfigure(uuid, handles).wait()
            assert (dist.get_rank(), dist.get_world_size()) == (members.index(rank), len(members))
            model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1, bias=False))
            model(torch.tensor([float(rank)])).backward()
            return total(10**rank), model.module.weight.grad.item()

        if rank == 3:
            return change(3, 3, 2, 1)
        sums = [change(1, 0, 1, 2)]
        with pytest.raises(ValueError, match="own"):
            dist._reconfigure(9, ["another's"])
        assert total(1, dist.new_group()) == 3 and have_trained.wait() >= 0
        if rank == 0:
            os.kill(os.getpid(), signal.SIGKILL)
        with pytest.raises((graywire.StepFailed, graywire.Fenced)):
            total(1)
        return [*sums, change(2, 2, 1), change(3, 3, 2, 1)]

    job.start(main)
    sums = [(111, 1), (110, 1.5), (1110, 2)]
    assert job.results(1, 2, 3) == [sums, sums, sums[2]]
