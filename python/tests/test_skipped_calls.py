"""No call returns without having been made, or takes effect after its group has ended."""

import signal
import sys
import time
from datetime import timedelta
from importlib.util import find_spec
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork

import graywire.torch
from graywire.torch._process_group import GraywireProcessGroup


def default_group():
    graywire.torch.init_process_group()
    backend = dist.group.WORLD._get_backend(torch.device("cpu"))
    return getattr(backend, "group", backend)


def test_a_recovery_ends_the_coalescing_that_an_error_left_open(job):
    def main():
        graywire.torch.init_process_group()
        with pytest.raises(graywire.GraywireError), dist._coalescing_manager():
            graywire.torch.abandon()
            dist.barrier()
        graywire.torch.recover(0)
        dist.all_reduce(tensor := torch.ones(1))
        return tensor.item()

    assert job.run(main) == [4] * 4


@pytest.mark.skipif(not hasattr(torch.jit, "trace"), reason="this PyTorch has no tracer")
def test_a_whole_process_group_refuses_to_be_traced(job):
    job.size = 1

    def main():
        whole = GraywireProcessGroup(default_group())

        def layer(tensor):
            whole.allreduce(total := tensor * 1).wait()
            return total

        with pytest.raises(RuntimeError, match="outside the trace"):
            torch.jit.trace(layer, torch.ones(1))

    job.run(main)


def test_an_old_quorums_receive_has_ended_though_its_close_waits_for_a_paused_replica(job):
    job.size, is_paused, has_started = 3, fork.Event(), fork.Barrier(4, timeout=PATIENCE_S)

    def main():
        if not find_spec("torchft"):
            stand_in = SimpleNamespace(ProcessGroupWrapper=object)
            sys.modules["torchft"] = sys.modules["torchft.process_group"] = stand_in
        from graywire.torchft import _Quorum

        quorum = _Quorum(default_group())
        quorum.barrier().wait()
        has_started.wait()
        if dist.get_rank() != 0:
            time.sleep(PATIENCE_S)
        assert is_paused.wait(PATIENCE_S)
        receive, _send = quorum.recv([torch.zeros(1)], 1, 0), quorum.send([torch.ones(1)], 2, 0)
        quorum.abort()
        return receive._native.wait(timedelta())

    job.start(main)
    has_started.wait()
    job.signal(2, signal.SIGSTOP)
    is_paused.set()
    assert job.results(0) == [True]
