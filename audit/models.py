"""Trains seeded random DDP and FSDP2 programs on Graywire and on Gloo, and compares every gradient.

    python audit/models.py [--seeds 0..40] [--servers 2] [--ranks 2] [--faults]

Gradients are small integers and the job's size is a power of two, so Gloo's sums are exact too, and
the bits must be equal. With ``--faults`` a rank abandons calls, or stops for longer than the
deadline, in the midst of Graywire's steps. Those are recovered and run again. It exits with 0 only
if every step of every program agrees.
"""

import argparse
import contextlib
import copy
import ctypes
import datetime
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel
from torch.utils.checkpoint import checkpoint

import graywire.torch

STEPS = 7
DEADLINE_S = 6
SHAPES = [(600, 512), (512, 1024), (1001, 333), (64, 64, 8, 8), (1100, 700), (300_001,), (7,)]
HOOKS = ["allreduce", "fp16", "bf16", "builtin", "builtin fp16", "own"]


class Program:
    """What a seed stands for. It is the same on every rank."""

    def __init__(self, seed: int, has_faults: bool) -> None:
        dice = random.Random(seed)

        def chance(odds: float) -> bool:
            return dice.random() < odds

        self.seed, self.is_sharded = seed, chance(0.25)
        self.shapes = dice.choices(SHAPES[: 6 + chance(0.3)], k=dice.randint(2, 6))
        self.dtype = dice.choice(["float32"] * 3 + ["bfloat16", "float64", "complex64"])
        if self.is_sharded and self.dtype == "complex64":
            self.dtype = "float32"
        self.use = dice.choice(["all", "all", "unused", "unused", "skipped", "static"])
        self.hook = dice.choice(HOOKS) if chance(0.3) and self.dtype == "float32" else None
        self.options: dict[str, Any] = {
            "bucket_cap_mb": dice.choice([None, 1, 3]),
            "gradient_as_bucket_view": chance(0.35),
            "batched_grad_copy": chance(0.25),
            "lazy_bucket_allocation": chance(0.15),
        }
        self.microbatches = 1 + (chance(0.3) and self.use != "static")
        self.zeroing = dice.choice(["none", "none", "zero", "never"][: 4 - has_faults])
        may_join = self.use in ("all", "unused") and not (has_faults or self.is_sharded)
        self.joins = chance(0.2) and may_join
        self.forks, self.checkpoints = chance(0.3), chance(0.2)
        self.is_channels_last = chance(0.5) and not self.is_sharded
        self.threads = 1 + chance(0.1)


class Layer(nn.Module):
    """Its gradient is the tensor that it is given."""

    def __init__(self, shape: tuple[int, ...], program: Program) -> None:
        super().__init__()
        weight = torch.zeros(shape, dtype=getattr(torch, program.dtype))
        if len(shape) == 4 and program.is_channels_last:
            weight = weight.contiguous(memory_format=torch.channels_last)
        self.weight = nn.Parameter(weight)

    def forward(self, gradient: Tensor) -> Tensor:
        return torch.real((self.weight * gradient).sum()).float()


class Model(nn.Module):
    def __init__(self, program: Program) -> None:
        super().__init__()
        self.program = program
        self.layers = nn.ModuleList(Layer(it, program) for it in program.shapes)

    def forward(self, step: int, part: int) -> Tensor:
        program, losses = self.program, []
        name = f"{program.seed} {step} {part}"
        # The layers run out of order, so that DDP rebuilds its buckets.
        order = random.Random(program.seed).sample(range(len(self.layers)), len(self.layers))
        for place, index in enumerate(order):
            own = random.Random(f"{name} {index} {dist.get_rank()}")
            by_all = random.Random(f"{name} {index}").random() < 0.3
            is_skipped = {"unused": by_all or own.random() < 0.3, "skipped": by_all}
            if place and is_skipped.get(program.use) and not program.is_sharded:
                continue
            source = torch.Generator().manual_seed(own.getrandbits(60))
            gradient = torch.randint(-1, 2, program.shapes[index], generator=source)
            layer = self.layers[index]
            if program.checkpoints:
                losses.append(checkpoint(layer, gradient.to(torch.int8), use_reentrant=False))
            else:
                losses.append(layer(gradient.to(torch.int8)))
        return torch.stack(losses).sum()


def own_hook(_: Any, bucket: Any) -> torch.futures.Future[Tensor]:
    work = dist.all_reduce(bucket.buffer(), async_op=True)
    future: torch.futures.Future[Tensor] = work.get_future().then(lambda it: it.value()[0].neg_())
    return future


def wrap(model: Model, program: Program) -> Any:
    if program.is_sharded:
        for layer in list(model.layers)[::2]:
            fully_shard(layer)
        return fully_shard(model)
    uses = {"unused": {"find_unused_parameters": True}, "static": {"static_graph": True}}
    uses["skipped"] = uses["unused"] | {"skip_all_reduce_unused_params": True}
    options: dict[str, Any] = program.options | uses.get(program.use, {})
    ddp: Any = DistributedDataParallel(model, **options)
    builtin: Any = dist.BuiltinCommHookType
    if program.hook in ("builtin", "builtin fp16"):
        kind = builtin.ALLREDUCE if program.hook == "builtin" else builtin.FP16_COMPRESS
        ddp._register_builtin_comm_hook(kind)
    elif program.hook == "own":
        ddp.register_comm_hook(None, own_hook)
    elif program.hook:
        name = program.hook + "_compress" * (program.hook != "allreduce")
        ddp.register_comm_hook(None, getattr(default_hooks, f"{name}_hook"))
    return ddp


def digest(model: Model) -> list[int | None]:
    """Zeros of either sign count as one, since Gloo may start a sum from zero."""

    def one(gradient: Any) -> int:
        local = gradient.to_local() if hasattr(gradient, "to_local") else gradient
        return zlib.crc32((local + 0).contiguous().flatten().view(torch.uint8).numpy())

    return [None if it.grad is None else one(it.grad) for it in model.parameters()]


def fork_a_reader(model: Model) -> int:
    """The child must keep the gradients that it was forked with, and then it spoils them."""
    before = digest(model)
    if child := os.fork():
        return child
    torch.set_num_threads(1)
    time.sleep(0.15)
    is_intact = digest(model) == before
    for parameter in model.parameters():
        if parameter.grad is not None:
            parameter.grad.fill_(99)
    os._exit(not is_intact)


@contextlib.contextmanager
def fault(name: str, usual_s: float) -> Iterator[None]:
    """Now and then one rank is struck, at any time in its step."""
    dice = random.Random(name)
    victim, kind = dice.randrange(3 * dist.get_world_size()), dice.random()

    def strike() -> None:
        if kind > 0.08:
            return graywire.torch.abandon()
        subprocess.Popen(["sh", "-c", f"sleep {DEADLINE_S + 1}; kill -CONT {os.getpid()}"])
        ctypes.CDLL(None).kill(os.getpid(), signal.SIGSTOP)

    timer = threading.Timer(dice.uniform(0, usual_s), strike)
    if victim == dist.get_rank():
        timer.start()
    try:
        yield
    finally:
        timer.cancel()
        if victim == dist.get_rank():
            timer.join()


def train(program: Program, has_faults: bool) -> dict[str, Any]:
    torch.set_num_threads(program.threads)
    model = Model(program)
    wrapped, children = wrap(model, program), []
    record: dict[str, Any] = {"steps": [], "retries": 0}

    def run(step: int) -> None:
        if program.zeroing != "never":
            model.zero_grad(set_to_none=program.zeroing == "none")
        for part in reversed(range(program.microbatches)):
            is_held = part and not program.is_sharded
            with wrapped.no_sync() if is_held else contextlib.nullcontext():
                wrapped(step, part).backward()

    usual_s = 0.0
    with wrapped.join() if program.joins else contextlib.nullcontext():
        for step in range(STEPS - program.joins * (dist.get_rank() % 3)):
            began = time.monotonic()
            if has_faults and step:
                try:
                    with fault(f"{program.seed} {step}", usual_s):
                        run(step)
                    # A fault may have come after this rank's last call.
                    dist.barrier()
                    is_good = True
                except RuntimeError:
                    is_good = False
                if not is_good:
                    graywire.torch.abandon()
                    graywire.torch.recover(step)
                    record["retries"] += 1
                    wrapped = wrapped if program.is_sharded else wrap(model, program)
                    run(step)
            else:
                run(step)
                usual_s = min(time.monotonic() - began, 0.2)
            record["steps"].append(digest(model))
            if program.forks and step % 3 == 1 and not program.is_sharded:
                children.append(fork_a_reader(model))
    record["spoilt children"] = sum(os.waitpid(it, 0)[1] != 0 for it in children)
    record["copy"] = program.is_sharded or digest(copy.deepcopy(model))
    return record


def rank(backend: str, args: argparse.Namespace) -> None:
    has_faults = args.faults and backend == "graywire"
    timeout = datetime.timedelta(seconds=DEADLINE_S if has_faults else 60)
    dist.init_process_group(backend, timeout=timeout)
    with open(f"{args.folder}/{backend}{dist.get_rank()}", "w", buffering=1) as file:
        for seed in range(*map(int, args.seeds.split(".."))):
            try:
                record = train(Program(seed, args.faults), has_faults)
            except (RuntimeError, TypeError, ValueError, AssertionError) as error:
                record = {"error": f"{type(error).__name__}: {error}"[:300]}
            print(json.dumps({"seed": seed} | record), file=file)
    dist.destroy_process_group()


def launch(backend: str, folder: str, args: argparse.Namespace) -> list[subprocess.Popen[bytes]]:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    size = args.servers * args.ranks
    shared = os.environ | {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(port)}
    shared |= {"WORLD_SIZE": str(size), "OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"}
    shared |= {"GRAYWIRE_INTERFACES": "lo", "GRAYWIRE_JOIN_TIMEOUT": "60"}
    shared |= {"TORCH_CPP_LOG_LEVEL": "ERROR", "PYTHONWARNINGS": "ignore"}
    command = [sys.executable, __file__, *sys.argv[1:], "--backend", backend, "--folder", folder]
    places = ({"RANK": str(it), "GRAYWIRE_SERVER": f"s{it // args.ranks}"} for it in range(size))
    return [subprocess.Popen(command, env=shared | place) for place in places]


def compare(folder: Path, args: argparse.Namespace) -> bool:
    seeds, wrong, retries, refused = range(*map(int, args.seeds.split(".."))), set(), 0, set()
    for me in range(args.servers * args.ranks):
        ours, theirs = (
            {it["seed"]: it for it in map(json.loads, path.read_text().splitlines())}
            for path in (folder / f"graywire{me}", folder / f"gloo{me}")
        )
        for seed in seeds:
            got, right = ours.get(seed, {}), theirs.get(seed, {})
            retries += got.pop("retries", 0) * (me == 0)
            right.pop("retries", None)
            if "error" in right:
                refused.add(seed)
            elif (got != right or not right or got["spoilt children"]) and seed not in wrong:
                wrong.add(seed)
                print(f"rank {me}, {vars(Program(seed, args.faults))}\n  {got}\n  {right}")
    print(f"{len(seeds)} programs, of which Gloo refuses {sorted(refused)}; {retries} retries")
    print(f"DIFFERENT: {sorted(wrong)}" if wrong else "all agree")
    return not wrong


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="0..40")
    parser.add_argument("--servers", type=int, default=2)
    parser.add_argument("--ranks", type=int, default=2, help="on each server")
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--backend", help=argparse.SUPPRESS)
    parser.add_argument("--folder", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.backend:
        rank(args.backend, args)
        return 0
    with tempfile.TemporaryDirectory() as folder:
        processes = [*launch("gloo", folder, args), *launch("graywire", folder, args)]
        statuses = [it.wait() for it in processes]
        if any(statuses):
            print(f"the ranks ended with {statuses}")
        return int(not compare(Path(folder), args) or any(statuses))


if __name__ == "__main__":
    sys.exit(main())
