"""A trainer beside engines that are killed and paused at any moment, and a group that is reconfigured.

    python audit/apart.py {side,reconfigure} [--seed N] [--rounds N]

Each input says whose it is, and of which round and call. It exits with 1 if a sum mixes two of
those, if a call is good on one member and failed on another, or if an engine's fault stops the trainer.
"""

import argparse
import collections
import multiprocessing
import os
import random
import secrets
import shutil
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable
from datetime import timedelta
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from torch.distributed.distributed_c10d import _new_process_group_helper, _world

import graywire
import graywire.torch

TRAINERS, MEMBERS, CALLS, KEY = 3, 4, 40, secrets.token_hex(16)
JOIN, DEADLINE = timedelta(seconds=60), timedelta(seconds=2)

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("mode", choices=["side", "reconfigure"])
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--rounds", type=int, default=12)
args = parser.parse_args()
fork = multiprocessing.get_context("fork")
folder = Path(tempfile.mkdtemp())


def start(
    turn: int, call: int, who: int, members: list[int], group: Any, name: str
) -> Callable[[], bool]:
    """Opens a sum. What it returns waits, writes down the outcome, and says whether it was good."""
    mark = turn * 1000 + call + 1
    tensor = torch.full([[3, 900, 300_000][call % 3]], mark << 8 * who)

    def end() -> bool:
        try:
            work.wait()
            outcome, expected = "OK", sum(mark << 8 * it for it in members)
        except graywire.GraywireError as error:
            outcome, expected = type(error).__name__, mark << 8 * who
        with open(folder / "record", "a") as record:
            print(name, mark, outcome if (tensor == expected).all() else "WRONG", file=record)
        return outcome == "OK"

    try:
        work: Any = dist.all_reduce(tensor, group=group, async_op=True)
    except graywire.GraywireError:
        return lambda: False
    return end


def strike(dice: random.Random) -> None:
    """This process is soon killed, or paused until about when the next round is under way."""
    pause = f"kill -STOP $0; sleep {dice.uniform(1.5, 4)}; kill -CONT $0"
    command = ["sh", "-c", dice.choice(["kill -KILL $0", pause]), str(os.getpid())]
    threading.Timer(dice.uniform(0, 0.15), subprocess.call, [command]).start()


def side_group(turn: int, who: int) -> Any:
    store = dist.PrefixStore("side", dist.FileStore(f"{folder}/side{turn}"))
    make: Any = _new_process_group_helper
    with graywire.torch.separate_job(KEY):
        group, _ = make(TRAINERS + 1, who, [], "graywire", store, f"side{turn}", timeout=JOIN)
    _world.pg_group_ranks[group] = {it: it for it in range(TRAINERS + 1)}
    dist.barrier(group)
    group.set_timeout(DEADLINE)
    return group


def join(name: str, rank: int, size: int, **options: Any) -> None:
    os.environ.update(GRAYWIRE_KEY=KEY, GRAYWIRE_FLIGHTS="off", GRAYWIRE_LOG="off")
    store = dist.FileStore(f"{folder}/{name}")
    dist.init_process_group(
        "graywire", store=store, rank=rank, world_size=size, timeout=JOIN, **options
    )


def trainer(who: int) -> None:
    join("trainer", who, TRAINERS)
    for turn in range(args.rounds):
        group, is_sound = side_group(turn, who), True
        for call in range(CALLS):
            own = start(turn, call, who, [*range(TRAINERS)], None, "trainer")
            is_sound = is_sound and start(turn, call, who, [*range(TRAINERS + 1)], group, "side")()
            assert own(), "the trainer's own call failed"
        dist.destroy_process_group(group)


def engine(turn: int) -> None:
    join(f"engine{turn}", 0, 1)
    group = side_group(turn, TRAINERS)
    strike(random.Random(f"{args.seed} {turn}"))
    for call in range(CALLS):
        start(turn, call, TRAINERS, [*range(TRAINERS + 1)], group, "side")()


def member(who: int, turns: range) -> None:
    """The last of each round is new, and is struck. The members' order changes in every round."""
    join("members", 0, 1, enable_reconfigure=True)
    store, api = dist.FileStore(f"{folder}/handles"), vars(dist)
    for turn in turns:
        store.set(f"{turn} {who}", api["_get_reconfigure_handle"]())
        order = random.Random(f"{args.seed} {turn}").sample(range(MEMBERS), MEMBERS)
        api["_reconfigure"](turn, [store.get(f"{turn} {it}").decode() for it in order]).wait()
        dist.barrier()
        world: Any = dist.group.WORLD
        world.set_timeout(DEADLINE)
        if who == MEMBERS - 1:
            strike(random.Random(f"{args.seed} {turn} fault"))
        for call in range(CALLS):
            if not start(turn, call, who, order, None, "changed")():
                break


def main() -> int:
    def spawn(target: Callable[..., None], *arguments: object) -> Any:
        (process := fork.Process(target=target, args=arguments, daemon=True)).start()
        return process

    turns = range(args.rounds)
    if args.mode == "side":
        lasting = [spawn(trainer, who) for who in range(TRAINERS)]
    else:
        lasting = [spawn(member, who, turns) for who in range(MEMBERS - 1)]
    struck = []
    for turn in turns:
        is_side = args.mode == "side"
        struck += [spawn(engine, turn) if is_side else spawn(member, MEMBERS - 1, turns[turn:][:1])]
        struck[-1].join(2)
        for process in struck[:-1]:
            process.join(90)
    for process in lasting + struck:
        process.join(90)
        process.kill()
    calls, counts = collections.defaultdict(set), collections.Counter[str]()
    for name, mark, outcome in map(str.split, (folder / "record").read_text().splitlines()):
        calls[name, mark].add(outcome)
        counts[f"{name} {outcome}"] += 1
    bad = {call: it for call, it in calls.items() if "WRONG" in it or {"OK", "StepFailed"} <= it}
    statuses = [it.exitcode for it in lasting]
    print(f"{dict(counts)}; exits {statuses}; {'BROKE' if bad else 'no sum was wrong'} {bad or ''}")
    shutil.rmtree(folder)
    return bool(bad) or any(it != 0 for it in statuses)


if __name__ == "__main__":
    sys.exit(main())
