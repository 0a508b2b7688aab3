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
