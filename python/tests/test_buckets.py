"""Gradients and arrays that a server's other ranks read where they lie."""

import contextlib
import copy
import io
import os
import pickle
import re
import signal
import time
from datetime import timedelta
from pathlib import Path

import numpy as np
import pytest
import torch
import torch.distributed as dist
from test_torch_extras import init, run_python
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.fsdp._fully_shard import _fsdp_collectives
from torch.nn.parallel import DistributedDataParallel
from training import Drill, assert_same_bits

import graywire.torch
from graywire._pytorch import torch_version
from graywire.torch import _buckets

COUNT = 1 << 20
needs_backend = pytest.mark.skipif(
    torch_version() < (2, 16), reason="this PyTorch has no backends in Python"
)
needs_allocator = pytest.mark.skipif(
    not hasattr(_fsdp_collectives, "DefaultReduceScatter"), reason="this FSDP2 has no allocator"
)


def is_lent(address):
    """Whether neighbours can read what lies there."""
    for line in Path("/proc/self/maps").read_text().splitlines():
        start, end = (int(it, 16) for it in line.split()[0].split("-"))
        if start <= address < end:
            return " rw-s " in line and "memfd:graywire" in line


def bucket(value):
    cpu = torch.device("cpu")
    return _buckets.allocate(graywire.torch.communicator(), COUNT, torch.float32, cpu).fill_(value)


class Model(nn.Module):
    """One layer is never used, and one only by odd ranks."""

    def __init__(self, has_unused):
        super().__init__()
        torch.manual_seed(0)
        self.layers = nn.Sequential(*(nn.Linear(301, 301) for _ in range(5)))
        self.image = nn.Conv2d(64, 128, 3).to(memory_format=torch.channels_last)
        self.has_unused = has_unused

    def forward(self, rows):
        skipped = [0, 1][: 2 - dist.get_rank() % 2] if self.has_unused else []
        for index, layer in enumerate(self.layers):
            rows = rows if index in skipped else layer(rows)
        return (
            rows.square().mean() + self.image(rows.repeat(1, 2)[:, :576].view(-1, 64, 3, 3)).std()
        )


def wrap(kind):
    model = Model(has_unused="unused" in kind)
    if kind == "fsdp2":
        mesh = init_device_mesh("cpu", (dist.get_world_size(),))
        model.image.to(memory_format=torch.contiguous_format)
        return [fully_shard(it, mesh=mesh) for it in [*model.layers, model]][-1]
    return DistributedDataParallel(
        model,
        bucket_cap_mb=0.5,
        gradient_as_bucket_view="views" in kind,
        find_unused_parameters="unused" in kind,
        static_graph="static" in kind,
    )


def train(model, between=lambda: None):
    """Every step's gradients."""
    optimizer, gradients = torch.optim.SGD(model.parameters(), lr=0.1), []
    torch.manual_seed(dist.get_rank())
    for step in range(4):
        optimizer.zero_grad(set_to_none=step % 2)
        model(torch.randn(4, 301)).backward()
        between()
        optimizer.step()
        own = (getattr(it.grad, "_local_tensor", it.grad) for it in model.parameters())
        gradients += [None if it is None else it.numpy().tobytes() for it in own]
    return gradients


@contextlib.contextmanager
def counting_buckets(are_given=True):
    original, sizes = _buckets.bucket_of, []

    def bucket_of(communicator, size):
        memory = original(communicator, size) if are_given else None
        sizes.extend([size] * (memory is not None))
        return memory

    _buckets.bucket_of = bucket_of
    yield sizes
    _buckets.bucket_of = original


KINDS = [
    *(pytest.param(it, marks=needs_backend) for it in ("ddp", "views", "unused", "static")),
    pytest.param("fsdp2", marks=needs_allocator),
]


@pytest.mark.parametrize("kind", KINDS)
def test_an_unchanged_script_gets_buckets_and_the_same_bits(job, kind):
    def main():
        init()
        with counting_buckets(are_given=False):
            expected = train(wrap(kind))
        with counting_buckets() as sizes:
            assert train(wrap(kind)) == expected
        assert sum(sizes) >= 4 * 5 * 301 * 301

    job.run(main)


@needs_backend
@pytest.mark.parametrize("views", [False, True])
def test_ddp_trains_complex_parameters(job, views):
    def main():
        init()
        layer = nn.Linear(400, 400, dtype=torch.complex64)
        model = DistributedDataParallel(layer, gradient_as_bucket_view=views)
        for _ in range(3):
            model.zero_grad()
            model(torch.full([400], 1 + 2j)).real.sum().backward()
            assert torch.allclose(layer.weight.grad, torch.tensor(1 - 2j))
        backend = dist.group.WORLD._get_backend(torch.device("cpu"))
        assert backend.allocate_tensor(COUNT, torch.complex64, torch.device("cpu")).is_complex()

    job.run(main)


@needs_backend
def test_ranks_that_are_alone_on_their_servers_get_private_huge_pages(job):
    def main():
        init()
        pairs = [dist.new_group([it, it + 2]) for it in range(2)]
        layer = nn.Linear(1024, COUNT // 1024, bias=False)
        model = DistributedDataParallel(
            layer, process_group=pairs[dist.get_rank() % 2], gradient_as_bucket_view=True
        )
        for _ in range(3):
            model.zero_grad()
            model(torch.full([1024], float(dist.get_rank()))).sum().backward()
            assert (layer.weight.grad == 1 + dist.get_rank() % 2).all()
        mappings = re.findall(
            r"(?ms)^(\w+)-(\w+) .*?^VmFlags:(.*?)$", Path("/proc/self/smaps").read_text()
        )
        address = layer.weight.grad.data_ptr()
        (flags,) = (it.split() for a, b, it in mappings if int(a, 16) <= address < int(b, 16))
        assert "sh" not in flags
        assert ("hg" in flags) == Path("/sys/kernel/mm/transparent_hugepage").exists()

    job.run(main)


@needs_allocator
def test_fsdp2_gets_buckets_if_it_is_imported_after_the_backend():
    done = run_python(
        "import torch, graywire.torch._job\n"
        "from torch.distributed.fsdp import fully_shard\n"
        "from torch.distributed.fsdp._fully_shard import _fsdp_param_group as groups\n"
        "torch.distributed.init_process_group('gloo', rank=0, world_size=1,"
        " store=torch.distributed.HashStore())\n"
        "fully_shard(torch.nn.Linear(2, 2), mesh=torch.distributed.init_device_mesh('cpu', (1,)))\n"
        "torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 2))\n"
        "import os; print(groups.foreach_reduce.__code__.co_name, os.getenv('DDP_DISABLE_COMM_MEM'))",
        GLOO_SOCKET_IFNAME="lo",
    )
    assert done.stdout == "reduce None\n", done.stderr


def test_numpy_arrays_are_summed_where_they_lie(job):
    def main():
        comm = graywire.init()
        array, part = comm.empty((4, COUNT // 4), "f4"), np.empty(COUNT // 4, "f4")
        array[:] = np.arange(COUNT // 4) + comm.rank
        comm.reduce_scatter(array, part)
        comm.all_reduce(array)
        assert (array == part).all() and (part == 4 * np.arange(COUNT // 4) + 6).all()
        assert is_lent(array.ctypes.data) and array.flags.writeable
        others = comm.empty(3), comm.empty(COUNT, object), comm.empty((0, COUNT))
        assert not any(is_lent(it.ctypes.data) for it in others) and others[0].dtype == float
        with pytest.raises(ValueError, match="negative"):
            comm.empty(-1)
        comm.close()
        assert (array == part).all() and not is_lent(comm.empty(COUNT).ctypes.data)

    job.run(main)


@contextlib.contextmanager
def child_that_checks(tensors):
    """It waits for the block to end, compares the tensors with what they were, and spoils them."""
    expected, (cue, cueing) = [it.clone() for it in tensors], os.pipe()
    if not (child := os.fork()):
        os.read(cue, 1)
        is_same = all(map(torch.equal, tensors, expected))
        [it.fill_(torch.nan) for it in tensors]
        os._exit(int(not is_same))
    yield
    os.write(cueing, b"!")
    assert os.waitpid(child, 0)[1] == 0


def test_a_child_has_a_bucket_as_it_was_and_its_writes_reach_nobody(job):
    def main():
        init()
        tensor = bucket(1)
        with child_that_checks([tensor]):
            dist.all_reduce(tensor.add_(1))
            assert is_lent(tensor.data_ptr())
            with child_that_checks([tensor]):
                dist.all_reduce(tensor)
        dist.all_reduce(tensor)
        assert (tensor == 128).all() and is_lent(tensor.data_ptr())

    job.run(main)


def test_a_child_that_is_forked_in_mid_call_has_the_input_or_the_result(job):
    def main():
        init()
        tensor = bucket(1)
        for _ in range(12):
            future = dist.all_reduce(tensor.fill_(1), async_op=True).get_future()
            while not future.done():
                if not (child := os.fork()):
                    os._exit(int(tensor.unique().tolist() not in ([1], [4])))
                assert os.waitpid(child, 0)[1] == 0
            assert (tensor == 4).all()

    job.run(main)


@needs_backend
def test_training_is_the_same_beside_children_that_write_their_gradients(job):
    def main():
        init()
        expected, model = train(wrap("views")), wrap("views")
        with contextlib.ExitStack() as children:

            def fork():
                children.enter_context(child_that_checks([it.grad for it in model.parameters()]))

            assert train(model, fork) == expected

    job.run(main)


def test_a_buckets_tensor_is_like_any_other(job):
    def main():
        init()
        tensor, file = bucket(2), io.BytesIO()
        torch.save(tensor, file)
        file.seek(0)
        for other in torch.load(file), pickle.loads(pickle.dumps(tensor)), copy.deepcopy(tensor):
            assert torch.equal(other, tensor) and not is_lent(other.data_ptr())
        assert not tensor.is_shared() and not tensor.is_pinned()
        with pytest.raises(RuntimeError, match="not resizable"):
            bucket(2).resize_(2 * COUNT)
        with pytest.raises(RuntimeError, match="not resizable"):
            tensor.untyped_storage().resize_(0)
        dist.all_reduce(tensor.resize_(COUNT // 2))
        dist.all_reduce(tensor.share_memory_())
        assert tensor.is_shared() and (tensor == 32).all()

    job.run(main)


@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP])
def test_a_neighbour_that_is_struck_in_mid_call_spoils_no_bucket(job, blow):
    def main():
        rank = init()
        tensors = [bucket(0) for _ in range(8)]
        dist.barrier()
        options = dist.AllreduceOptions()
        options.timeout = timedelta(seconds=3)
        works = [dist.group.WORLD.allreduce([it.fill_(rank + 1)], options) for it in tensors[:-1]]
        if rank == 1:
            works[0].wait()
            os.kill(os.getpid(), blow)
        works.append(dist.group.WORLD.allreduce([tensors[-1].fill_(rank + 1)], options))
        outcomes = []
        for work, tensor in zip(works, tensors, strict=True):
            try:
                outcomes.append(work.wait())
            except RuntimeError:
                outcomes.append(False)
            assert (tensor == (10 if outcomes[-1] else rank + 1)).all()
            tensor.fill_(-1)
        time.sleep(0.1)
        assert all((it == -1).all() for it in tensors)
        return outcomes

    job.start(main)
    outcomes = job.results(0, 2, 3)
    assert outcomes[0] == outcomes[1] == outcomes[2] and outcomes[0][0] and not outcomes[0][-1]


@pytest.mark.parametrize("kind", ["ddp", "fsdp2"])
def test_training_in_buckets_outlives_lost_ranks_with_the_same_bits(tmp_path, kind):
    def script(trip, mesh):
        def build():
            torch.manual_seed(0)
            model = nn.Sequential(*(nn.Linear(600, 600, bias=False) for _ in range(3)))
            first, notes = model[0], {"n": 0}
            if kind == "fsdp2":
                model = [fully_shard(it, mesh=mesh) for it in [*model, model]][-1]
            else:
                model = DistributedDataParallel(model, bucket_cap_mb=1)
            optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)

            def after_first(_module, _inputs, output):
                output.register_hook(lambda _: trip("backward", notes["n"]))

            def step(n):
                notes["n"] = n
                generator = torch.Generator().manual_seed(4 * n + dist.get_rank())
                model(torch.randn(4, 600, generator=generator)).square().mean().backward()
                optimizer.step()
                optimizer.zero_grad()

            first.register_forward_hook(after_first)
            return graywire.torch.Run(step, dict(model=model, optimizer=optimizer, notes=notes))

        return build

    scripts = {kind: (script, [(1, "backward", 5, "rank"), (2, "backward", 9, "host")])}
    drill = Drill(tmp_path, scripts, prepare=lambda: init_device_mesh("cpu", (4,)))
    assert_same_bits(drill.run()[kind])
