"""Decides which job a new process group is part of. A group belongs to the store that it was given.

| The group's store | Its job |
|---|---|
| Comes from ``init_process_group`` | A new one, which the launcher may name |
| Is the default group's, as ``new_group``'s is | That group's, or a new one beside another backend |
| Is any other, as a side group's is | A new one, of whichever processes meet at that store |

The order in which groups are made is never consulted. The ranks that a group lists are the default
group's numbers, so they mean something only at that group's store.
"""

import sys
import traceback
from typing import Any, NamedTuple

import torch.distributed as dist

from graywire._rendezvous import Scope
from graywire._stores import layers
from graywire.torch._backend import GraywireBackend
from graywire.torch._group import Group


class Subgroup(NamedTuple):
    """Some members of a job that is running."""

    parent: Group
    members: list[int]


class NewJob(NamedTuple):
    """A job whose ranks meet at the group's store."""

    scope: Scope
    is_default: bool = False


def owner_of(options: Any) -> Subgroup | NewJob:
    """Takes the ``options`` that PyTorch gives to the maker of a backend."""
    name, ranks = options.group_id, options.global_ranks_in_group
    if not (ranks and _has_default_groups_store(options.store)):
        is_default = _is_in_init_process_group()
        return NewJob(Scope(name, is_launchers=is_default), is_default)
    rank, size = options.group_rank, options.group_size
    if (ranks.index(dist.get_rank()), len(ranks)) != (rank, size):
        raise ValueError(
            f"rank {dist.get_rank()} cannot be member {rank} of {size} in a group of the ranks "
            f"{ranks}; list no ranks for a group that has numbers of its own"
        )
    if parent := _default_group():
        return Subgroup(parent, ranks)
    return NewJob(Scope(f"{name} {ranks}", is_launchers=True))


def _has_default_groups_store(store: dist.Store) -> bool:
    """PyTorch has put two prefixes on the store that it was given: the device, and the name."""
    if not dist.is_initialized():
        return False
    default = dist.distributed_c10d._get_default_store()
    return any(given is default for given in layers(store)[2:3])


def _is_in_init_process_group() -> bool:
    """PyTorch gives a backend the same options for the default group as for a side group."""
    pytorchs = vars(dist.distributed_c10d)
    return any(
        frame.f_globals is pytorchs and frame.f_code.co_name == "init_process_group"
        for frame, _ in traceback.walk_stack(sys._getframe())
    )


def _default_group() -> Group | None:
    """What serves PyTorch's default group, for any device, if that is Graywire."""
    world = dist.distributed_c10d._get_default_group()
    for backend in map(world._get_backend, world._device_types):
        group = backend.group if isinstance(backend, GraywireBackend) else backend
        if isinstance(group, Group) and not group.closed:
            return group
    return None
