"""A group as one device's backend in a process group of PyTorch's own, from PyTorch 2.16 on."""

import sys
from collections.abc import Callable
from datetime import timedelta
from types import FrameType
from typing import Any

import torch
import torch.distributed as dist
from torch._C._distributed_c10d import Backend

from graywire._pytorch import NAME
from graywire.torch._buckets import allocate
from graywire.torch._group import Group
from graywire.torch._sums import sparing
from graywire.torch._untraced import untraced


@untraced
class GraywireBackend(Backend):
    """PyTorch finds the methods by name. Those of ``FORWARDED`` are the group's own."""

    supports_splitting = supports_shrinking = True

    def __init__(
        self, group: Group, derive: Callable[[Group, str | None, list[int], timedelta], Group]
    ) -> None:
        """``derive`` makes a group, with this name and timeout, of some members of another.

        With no name it shrinks that one, which only one set of its members can do.
        """
        super().__init__(group.communicator.rank, group.communicator.size)
        self.group, self.communicator, self._derive = group, group.communicator, derive
        for name in FORWARDED:
            setattr(self, name, getattr(group, name))

    def getBackendName(self) -> str:
        return NAME

    @property
    def options(self) -> Any:
        return Backend.Options(NAME, self.group.timeout)

    def supports_tensor_alloc(self, device: torch.device | int) -> bool:
        """DDP gives only the device's index, which for the CPU is -1."""
        return device < 0 if isinstance(device, int) else device.type == "cpu"

    def allocate_tensor(self, size: int, dtype: torch.dtype, device: torch.device) -> torch.Tensor:
        # Until then an all-reduce is spared the question.
        self.allreduce = sparing(self.group.allreduce)
        if dtype.is_complex and _is_reducer(sys._getframe().f_back):
            # DDP's reducer needs complex numbers as pairs of reals, and makes only its own memory so.
            size, dtype = 2 * size, dtype.to_real()
        return allocate(self.communicator, size, dtype, device, lasts=True)

    def split(self, _store: dist.Store, ranks: list[int], opts: Any) -> "GraywireBackend | None":
        if self.rank() not in ranks:
            return None
        part = self._derive(self.group, opts.group_name, ranks, opts._timeout)
        if name := getattr(opts, "group_desc", ""):
            part.communicator._native.set_name(name)
        return GraywireBackend(part, self._derive)

    def shrink(
        self, ranks_to_exclude: list[int], shrink_flags: int = 0, opts_override: Any = None
    ) -> "GraywireBackend":
        """The excluded ranks take no part, and may be dead. PyTorch then destroys this group."""
        if shrink_flags & dist.distributed_c10d.SHRINK_ABORT:
            self.group.stream.abandon()
        self.group.stream.drain()
        ranks = [rank for rank in range(self.size()) if rank not in ranks_to_exclude]
        rest = self._derive(self.group, None, ranks, self.group.timeout)
        rest.succeed(self.group)
        return GraywireBackend(rest, self._derive)


def _is_reducer(caller: FrameType | None) -> bool:
    """DDP's reducer asks from C++, so the function of PyTorch's that is running does not."""
    return (
        caller is not None
        and caller.f_globals.get("__name__", "").startswith("torch.")
        and "allocate_tensor" not in caller.f_code.co_names
    )


def label_shrunk_groups() -> None:
    """PyTorch labels every shrunk CPU group as Gloo's, and DDP then crashes on a cast."""
    original = dist.distributed_c10d._create_shrunk_process_group

    def create(new_backend: Backend, *args: Any, **named: Any) -> dist.ProcessGroup:
        group = original(new_backend, *args, **named)
        if isinstance(new_backend, GraywireBackend):
            custom = dist.ProcessGroup.BackendType.CUSTOM
            group._register_backend(torch.device("cpu"), custom, new_backend)
            group._set_default_backend(custom)
        return group

    dist.distributed_c10d._create_shrunk_process_group = create


def leave_unwrapped() -> None:
    """``TORCH_DISTRIBUTED_DEBUG=DETAIL`` has PyTorch compare the ranks' calls over a group of Gloo's.

    Graywire compares them itself, and that group could neither outlive a rank nor admit its replacement.
    """
    original = dist.distributed_c10d._create_process_group_wrapper

    def wrap(wrapped_pg: Backend, *args: Any, **named: Any) -> Any:
        is_ours = isinstance(wrapped_pg, GraywireBackend)
        return wrapped_pg if is_ours else original(wrapped_pg, *args, **named)

    dist.distributed_c10d._create_process_group_wrapper = wrap


FORWARDED = (
    *("abort", "shutdown", "set_timeout", "_get_sequence_number_for_group"),
    *("barrier", "monitored_barrier", "broadcast", "reduce", "scatter", "gather", "gather_single"),
    *("allreduce", "allreduce_coalesced", "allreduce_sparse"),
    *("allgather", "allgather_coalesced", "all_gather_single", "all_gather_single_coalesced"),
    *("reduce_scatter", "reduce_scatter_single", "reduce_scatter_single_coalesced"),
    *("alltoall", "all_to_all_single", "send", "recv", "recv_anysource"),
)
