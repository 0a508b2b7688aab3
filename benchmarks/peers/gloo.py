"""One rank of Gloo's all-reduce, on the inputs and by the method of `graywire perf`.

Usage: gloo.py BYTES WARMUP_CALLS TIMED_CALLS, with the variables that torchrun sets.
"""

import json
import sys
import time

import numpy as np
import torch
import torch.distributed as dist

PERIOD, RANK_STRIDE, CALL_STRIDE = 65_521, 7_919, 104_729
BATCH_BYTES = 1 << 20


def make_table() -> np.ndarray:
    bits = np.arange(1, PERIOD + 1, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    bits = ((bits ^ bits >> 32) * np.uint64(0xD6E8FEB86659FD93) >> 32).astype(np.int64)
    magnitude = np.ldexp((bits >> 8 | 1 << 23).astype(np.float64), (bits >> 1 & 15) - 35)
    return np.where(bits & 1, -magnitude, magnitude)


def periods(array: np.ndarray) -> list[np.ndarray]:
    return [array[first : first + PERIOD] for first in range(0, len(array), PERIOD)]


def main(size_bytes: int, warmup: int, timed: int) -> None:
    torch.set_num_threads(1)
    dist.init_process_group("gloo")
    rank, ranks, table = dist.get_rank(), dist.get_world_size(), make_table()
    terms = [np.roll(table, -other * RANK_STRIDE) for other in range(ranks)]
    truth, slack = np.sum(terms, axis=0), np.sum(np.abs(terms), axis=0) * ranks / 2**24

    batch = min(max(BATCH_BYTES // size_bytes, 1), timed)
    tensors = [torch.ones(size_bytes // 4) for _ in range(batch)]
    warm_batches, samples_us, cpu_us, wrong = -(-warmup // batch), [], [], 0
    for index in range(warm_batches - (-timed // batch)):
        shifts = [-call * CALL_STRIDE for call in range(index * batch, (index + 1) * batch)]
        for tensor, shift in zip(tensors, shifts, strict=True):
            fresh = np.roll(terms[rank], shift)
            for period in periods(tensor.numpy()):
                period[:] = fresh[: len(period)]
        dist.barrier()
        cpu_before, start = time.process_time(), time.perf_counter()
        for tensor in tensors:
            dist.all_reduce(tensor)
        samples_us.append((time.perf_counter() - start) * 1e6 / batch)
        cpu_us.append((time.process_time() - cpu_before) * 1e6 / batch)
        dist.barrier()
        for tensor, shift in zip(tensors, shifts, strict=True):
            expected, allowed = np.roll(truth, shift), np.roll(slack, shift)
            for period in periods(tensor.numpy()):
                count = len(period)
                wrong += count - int(np.sum(np.abs(period - expected[:count]) <= allowed[:count]))

    slowest, total = torch.tensor(samples_us[warm_batches:]), torch.tensor([wrong])
    dist.all_reduce(slowest, dist.ReduceOp.MAX)
    dist.all_reduce(total)
    cpu = torch.tensor(cpu_us[warm_batches:]).mean() / ranks
    dist.all_reduce(cpu)
    if rank == 0:
        timing = {"samples_us": slowest.tolist(), "cpu_us": cpu.item(), "wrong": total.item()}
        print(json.dumps({"in_place": timing}))
    dist.destroy_process_group()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
