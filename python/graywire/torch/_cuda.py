"""Moves CUDA tensors through pinned host memory, on streams of Graywire's own.

A copy follows all that the caller's stream held when the call was made, and has ended on the host
before anything depends on it. So once a call has finished, its result is there for every stream.

It is the host that waits for the caller's stream. All groups share these streams, and one that waited
there would hold up the others.
"""

import functools
import itertools
from collections.abc import Iterable

import torch
from torch import Tensor


class Staging:
    """One call's copies to and from one device."""

    def __init__(self, device: torch.device) -> None:
        self._device = device
        self._awaited = torch.cuda.current_stream(device).record_event()

    def is_settled(self) -> bool:
        """Whether the GPU has reached the call, and has made any copy to the host."""
        return bool(self._awaited.query())

    def copy(self, pairs: Iterable[tuple[Tensor, Tensor]], *, to_host: bool) -> None:
        """Takes each target with its source, once it is settled. A copy to the host has yet to end."""
        # Without the first of these, leaving the second could make a context on device 0.
        with torch.cuda.device(self._device):
            stream = _stream(self._device, to_host)
            with torch.cuda.stream(stream):
                if to_host:
                    for target, source in pairs:
                        # PyTorch would change a view's sign on the host, before the bytes have come.
                        target.copy_(source.resolve_conj().resolve_neg(), non_blocking=True)
                else:
                    copy_all(pairs, non_blocking=True)
            self._awaited = stream.record_event()
            # A copy into the caller's tensor cannot be called off, so it must not be left under way.
            if not to_host:
                self._awaited.synchronize()


def copy_all(pairs: Iterable[tuple[Tensor, Tensor]], *, non_blocking: bool = False) -> None:
    """Takes each target with its source. The loop runs no Python, and so no signal handler."""
    list(itertools.starmap(functools.partial(Tensor.copy_, non_blocking=non_blocking), pairs))


@functools.cache
def _stream(device: torch.device, _to_host: bool) -> torch.cuda.Stream:
    """One for each way, so that results and inputs travel side by side."""
    return torch.cuda.Stream(device, priority=-1)
