"""Draws programs that make, use and destroy default groups, subgroups and side groups in any order.

A program is one list of steps. Each process takes those that it is part of, in the list's order, so
none can deadlock.
"""

import itertools
import os
import random
from dataclasses import dataclass, field
from datetime import timedelta

import torch
import torch.distributed as dist
from torch.distributed import distributed_c10d as c10d

PROCESSES = 4
STEPS = 14
TIMEOUT = timedelta(seconds=60)


@dataclass(eq=False)
class Drawn:
    kind: str
    name: str
    #: The processes, in the order of their ranks in this group.
    members: list[int]
    form: str
    #: The default group of a subgroup, or the group whose store a side group is given.
    parent: "Drawn | None" = field(default=None, repr=False)
    #: Whether a side group lists ranks, which then have nothing to do with its members.
    lists_ranks: bool = False
    is_gloos: bool = False


def draw(seed, is_named):
    """A job that ``is_named`` is the launcher's, and so has all the processes in their own order."""
    chance, steps, live, names = random.Random(seed), [], [], itertools.count()

    def some(processes, least=1):
        return chance.sample(processes, chance.randint(min(least, len(processes)), len(processes)))

    def make(kind, *args, **named):
        live.append(group := Drawn(kind, f"{kind}{next(names)}", *args, **named))
        steps.append(("make", group))

    def destroy(groups):
        for group in sorted(groups, key=lambda it: it.kind == "default"):
            live.remove(group)
            steps.extend([("use", group), ("destroy", group)])

    while len(steps) < STEPS:
        jobs = [it for it in live if it.kind == "default"]
        idle = [it for it in range(PROCESSES) if not any(it in job.members for job in jobs)]
        action = chance.choice(["default", "subgroup", "side"] * 2 + ["use", "destroy"])
        if action == "default" and idle:
            form = chance.choice(["address", "file", "prefix"])
            make("default", idle if is_named else some(idle), form, is_gloos=chance.random() < 0.2)
        elif action == "subgroup" and jobs:
            job = chance.choice(jobs)
            members = sorted(some(job.members, 2), key=job.members.index)
            make("subgroup", members, "new_group", job)
        elif action == "side":
            form = chance.choice(
                ["file", "prefix", "same", "under"] if live else ["file", "prefix"]
            )
            parent = chance.choice(live) if form in ("same", "under") else None
            members = some(parent.members if parent else range(PROCESSES), 2)
            # At the default group's own store, the ranks that are listed make it a subgroup.
            may_list = set(idle).isdisjoint(members) and not (form == "same" and parent in jobs)
            make("side", members, form, parent, may_list and chance.random() < 0.5)
        elif action == "use" and live:
            steps.append(("use", chance.choice(live)))
        elif action == "destroy" and live:
            group = chance.choice(live)
            # A default group takes along every group of its processes.
            touched = [it for it in live if set(it.members) & set(group.members)]
            destroy(touched if group.kind == "default" else [group])
    destroy(list(live))
    return steps


def expected(steps, process):
    uses = (group for action, group in steps if action == "use" and process in group.members)
    return [(it.name, it.members) for it in uses]


def run(steps, process, backend, folder):
    """Returns each group that this process has used, with the processes that it has found there."""
    made, found = {}, []
    os.makedirs(folder, exist_ok=True)
    for action, it in steps:
        if action == "make" and it.kind == "subgroup" and process in it.parent.members:
            ranks = [it.parent.members.index(member) for member in it.members]
            made[it] = dist.new_group(ranks, TIMEOUT, backend)
        elif process not in it.members:
            continue
        elif action == "make":
            maker = _make_default if it.kind == "default" else _make_side
            made[it] = maker(it, it.members.index(process), backend, _store(it, made, folder))
        elif action == "use":
            # No rank is mistaken for another's, and no group's call for another group's.
            mark = int(it.name.removeprefix(it.kind)) * PROCESSES
            blocks = [torch.tensor([-1]) for _ in it.members]
            made[it].allgather([blocks], [torch.tensor([mark + process])]).wait()
            found.append((it.name, [int(block) - mark for block in blocks]))
        else:
            dist.destroy_process_group(made.pop(it))
    return found


def _store(it, made, folder):
    if it.form in ("same", "under"):
        store = c10d._world.pg_map[made[it.parent]][1]
        return store if it.form == "same" else dist.PrefixStore("under", store)
    if it.form == "address":
        return f"file://{folder}/{it.name}"
    if it.form == "file":
        return dist.FileStore(f"{folder}/{it.name}")
    return dist.PrefixStore(it.name, dist.FileStore(f"{folder}/shared"))


def _make_default(it, rank, backend, store):
    where = {"init_method" if it.form == "address" else "store": store}
    backend = "gloo" if it.is_gloos else backend
    dist.init_process_group(
        backend, timeout=TIMEOUT, world_size=len(it.members), rank=rank, **where
    )
    return dist.group.WORLD


def _make_side(it, rank, backend, store):
    size, ranks = len(it.members), list(range(dist.get_world_size())) if it.lists_ranks else []
    group, _ = c10d._new_process_group_helper(
        size, rank, ranks, dist.Backend(backend), store, it.name, timeout=TIMEOUT
    )
    c10d._world.pg_group_ranks[group] = {member: member for member in range(size)}
    return group
