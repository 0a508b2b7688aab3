"""All-reduces in the memory of ``GRAYWIRE_GPU_MIB``.

Without a GPU they run on the emulated driver, and CPU tensors take the place of CUDA's.
"""

import ctypes
import os
import signal
import subprocess
import time
from datetime import timedelta
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
from test_torch_extras import init

import graywire.torch
from graywire.torch import _arena, _collectives, _group

ROOT = Path(__file__).parents[2]
# Unlike `is_available`, this leaves the process able to fork.
DEVICE = "cuda" if torch.cuda.device_count() else "cpu"
#: As in the emulator's `Condition`.
FAILED = 2


@pytest.fixture(scope="module")
def emulator(tmp_path_factory):
    library = tmp_path_factory.mktemp("emulator") / "libcuda.so"
    if DEVICE == "cpu":
        subprocess.run([ROOT / "lab/gpu-emulator/driver/build", library], check=True)
    return library


@pytest.fixture
def start(job, emulator):
    """A rank calls this first. It gets its rank, and a list of whether each call used the arena."""
    job.variables["GRAYWIRE_GPU_MIB"] = "8"

    def start():
        if DEVICE == "cpu":
            ctypes.CDLL(emulator)
            _arena._gpu_of, plain = lambda _: 0, _group.Group._run_plain
            # The extension module would see that the tensors are the CPU's.
            _group.Group._run_plain = lambda *it: None if it[4].asyncOp else plain(*it)
            _arena._bytes_at = lambda address, count, _: torch.frombuffer(
                (ctypes.c_char * count).from_address(address), dtype=torch.uint8
            )
        used = []

        def in_arena(*arguments):
            used.append((buffer := _arena.in_arena(*arguments)) is not None)
            return buffer

        _collectives.in_arena = in_arena
        return init(), used

    return start


def all_reduce(tensor, op=dist.ReduceOp.SUM):
    """A blocking call on a flat CPU tensor would need no buffer."""
    dist.all_reduce(tensor, op, async_op=True).wait()


def test_sums_and_averages_have_the_processors_bits(job, start):
    def main():
        rank, used = start()
        torch.manual_seed(rank)
        for dtype in [torch.bfloat16, torch.float16, torch.float32]:
            own = (torch.randn(1001, 14) * 1e3 ** torch.rand(1001, 14)).to(dtype)
            for op, step in [(dist.ReduceOp.SUM, 1), (dist.ReduceOp.AVG, 2)]:
                ours, theirs = own.to(DEVICE, copy=True), own.clone()
                all_reduce(ours[:, ::step], op)
                dist.all_reduce(flat := own[:, ::step].clone(), op)
                theirs[:, ::step] = flat
                assert ours.cpu().equal(theirs)
        assert used == [True] * 6

    job.run(main)


def test_calls_that_overlap_or_find_no_room_take_effect_in_order(job, start):
    def main():
        rank, used = start()
        small, large = (torch.full((n,), rank + 1.0, device=DEVICE) for n in (5000, 1100_000))
        whole = torch.ones(5, dtype=torch.int32, device=DEVICE)
        works = [dist.all_reduce(it, async_op=True) for it in (small, large, small, whole)]
        works[-1].wait()
        assert (small == 40).all() and (large == 10).all() and (whole == 4).all()
        assert used == [True, False, True, False]

    job.run(main)


def test_a_call_gives_its_memory_back(job, start):
    job.size = 2

    def main():
        _, used = start()
        for _ in range(20):
            all_reduce(torch.ones(1 << 17, device=DEVICE))
        assert all(used)

    job.run(main)


def test_a_killed_rank_leaves_the_others_tensors_untouched(job, start):
    def main():
        rank, used = start()
        all_reduce(value := torch.ones(50_000, device=DEVICE))
        if rank == 3:
            time.sleep(1)
            os.kill(os.getpid(), signal.SIGKILL)
        with pytest.raises(graywire.StepFailed) as failure:
            all_reduce(value)
        assert (value == 4).all() and used == [True, True]
        return failure.value.step

    job.start(main)
    assert len(set(job.results(0, 1, 2))) == 1


@pytest.mark.skipif(DEVICE == "cuda", reason="only an emulated GPU fails on request")
def test_a_gpu_that_fails_fails_the_call_on_every_rank(job, start, emulator):
    def main():
        rank, _ = start()
        dist.barrier()
        if rank == 1:
            ctypes.CDLL(emulator).set_condition(FAILED)
        options, value = dist.AllreduceOptions(), torch.ones(50_000)
        options.timeout = timedelta(seconds=2)
        with pytest.raises(graywire.GraywireError):
            dist.group.WORLD.allreduce([value], options).wait()
        assert (value == 1).all()

    job.run(main)


def test_a_gpu_that_fails_after_the_commit_fences_its_rank(job, start):
    """The library's own tests show that such a GPU claims no result."""

    def main():
        rank, _ = start()
        comm, value = graywire.torch.communicator(), torch.ones(50_000, device=DEVICE)
        graywire.torch.label(7)
        if rank != 1:
            all_reduce(value)
            return set(value.tolist())
        make = _arena.InArena.__init__

        def make_failing(self, *args):
            make(self, *args)
            self._memory = SimpleNamespace(has_gpu_result=lambda: False)

        _arena.InArena.__init__ = make_failing
        with pytest.raises(graywire.Fenced, match="step 7 committed"):
            all_reduce(value)
        assert [(it.step, it.committed) for it in comm.fenced_calls] == [(7, True)]
        return set(value.tolist())

    assert job.run(main) == [{4}, {1}, {4}, {4}]


@pytest.mark.skipif(DEVICE == "cuda", reason="there is a driver")
def test_a_rank_with_no_driver_says_so_and_sums_on_the_processor(job, capfd):
    job.variables["GRAYWIRE_GPU_MIB"] = "8"

    def main():
        init()
        all_reduce(value := torch.ones(3))
        dist.destroy_process_group()
        return value.tolist()

    assert job.run(main) == [[4] * 3] * 4
    assert capfd.readouterr().err.count("there is no NVIDIA driver") == 4
