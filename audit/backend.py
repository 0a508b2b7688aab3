"""P1 and P2 through PyTorch's backend: `torchrun --nproc-per-node 4 audit/backend.py`."""

import datetime
import itertools
import os
import sys
import time
from collections.abc import Iterator

import numpy as np
import torch
import torch.distributed as dist
import workload
from check import WAKE_S

import graywire

DEADLINE_S, ELEMENTS = 4, 300_007
TYPES = {"f64": torch.float64, "f32": torch.float32, "f16": torch.float16, "bf16": torch.bfloat16}
TYPES |= {"i64": torch.int64, "i32": torch.int32}


def sums(rank: int, size: int) -> Iterator[tuple[str, bool]]:
    for seed, (dtype, flavour) in enumerate(itertools.product(TYPES, ["mixed", "wide", "plain"])):
        call = workload.Call(
            "all_reduce", dtype, ELEMENTS, "sum", flavour, 0, seed, (*range(size),)
        )
        data = workload.Data(call)
        bits = data.before(rank)[0]
        dist.all_reduce(torch.from_numpy(bits.view("u1")).view(TYPES[dtype]))
        yield "a sum is exact", np.array_equal(bits, data.after(rank)[0])


def straggler(rank: int, size: int) -> Iterator[tuple[str, bool]]:
    late, tensor = size - 1, torch.ones(ELEMENTS)
    time.sleep(1.2 * DEADLINE_S * (rank == late))
    began, named = time.monotonic(), None
    try:
        dist.all_reduce(tensor)
    except graywire.StepFailed as error:
        named = error.rank
    yield "a step fails by the group's timeout", time.monotonic() - began <= DEADLINE_S + WAKE_S
    yield "it fails everywhere, and names the straggler", named == late
    yield "its tensor is intact", bool((tensor == 1).all())
    time.sleep(DEADLINE_S * (rank != late))  # An exit now would be a second fault.


def main() -> int:
    os.environ["GRAYWIRE_SERVER"] = str(int(os.environ["RANK"]) // 2)
    dist.init_process_group("graywire", timeout=datetime.timedelta(seconds=DEADLINE_S))
    place = dist.get_rank(), dist.get_world_size()
    results = [*sums(*place), *straggler(*place)]
    for promise, held in results:
        os.write(1, f"{'held' if held else 'BROKEN'}: {promise}\n".encode())
    return int(not all(held for _, held in results))


if __name__ == "__main__":
    sys.exit(main())
