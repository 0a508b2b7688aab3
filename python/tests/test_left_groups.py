"""What a recovery, a reconfigure or an exit must end, and what it must leave alone."""

import os
import time
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork
from test_errors import needs_backends, total
from test_group_ownership import side_group
from test_separate_jobs import KEY, join_own_job

import graywire._stacks
import graywire.torch


@needs_backends
def test_a_reconfigure_ends_the_subgroups_and_keeps_the_timeout(job, tmp_path):
    def main():
        rank, store = int(os.environ["RANK"]), dist.FileStore(f"{tmp_path}/store")
        dist.init_process_group(
            "graywire", store=store, rank=0, world_size=1, enable_reconfigure=True
        )
        store.set(f"handle{rank}", dist._get_reconfigure_handle())
        handles = [store.get(f"handle{it}").decode() for it in range(2)]
        dist._reconfigure(1, handles).wait()
        dist.group.WORLD.set_timeout(timedelta(seconds=77))
        assert total(1, dist.new_group()) == 2
        have_summed.wait()
        dist._reconfigure(2, handles).wait()
        graywire.torch.recover(0)
        return total(1), dist.group.WORLD.group.timeout.seconds

    job.size, have_summed = 2, fork.Barrier(2, timeout=PATIENCE_S)
    assert job.run(main) == [(2, 77)] * 2


def test_a_recovery_does_not_wait_for_a_separate_jobs_callback(job, tmp_path):
    is_chained, is_in_callback, has_recovered = fork.Event(), fork.Event(), fork.Event()

    def take(_):
        is_in_callback.set()
        return has_recovered.wait(PATIENCE_S)

    def main():
        os.environ["GRAYWIRE_JOIN_TIMEOUT"] = "30"
        if (rank := join_own_job(tmp_path)) != 1:
            with graywire.torch.separate_job(key=KEY):
                side = side_group(dist.FileStore(f"{tmp_path}/side"), rank // 2)
        if rank == 2:
            # On a future that is already done, `then` would run the callback in its caller's thread.
            assert is_chained.wait(PATIENCE_S)
            return side.send([torch.ones(1)], 0, 0).wait()
        taken = None
        if rank == 0:
            taken = side.recv([torch.empty(1)], 1, 0).get_future().then(take)
            is_chained.set()
        assert is_in_callback.wait(PATIENCE_S)
        graywire.torch.recover(1)
        has_recovered.set()
        return taken is None or taken.wait()

    job.size = 3
    assert all(job.run(main))


def test_a_close_waits_for_the_thread_that_logs_a_late_ranks_stacks(job):
    """It would abort the process if it ran into the interpreter's exit."""
    has_begun, has_told = fork.Event(), fork.Event()

    def tell(_):
        has_begun.set()
        time.sleep(1.5)
        has_told.set()

    def main():
        graywire._stacks.tell, comm = tell, graywire.init()
        if comm.rank == 0:
            comm.start.within(2).barrier()
            return True
        assert has_begun.wait(PATIENCE_S)
        comm.close()
        return has_told.is_set()

    job.size = 2
    assert all(job.run(main))


@needs_backends
@pytest.mark.parametrize("change", ["new_group", "shrink", "reconfigure"])
def test_a_label_holds_for_the_groups_that_come_after_it(job, tmp_path, change):
    def main():
        rank, store = int(os.environ["RANK"]), dist.FileStore(f"{tmp_path}/store")
        options = {"enable_reconfigure": True} if change == "reconfigure" else {}
        dist.init_process_group("graywire", store=store, rank=rank, world_size=3, **options)
        graywire.torch.label(7 + rank)
        group = dist.new_group() if change == "new_group" else None
        if change == "reconfigure":
            store.set(f"handle{rank}", dist._get_reconfigure_handle())
            dist._reconfigure(1, [store.get(f"handle{it}").decode() for it in range(3)]).wait()
        elif change == "shrink":
            if rank == 2:
                return
            dist.shrink_group([2])
        with pytest.raises(graywire.StepFailed, match="step"):
            total(1, group)

    job.size = 3
    job.run(main)


def test_a_separate_jobs_failed_future_is_not_taken_for_an_old_one_in_the_same_words(job, tmp_path):
    have_failed = fork.Barrier(2, timeout=PATIENCE_S)

    def fail(group):
        if dist.get_rank() == 1:
            graywire.torch.communicator(group).abandon()
        else:
            with pytest.raises(RuntimeError):
                dist.all_reduce(torch.ones(1), group=group, async_op=True).get_future().wait()
        have_failed.wait()

    def main():
        rank = join_own_job(tmp_path)
        with graywire.torch.separate_job(key=KEY):
            side = side_group(dist.FileStore(f"{tmp_path}/side"), rank)
        fail(None)
        graywire.torch.recover(0)
        assert total(1) == 2
        fail(side)
        return total(1)

    job.size = 2
    assert job.run(main) == [2, 2]
