"""Tensors that wrap others, and calls that go past PyTorch's dispatcher."""

import functools
import os
import sys
import threading
import time
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from conftest import PATIENCE_S, fork
from test_bounds import Wrapper
from test_torch_extras import init
from test_torch_waits import as_before_2_16
from torch.distributed._shard import sharded_tensor, sharding_spec
from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook
from torch.testing._internal.two_tensor import TwoTensor

import graywire.torch
from graywire.torch._hooks import may_call


@pytest.mark.parametrize("part", [slice(None), slice(2, None), slice(1, None, 2)])
def test_a_functional_collectives_result_can_be_passed_on_unawaited(job, part):
    def main():
        init()
        as_before_2_16()
        group = dist.new_group([0, 1, 2, 3])
        result = functional.all_reduce(torch.ones(4), "sum", dist.group.WORLD)[part]
        group.allreduce([result]).wait()
        return set(result.tolist())

    assert job.run(main) == [{16}] * 4


def test_a_tensor_without_memory_of_its_own_is_refused_and_harms_nothing(job):
    def main():
        as_before_2_16()
        init()
        freed, wrapper = torch.ones(8), TwoTensor(torch.ones(8), torch.ones(8))
        views = [it[part] for it in (freed, wrapper) for part in (slice(2, 8), slice(1, 8, 2))]
        freed.untyped_storage().resize_(0)
        for view in views:
            with pytest.raises(ValueError, match="has no storage"):
                dist.all_reduce(view)
        dist.all_reduce(tensor := torch.ones(1))
        return tensor.item()

    assert job.run(main) == [4] * 4


def test_calls_that_pytorch_before_2_16_keeps_from_a_backend_in_python(job):
    def loss(tensor):
        dist.all_reduce(count := torch.ones_like(tensor))
        return (tensor / count).sum()

    def main():
        as_before_2_16()
        rank, world, ops = init(), dist.group.WORLD, torch.ops._c10d_functional
        assert torch.func.grad(loss)(torch.ones(1)).item() == 0.25
        world.allreduce(tensors=[total := torch.ones(1)]).wait()
        parts = [torch.zeros(1) for _ in range(4)]
        world.allgather(input_tensors=[total * rank], output_tensors=[parts]).wait()
        graywire.torch._detours.reroute_monitored_barrier()
        graywire.torch._detours.reroute_gather_out()
        dist.monitored_barrier()
        out = ops.all_gather_into_tensor_out(total * rank, 4, world.group_name, out=torch.zeros(4))
        return ops.wait_tensor(out).tolist(), torch.cat(parts).tolist()

    assert job.run(main) == [([0, 4, 8, 12],) * 2] * 4


def test_a_sharded_tensor_is_gathered_without_a_gpu(job):
    def main():
        rank = init()
        spec = sharding_spec.ChunkShardingSpec(0, [f"rank:{it}/cpu" for it in range(4)])
        whole = None if rank else torch.zeros(8, 1)
        sharded_tensor.full(spec, (8, 1), rank).gather(0, whole)
        return None if rank else whole.view(-1).tolist()

    job.variables["CUDA_VISIBLE_DEVICES"] = ""
    assert job.run(main)[0] == [0, 0, 1, 1, 2, 2, 3, 3]


def test_a_chain_of_callbacks_keeps_few_threads(job):
    is_chained, calls = fork.Semaphore(0), 100

    def main():
        rank, has_ended, counts = init(), threading.Event(), []

        def start(_=None):
            counts.append(len(os.listdir("/proc/self/task")))
            if len(counts) > calls:
                return has_ended.set()
            dist.all_reduce(torch.ones(1), async_op=True).get_future().then(start)
            is_chained.release()

        if rank == 0:
            start()
            assert has_ended.wait(PATIENCE_S)
            return min(counts[-20:]) - counts[0]
        for _ in range(calls):
            assert is_chained.acquire(timeout=PATIENCE_S)
            time.sleep(0.002)
            dist.all_reduce(torch.ones(1))

    job.size = 2
    assert job.run(main)[0] < 40


def test_a_call_may_outlast_the_profiler(job):
    has_stopped = fork.Semaphore(0)

    def main():
        rank, lengths = init(), []
        for _ in range(5):
            if rank == 1:
                assert has_stopped.acquire(timeout=PATIENCE_S)
                dist.all_reduce(torch.ones(1))
                continue
            with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CPU]) as it:
                work = dist.all_reduce(torch.ones(1), async_op=True)
                time.sleep(0.05)
            spans = {event.name: event.time_range.elapsed_us() for event in it.events()}
            lengths.append(spans["graywire:all_reduce"])
            # These take the place of the profiler's records.
            others = [bytearray(1 << size) for size in range(10, 21) for _ in range(16)]
            has_stopped.release()
            work.wait()
            assert all(it.count(0) == len(it) for it in others)
        return lengths

    job.size = 2
    assert min(job.run(main)[0]) >= 50_000


def test_under_torchft_a_tied_weight_is_received_under_each_of_its_names(job, tmp_path):
    has_posted = fork.Event()

    def main():
        sys.modules["torchft.process_group"] = SimpleNamespace(ProcessGroupWrapper=Wrapper)
        from graywire.torchft import ProcessGroupGraywire, Scope

        rank, wrapper = int(os.environ["RANK"]), ProcessGroupGraywire()
        wrapper._scope = Scope("quorum", is_launchers=False)
        group = wrapper._create_pg(dist.FileStore(str(tmp_path / "store")), rank, 2)
        weight = torch.full((100,), 7.0 * rank)
        if rank == 1:
            assert has_posted.wait(PATIENCE_S)
            time.sleep(0.2)
            works = [group.send([weight], 0, tag) for tag in (3, 4)]
        else:
            works = [group.recv([weight.view(-1)], 1, 3)]
            has_posted.set()
            works += [group.recv([weight.view(-1)], 1, 4)]
        assert all(it.wait() for it in works)
        return set(weight.tolist())

    job.size = 2
    assert job.run(main) == [{7}] * 2


def test_a_strided_result_can_land_under_a_functional_transform(job):
    def main():
        init()
        column = torch.ones(4, 2)[:, 0]
        # The caller's own wait is then sure to be what lands it.
        graywire.torch._stream.Stream._attend = lambda *_: None

        def loss(tensor):
            work.wait()
            return tensor.sum()

        work = dist.all_reduce(column, async_op=True)
        torch.func.grad(loss)(torch.ones(1))
        return column.tolist()

    assert job.run(main) == [[4] * 4] * 4


def test_the_calls_of_a_hooks_callbacks_come_before_the_next_buckets(job):
    def main():
        rank = init()
        layers = torch.nn.Sequential(*(torch.nn.Linear(64, 64, bias=False) for _ in range(8)))
        model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=0.01)
        state = powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2)
        model.register_comm_hook(state, powerSGD_hook.powerSGD_hook)
        torch.manual_seed(rank)
        sums = []
        for _ in range(12):
            model.zero_grad()
            model(torch.randn(4, 64)).sum().backward()
            sums += [it.grad.sum().item() for it in layers.parameters()]
        return sums

    job.size = 2
    first, second = job.run(main)
    assert first == second


def test_so_do_those_of_one_that_sleeps_on_one_rank(job):
    def hook(_, bucket):
        buffer = bucket.buffer().fill_(bucket.index())

        def again(_):
            time.sleep(dist.get_rank() * (not bucket.is_last()))
            dist.all_reduce(buffer)
            return buffer

        time.sleep(0.1 * (1 - dist.get_rank()))
        return dist.all_reduce(buffer, async_op=True).get_future().then(again)

    def main():
        init()
        layers = torch.nn.Sequential(*(torch.nn.Linear(64, 64, bias=False) for _ in range(2)))
        model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=0.01)
        model.register_comm_hook(None, hook)
        for _ in range(3):
            model(torch.ones(64)).sum().backward()
        return sorted(it.grad.max().item() for it in layers.parameters())

    job.size = 2
    assert job.run(main) == [[0, 4]] * 2


def test_one_that_waits_for_a_later_bucket_is_told_so(job):
    def hook(_, bucket):
        future = dist.all_reduce(bucket.buffer(), async_op=True).get_future()
        future = future.then(lambda _: (threading.Event().wait(), dist.barrier()))
        is_chained.set()
        return future

    def main():
        rank = init()
        model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1, bias=False))
        if rank == 1:
            assert is_chained.wait(PATIENCE_S)
            return model(torch.ones(1)).backward()
        model.register_comm_hook(None, hook)
        with pytest.raises(RuntimeError, match="may not wait for a later bucket"):
            model(torch.ones(1)).backward()

    job.size, job.variables["GRAYWIRE_JOIN_TIMEOUT"], is_chained = 2, "10", fork.Event()
    job.run(main)


def test_a_hooks_callback_may_wait_for_the_last_bucket(job):
    def hook(is_last, bucket):
        if bucket.is_last():
            is_last.set()
        future = dist.all_reduce(bucket.buffer(), async_op=True).get_future()
        own = threading.get_ident()

        def callback(it):
            # If the call has ended already, this runs in the hook itself.
            if threading.get_ident() != own:
                is_last.wait()
            return it.value()[0]

        return future.then(callback)

    def main():
        init()
        layers = torch.nn.Sequential(*(torch.nn.Linear(64, 64, bias=False) for _ in range(2)))
        model = torch.nn.parallel.DistributedDataParallel(layers, bucket_cap_mb=0.01)
        model.register_comm_hook(is_last := threading.Event(), hook)
        for _ in range(3):
            is_last.clear()
            model(torch.ones(64)).sum().backward()

    job.size = 2
    job.run(main)


HELD = pytest.mark.xfail(strict=True, reason="TC1: the backward pass waits for such a callback")


@pytest.mark.parametrize("calls", [False, pytest.param(True, marks=HELD, id="known_issue")])
def test_tc1_ranks_may_reach_a_hook_and_another_groups_call_in_different_orders(job, calls):
    def hook(_, bucket):
        future = dist.all_reduce(bucket.buffer(), async_op=True).get_future()
        if calls:
            future = future.then(lambda it: dist.barrier() or it.value())
        return future.then(lambda it: it.value()[0] / dist.get_world_size())

    class Experts(torch.nn.ModuleList):
        def forward(self, rows, group):
            rows = self[dist.get_rank()](rows)
            rows.register_hook(lambda it: dist.all_reduce(it.clone(), group=group))
            return self[2](rows)

    def main():
        init()
        experts = Experts(torch.nn.Linear(600, 600, bias=False) for _ in range(3))
        options = dict(find_unused_parameters=True, bucket_cap_mb=1)
        model = torch.nn.parallel.DistributedDataParallel(experts, **options)
        model.register_comm_hook(None, hook)
        model(torch.ones(600), dist.new_group()).sum().backward()
        return [it.grad.sum().item() for it in experts.parameters()]

    job.size, job.variables["GRAYWIRE_DEADLINE"] = 2, "5" if calls else "60"
    first, second = job.run(main)
    assert first == second and all(first)


def test_a_callbacks_call_is_found_wherever_its_names_lead():
    class State:
        def __init__(self):
            self.all_reduce_seconds, self.steps = 0, {"sum": [functools.partial(dist.all_reduce)]}

        def __call__(self, future):
            return self.again(future)

        def again(self, future):
            return self.steps["sum"][0](future.value()[0])

        def count(self, _):
            self.all_reduce_seconds += time.time() + dist.get_rank()

    state, named = State(), lambda it: getattr(dist, "barrier")()  # noqa: B009
    assert all(map(may_call, [state, state.again, lambda it: state(it), named]))
    assert may_call(type("Scaled", (), {"__init__": lambda self, it: dist.barrier()}))
    del State.__call__
    assert not may_call(state.count)


def test_one_that_cannot_be_found_is_refused(job):
    def hook(_, bucket):
        future = dist.all_reduce(bucket.buffer(), async_op=True).get_future()
        return future.then(lambda it: vars(dist)["all_reduce"](it.value()[0]))

    def main():
        init()
        model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1, bias=False))
        model.register_comm_hook(None, hook)
        with pytest.raises(RuntimeError, match="that its code does not name"):
            model(torch.ones(1)).backward()

    job.size = 2
    job.run(main)
