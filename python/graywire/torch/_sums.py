"""Has DDP copy each sum to the gradients from where it lies, and not by way of its bucket.

DDP takes a sum from its call's future, which need not hold the bucket. So the call keeps its result
in the pieces that the server's ranks share, and the future holds a tensor that stands for them. The
gradients are written just when and where DDP would have. See ``journal/buckets.md``.
"""

import functools
import sys
import weakref
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor
from torch.utils._pytree import tree_map_only

from graywire import _native
from graywire.torch._untraced import untraced

_aten = torch.ops.aten
_VIEWS = {_aten.as_strided.default, _aten.slice.Tensor, _aten.view.default}
_BACKWARD = torch.autograd.graph._engine_run_backward.__code__
#: For gradients that average less, the calls into Python cost more than the copy that they save.
_LEAST_BYTES = 512 << 10

#: The memory of the backend's buckets that may gain by this, by address.
_buckets: dict[int, weakref.ref[Any]] = {}


def note_bucket(memory: Any) -> None:
    memory.latest, address = None, memory.owner.address
    # A callback that was written in Python would swallow a signal handler's exception.
    _buckets[address] = weakref.ref(memory, functools.partial(_buckets.pop, address))


def sparing(allreduce: Callable[[list[Tensor], Any], Any]) -> Callable[[list[Tensor], Any], Any]:
    """The same ``allreduce``, but for the calls of DDP's reducer, which no Python code makes."""

    @untraced
    def call(tensors: list[Tensor], opts: Any) -> Any:
        caller = sys._getframe().f_back
        if not (caller and caller.f_code is _BACKWARD and (memory := _bucket_of(tensors))):
            return allreduce(tensors, opts)
        # DDP keeps a sum until it has the next, and never reads that of an unused parameter.
        if latest := memory.latest and memory.latest():
            latest.release()
        result = _Result(tensors[0])
        memory.latest = weakref.ref(result)
        try:
            result.kept = memory.owner.keep_next_result()
            work = allreduce(tensors, opts)
        except BaseException:
            # The call may not have started, and the bucket's next must not leave its result here.
            result.kept = None
            raise
        work._tensors = [_Sum(result, tensors[0])]
        return work

    return call


def _bucket_of(tensors: list[Tensor]) -> Any:
    # With more threads, DDP's own copy is the quicker.
    if len(tensors) != 1 or tensors[0].layout is not torch.strided or torch.get_num_threads() > 1:
        return None
    memory = (held := _buckets.get(tensors[0].data_ptr())) and held()
    is_whole = memory and len(memory) == tensors[0].nbytes
    return memory if is_whole and not tensors[0].is_inference() else None


def _is_dense(tensor: Tensor) -> bool:
    steps = zip(tensor.shape, tensor.stride(), strict=True)
    return tensor.is_contiguous() or sum((n - 1) * step for n, step in steps) + 1 == tensor.numel()


class _Result:
    def __init__(self, bucket: Tensor) -> None:
        self.kept: _native.KeptResult | None = None
        self._bucket, self._address = bucket, bucket.data_ptr()
        self._copies, self._left = 0, bucket.nbytes
        self._is_in_bucket = False
        #: The bucket's version when the sums were first read.
        self._read_at: int | None = None

    def copy(self, view: Tensor, to: Tensor) -> bool:
        """Whether it has filled ``to`` with the sums that belong in this view of the bucket."""
        is_alike = (to.dtype, to.shape, to.stride()) == (view.dtype, view.shape, view.stride())
        is_plain = type(to) is Tensor and to.is_cpu and not (to.is_conj() or to.is_neg())
        # Under `gradient_as_bucket_view` the one copy is best left to the engine's threads.
        if not (is_alike and is_plain and _is_dense(to)) or to.data_ptr() == view.data_ptr():
            return False
        if not self._copy(view.data_ptr() - self._address, to):
            return False
        self._copies, self._left = self._copies + 1, self._left - to.nbytes
        if self._left <= 0:
            self.release()
        return True

    def settle(self) -> None:
        """Puts the result in the bucket, where the later ones will go at once."""
        self._copy(0, self._bucket)
        self.kept, self._is_in_bucket = None, True
        _buckets.pop(self._address, None)

    def release(self) -> None:
        self.kept = None
        if self._copies * _LEAST_BYTES > self._bucket.nbytes:
            _buckets.pop(self._address, None)

    def _copy(self, start: int, to: Tensor) -> bool:
        if self._read_at is None:
            self._read_at = self._bucket._version
        # DDP has filled the bucket for a later step, and has then skipped its all-reduce.
        self._is_in_bucket |= self._read_at != self._bucket._version
        if not self._is_in_bucket:
            if self.kept is None:
                raise RuntimeError("DDP has read a sum again: set DDP_DISABLE_COMM_MEM=1")
            self._is_in_bucket = not self.kept.copy(start, _native.Memory.of_tensor(to))
        return not self._is_in_bucket


@untraced
class _Sum(Tensor):
    """Stands for a view of a bucket, as it would be if the result had been written there."""

    __torch_function__: Any = torch._C._disabled_torch_function_impl
    _result: _Result
    _view: Tensor

    def __new__(cls, result: _Result, view: Tensor) -> "_Sum":
        place = view.shape, view.stride(), view.storage_offset()
        # A view must be of its base's kind, whichever mode the caller is in.
        with torch._C._InferenceMode(False):
            made = Tensor._make_wrapper_subclass(cls, *place, dtype=view.dtype, device=view.device)
        made._result, made._view = result, view
        return made

    @classmethod
    def __torch_dispatch__(cls, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:  # type: ignore[override]
        if func in _VIEWS:
            whole, *rest = args
            return _Sum(whole._result, func(whole._view, *rest, **kwargs or {}))
        if func is _aten.copy_.default and type(source := args[1]) is _Sum:
            if not source.numel():
                return func(args[0], source._view)
            if source._result.copy(source._view, args[0]):
                return args[0]
            if source._result._is_in_bucket:
                return func(args[0], source._view)
        args, kwargs = tree_map_only(_Sum, _Sum._settled, (args, kwargs or {}))
        return func(*args, **kwargs)

    def _settled(self) -> Tensor:
        if self._view.numel():
            self._result.settle()
        return self._view
