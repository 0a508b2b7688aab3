"""Shows each call in ``torch.profiler``, until its result has landed or the profiler stops."""

import functools
import os
import threading
from collections.abc import Sequence
from typing import Any

import torch
from torch.futures import Future

from graywire._pytorch import NAME
from graywire.torch._operation import Operation


class _Span:
    def __init__(self, name: str, tensors: Sequence[torch.Tensor]) -> None:
        self._lock = threading.RLock()
        # Only a future's callback has this thread's profiler, on whichever thread the call ends.
        self._ended: list[Future[None]] = [Future()]
        _open.add(self)
        # Unlike `record_function`, this gives the profiler the tensors' shapes and types.
        span = torch.autograd._record_function_with_args_enter(f"{NAME}:{name}", *tensors)
        torch.ops.profiler._call_end_callbacks_on_jit_fut(span, self._ended[0])

    def end(self) -> None:
        with self._lock:
            ended, self._ended = self._ended, []
            for future in ended:
                future.set_result(None)
            _open.discard(self)


_open: set[_Span] = set()
os.register_at_fork(after_in_child=_open.clear)


def profile(name: str, operations: Sequence[Operation], tensors: Sequence[torch.Tensor]) -> None:
    if torch.autograd._profiler_enabled() and operations:
        _end_spans_with_profiler()
        operations[-1].on_finish = _Span(name, tensors).end


@functools.cache
def _end_spans_with_profiler() -> None:
    """A span that ended later would write its time into the profiler's freed records."""
    profiler: Any = torch.autograd.profiler
    original = profiler._disable_profiler

    def disable() -> Any:
        for span in _open.copy():
            span.end()
        return original()

    profiler._disable_profiler = disable
