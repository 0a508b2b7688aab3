"""Calls beside a GPU that is busy with other work. Without a GPU these are skipped."""

import pytest
import torch
import torch.distributed as dist

import graywire.torch

# Unlike `is_available`, this leaves the process able to fork.
pytestmark = pytest.mark.skipif(not torch.cuda.device_count(), reason="there is no GPU")


def keep_busy(seconds):
    torch.cuda._sleep(int(seconds * 2e9))


def init():
    """Makes one small call, and no other, so that each test meets what is done only once."""
    torch.set_num_threads(1)
    graywire.torch.init_process_group()
    dist.all_reduce(torch.ones(1000, device="cuda"))
    keep_busy(0)
    return dist.get_rank()


def line_up():
    torch.cuda.synchronize()
    dist.barrier()


@pytest.mark.parametrize("call", ["new size", "strided"])
def test_the_first_call_of_its_kind_fails_before_a_stuck_stream_moves_again(job, call):
    job.size, job.variables["GRAYWIRE_DEADLINE"] = 2, "4"

    def main():
        rank = init()
        value = torch.ones(1 << 22 if call == "new size" else 1000, device="cuda")
        line_up()
        keep_busy(10 * rank)
        with pytest.raises(graywire.GraywireError):
            dist.all_reduce(value[::2] if call == "strided" else value)
        assert torch.cuda.current_stream().query() == (rank == 0)

    job.run(main)


@pytest.mark.parametrize("queues", ["8", "1"])
@pytest.mark.parametrize("layout", ["flat", "strided"])
def test_later_work_on_the_callers_stream_does_not_hold_up_a_call(job, queues, layout):
    job.size, job.variables["CUDA_DEVICE_MAX_CONNECTIONS"] = 2, queues

    def main():
        init()
        value = torch.ones(1000, device="cuda")
        line_up()
        keep_busy(0.05)
        work = dist.all_reduce(value[::2] if layout == "strided" else value, async_op=True)
        keep_busy(3)
        keep_busy(0)
        work.wait()
        assert not torch.cuda.current_stream().query()
        assert (value[::2] == 2).all()

    job.run(main)
