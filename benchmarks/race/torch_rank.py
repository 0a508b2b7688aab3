"""One rank under PyTorch: `torch_rank.py BACKEND DATA CASE...`. Rank 0 prints a line for each case.

Every call has other inputs, and every element is checked. Graywire's exact sums must have the right
bits, and other sums must be within what their roundings allow.
"""

import json
import os
import random
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import torch
import torch.distributed as dist
from case import Case
from torch import Tensor

#: Inputs repeat with this period. It is prime, so no piece that is out of place looks right.
PERIOD = 65521


class Tables:
    """One period of each rank's input and of their sum. A call takes them from a new offset."""

    def __init__(self, case: Case, data: str, is_exact: bool) -> None:
        self.dtype, bits = {"bf16": (torch.bfloat16, 8), "f32": (torch.float32, 24)}[case.dtype]
        torch.manual_seed(1)
        # Both span few enough binades that a sum of 16 terms is exact in float64.
        if data == "cauchy":
            base = torch.empty(PERIOD).cauchy_().abs().clamp(2.0**-12, 2.0**12)
        else:
            base = (torch.rand(PERIOD) + 1) * 2.0 ** torch.randint(-12, 4, (PERIOD,))
        base *= torch.randint(0, 2, (PERIOD,)) * 2 - 1
        size = dist.get_world_size()
        self.terms = [base.roll(-rank * 7919).to(self.dtype) for rank in range(size)]
        wide = torch.stack(self.terms).double()
        mantissa, exponent = wide.sum(0).frexp()
        self.total = ((mantissa * 2**bits).round() * 2.0 ** (exponent - bits)).float()
        self.slack = (0 if is_exact else 2 * size / 2**bits) * wide.abs().sum(0).float()

    def fill(self, tensor: Tensor, offset: int) -> None:
        row = self.terms[dist.get_rank()].roll(-offset)
        for part in tensor.split(PERIOD):
            part.copy_(row[: len(part)])

    def wrong(self, tensor: Tensor, offset: int, sender: int | None = None) -> int:
        """How many elements are not the sum, or not the input of `sender`."""
        truth = (self.total if sender is None else self.terms[sender]).roll(-offset).float()
        slack = self.slack.roll(-offset) * (sender is None)
        parts = tensor.split(PERIOD)
        right = ((it.float() - truth[: len(it)]).abs_() <= slack[: len(it)] for it in parts)
        return len(tensor) - sum(int(it.count_nonzero()) for it in right)


def buckets(tensor: Tensor) -> Iterator[Tensor]:
    """Sizes are log-uniform, from a thousandth of the tensor to a sixteenth."""
    draw, start = random.Random(1), 0
    while start < len(tensor):
        length = max(1, int(len(tensor) * 2 ** draw.uniform(-10, -4)))
        yield tensor[start : start + length]
        start += length


def skewed(elements: int) -> list[int]:
    """How many of each rank's so many elements go to each rank."""
    rest = [elements >> (rank + 1) for rank in range(1, dist.get_world_size())]
    return [elements - sum(rest), *rest]


def call(operation: str, given: Tensor, result: Tensor) -> None:
    if operation == "all_reduce":
        dist.all_reduce(given)
    elif operation == "buckets":
        for work in [dist.all_reduce(it, async_op=True) for it in buckets(given)]:
            work.wait()
    elif operation == "reduce_scatter":
        dist.reduce_scatter_tensor(result, given)
    elif operation == "all_gather":
        dist.all_gather_into_tensor(result, given)
    elif operation == "all_to_all":
        dist.all_to_all_single(result, given)
    elif operation == "skewed":
        splits = skewed(len(given))
        dist.all_to_all_single(result, given, [splits[dist.get_rank()]] * len(splits), splits)
    else:
        rank, size = dist.get_rank(), dist.get_world_size()
        send = dist.P2POp(dist.isend, given, (rank + 1) % size)
        receive = dist.P2POp(dist.irecv, result, (rank - 1) % size)
        for work in dist.batch_isend_irecv([send, receive]):
            work.wait()


def wrong(operation: str, tables: Tables, result: Tensor, offset: int, share: int) -> int:
    rank, size = dist.get_rank(), dist.get_world_size()
    if operation in ("reduce_scatter", "all_to_all"):
        offset += rank * share
    if operation == "skewed":
        splits = skewed(share * size)
        offset, share = offset + sum(splits[:rank]), splits[rank]
    if operation in ("all_gather", "all_to_all", "skewed"):
        return sum(tables.wrong(it, offset, peer) for peer, it in enumerate(result.split(share)))
    return tables.wrong(result, offset, (rank - 1) % size if operation == "send_recv" else None)


def sent_bytes() -> int:
    rows = map(str.split, Path("/proc/net/dev").read_text().splitlines())
    return sum(int(row[9]) for row in rows if row[0].startswith("nic"))


def measure(case: Case, tables: Tables) -> dict[str, object]:
    operation, size = case.operation, dist.get_world_size()
    share = case.size_bytes // tables.dtype.itemsize // size
    warm, timed = case.calls
    batch = min(max((1 << 20) // case.size_bytes, 1), timed)

    def tensors(elements: int) -> list[Tensor]:
        return [torch.zeros(elements, dtype=tables.dtype) for _ in range(batch)]

    inputs = results = tensors(share if operation == "all_gather" else share * size)
    if operation == "skewed":
        results = tensors(skewed(share * size)[dist.get_rank()] * size)
    elif operation not in ("all_reduce", "buckets"):
        results = tensors(share if operation == "reduce_scatter" else share * size)
    skipped, samples, errors = -(-warm // batch), [], 0
    for turn in range(skipped - (-timed // batch)):
        offsets = [(turn * batch + index) * 104729 % PERIOD for index in range(batch)]
        for tensor, offset in zip(inputs, offsets, strict=True):
            tables.fill(tensor, offset)
        dist.barrier()
        # Read between two barriers, so that no neighbour on this host has yet sent any payload.
        sent = sent_bytes()
        dist.barrier()
        cpu, start = time.process_time(), time.perf_counter()
        for given, result in zip(inputs, results, strict=True):
            call(operation, given, result)
        seconds, cpu = time.perf_counter() - start, time.process_time() - cpu
        dist.barrier()
        samples.append([seconds * 1e6, cpu * 1e3, sent_bytes() - sent])
        for result, offset in zip(results, offsets, strict=True):
            errors += wrong(operation, tables, result, offset, share)
    table = torch.tensor(samples[skipped:], dtype=torch.float64) / batch
    slowest, means, total = table[:, 0].clone(), table.mean(0) / size, torch.tensor([errors])
    dist.all_reduce(slowest, dist.ReduceOp.MAX)
    dist.all_reduce(means)
    dist.all_reduce(total)
    _, cpu_ms, wire_bytes = means.tolist()
    counts = {"wrong": total.item(), "cpu_ms": cpu_ms, "wire_bytes": wire_bytes}
    return {"samples_us": slowest.tolist(), **counts}


def main(backend: str, data: str, *names: str) -> None:
    torch.set_num_threads(1)
    dist.init_process_group(backend)
    is_exact = backend == "graywire" and os.environ["GRAYWIRE_SUM"] == "exact"
    for case in map(Case.parse, names):
        row = measure(case, Tables(case, data, is_exact))
        if dist.get_rank() == 0:
            print(json.dumps({"in_place": row}), flush=True)
    dist.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
