"""Models and modes for which DDP or FSDP2 uses a bucket in an unusual way, against Gloo."""

import os

import pytest
import torch
import torch.distributed as dist
from test_buckets import COUNT, is_lent, needs_backend
from test_torch_extras import init
from torch import nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

from graywire.torch import _sums

pytestmark = needs_backend


class Two(nn.Module):
    def __init__(self, extras):
        super().__init__()
        self.body = nn.Linear(512, 512, bias=False)
        self.extras = nn.Linear(extras, 512, bias=False)

    def forward(self, step, has_extras=True):
        value = float(step + dist.get_rank())
        layers = [self.body, self.extras][: 1 + has_extras]
        return sum(it(torch.full((1, it.in_features), value)).sum() for it in layers)


def empty_parameter(group):
    model = DistributedDataParallel(Two(0), process_group=group)
    for step in range(3):
        model(step).backward()
    return model


def skipped_bucket(group):
    """One layer is at last used only under `no_sync`, so DDP reads the sum of an earlier step again."""
    options = {"find_unused_parameters": True, "skip_all_reduce_unused_params": True}
    model = DistributedDataParallel(Two(512), process_group=group, bucket_cap_mb=0.5, **options)
    for step in range(3):
        with model.no_sync():
            model(step).backward()
        model(step, step == 0).backward()
    return model


def finalized_in_inference_mode(group):
    model = DistributedDataParallel(Two(512), process_group=group)
    model.require_manual_backward_finalization = True
    for step in range(3):
        model(step).backward()
        with torch.inference_mode():
            model.finalize_backward()
    return model


def complex_shards(group):
    mesh = DeviceMesh.from_group(group, "cpu")
    model = fully_shard(nn.Linear(8, 8, dtype=torch.complex64), mesh=mesh)
    model.set_force_sum_reduction_for_comms(True)
    model.set_allocate_memory_from_process_group_for_comm(dist.get_backend(group) != "gloo")
    model(torch.full((2, 8), dist.get_rank() + 1j)).abs().sum().backward()
    return model


@pytest.mark.parametrize(
    "train", [empty_parameter, skipped_bucket, finalized_in_inference_mode, complex_shards]
)
def test_the_gradients_are_gloos(job, train, tmp_path):
    def gradients(group):
        torch.manual_seed(0)
        found = (it.grad for it in train(group).parameters())
        return [(it.to_local() if hasattr(it, "to_local") else it).tolist() for it in found]

    def main():
        torch.set_num_threads(1)
        rank = int(os.environ["RANK"])
        dist.init_process_group("graywire", f"file://{tmp_path}/store", rank=rank, world_size=2)
        return gradients(dist.new_group(backend="gloo")) == gradients(dist.group.WORLD)

    job.size, job.variables["GLOO_SOCKET_IFNAME"] = 2, "lo"
    assert all(job.run(main))


def test_a_call_that_never_started_leaves_the_buckets_next_result_in_the_bucket(job):
    def refuse(*_):
        raise KeyboardInterrupt

    def main():
        init()
        cpu = torch.device("cpu")
        bucket = dist.group.WORLD._get_backend(cpu).allocate_tensor(COUNT, torch.float32, cpu)
        assert is_lent(bucket.fill_(1).data_ptr())
        # This function stands for the backward pass. The traceback is kept.
        _sums._BACKWARD = main.__code__
        with pytest.raises(KeyboardInterrupt) as _kept:
            _sums.sparing(refuse)([bucket], None)
        dist.all_reduce(bucket)
        return bucket.unique().tolist()

    assert job.run(main) == [[4]] * 4
