"""One rank of steps.py. Each line of its input names some work, of which it takes one turn."""

import contextlib
import gc
import itertools
import json
import os
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import torch
import torch.distributed as dist
from catalog import CALLS, TRAININGS
from models import training_step

#: It gives any figure that every backend must agree on.
Step = Callable[[], object]


def counters() -> dict[str, float]:
    """Each thread's seconds on a core, by name, its time slices, and what each NIC has sent."""
    found: dict[str, float] = defaultdict(float)
    for task in Path("/proc/self/task").iterdir():
        with contextlib.suppress(OSError):
            name = "main" if int(task.name) == os.getpid() else (task / "comm").read_text().strip()
            running, _, slices = map(int, (task / "schedstat").read_text().split())
            found[f"cpu {name}"] += running / 1e9
            found["slices"] += slices
    rows = [it.split() for it in Path("/proc/net/dev").read_text().splitlines()]
    nics = [it for it in rows if it[0].startswith("nic")]
    found["bytes"] = sum(int(it[9]) for it in nics) / len(nics)
    found["packets"] = sum(int(it[10]) for it in nics) / len(nics)
    return found


def single_call(name: str) -> Step:
    """The data are zeros, which no sum changes. benchmarks/race is what checks results."""
    tensors = [torch.zeros(1024) for _ in range(8 if name == "async-8" else 1)]

    def start_and_wait() -> None:
        for work in [dist.all_reduce(it, async_op=True) for it in tensors]:
            work.wait()

    blocking: dict[str, Step] = {
        "all-reduce": lambda: dist.all_reduce(tensors[0]),
        "broadcast": lambda: dist.broadcast(tensors[0], 0),
        "barrier": dist.barrier,
    }
    return blocking.get(name, start_and_wait)


def prepare(name: str) -> tuple[Step, int]:
    """A step of this work, and how many are timed in a turn."""
    if name in CALLS:
        return single_call(name), 25 if name == "async-8" else 200
    if name == "idle":
        return lambda: time.sleep(0.2), 3
    if name == "computing":
        square = torch.ones(256, 256)
        return lambda: sum((square @ square)[0, 0].item() for _ in range(400)), 4
    return training_step(TRAININGS[name]), TRAININGS[name].steps


def take_turn(step: Step, count: int) -> dict[str, object]:
    # The job has been stopped until now.
    for _ in range(max(count // 4, 1)):
        step()
    before, times, loss = counters(), [time.perf_counter()], None
    for _ in range(count):
        loss = step()
        times.append(time.perf_counter())
    seconds = times[-1] - times[0]
    return {
        "ms": [1e3 * (end - start) for start, end in itertools.pairwise(times)],
        "loss": loss or 0,
        "rates": {key: (it - before[key]) / seconds for key, it in counters().items()},
    }


def main(backend: str) -> None:
    torch.set_num_threads(1)
    dist.init_process_group(backend)
    dist.barrier()
    print("started", flush=True)
    prepared = None
    for name in map(str.strip, sys.stdin):
        if name != prepared:
            gc.unfreeze()
            prepared, (step, count) = name, prepare(name)
            # A full collection takes longer than a step, and comes at a different one on each rank.
            gc.collect()
            gc.freeze()
            dist.barrier()
            step()
        print(json.dumps(take_turn(step, count)), flush=True)
    dist.barrier()
    gc.unfreeze()
    dist.destroy_process_group()


if __name__ == "__main__":
    main(sys.argv[1])
