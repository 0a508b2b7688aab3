"""A rank that is careless with PyTorch's asynchronous calls, and checks every tensor all the same.

    torchrun --nproc-per-node 4 audit/heedless.py [SECONDS]

It drops works and tensors, points tensors at other memory, waits in every way or never, and is
interrupted by a signal or a short timeout now and then. A tensor must end with its input or its sum,
an OK call must have summed calls of one round, and freed memory must stay untouched.
"""

import collections
import contextlib
import datetime
import os
import random
import signal
import sys
import time
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor

import graywire
import graywire.torch

LENGTHS = [1, 7, 256, 1024, 1025, 5000, 40_000, 400_000]
WAYS = ["wait", "future", "poll", "never", "drop", "repoint", "block", "strided", "twice"]


class Interrupt(Exception):
    pass


class Round:
    """Calls that every rank makes alike, and waits for in its own way."""

    def __init__(self, number: int, own: random.Random) -> None:
        self.number, self.own = number, own
        self.kept: list[tuple[Tensor, list[int]]] = []
        self.canaries: list[Tensor] = []

    def run(self, is_impatient: bool) -> None:
        shared, size = random.Random(self.number), dist.get_world_size()
        for index in range(shared.randint(1, 30)):
            length, way = shared.choice(LENGTHS), self.own.choice(WAYS[:-1])
            is_twice, base = shared.random() < 0.1, self.number * 100 + index
            states = [base + dist.get_rank(), size * base + size * (size - 1) // 2]
            states += [size * states[1]] * is_twice
            tensor = torch.full([length * (1 + (way == "strided"))], states[0])
            tensor = tensor[:: 1 + (way == "strided")]
            if way != "drop":
                self.kept.append((tensor.view(-1) if way == "repoint" else tensor, states))
            for _ in range(1 + is_twice):
                work: Any = dist.all_reduce(tensor, async_op=way != "block")
            if way == "wait":
                work.wait(*[datetime.timedelta(milliseconds=1)] * is_impatient)
            elif way == "future":
                work.get_future().wait()
            elif way == "poll":
                while not work.is_completed():
                    time.sleep(0.0002)
                work.wait()
            elif way == "repoint":
                tensor.data = torch.zeros(3, dtype=tensor.dtype)
            if way in ("wait", "future", "poll", "block"):
                self.check(is_whole=True)
            del tensor, work
            self.canaries.append(torch.full([length], -1))
        dist.barrier()

    def check(self, is_whole: bool) -> None:
        for tensor, states in self.kept[-4 if is_whole else 0 :]:
            found = [int(it) for it in tensor.aminmax()]
            if found[0] != found[1] or found[0] not in states[-1 if is_whole else 0 :]:
                sys.exit(f"WRONG in round {self.number}: {found}, of {states} ({is_whole=})")
        if not is_whole and not all(bool((it == -1).all()) for it in self.canaries):
            sys.exit(f"WRONG in round {self.number}: freed memory was written")


def interrupt(*_: object) -> None:
    raise Interrupt


def main() -> None:
    os.environ["GRAYWIRE_SERVER"] = str(int(os.environ["RANK"]) // 2)
    dist.init_process_group("graywire", timeout=datetime.timedelta(seconds=20))
    signal.signal(signal.SIGALRM, interrupt)
    own, ends = random.Random(dist.get_rank()), collections.Counter[str]()
    until, number = time.monotonic() + float(sys.argv[1] if sys.argv[1:] else 30), 0
    while True:
        calls, luck = None, own.random()
        try:
            # The ranks agree on a new round's number, and on whether to stop.
            state = torch.tensor([number + 1, time.monotonic() > until])
            dist.all_reduce(state, dist.ReduceOp.MAX)
            if state[1]:
                break
            calls = Round(number := int(state[0]), own)
            try:
                signal.setitimer(signal.ITIMER_REAL, 10 ** own.uniform(-4, -1.5) * (luck < 0.1))
                calls.run(is_impatient=luck > 0.95)
            finally:
                signal.setitimer(signal.ITIMER_REAL, 0)
            calls.check(is_whole=True)
            ends["OK"] += 1
        except (Interrupt, RuntimeError, graywire.GraywireError) as error:
            ends[type(error).__name__] += 1
            graywire.torch.abandon()
            while graywire.torch.has_failed():
                with contextlib.suppress(graywire.StepFailed):
                    graywire.torch.recover(0)
        if calls:
            calls.check(is_whole=False)
    print(f"rank {dist.get_rank()} held: {dict(ends)}")
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
