#!/usr/bin/env python3
"""`whole_steps` on PyTorch's Gloo, by the first NIC. It has the same steps, and prints the same lines.

gloo_steps.py BYTES PARTS STEPS
"""

import itertools
import json
import os
import sys
import time

import torch
import torch.distributed as dist

BUCKET_BYTES = 25 << 20
#: One rank in so many gives an element a one, and the rest nought, so that Gloo's sums are exact.
PERIOD = 8


def uneven_sizes(size: int) -> list[int]:
    sizes = []
    for index in itertools.count(1):
        if size < 2:
            break
        sizes.append(min(size, BUCKET_BYTES // 2 + index * 16_204_042 % BUCKET_BYTES))
        size -= sizes[-1]
    return sizes


def run(name: str, sizes: list[int], is_at_once: bool) -> None:
    buckets = [torch.zeros(it // 2, dtype=torch.bfloat16) for it in sizes]
    for bucket in buckets:
        bucket[dist.get_rank() % PERIOD :: PERIOD] = 1
    dist.barrier()
    began, returned = time.monotonic(), []
    calls = (dist.all_reduce(it, async_op=True) for it in buckets)
    for call in list(calls) if is_at_once else calls:
        assert call is not None
        call.wait()
        returned.append(time.monotonic())
    dist.barrier()
    wrong = sum(int((it != dist.get_world_size() // PERIOD).sum()) for it in buckets)
    line = {"batch": name, "began": began, "returned": returned, "held": returned}
    print(json.dumps(line | {"bytes": sum(sizes), "wrong": wrong}), flush=True)


def main() -> None:
    size, parts, steps = map(int, sys.argv[1:])
    torch.set_num_threads(1)
    os.environ.setdefault("GLOO_SOCKET_IFNAME", "n0")
    began = time.monotonic()
    dist.init_process_group("gloo")
    line = {"batch": "start", "began": began, "returned": [time.monotonic()]}
    print(json.dumps(line), flush=True)
    run("warming", [BUCKET_BYTES], False)
    run("25 MiB", [BUCKET_BYTES] * 2, False)
    run("4 KiB", [4096] * 3, False)
    for step in range(steps):
        for _ in range(parts):
            run(f"step {step}", uneven_sizes(size // parts), True)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
