"""Waiting for a GPU, with a stand-in for its streams and events. CPU tensors take the place of its own."""

import contextlib
import itertools
import sys
import threading
import time
from datetime import timedelta
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork
from test_signals import interrupt
from test_torch_extras import init

import graywire.torch
from graywire.torch import _cuda, _group, _tensors


class Stream:
    """It holds kernels, each of which runs until its flag is set."""

    def __init__(self, *_, kernels=(), **__):
        self.kernels = list(kernels)
        self.stream_id, self.device_index, self.device_type = self, 0, 1

    def record_event(self):
        return Stream(kernels=self.kernels)

    def wait_event(self, event):
        self.kernels += event.kernels

    def query(self):
        return all(kernel.is_set() for kernel in self.kernels)

    def synchronize(self):
        for kernel in self.kernels:
            kernel.wait()


class Gpu:
    ExternalStream, device = Stream, contextlib.nullcontext
    is_capturing = False

    def __init__(self):
        # As in PyTorch, a change of stream runs no Python.
        self.stream_id, self._maybe_exchange_device = Stream(), abs
        native = SimpleNamespace(
            _cuda_setStream=vars(self).update, DisableTorchFunction=torch._C.DisableTorchFunction
        )
        self.torch = SimpleNamespace(cuda=self, _C=native, version=SimpleNamespace(hip=None))
        #: The runtime's functions that have been called, each with its thread.
        self.called = []

    def __getitem__(self, name):
        return lambda *_: self.called.append((name, threading.get_ident()))

    def install(self):
        """For the rest of the process's life."""
        _cuda.torch, _cuda._runtime = self.torch, lambda: self
        _tensors._staging_for = lambda tensor: _cuda.Staging(tensor.device)
        # The extension module would see that the tensors are the CPU's.
        _group.Group._run_plain = lambda *_: None
        return self

    def current_stream(self, _):
        return self.stream_id

    def current_device(self):
        return 0

    def is_initialized(self):
        return True

    def is_current_stream_capturing(self):
        return self.is_capturing

    def launch(self):
        self.stream_id.kernels.append(kernel := threading.Event())
        return kernel


@pytest.mark.parametrize("kind", ["input", "output", "receive"])
def test_a_call_that_waits_for_the_gpu_keeps_its_deadline_and_its_callers_timeout(job, kind):
    job.size, job.variables["GRAYWIRE_DEADLINE"] = 2, "3"

    def main():
        rank, gpu = init(), Gpu().install()
        value = torch.full((2,), 1.0 + rank)
        kernel = gpu.launch() if rank else threading.Event()
        work = {
            "input": lambda: dist.all_reduce(value, async_op=True),
            "output": lambda: dist.broadcast(value, 0, async_op=True),
            "receive": lambda: dist.irecv(value, 0) if rank else dist.isend(value, 1),
        }[kind]()
        if rank == 0 and kind != "input":
            return
        if rank == 1:
            with pytest.raises(graywire.GraywireError):
                work.wait(timedelta(seconds=0.1))
        with pytest.raises(graywire.GraywireError):
            work.wait()
        kernel.set()
        time.sleep(0.1)
        assert (value == 1 + rank).all()

    job.run(main)


@pytest.mark.parametrize("way", ["abort", "recover"])
def test_giving_up_does_not_wait_for_the_gpu(job, way):
    job.size, job.variables["GRAYWIRE_DEADLINE"] = 1, "600"

    def main():
        init()
        other, gpu = dist.new_group(), Gpu().install()
        kernel = gpu.launch()
        work = dist.all_reduce(torch.ones(1), async_op=True)
        if way == "abort":
            dist.group.WORLD._get_backend(torch.device("cpu")).abort()
        else:
            graywire.torch.communicator(other).abandon()
            with pytest.raises(graywire.Fenced):
                dist.barrier(other)
            graywire.torch.recover()
            kernel.set()
            dist.all_reduce(torch.ones(1))
        with pytest.raises(graywire.GraywireError):
            work.wait()

    job.run(main)


def test_one_groups_wait_for_the_gpu_holds_up_no_other_group(job):
    job.size, has_ended = 2, fork.Barrier(2, timeout=PATIENCE_S)

    def main():
        init()
        slow, quick, gpu = dist.new_group(), dist.new_group(), Gpu().install()
        kernel = gpu.launch()
        work = dist.all_reduce(first := torch.zeros(1), group=slow, async_op=True)
        time.sleep(0.2)
        gpu.stream_id = Stream()
        dist.all_reduce(second := torch.ones(1), group=quick)
        has_ended.wait()
        first += 3
        kernel.set()
        assert work.wait() and (first, second) == (6, 2)

    job.run(main)


def test_a_receive_that_waits_for_the_gpu_keeps_its_callers_timeout(job):
    job.size, job.variables["GRAYWIRE_DEADLINE"] = 2, "600"

    def main():
        if init() == 0:
            return dist.send(torch.ones(1), 1)
        Gpu().install().launch()
        with pytest.raises(graywire.TimedOut):
            dist.irecv(torch.zeros(1), 0).wait(timedelta(seconds=1))

    job.run(main)


def test_a_views_sign_is_resolved_before_it_is_copied(monkeypatch):
    """PyTorch's asynchronous copy to the host loses a sign that the view has only as a flag."""
    gpu, copied = Gpu(), []
    monkeypatch.setattr(_cuda, "torch", gpu.torch)
    monkeypatch.setattr(_cuda, "_stream", Stream)
    monkeypatch.setattr(_cuda, "_copy", lambda _, it, **__: copied.append(it))
    plain = torch.tensor(1 + 2j)
    pairs = [(None, plain.conj()), (None, torch._neg_view(plain))]
    _cuda.Staging(plain.device).copy(pairs, to_host=True)
    assert copied == [1 - 2j, -1 - 2j] and not any(it.is_conj() or it.is_neg() for it in copied)


@pytest.mark.parametrize("to_host", [False, True])
def test_a_signal_handler_never_finds_or_leaves_its_thread_on_the_side_stream(monkeypatch, to_host):
    gpu, side, seen = Gpu(), Stream(), set()
    monkeypatch.setattr(_cuda, "torch", gpu.torch)
    monkeypatch.setattr(_cuda, "_stream", lambda *_: side)
    own, staging = gpu.stream_id, _cuda.Staging(torch.device("cpu"))

    def copy(length=2):
        staging.copy([(torch.zeros(2), torch.ones(length))], to_host=to_host)

    with torch.device("cpu"):
        sys.setprofile(lambda *_: seen.add(gpu.stream_id))
        copy()
        sys.setprofile(None)
    assert seen == {own}
    for point in itertools.count():
        if not interrupt(copy, point):
            break
        assert gpu.stream_id is own, f"at point {point}"
    with pytest.raises(RuntimeError, match="size"):
        copy(3)
    assert gpu.stream_id is own
    monkeypatch.setattr(_cuda, "_copy", lambda *_, **__: seen.add(gpu.stream_id))
    copy()
    assert side in seen


def test_a_call_is_refused_while_a_graph_is_being_captured(job):
    job.size = 2

    def main():
        rank, gpu, tensor = init(), Gpu().install(), torch.ones(2)
        gpu.is_capturing = True
        for call in [
            lambda: dist.all_reduce(tensor),
            lambda: dist.all_gather_into_tensor(torch.ones(4), tensor, async_op=True),
            lambda: dist.isend(tensor, 1 - rank),
            lambda: dist.irecv(tensor, 1 - rank),
            dist.barrier,
        ]:
            with pytest.raises(RuntimeError, match="cannot be captured in a CUDA graph"):
                call()
        gpu.is_capturing = False
        dist.all_reduce(tensor)
        return tensor.tolist()

    assert job.run(main) == [[2, 2]] * 2


def test_an_input_is_scaled_only_once_the_gpu_has_written_it(job):
    job.size = 2

    def main():
        init()
        kernel, tensor = Gpu().install().launch(), torch.zeros(2)
        work = dist.all_reduce(tensor, dist._make_nccl_premul_sum(0.25), async_op=True)
        tensor += 6
        kernel.set()
        work.wait()
        return tensor.tolist()

    assert job.run(main) == [[3, 3]] * 2
