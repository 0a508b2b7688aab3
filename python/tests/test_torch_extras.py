"""Sparse tensors, unequal blocks, new groups from old, and what PyTorch's own tools see."""

import json
import os
import signal
import subprocess
import sys
import time

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork
from torch import nn
from torch.nn.parallel import DistributedDataParallel

import graywire.torch
from graywire._pytorch import torch_version

needs_2_16 = pytest.mark.skipif(torch_version() < (2, 16), reason="needs PyTorch 2.16")


def init() -> int:
    torch.set_num_threads(1)
    graywire.torch.init_process_group()
    return dist.get_rank()


def run_python(program: str, **variables: str) -> subprocess.CompletedProcess:
    command, variables = [sys.executable, "-c", program], os.environ | variables
    return subprocess.run(
        command, env=variables, capture_output=True, text=True, timeout=PATIENCE_S
    )


def test_an_old_pytorch_gets_one_sentence():
    done = run_python(
        "import torch, torch.distributed as dist; torch.__version__ = '2.7.1+cpu'\n"
        "dist.init_process_group('graywire', store=dist.HashStore(), rank=0, world_size=1)"
    )
    sentence = "ImportError: Graywire needs PyTorch 2.8 or newer, but 2.7.1+cpu is installed."
    assert done.stderr.splitlines()[-1] == sentence


def test_being_installed_changes_no_default():
    done = run_python(
        "import sys, torch.distributed as dist\n"
        "print(dist.Backend.default_device_backend_map['cpu'], 'graywire.torch' in sys.modules)"
    )
    assert done.stdout.split() == ["gloo", "False"], done.stderr


def test_batched_messages_and_a_receive_from_anyone(job):
    def main():
        rank, taken = init(), torch.zeros(2)
        batch = [
            dist.P2POp(dist.isend, torch.full((2,), 1.0 + rank), (rank + 1) % 4),
            dist.P2POp(dist.irecv, taken, (rank - 1) % 4),
        ]
        for work in dist.batch_isend_irecv(batch):
            work.wait()
        assert (taken == 1 + (rank - 1) % 4).all()
        dist.barrier()
        dist.send(taken, (rank + 2) % 4)
        assert dist.recv(taken) == (rank + 2) % 4

    job.run(main)


def test_the_short_forms_of_a_process_groups_methods(job):
    def main():
        rank, group = init(), dist.group.WORLD
        group.allreduce(total := torch.tensor([rank])).wait()
        group.allreduce([most := torch.tensor([rank])], op=dist.ReduceOp.MAX).wait()
        group.broadcast(third := torch.tensor([rank]), 2).wait()
        group.allgather(each := list(torch.zeros(4, 1)), torch.tensor([1.0 * rank])).wait()
        group.barrier().wait()
        assert [total, most, third, *each] == [6, 3, 2, 0, 1, 2, 3]

    job.run(main)


def test_blocks_of_unequal_size(job):
    def main():
        rank = init()

        def blocks(scale):
            return [torch.full((peer, 2), scale * (peer + 1.0)) for peer in range(4)]

        def are(tensors, expected):
            return all(map(torch.equal, tensors, expected))

        dist.all_gather(taken := blocks(0), blocks(1)[rank])
        assert are(taken, blocks(1))
        dist.gather(blocks(2)[rank], taken if rank == 1 else None, 1)
        assert are(taken, blocks(2 if rank == 1 else 1))
        dist.scatter(own := blocks(0)[rank], blocks(3) if rank == 2 else None, 2)
        assert torch.equal(own, blocks(3)[rank])
        dist.reduce_scatter(own, given := blocks(rank))
        assert torch.equal(own, blocks(6)[rank]) and are(given, blocks(rank))
        # One rank's block is not of the size that the others expect.
        taken = blocks(0)
        with pytest.raises(graywire.StepFailed):
            dist.gather(blocks(1)[rank or 1], taken if rank == 3 else None, 3)
        assert are(taken, blocks(0))

    job.run(main)


def sparse(rank: int) -> torch.Tensor:
    """Rank 0's is empty, and the others' name some rows twice."""
    chance = torch.Generator().manual_seed(rank)
    indices = torch.randint(4, (2, 5 * rank), generator=chance)
    values = torch.randint(-9, 9, (5 * rank, 3), generator=chance).float()
    return torch.sparse_coo_tensor(indices, values, (4, 6, 3), check_invariants=True)


def test_sparse_sums_keep_their_order_and_do_not_block(job):
    has_called = fork.Event()

    def main():
        rank = init()
        assert rank == 0 or has_called.wait(PATIENCE_S)
        dist.all_reduce(tensor := sparse(rank), async_op=True)
        dist.all_reduce(tensor, async_op=True)
        work = dist.all_reduce(dense := torch.ones(1), async_op=True)
        has_called.set()
        work.wait()
        expected = 4 * sum(sparse(peer).to_dense() for peer in range(4))
        assert torch.equal(tensor.to_dense(), expected) and dense == 4
        dist.all_reduce(empty := sparse(0))
        assert empty._nnz() == 0

    job.run(main)


@pytest.mark.parametrize("label", [None, 7])
def test_a_sparse_sum_keeps_the_label_that_it_was_made_with(job, label):
    job.size, has_relabelled = 2, fork.Event()

    def main():
        rank = init()
        graywire.torch.label(label)
        assert rank == 0 or has_relabelled.wait(PATIENCE_S)
        work = dist.all_reduce(tensor := torch.ones(2).to_sparse(), async_op=True)
        if rank == 0:
            graywire.torch.label(8)
            has_relabelled.set()
        work.wait()
        assert (tensor.to_dense() == 2).all()

    job.run(main)


def test_ddps_built_in_fp16_hook_works(job):
    def main():
        rank = init()
        model = DistributedDataParallel(nn.Linear(1, 1))
        model._register_builtin_comm_hook(dist.BuiltinCommHookType.FP16_COMPRESS)
        model(torch.full((1,), 2.0001 * rank)).sum().backward()
        return model.module.weight.grad.item()

    assert job.run(main) == [3] * 4


def test_sparse_tensors_of_different_shapes_fail_everywhere_and_are_left_alone(job):
    def main():
        rank = init()
        tensor = torch.ones(2, 3 + (rank == 2)).to_sparse()
        with pytest.raises(graywire.StepFailed):
            dist.all_reduce(tensor)
        assert (tensor.to_dense() == 1).all()
        graywire.torch.recover()
        dist.all_reduce(tensor := torch.ones(2).to_sparse())
        assert (tensor.to_dense() == 4).all()

    job.run(main)


def test_ddp_averages_sparse_gradients(job):
    def main():
        rank = init()
        model = DistributedDataParallel(nn.Embedding(9, 2, sparse=True))
        model(torch.tensor([rank, 8])).sum().backward()
        assert model.module.weight.grad.to_dense()[:, 0].tolist() == [0.25] * 4 + [0] * 4 + [1]

    job.run(main)


def test_a_work_that_has_failed_says_so(job):
    def main():
        rank = init()
        (good := dist.all_reduce(torch.ones(1), async_op=True)).wait()
        bad = dist.all_reduce(torch.ones(1 + (rank == 3)), async_op=True)
        while not bad.is_completed():
            time.sleep(0.001)
        assert good.get_future().done() and bad.get_future().done()
        assert good.is_success() and good.exception() is None
        assert not bad.is_success() and isinstance(bad.exception(), graywire.StepFailed)

    job.run(main)


UNAWAITED = """
import os, time, torch, torch.distributed as dist, graywire.torch
graywire.torch.init_process_group()
rank, pair = dist.get_rank(), dist.new_group([0, 1, 2, 3])
time.sleep(0.5 * (rank == 3))
works = [dist.all_reduce(t := torch.ones(1), group=g, async_op=True) for g in (None, pair)]
if rank == 3:
    print([work.wait() for work in works], t.item())
"""


def test_the_exit_lets_calls_end_that_nobody_waited_for(job):
    results = job.run(lambda: run_python(UNAWAITED))
    assert [done.returncode for done in results] == [0] * 4, results[3].stderr
    assert results[3].stdout.strip() == "[True, True] 4.0"


def test_the_profiler_shows_each_call_until_it_ends(job):
    has_called = fork.Event()

    def main():
        rank = init()
        with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CPU]) as profile:
            dist.barrier()
            if rank == 3:
                assert has_called.wait(PATIENCE_S)
                time.sleep(0.5)
            work = dist.all_reduce(torch.ones(1), async_op=True)
            if rank == 0:
                has_called.set()
            work.wait()
        spans = {event.name: event.time_range.elapsed_us() for event in profile.events()}
        assert {"graywire:barrier", "graywire:all_reduce"} <= set(spans)
        return spans["graywire:all_reduce"]

    assert job.run(main)[0] > 100_000


def test_the_profilers_spans_have_shapes(job):
    def main():
        init()
        with torch.profiler.profile(record_shapes=True) as profile:
            dist.all_reduce(torch.ones(3, 5))
        return [it.input_shapes for it in profile.events() if it.name == "graywire:all_reduce"]

    assert job.run(main) == [[[[3, 5]]]] * 4


@needs_2_16
def test_the_flight_recorder_tells_a_call_that_hangs_from_one_that_ended(job):
    has_looked = fork.Event()

    def states():
        dump = torch._C._distributed_c10d._dump_fr_trace_json(backend="graywire")
        return [(it["profiling_name"], it["state"]) for it in json.loads(dump)["entries"]]

    def main():
        rank = init()
        dist.all_reduce(torch.ones(1))
        assert rank == 0 or has_looked.wait(PATIENCE_S)
        work = dist.broadcast(torch.ones(1), 1, async_op=True)
        before = states()
        has_looked.set()
        assert work.get_future_result().wait() == 0
        # A future wakes its waiters before it runs its callbacks, of which the recorder's is one.
        limit = time.monotonic() + PATIENCE_S / 2
        while states()[-1][1] == "scheduled" and time.monotonic() < limit:
            time.sleep(0.01)
        return before, states()

    before, after = job.run(main)[0]
    assert before == [("graywire:all_reduce", "completed"), ("graywire:broadcast", "scheduled")]
    assert after == [("graywire:all_reduce", "completed"), ("graywire:broadcast", "completed")]


@needs_2_16
def test_splitting(job):
    def main():
        rank = init()
        for _ in range(2):
            group = dist.split_group(split_ranks=[[3, 0], [1]])
            if rank != 2:
                members = dist.get_process_group_ranks(group)
                dist.all_gather_object(seen := [None] * len(members), rank, group)
                assert seen == members == ([1] if rank == 1 else [3, 0])
        dist.barrier()

    job.run(main)


@needs_2_16
@pytest.mark.parametrize("lost", [0, 3])
def test_shrinking_past_a_dead_rank(job, lost):
    def main():
        rank = init()
        dist.barrier()
        if rank == lost:
            os.kill(os.getpid(), signal.SIGKILL)
        with pytest.raises(graywire.StepFailed):
            dist.all_reduce(torch.ones(1))
        dist.shrink_group([lost], shrink_flags=dist.distributed_c10d.SHRINK_ABORT)
        dist.all_reduce(total := torch.tensor(rank))
        assert total == 6 - lost and dist.get_world_size() == 3
        assert dist.get_rank() == rank - (rank > lost)
        DistributedDataParallel(nn.Linear(2, 2))(torch.ones(2)).sum().backward()
        pair = dist.new_group([0, 1])
        if dist.get_rank() < 2:
            dist.barrier(pair)

    job.start(main)
    job.results(*{0, 1, 2, 3} - {lost})


def test_a_result_that_goes_through_a_copy_leaves_a_backward_pass_alone(job):
    def main():
        init()
        model = nn.Conv2d(3, 3, 3).to(memory_format=torch.channels_last)
        loss = model(torch.ones(1, 3, 5, 5, requires_grad=True)).sum()
        dist.broadcast(model.weight.detach(), 0)
        loss.backward()
        return model.weight.tolist()

    first, *others = job.run(main)
    assert others == [first] * 3


@needs_2_16
def test_beside_gloo_a_split_outlives_its_parent_and_recovers(job, tmp_path):
    def main():
        rank = int(os.environ["RANK"])
        dist.init_process_group("gloo", f"file://{tmp_path}/store", rank=rank, world_size=4)
        parent = dist.new_group(backend="graywire")
        part = dist.split_group(parent, [[0, 1], [2, 3]])
        engine = graywire.torch.communicator(part)
        dist.destroy_process_group(parent)
        with pytest.raises(graywire.StepFailed):
            dist.all_reduce(torch.ones(1 + rank), group=part)
        graywire.torch.recover(0)
        dist.all_reduce(tensor := torch.tensor([10.0**rank]), group=part)
        dist.barrier()
        dist.destroy_process_group(part)
        with pytest.raises(graywire.GraywireError, match="has stopped"):
            engine.barrier()
        return tensor.item()

    job.variables = {"GRAYWIRE_DEADLINE": "60", "GLOO_SOCKET_IFNAME": "lo"}
    assert job.run(main) == [11, 11, 1100, 1100]
