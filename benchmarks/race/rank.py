"""One rank in Python. Rank 0 prints a line for each case.

Every call has other inputs, and every element is checked. Graywire's exact sums must have the right
bits, and other sums must be within what their roundings allow.
"""

import argparse
import gc
import importlib
import itertools
import json
import os
import re
import time
from pathlib import Path

import torch
from case import REDUCERS, STEPS, Case
from inputs import PERIOD, Table
from interfaces import NumPy, PyTorch, skewed
from reducer import Reducer
from torch import Tensor

Interface = PyTorch | NumPy


class Buffers:
    """One call's inputs, one for each bucket, and its result if that is not in place."""

    def __init__(self, case: Case, api: Interface, dtype: torch.dtype, tensors: str) -> None:
        def new(elements: int) -> Tensor:
            if tensors == "backend" and case.operation not in REDUCERS:
                return api.allocate(elements, dtype)
            skipped = int(tensors == "unaligned")
            return torch.empty(elements + skipped, dtype=dtype)[skipped:]

        self._operation, self._api, self._share = case.operation, api, case.share(api.size)
        whole = self._share * api.size
        lengths = [self._share] if case.operation == "all_gather" else case.buckets(api.size)
        self._inputs = [new(it) for it in lengths]
        self._starts = [0, *itertools.accumulate(lengths[:-1])]
        self._result = new(
            {
                **dict.fromkeys(("all_reduce", *STEPS, "broadcast"), 1),
                "reduce_scatter": self._share,
                "skewed": skewed(whole, api.size)[api.rank] * api.size,
            }.get(case.operation, whole)
        )
        self._operands = [api.operand(it) for it in self._inputs], api.operand(self._result)
        self.size_bytes = sum(it.nbytes for it in [*self._inputs, self._result])
        self._reducer = None
        if case.operation in REDUCERS:
            self._reducer = Reducer(self._inputs, case.operation == "ddp_views")
            self.size_bytes *= 2

    def fill(self, table: Table, offset: int) -> None:
        for tensor, start in zip(self._inputs, self._starts, strict=True):
            table.fill(tensor, offset + start, self._api.rank)
            if self._reducer:
                tensor *= self._api.size

    def call(self) -> None:
        if self._reducer:
            self._reducer.step()
        else:
            self._api.call(self._operation, *self._operands)

    def wrong(self, table: Table, offset: int) -> int:
        operation, rank, size, share = self._operation, self._api.rank, self._api.size, self._share
        if operation in ("all_reduce", *STEPS, "broadcast"):
            sender = 0 if operation == "broadcast" else None
            sums = self._reducer.sums() if self._reducer else self._inputs
            parts = zip(sums, self._starts, strict=True)
            return sum(table.wrong(it, offset + start, sender) for it, start in parts)
        if operation in ("reduce_scatter", "all_to_all"):
            offset += rank * share
        if operation == "skewed":
            splits = skewed(share * size, size)
            offset, share = offset + sum(splits[:rank]), splits[rank]
        if operation in ("all_gather", "all_to_all", "skewed"):
            blocks = self._result.split(share)
            return sum(table.wrong(it, offset, peer) for peer, it in enumerate(blocks))
        sender = (rank - 1) % size if operation == "send_recv" else None
        return table.wrong(self._result, offset, sender)


def sent_bytes() -> int:
    rows = map(str.split, Path("/proc/net/dev").read_text().splitlines())
    return sum(int(row[9]) for row in rows if row[0].startswith("nic"))


def held_bytes() -> int:
    """This process's share of the memory that it has mapped, files aside."""
    rollup = Path("/proc/self/smaps_rollup").read_text()
    return sum(int(it) << 10 for it in re.findall(r"Pss_(?:Anon|Shmem): +(\d+)", rollup))


def measure(
    case: Case, api: Interface, table: Table, args: argparse.Namespace, first_held_bytes: int
) -> dict[str, object]:
    (skipped, timed), batch = case.turns, case.batch
    buffers: list[Buffers] = []
    samples, errors, held = [], 0, 0
    for turn in range(skipped + timed):
        if args.tensors == "fresh" or not buffers:
            buffers.clear()
            buffers += [Buffers(case, api, table.dtype, args.tensors) for _ in range(batch)]
        offsets = [(turn * batch + index) * 104729 % PERIOD for index in range(batch)]
        for each, offset in zip(buffers, offsets, strict=True):
            each.fill(table, offset)
        api.barrier()
        # Read between two barriers, so that no neighbour on this host has yet sent any payload.
        sent = sent_bytes()
        api.barrier()
        if args.cue and api.rank == 0 and turn == skipped + timed // 2:
            args.cue.write_text("\n")
        cpu, start = time.process_time(), time.perf_counter()
        for each in buffers:
            each.call()
        seconds, cpu = time.perf_counter() - start, time.process_time() - cpu
        api.barrier()
        samples += [seconds * 1e6 / batch, cpu * 1e3 / batch, (sent_bytes() - sent) / batch]
        if turn == skipped + timed - 1:
            held = held_bytes() - first_held_bytes - batch * buffers[0].size_bytes
        errors += sum(it.wrong(table, offset) for it, offset in zip(buffers, offsets, strict=True))
    mine = [errors, held, *samples[3 * skipped :]]
    everyones = api.gather(torch.tensor(mine, dtype=torch.float64))
    times, cpu_ms, wire_bytes = everyones[:, 2:].view(api.size, timed, 3).unbind(2)
    return {
        "samples_us": times.amax(0).tolist(),
        "wrong": everyones[:, 0].sum().item(),
        "held_bytes": everyones[:, 1].sum().item(),
        "cpu_ms": cpu_ms.mean().item(),
        "wire_bytes": wire_bytes.mean().item(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("library", choices=["graywire", "gloo", "numpy"])
    parser.add_argument("tables", type=Path, help="the folder with a table for each type")
    parser.add_argument("cases", type=Case.parse, nargs="+")
    parser.add_argument("--tensors", default="ordinary")
    parser.add_argument("--cue", type=Path, help="a pipe to write to as the middle call starts")
    args = parser.parse_args()
    torch.set_num_threads(1)
    is_exact = args.library != "gloo" and os.environ["GRAYWIRE_SUM"] == "exact"
    tables = {it.dtype: Table(args.tables / it.dtype, it.dtype, is_exact) for it in args.cases}
    if any(it.operation in REDUCERS for it in args.cases):
        # Any DDP imports this, which takes 80 MiB whatever the backend.
        importlib.import_module("torch._dynamo")
    first_held_bytes = held_bytes()
    api = NumPy() if args.library == "numpy" else PyTorch(args.library)
    for case in args.cases:
        row = measure(case, api, tables[case.dtype], args, first_held_bytes)
        # A DDP is in a cycle of references.
        gc.collect()
        if api.rank == 0:
            print(json.dumps({"in_place": row}), flush=True)
    api.close()


if __name__ == "__main__":
    main()
