"""Tensors as buffers. A contiguous CPU tensor is used where it lies; any other goes through a copy."""

import hashlib
import os
import threading
from collections.abc import Sequence
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.distributed import ReduceOp

from graywire import Buffer, Op
from graywire._native import Memory, run_locked
from graywire.torch._cuda import Staging, copies, refuse_capture

_DTYPES = {
    torch.float64: "f64",
    torch.float32: "f32",
    torch.bfloat16: "bf16",
    torch.float16: "f16",
    torch.int64: "i64",
    torch.int32: "i32",
    torch.int16: "i16",
    torch.int8: "i8",
    torch.uint8: "u8",
    torch.bool: "bool",
}
_OPS: dict[str, Op] = {
    "SUM": "sum",
    "PREMUL_SUM": "sum",
    "AVG": "avg",
    "PRODUCT": "product",
    "MIN": "min",
    "MAX": "max",
    "BAND": "and",
    "BOR": "or",
    "BXOR": "xor",
}
#: For the extension module: those that take their input as it is, by a ``ReduceOp``'s hash.
PLAIN_OPS = {
    hash(ReduceOp(getattr(ReduceOp, name))): op for name, op in _OPS.items() if name != "PREMUL_SUM"
}

#: Keeps a child from inheriting a tensor that another thread has half written. A signal handler must
#: never find it held, since it may wait for a thread that forks, or that writes a result.
_no_fork: Any = threading.RLock()
os.register_at_fork(
    before=_no_fork.acquire,
    after_in_parent=_no_fork.release,
    after_in_child=_no_fork._at_fork_reinit,
)


def op_for(options: Any, tensor: Tensor) -> Op:
    """The reduction that ``options`` asks for, if it can be done on ``tensor``."""
    name = options.reduceOp.op.name
    if name not in _OPS:
        raise ValueError(f"Graywire does not support ReduceOp.{name}")
    fits = tensor.dtype in _DTYPES or (tensor.is_complex() and name in ("SUM", "AVG"))
    if not fits or (name == "PREMUL_SUM" and not tensor.is_floating_point()):
        raise TypeError(f"Graywire cannot apply ReduceOp.{name} to {tensor.dtype}")
    return _OPS[name]


def only(tensors: Sequence[Any]) -> Any:
    if len(tensors) != 1:
        raise ValueError(f"Graywire takes one tensor a rank, not {len(tensors)}")
    return tensors[0]


def carried(tensor: Tensor) -> tuple[str, int]:
    """The type in which a tensor travels, and how many of those make one of its elements."""
    if tensor.is_complex():
        return _DTYPES[tensor.dtype.to_real()], 2
    return (_DTYPES[tensor.dtype], 1) if tensor.dtype in _DTYPES else ("u8", tensor.itemsize)


def in_blocks(tensors: Sequence[Tensor]) -> str:
    """Their sizes, as a meaning: ranks whose totals agree must not succeed if their blocks do not."""
    if len(tensors) == 1:
        return ""
    sizes = str([tensor.numel() for tensor in tensors])
    if len(sizes) > 80:
        sizes = f"{sizes[:60]}... ({hashlib.sha256(sizes.encode()).hexdigest()[:16]})"
    return f"in blocks of {sizes}"


#: The addresses of a first byte and of the one after the last.
Span = tuple[int, int]


class View(NamedTuple):
    """Where a tensor's bytes lie."""

    span: Span
    #: Those of an array of bytes that covers the same memory.
    shape: tuple[int, ...]
    strides: tuple[int, ...]


class Flat:
    """Tensors of one type, end to end in one buffer."""

    is_copy = False
    #: The index of the tensors' GPU, if they are on one.
    gpu: int | None
    _copy: Tensor | None = None
    _tensors: Sequence[Tensor] = ()
    #: Each tensor with its run of the copy, until the result has been written.
    _runs: list[tuple[Tensor, Tensor]] | None = None

    def __init__(
        self, tensors: Sequence[Tensor], meaning: str = "", *, copies: bool = False
    ) -> None:
        """All ranks must give the same ``meaning``, and the same for a call's input and its output.

        With ``copies``, even a flat tensor goes through a copy.
        """
        refuse_capture()
        if not tensors:
            raise ValueError("the list of tensors is empty")
        first = flat = tensors[0]
        _check(tensors)
        self._staging = _staging_for(first)
        self.gpu = first.get_device() if self._staging else None
        is_flat = first.is_contiguous() and not first.is_conj() and not first.is_neg()
        if len(tensors) > 1 or not is_flat or self._staging or copies:
            for tensor in tensors:
                Memory.storage_of(tensor)
            # The caller may reuse its list, or point a tensor elsewhere, before the call ends.
            # Unlike `detach`, this keeps a result from counting as a new version for autograd.
            self._tensors = [tensor.data for tensor in tensors]
            self._copy = flat = self._allocate(first, sum(tensor.numel() for tensor in tensors))
            self._runs = self._runs_in(flat)
            self.is_copy = True
        self.views = [_view(tensor) for tensor in tensors if tensor.numel()]
        dtype, parts = carried(flat)
        if first.dtype not in _DTYPES:
            meaning = f"as {first.dtype} {meaning}".strip()
        self.buffer = Buffer(self._memory_of(flat), flat.numel() * parts, dtype, False, meaning)

    @property
    def spans(self) -> list[Span]:
        """The gaps in a strided tensor count as part of it."""
        return [view.span for view in self.views]

    def check_writable(self) -> None:
        """What would fail once the call has committed must be refused before it is made."""
        for tensor in self._tensors:
            steps = zip(tensor.shape, tensor.stride(), strict=True)
            if tensor.numel() and any(size > 1 and step == 0 for size, step in steps):
                raise ValueError("a result cannot be written to an expanded tensor")

    def is_settled(self) -> bool:
        """Whether the GPU has done with the tensors, and with any copy of them that ``read`` began."""
        return self._staging is None or self._staging.is_settled()

    def read(self) -> None:
        """Puts the tensors' values in the buffer, if they are not there already."""
        if self._runs:
            self._move([(run, it) for it, run in self._runs], to_buffer=True)

    def has_result(self) -> bool:
        """Whether the buffer holds the result of a call that has committed."""
        return True

    def probe_way_back(self) -> None:
        """It is next settled once nothing on the GPU would hold up ``write_back``."""
        if self._staging:
            self._staging.probe_way_back()

    def write_back(self) -> None:
        """Puts the buffer's values in the tensors, if they are not there already.

        A signal handler may come in the middle, and write this result and then a later one. So the list is
        emptied in place, and what the handler has interrupted finds nothing left to write.
        """
        if self._runs:
            self._move(self._runs, to_buffer=False)
            self._runs.clear()

    def _allocate(self, like: Tensor, count: int) -> Tensor:
        return torch.empty(count, dtype=like.dtype, device="cpu", pin_memory=like.is_cuda)

    def _memory_of(self, flat: Tensor) -> Memory:
        return Memory.of_tensor(flat)

    def _runs_in(self, flat: Tensor) -> list[tuple[Tensor, Tensor]]:
        runs = flat.split([tensor.numel() for tensor in self._tensors])
        return [(it, run.view(it.shape)) for it, run in zip(self._tensors, runs, strict=True)]

    def _move(self, pairs: list[tuple[Tensor, Tensor]], *, to_buffer: bool) -> None:
        with _any_thread(), torch._C._DisableFuncTorch():
            if self._staging:
                self._staging.copy(pairs, to_host=to_buffer)
            elif to_buffer:
                list(copies(pairs))
            else:
                run_locked(_no_fork, copies(pairs))


class Scaled(Flat):
    """An input of ``PREMUL_SUM``. Its buffer has the products, and is no call's output."""

    is_copy = True

    def __init__(self, tensors: Sequence[Tensor], meaning: str, factor: float) -> None:
        super().__init__(tensors, meaning)
        self._values = tensors[0].data.view(-1) if self._copy is None else self._copy
        self._products = torch.empty_like(self._values)
        self._factor = factor
        #: Whether the values have been asked for, and have yet to be multiplied.
        self._is_due = False
        self.buffer = self.buffer._replace(memory=Memory.of_tensor(self._products))

    def read(self) -> None:
        super().read()
        self._is_due = True
        self.is_settled()

    def is_settled(self) -> bool:
        """The host multiplies, once the values have come, so that every device gives the same bits."""
        is_settled = super().is_settled()
        if is_settled and self._is_due:
            with _any_thread():
                torch.mul(self._values, self._factor, out=self._products)
            self._is_due = False
        return is_settled


def contribution(options: Any, tensors: Sequence[Tensor], meaning: str = "") -> Flat:
    """What this rank contributes to the reduction that ``options`` asks for."""
    if options.reduceOp.op.name != "PREMUL_SUM":
        return Flat(tensors, meaning)
    refuse_capture()
    factor = float(options.reduceOp.__getstate__()[1])
    return Flat(tensors, meaning) if factor == 1 else Scaled(tensors, meaning, factor)


def in_place(tensors: Sequence[Tensor], options: Any, meaning: str = "") -> tuple[Flat, Flat]:
    """The input and the output of a reduction that leaves its result in its own tensors."""
    source = contribution(options, tensors, meaning)
    return source, Flat(tensors, meaning) if isinstance(source, Scaled) else source


class Results(Flat):
    """The outputs of several calls. Each goes through a copy, and they are written all or none."""

    is_copy = True

    def __init__(self, parts: Sequence[Flat]) -> None:
        self._parts = parts
        self._tensors = [tensor for part in parts for tensor in part._tensors]
        self.views = [view for part in parts for view in part.views]
        self.gpu = next((part.gpu for part in parts if part.gpu is not None), None)

    def is_settled(self) -> bool:
        return all(part.is_settled() for part in self._parts)

    def probe_way_back(self) -> None:
        for part in self._parts:
            part.probe_way_back()

    def write_back(self) -> None:
        for part in self._parts:
            part.write_back()


def _check(tensors: Sequence[Tensor]) -> None:
    first = tensors[0]
    for tensor in tensors:
        is_dense = tensor.layout is torch.strided and not tensor.is_quantized
        if not is_dense or not (tensor.is_cpu or tensor.is_cuda):
            raise TypeError(
                f"Graywire carries only dense CPU tensors and CUDA ones, not {tensor.type()}"
            )
        if tensor is not first and tensor.get_device() != first.get_device():
            raise ValueError(f"the tensors are on both {first.device} and {tensor.device}")
        if tensor is not first and tensor.dtype != first.dtype:
            raise TypeError(
                f"the tensors must be of one type, not {first.dtype} and {tensor.dtype}"
            )


def _staging_for(tensor: Tensor) -> Staging | None:
    return Staging(tensor.device) if tensor.is_cuda else None


def _any_thread() -> Any:
    """The one mode in which every kind of tensor may be written, whichever thread made it.

    This is what ``torch.inference_mode`` wraps. A signal handler that raised inside that wrapper would
    leave the caller's thread in the mode.
    """
    return torch._C._InferenceMode(True)


def _view(tensor: Tensor) -> View:
    start, width = tensor.data_ptr(), tensor.itemsize
    if tensor.is_contiguous():
        return View((start, start + tensor.nbytes), (tensor.nbytes,), (1,))
    shape, strides = (*tensor.shape, width), (*(step * width for step in tensor.stride()), 1)
    last = sum((size - 1) * step for size, step in zip(shape, strides, strict=True))
    return View((start, start + last + 1), shape, strides)
