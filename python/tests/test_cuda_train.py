"""`train` with CUDA tensors and generators. All the ranks share the first GPU."""

import pytest
import torch
import torch.distributed as dist
from torch import nn
from training import Drill, assert_same_bits

from graywire.torch import Run

pytestmark = pytest.mark.skipif(not torch.cuda.device_count(), reason="there is no GPU")


def script(trip):
    def build():
        layers = nn.Linear(8, 64), nn.BatchNorm1d(64), nn.Dropout(), nn.Linear(64, 1)
        model = nn.parallel.DistributedDataParallel(nn.Sequential(*layers).cuda())
        optimizer = torch.optim.AdamW(model.parameters(), fused=True)
        scaler, own = (
            torch.amp.GradScaler(growth_interval=3),
            torch.Generator("cuda").manual_seed(1),
        )
        torch.manual_seed(dist.get_rank())

        def step(n):
            batch = torch.randn(4, 8, device="cuda") + torch.rand(8, device="cuda", generator=own)
            scaler.scale(model(batch).square().mean()).backward()
            trip("update", n)
            scaler.step(optimizer), scaler.update(), optimizer.zero_grad()

        return Run(step, dict(model=model, optimizer=optimizer, scaler=scaler, own=own))

    return build


def test_a_lost_host_changes_no_bit(tmp_path):
    assert_same_bits(Drill(tmp_path, {"": (script, [(0, "update", 7, "host")])}).run()[""])


def offloading(trip):
    """Each step leaves a copy to pinned memory under way, on a side stream."""

    def build():
        run, side = script(trip)(), torch.cuda.Stream()
        layer = run.state["model"].module[0]
        copies = torch.zeros(12, *layer.weight.shape).pin_memory()

        def step(n):
            side.synchronize(), run.step(n)
            side.wait_stream(torch.cuda.current_stream())
            with torch.cuda.stream(side):
                torch.cuda._sleep(10**8)
                copies[n].copy_(layer.weight.detach(), non_blocking=True)
            if n == len(copies) - 1:
                side.synchronize()

        return Run(step, run.state | {"copies": copies})

    return build


def test_nor_does_a_killed_rank_beside_a_copy_that_is_under_way(tmp_path):
    scripts = {"": (offloading, [(1, "update", 7, "kill")])}
    assert_same_bits(Drill(tmp_path, scripts, size=2).run()[""])
