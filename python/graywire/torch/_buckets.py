"""Has DDP and FSDP2 gather their gradients in buckets, which a server's ranks read where they lie.

PyTorch lets a backend allocate that memory, but by default asks none. See ``journal/buckets.md``.
"""

import contextlib
import functools
import math
import mmap
import os
import sys
from collections.abc import Sequence
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor
from torch.distributed import _composable_state
from torch.nn import Module
from torch.nn.modules.module import register_module_module_registration_hook
from torch.nn.parallel import DistributedDataParallel

from graywire import Communicator
from graywire._buffer import bucket_of
from graywire.torch._sums import note_bucket
from graywire.torch._wrappers import is_ours

_FSDP2 = "torch.distributed.fsdp._fully_shard"
_HUGE_PAGE_BYTES = 2 << 20


def allocate(
    communicator: Communicator,
    count: int,
    dtype: torch.dtype,
    device: torch.device,
    *,
    lasts: bool = False,
) -> Tensor:
    """Like ``torch.empty``. One that ``lasts`` for many steps has huge pages, even on a lone rank."""
    size = count * dtype.itemsize if device.type == "cpu" else 0
    if size > 0 and (memory := bucket_of(communicator._native, size)):
        note_bucket(memory)
        return torch.frombuffer(memory, dtype=dtype)
    if lasts and size >= _HUGE_PAGE_BYTES:
        pages = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
        # A kernel may be built without them.
        with contextlib.suppress(OSError):
            pages.madvise(mmap.MADV_HUGEPAGE)
        return torch.frombuffer(pages, dtype=dtype)
    return torch.empty(count, dtype=dtype, device=device)


def serve_ddp() -> None:
    """DDP's switch holds for every backend, so it is left alone until a DDP on the CPU uses this one."""

    def note(parent: Module, _name: str, child: Module | None) -> None:
        if isinstance(parent, DistributedDataParallel) and child is not None:
            is_served = is_ours([getattr(parent, "process_group", None)])
            if is_served and all(it.is_cpu for it in child.parameters()):
                os.environ.setdefault("DDP_DISABLE_COMM_MEM", "0")

    register_module_module_registration_hook(note)


def serve_fsdp2() -> None:
    """FSDP2 takes long to import, so if nothing has yet, this waits for its first module."""
    if f"{_FSDP2}._fsdp_param_group" in sys.modules:
        return _replace_allocator()
    states: Any = _composable_state
    original = states._insert_module_state

    def insert(module: Module, state: Any) -> None:
        if f"{_FSDP2}._fsdp_param_group" in sys.modules:
            _replace_allocator()
        original(module, state)

    states._insert_module_state = insert


@functools.cache
def _replace_allocator() -> None:
    groups: Any = sys.modules[f"{_FSDP2}._fsdp_param_group"]
    original = groups.foreach_reduce
    # PyTorch 2.8 has none.
    default: Any = getattr(groups, "DefaultReduceScatter", None)
    if default is None:
        return

    class FromBucket(default):  # type: ignore[misc]
        """Allocates one reduce-scatter's input. Its output becomes the gradients, and gains nothing."""

        def __init__(self, group: dist.ProcessGroup) -> None:
            self._group: Any = group

        def allocate(
            self, size: Sequence[int], *, dtype: torch.dtype, device: torch.device
        ) -> Tensor:
            group, self._group = self._group, None
            if group is None or device.type != "cpu":
                return torch.empty(*size, dtype=dtype, device=device)
            backend = group._get_backend(device)
            if not (communicator := getattr(backend, "communicator", None)):
                return torch.empty(*size, dtype=dtype, device=device)
            return allocate(communicator, math.prod(size), dtype, device)

    @functools.wraps(original)
    def reduce(*args: Any, **named: Any) -> Any:
        group = args[2]
        if not torch.compiler.is_compiling() and is_ours([group]):
            args = tuple(FromBucket(group) if type(it) is default else it for it in args)
        return original(*args, **named)

    groups.foreach_reduce = reduce
