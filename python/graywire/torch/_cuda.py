"""Moves CUDA tensors through pinned host memory, on streams of Graywire's own.

A copy follows all that the caller's stream held when the call was made, and has ended on the host
before anything depends on it. So once a call has finished, its result is there for every stream.
"""

import functools
from collections.abc import Iterable

import torch
from torch import Tensor


class Staging:
    """One call's copies to and from one device."""

    def __init__(self, device: torch.device) -> None:
        self._device = device
        self._called = torch.cuda.current_stream(device).record_event()

    def copy(self, pairs: Iterable[tuple[Tensor, Tensor]], *, to_host: bool) -> None:
        """Takes each target with its source."""
        # Without the first of these, leaving the second could make a context on device 0.
        with torch.cuda.device(self._device):
            stream = _stream(self._device, to_host)
            with torch.cuda.stream(stream):
                stream.wait_event(self._called)
                for target, source in pairs:
                    target.copy_(source, non_blocking=True)
            stream.record_event().synchronize()


@functools.cache
def _stream(device: torch.device, _to_host: bool) -> torch.cuda.Stream:
    """One for each way, so that no result waits behind an input that is still being computed."""
    return torch.cuda.Stream(device, priority=-1)
