"""`torch.cuda.synchronize()` and sends beside a busy GPU, with the stand-in of `test_gpu_waits`."""

import contextlib
import ctypes
import threading
import time
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork
from test_gpu_waits import Gpu, Stream
from test_torch_extras import init
from torch.cuda import synchronize

import graywire.torch
from graywire.torch import _cuda, _synchronize, _tensors

#: The index of a CPU tensor's device, and so of the stand-in's.
GPU = -1


def start():
    """PyTorch's own `synchronize` then runs, down to where it would call CUDA."""
    rank, gpu = init(), Gpu().install()
    torch.cuda._lazy_init, torch.cuda.device = lambda: None, contextlib.nullcontext
    torch.cuda.is_initialized, torch.cuda.current_device = lambda: True, lambda: GPU
    torch.cuda.is_current_stream_capturing = lambda: False
    torch._C._cuda_synchronize = torch._C._accelerator_synchronizeDevice = lambda *_: None
    _synchronize.cover_synchronize()
    return rank, gpu


def launch(gpu, seconds=0.2):
    threading.Timer(seconds, gpu.launch().set).start()


def test_the_backend_wraps_both_of_pytorchs_ways_to_synchronize():
    for name in {"_cuda_synchronize", "_accelerator_synchronizeDevice"} & set(dir(torch._C)):
        assert getattr(torch._C, name).__code__.co_filename == _synchronize.__file__


@pytest.mark.skipif(not torch.version.cuda, reason="this PyTorch has no runtime of CUDA's")
def test_pytorchs_runtime_has_the_functions_that_are_called_by_name():
    for name in ["cudaStreamCreateWithPriority", "cudaThreadExchangeStreamCaptureMode"]:
        assert ctypes.cast(_cuda._runtime()[name], ctypes.c_void_p).value


@pytest.mark.parametrize("way", ["cuda", "accelerator"])
def test_it_covers_the_calls_of_every_group_and_receives(job, way):
    job.size = 2

    def main():
        rank, gpu = start()
        other, (first, second, passed) = dist.new_group(), torch.full((3, 1), 1.0 + rank)
        gathered = [torch.zeros(1), torch.zeros(1)]
        launch(gpu, 0.3 * rank)
        dist.all_reduce(first, async_op=True)
        dist.all_gather(gathered, first, async_op=True)
        dist.all_reduce(second, group=other, async_op=True)
        dist.isend(passed, 0) if rank else dist.irecv(passed, 1)
        synchronize() if way == "cuda" else torch._C._accelerator_synchronizeDevice(GPU)
        return [it.item() for it in (first, *gathered, second, passed)]

    assert job.run(main) == [[3, 3, 3, 3, 2]] * 2


def test_it_covers_callbacks_and_their_own_calls(job):
    job.size = 2

    def main():
        start()
        value = torch.ones(1)

        def again(_):
            synchronize(), time.sleep(0.1)
            dist.all_reduce(value, async_op=True).get_future().then(slowly_add)

        def slowly_add(_):
            time.sleep(0.1), value.add_(1)

        time.sleep(0.2 * dist.get_rank())
        dist.all_reduce(value, async_op=True).get_future().then(again)
        synchronize()
        return value.item()

    assert job.run(main) == [5, 5]


def test_it_waits_for_no_call_on_the_cpu_or_on_another_gpu(job):
    job.size, has_returned = 2, fork.Event()

    def main():
        rank, _ = start()
        assert rank == 0 or has_returned.wait(PATIENCE_S)
        first = dist.all_reduce(torch.ones(1), async_op=True)
        torch._C._accelerator_synchronizeDevice(GPU + 1)
        has_returned.set()
        first.wait()
        _tensors._staging_for = lambda _: None
        late = dist.irecv(torch.zeros(1), 1 - rank)
        synchronize()
        has_met.wait()
        dist.send(torch.ones(1), 1 - rank)
        return late.wait()

    has_met = fork.Barrier(2, timeout=PATIENCE_S)
    assert job.run(main) == [True, True]


@pytest.mark.parametrize("has_future", [False, True])
def test_it_raises_a_failed_calls_error_once_and_the_tensor_is_intact(job, has_future):
    job.size = 2

    def main():
        rank, _ = start()
        values = [torch.ones(1 + rank), torch.ones(1)]
        works = [dist.all_reduce(it, async_op=True) for it in values]
        futures = [it.get_future() for it in works if has_future]
        with pytest.raises(graywire.StepFailed):
            synchronize()
        synchronize()
        assert all((it == 1).all() for it in values) and all(it.done() for it in futures)
        graywire.torch.recover(1)
        dist.all_reduce(values[1], async_op=True)
        synchronize()
        return values[1].item()

    assert job.run(main) == [2, 2]


@pytest.mark.parametrize("way", ["wait", "future", "exception", "abandon", "recover"])
def test_it_raises_no_error_that_the_program_knows_of(job, way):
    job.size = 2

    def main():
        rank, _ = start()
        first, _ = (dist.all_reduce(torch.ones(1 + rank), async_op=True) for _ in range(2))
        if way in ("wait", "future"):
            with pytest.raises(Exception, match="failed"):
                (first if way == "wait" else first.get_future()).wait()
        elif way == "exception":
            while not first.is_completed():
                time.sleep(0.01)
            assert first.exception()
        else:
            graywire.torch.abandon() if way == "abandon" else graywire.torch.recover(1)
        synchronize()

    job.run(main)


def test_it_does_not_repeat_the_error_of_ddp_in_its_handler(job):
    job.size = 2

    def main():
        rank, _ = start()
        model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1))
        if rank == 1:
            with pytest.raises(graywire.StepFailed):
                dist.barrier()
            return True
        try:
            model(torch.ones(1)).sum().backward()
        except RuntimeError:
            synchronize()
            return graywire.torch.has_failed()

    assert job.run(main) == [True, True]


def test_another_threads_synchronize_does_not_take_the_error_from_the_main_one(job):
    job.size = 2

    def main():
        rank, _ = start()
        dist.all_reduce(torch.ones(1 + rank), async_op=True)
        errors = []

        def twice():
            with pytest.raises(graywire.StepFailed) as error:
                synchronize()
            synchronize()
            errors.append(error.value)

        (other := threading.Thread(target=twice)).start(), other.join()
        twice()
        return len(errors)

    assert job.run(main) == [2, 2]


@pytest.mark.parametrize("stuck", ["stream", "sender"])
def test_it_ends_by_the_deadline(job, stuck):
    job.size, job.variables["GRAYWIRE_DEADLINE"] = 2, "2"

    def main():
        rank, gpu = start()
        value = torch.ones(1)
        if stuck == "stream":
            rank and gpu.launch()
            dist.all_reduce(value, async_op=True)
        else:
            dist.irecv(value, 1 - rank)
        with pytest.raises(graywire.GraywireError):
            synchronize()
        return value.item()

    assert job.run(main) == [1, 1]


def test_calls_that_have_succeeded_are_forgotten_though_nothing_synchronizes(job):
    job.size = 1

    def main():
        start()
        for _ in range(50):
            dist.all_reduce(torch.ones(1), async_op=True).wait()
        return len(_synchronize._calls._calls)

    assert job.run(main)[0] <= 3


@pytest.mark.parametrize("ending", ["wait", "synchronize", "send", "destroy"])
def test_sends_return_before_the_gpu_reaches_them_and_keep_their_order(job, ending):
    job.size = 2

    def main():
        rank, gpu = start()
        values = list(torch.zeros(4, 1))
        if rank == 1:
            for value in values[: 4 if ending == "send" else 3]:
                dist.recv(value, 0)
            return [it.item() for it in values[:3]]
        kernel, works = gpu.launch(), [dist.isend(values[0], 1)]
        gpu.stream_id = Stream()
        works.append(dist.isend(values[1].fill_(2), 1))
        _tensors._staging_for = lambda _: None
        works.append(dist.isend(values[2].fill_(3), 1))
        threading.Timer(0.2, lambda: (values[0].fill_(1), kernel.set())).start()
        {
            "wait": works[-1].wait,
            "synchronize": synchronize,
            "send": lambda: dist.send(values[3], 1),
            "destroy": dist.destroy_process_group,
        }[ending]()
        values[0].fill_(-1)

    assert job.run(main) == [None, [1, 2, 3]]


def test_a_send_that_waits_for_the_gpu_keeps_its_callers_timeout(job):
    job.size, job.variables["GRAYWIRE_DEADLINE"] = 2, "600"

    def main():
        rank, gpu = start()
        gpu.launch()
        works = [dist.isend(torch.ones(1), 1 - rank) for _ in range(2)]
        with pytest.raises(graywire.GraywireError):
            works[rank].wait(timedelta(seconds=0.2))

    job.run(main)


def test_a_send_that_waits_for_the_gpu_does_not_outlast_a_recovery(job):
    job.size = 2

    def main():
        rank, gpu = start()
        value = torch.zeros(1)
        if rank == 0:
            kernel = gpu.launch()
            dist.isend(torch.ones(1), 1)
            gpu.stream_id = Stream()
        with pytest.raises(graywire.StepFailed):
            dist.all_reduce(torch.ones(1 + rank))
        graywire.torch.recover(1)
        if rank == 0:
            kernel.set()
        dist.recv(value, 0) if rank else dist.send(value + 2, 1)
        return value.item()

    assert job.run(main) == [0, 2]


def test_a_result_whose_way_back_is_blocked_fails_in_time_and_is_never_written(job):
    job.size, job.variables["GRAYWIRE_DEADLINE"] = 2, "5"

    def main():
        rank, _ = start()
        value, kernel = torch.ones(1), threading.Event()
        if rank == 0:
            dist.all_reduce(value)
            return value.item()
        _cuda._stream(value.device, False).kernels.append(kernel)
        with pytest.raises(graywire.TimedOut, match="not free to take its result"):
            dist.all_reduce(value, async_op=True).wait()
        kernel.set()
        assert [it.committed for it in graywire.torch.communicator().fenced_calls] == [True]
        return value.item()

    assert job.run(main) == [2, 1]


def test_only_the_backends_threads_change_their_mode_of_capture_and_before_they_ask(job):
    job.size = 1

    def main():
        _, gpu = start()
        query, askers = Stream.query, set()

        def ask(event):
            askers.add(thread := threading.get_ident())
            has_changed = ("cudaThreadExchangeStreamCaptureMode", thread) in gpu.called
            assert has_changed == (thread != threading.main_thread().ident)
            return query(event)

        Stream.query = ask
        launch(gpu)
        dist.all_reduce(torch.ones(1), async_op=True).get_future().wait()
        dist.all_reduce(torch.ones(1))
        return len(askers) > 1

    assert job.run(main) == [True]
