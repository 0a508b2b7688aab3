"""What the programs that lose a host share. Their first argument is the step at which it is lost."""

import os
import signal
import sys
import time
from collections.abc import Iterable
from pathlib import Path

import torch
import torch.distributed as dist
from common import digest

LOST_AT = int(sys.argv[1])
STEPS = 12
LAUNCHER = int(os.environ["GRAYWIRE_SUPERVISOR"].split()[0])
MEMORY = Path(f"memory{LAUNCHER}")
JOB = int(os.environ["TORCHELASTIC_RESTART_COUNT"])


def note(*words: object) -> None:
    with open("events", "a") as file:
        file.write(" ".join(map(str, (time.monotonic(), JOB, dist.get_rank(), *words))) + "\n")


def begin(step: int) -> None:
    """Rank 0's host falls silent, and loses its memory. No tensor on disk can be read afterwards."""
    note("step", step)
    if (step, JOB) == (LOST_AT, 0):
        dist.barrier()
        if dist.get_rank() == 0:
            for it in Path().rglob("*.distcp"):
                it.unlink()
            MEMORY.rename("lost")
            note("silent", LAUNCHER)
            os.kill(LAUNCHER, signal.SIGSTOP)
        time.sleep(3600)


def end(tensors: Iterable[torch.Tensor]) -> None:
    note("weights", digest(tensors))
    dist.barrier()
