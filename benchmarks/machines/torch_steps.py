"""`checked_steps` by PyTorch, on a DeviceMesh whose rows have eight ranks. It prints the same lines.

torch_steps.py BYTES GAP_MS
"""

import json
import select
import sys
import time
from collections.abc import Callable
from typing import TypeVar

import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh

import graywire.torch

T = TypeVar("T")


def timed(what: str, work: Callable[[], T]) -> T:
    at, result = time.monotonic(), work()
    line = {"did": what, "at": at, "took": time.monotonic() - at, "error": None}
    print(json.dumps(line), flush=True)
    return result


def count_wrong(group: dist.ProcessGroup, step: int, elements: int) -> int:
    """Sums fresh inputs over a group."""
    ranks, base = dist.get_process_group_ranks(group), torch.arange(elements) + step
    data = base * (dist.get_rank() + 1)
    dist.all_reduce(data, group=group)
    return int((data != base * (sum(ranks) + len(ranks))).sum())


def highest(value: int) -> int:
    values = torch.tensor([value])
    dist.all_reduce(values, dist.ReduceOp.MAX)
    return int(values)


def describe(error: graywire.GraywireError) -> dict | str:
    is_failed = isinstance(error, graywire.StepFailed)
    return {"Failed": {"cause": {"server": error.server}}} if is_failed else type(error).__name__


def main() -> None:
    elements, gap = int(sys.argv[1]) // 8, int(sys.argv[2]) / 1000
    torch.set_num_threads(1)
    timed("start", lambda: dist.init_process_group("graywire"))
    mesh = timed("mesh", lambda: init_device_mesh("cpu", (dist.get_world_size() // 8, 8)))
    groups, step = [*mesh.get_all_groups(), dist.group.WORLD], 0
    must_recover, must_stop = graywire.torch.communicator().is_replacement, False
    while not must_stop:
        if must_recover:
            timed("resync", lambda: graywire.torch.recover(0))
        at, wrong, error = time.monotonic(), 0, None
        try:
            step = highest(step) if must_recover else step
            wrong = sum(count_wrong(group, step, elements) for group in groups[:2])
            must_stop = highest(len(select.select([sys.stdin], [], [], 0)[0])) > 0
        except graywire.GraywireError as raised:
            error = describe(raised)
        line = {"step": step, "at": at, "took": time.monotonic() - at, "wrong": wrong}
        print(json.dumps(line | {"error": error}), flush=True)
        step, must_recover = step + 1, error is not None
        time.sleep(0 if must_recover else gap)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
