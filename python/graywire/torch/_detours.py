"""Reroutes those of PyTorch's functions that cannot use a backend which is written in Python."""

import functools
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor
from torch._C import _distributed_c10d as c10d
from torch.nn.parallel import DistributedDataParallel

from graywire.torch._process_group import GraywireProcessGroup
from graywire.torch._wrappers import is_ours


def reroute_fp16_hook() -> None:
    """The hook in C++ insists on a future of C++'s own type. Python's does the same arithmetic."""
    wrapper: Any = DistributedDataParallel
    original = wrapper._register_builtin_comm_hook

    @functools.wraps(original)
    def register(self: Any, comm_hook_type: dist.BuiltinCommHookType) -> None:
        is_fp16 = comm_hook_type == dist.BuiltinCommHookType.FP16_COMPRESS
        if is_fp16 and is_ours([self.process_group]):
            from torch.distributed.algorithms.ddp_comm_hooks import default_hooks

            self.register_comm_hook(self.process_group, default_hooks.fp16_compress_hook)
        else:
            original(self, comm_hook_type)

    wrapper._register_builtin_comm_hook = register


def reroute_monitored_barrier() -> None:
    """Before 2.16 it refuses every backend that is not named Gloo."""
    original = dist.monitored_barrier

    @functools.wraps(original)
    def barrier(
        group: Any = None, timeout: timedelta | float | None = None, wait_all_ranks: bool = False
    ) -> None:
        chosen = dist.group.WORLD if group is None else group
        if isinstance(chosen, GraywireProcessGroup):
            span = timedelta(seconds=timeout) if isinstance(timeout, int | float) else timeout
            chosen.monitored_barrier(span, wait_all_ranks)
        else:
            original(group, timeout, wait_all_ranks)

    dist.monitored_barrier = dist.distributed_c10d.monitored_barrier = barrier


@functools.cache
def reroute_gather_out() -> torch.library.Library:
    """Before 2.16 its kernel in C++ misses a process group's own method. The result must be kept."""

    def gather(input: Tensor, _group_size: int, group_name: Any, *, out: Tensor) -> Tensor:
        is_name = isinstance(group_name, str)
        group: Any = c10d._resolve_process_group(group_name) if is_name else group_name
        c10d._register_work(out, group._allgather_base(out, input.contiguous()))
        return out

    library = torch.library.Library("_c10d_functional", "IMPL")
    for device in "CPU", "CUDA":
        library.impl("all_gather_into_tensor_out", gather, device)
    return library
