"""When the results of asynchronous calls reach their tensors, and what later calls see."""

import sys
import threading
import time

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork
from random_programs import all_gather_single

import graywire.torch
from graywire.torch._tensors import Flat


def init() -> int:
    torch.set_num_threads(1)
    graywire.torch.init_process_group()
    return dist.get_rank()


def eventually(condition):
    give_up = time.monotonic() + 20
    while not condition():
        assert time.monotonic() < give_up, "the result never landed"
        time.sleep(0.001)


@pytest.mark.parametrize("learns_by", ["barrier", "a later work", "destroying", "looking"])
def test_results_land_without_a_wait(job, learns_by):
    def main():
        rank = init()
        outputs, strided = [torch.zeros(2) for _ in range(4)], torch.ones(4, 4).t()[:, :2]
        dist.all_gather(outputs, torch.full((2,), rank + 1.0), async_op=True)
        dist.all_reduce(strided, async_op=True)

        def have_landed():
            return [output[1] for output in outputs] == [1, 2, 3, 4] and (strided == 4).all()

        if learns_by == "barrier":
            dist.barrier()
        elif learns_by == "a later work":
            eventually(dist.all_reduce(torch.ones(1), async_op=True).is_completed)
        elif learns_by == "destroying":
            time.sleep(0.1 * rank)
            dist.destroy_process_group()
        else:
            eventually(have_landed)
        assert have_landed()

    job.run(main)


def test_a_message_lands_without_a_wait(job):
    def main():
        rank, column = init(), torch.zeros(3, 2)[:, 0]
        dist.irecv(column, (rank + 1) % 4)
        dist.send(torch.ones(3), (rank - 1) % 4)
        eventually(lambda: (column == 1).all())

    job.run(main)


def test_calls_on_the_same_memory_take_effect_in_order_and_none_blocks(job):
    has_called = fork.Event()

    def main():
        rank, data, gathered = init(), torch.ones(2, 3), torch.zeros(8)
        assert rank == 0 or has_called.wait(PATIENCE_S)
        dist.all_reduce(data, async_op=True)
        dist.all_reduce(data[:, 1], async_op=True)
        all_gather_single(gathered, data[1, :2], async_op=True)
        work = dist.all_reduce(data, async_op=True)
        has_called.set()
        work.wait()
        assert data.tolist() == [[16, 64, 16]] * 2 and gathered.tolist() == [4, 16] * 4

    job.run(main)


def test_calls_that_are_held_back_fail_with_the_first_and_do_not_outlive_a_recovery(job):
    def main():
        rank = init()
        data = torch.ones(2 + (rank == 3))
        works = [dist.all_reduce(data, async_op=True)]
        works += [dist.all_reduce(data[:2], async_op=True) for _ in range(50)]
        with pytest.raises(graywire.StepFailed):
            works[0].wait()
        graywire.torch.recover()
        dist.all_reduce(retry := torch.ones(2))
        assert (retry == 4).all() and (data == 1).all()
        for work in works:
            with pytest.raises((graywire.StepFailed, graywire.Fenced)):
                work.wait()
        assert graywire.torch.communicator().failure is None

    job.run(main)


@pytest.mark.parametrize("tensors", [1, 400])
def test_to_queue_a_call_takes_no_more_steps_behind_many_than_behind_few(job, tensors):
    job.size, is_queued = 2, fork.Event()

    def main():
        rank, values, steps = init(), torch.ones(tensors, 2), []
        assert rank == 0 or is_queued.wait(PATIENCE_S)
        for index in range(400):
            steps.append([])
            sys.setprofile(lambda *_: steps[-1].append(None))
            work = dist.all_reduce(values[index % tensors], dist.ReduceOp.AVG, async_op=True)
            sys.setprofile(None)
        is_queued.set()
        work.wait()
        assert (values == 1).all()
        return min(map(len, steps[10:20])), min(map(len, steps[-10:]))

    few, many = job.run(main)[0]
    assert many < 1.5 * few


def test_the_exit_waits_for_a_message_that_is_landing(job):
    """A thread that is inside PyTorch when the interpreter goes down aborts the process."""

    def main():
        rank, column, is_landing = init(), torch.zeros(3, 2)[:, 0], threading.Event()
        write_back = Flat.write_back

        def slowly(flat):
            is_landing.set()
            time.sleep(0.3)
            write_back(flat)

        Flat.write_back = slowly
        dist.irecv(column, (rank + 1) % 4)
        dist.send(torch.ones(3), (rank - 1) % 4)
        assert is_landing.wait(PATIENCE_S)
        dist.barrier()
        graywire.torch._job._leave()
        assert (column == 1).all()

    job.run(main)
