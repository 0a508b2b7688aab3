"""The job of recovery.py: the Llama under `train` or in a plain loop. Each step is written down."""

import argparse
import contextlib
import itertools
import json
import logging
import os
import pickle
import time
import zlib
from collections.abc import Iterable
from pathlib import Path

import torch
import torch.distributed as dist
from llama import BYTES, Llama
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor

import graywire.torch

parser = argparse.ArgumentParser(description=__doc__)
for flag in "events", "memory", "layout":
    parser.add_argument(flag)
for flag in "width", "tokens", "steps", "every":
    parser.add_argument(flag, type=int)
args = parser.parse_args()


def note(what: str, **fields: object) -> None:
    host, rank = int(os.environ["GRAYWIRE_SUPERVISOR"].split()[0]), int(os.environ["RANK"])
    event = dict(what=what, time=time.monotonic(), host=host, rank=rank, pid=os.getpid(), **fields)
    with open(args.events, "a") as file:
        file.write(json.dumps(event) + "\n")


class Notes(logging.Handler):
    def emit(self, record: logging.LogRecord) -> None:
        note("log", words=record.getMessage())


def local(tensor: torch.Tensor) -> torch.Tensor:
    return (tensor.to_local() if isinstance(tensor, DTensor) else tensor).detach()


def whole_steps(homes: Iterable[str | Path]) -> list[int]:
    """Of the snapshots that have a record and all their pieces on these hosts."""
    files = {it.name: it for home in homes for it in Path(home, args.memory).glob("*/*/*-*")}
    steps = []
    for name in (it for it in files if it.startswith("record-")):
        # A host may be killed at any time.
        with contextlib.suppress(FileNotFoundError, pickle.UnpicklingError):
            record = pickle.loads(files[name].read_bytes())
            pieces = itertools.chain(*record["labels"], *itertools.chain(*record["table"]))
            steps += [record["step"]] * (files.keys() >= set(pieces))
    return steps


def start() -> int:
    homes = [""] * dist.get_world_size()
    dist.all_gather_object(homes, os.getcwd())
    if dist.get_rank() == 0:
        note("start", in_job=whole_steps(homes), anywhere=whole_steps(Path.cwd().parent.iterdir()))
    return 0


def build() -> graywire.torch.Run:
    torch.manual_seed(0)
    llama = Llama(args.width)
    model: torch.nn.Module = llama
    if args.layout == "ddp":
        model = torch.nn.parallel.DistributedDataParallel(llama)
    elif args.layout == "hsdp-tp":
        llama.parallelize(mesh["tp"], mesh["replica", "shard"])
    else:
        for module in [*llama.blocks, llama]:
            fully_shard(module, mesh=mesh)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
    torch.manual_seed(dist.get_rank() // (1 + (args.layout == "hsdp-tp")))

    def step(n: int) -> None:
        began, text = time.monotonic(), torch.randint(BYTES, (1, args.tokens + 1))
        guess = model(text[:, :-1]).float().flatten(0, 1)
        torch.nn.functional.cross_entropy(guess, text[:, 1:].flatten()).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        digest = 0
        for weights in model.parameters():
            digest = zlib.crc32(local(weights).numpy(), digest)
        note("step", step=n, began=began, digest=digest)

    note("built", megabytes=sum(12e-6 * local(it).numel() for it in model.parameters()))
    state = {"model": model, "optimizer": optimizer}
    return graywire.torch.Run(step, state, start, latest=lambda: 0)


logging.getLogger("graywire").addHandler(Notes())
torch.set_num_threads(1)
graywire.torch.init_process_group()
size = dist.get_world_size()
shapes = {"hsdp": (size // 2, 2), "hsdp-tp": (2, size // 4, 2)}
if args.layout != "ddp":
    shape = shapes.get(args.layout, (size,))
    mesh = init_device_mesh("cpu", shape, mesh_dim_names=("replica", "shard", "tp")[: len(shape)])
if args.every < 0:
    run = build()
    for n in range(args.steps):
        run.step(n)
else:
    graywire.torch.train(build, args.steps, every=args.every or None, memory=args.memory)
dist.destroy_process_group()
