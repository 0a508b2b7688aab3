"""All-reduces that GPUs sum, in the memory that ``GRAYWIRE_GPU_MIB`` sets aside.

The tensors are copied there and back just as they would be to pinned memory.
"""

from collections.abc import Sequence
from types import SimpleNamespace
from typing import Any

import torch
from torch import Tensor

from graywire import Communicator
from graywire._native import Memory
from graywire.torch._tensors import Flat

_DTYPES = (torch.bfloat16, torch.float16, torch.float32)


class InArena(Flat):
    """The input and the result lie apart, since neighbours read the one while the other is written."""

    def __init__(self, tensors: Sequence[Tensor], meaning: str, memory: Memory) -> None:
        self._memory = memory
        super().__init__(tensors, meaning, copies=True)

    def read(self) -> None:
        if self._runs:
            self._move([(run, it) for it, run in self._input_runs], to_buffer=True)

    def has_result(self) -> bool:
        return self._memory.has_gpu_result()

    def _allocate(self, like: Tensor, count: int) -> Tensor:
        given, result = (
            _bytes_at(address, count * like.itemsize, like.device).view(like.dtype)
            for address in self._memory.gpu_addresses()
        )
        self._input_runs = self._runs_in(given)
        return result

    def _memory_of(self, flat: Tensor) -> Memory:
        return self._memory


def in_arena(
    communicator: Communicator, tensors: Sequence[Tensor], options: Any, meaning: str
) -> InArena | None:
    """The buffer of an all-reduce, if the kernel can do that and the rank's arena has room.

    Each rank chooses for itself, since the processor and the GPU give the same bits.
    """
    if not tensors or (index := _gpu_of(tensors[0])) is None:
        return None
    size = sum(tensor.numel() for tensor in tensors) * tensors[0].itemsize
    if (
        not size
        or tensors[0].dtype not in _DTYPES
        or options.reduceOp.op.name not in ("SUM", "AVG")
    ):
        return None
    memory = communicator._native.gpu_memory(index, size)
    return InArena(tensors, meaning, memory) if memory else None


def _gpu_of(tensor: Tensor) -> int | None:
    return tensor.get_device() if tensor.is_cuda else None


def _bytes_at(address: int, count: int, device: torch.device) -> Tensor:
    interface = {"version": 2, "shape": (count,), "typestr": "|u1", "data": (address, False)}
    view = torch.as_tensor(SimpleNamespace(__cuda_array_interface__=interface), device=device)
    if view.data_ptr() != address:
        raise RuntimeError("PyTorch cannot view Graywire's GPU memory: unset GRAYWIRE_GPU_MIB")
    return view
