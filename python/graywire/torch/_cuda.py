"""Moves CUDA tensors through pinned host memory, on streams of Graywire's own.

A copy follows all that the caller's stream held when the call was made, and has ended on the host
before anything depends on it. So once a call has finished, its result is there for every stream.

It is the host that waits for the caller's stream. All groups share these streams, and one that waited
there would hold up the others.

For a call that GPUs sum, the rank's arena takes the place of the host's memory.
"""

import ctypes
import functools
import itertools
import operator
import threading
from collections.abc import Iterable, Iterator

import torch
from torch import Tensor

from graywire.torch._completer import is_background

_copy = Tensor.copy_

# The runtime's `cudaStreamNonBlocking` and `cudaStreamCaptureModeThreadLocal`.
_NON_BLOCKING, _THREAD_LOCAL = 1, 1
_HIGH_PRIORITY = -1

_thread = threading.local()


class Staging:
    """One call's copies to and from one device."""

    def __init__(self, device: torch.device) -> None:
        self._device = device
        _ignore_others_captures(device)
        self._awaited = torch.cuda.current_stream(device).record_event()

    def is_settled(self) -> bool:
        """Whether the GPU has reached the call, and has made any copy to the host."""
        _ignore_others_captures(self._device)
        return bool(self._awaited.query())

    def probe_way_back(self) -> None:
        """Comes once it is settled. It is so again when the stream for results has been seen to move."""
        self._awaited = _stream(self._device, False).record_event()

    def copy(self, pairs: list[tuple[Tensor, Tensor]], *, to_host: bool) -> None:
        """Takes each target with its source, once it is settled. A copy to the host has yet to end."""
        stream = _stream(self._device, to_host)
        targets, sources = (map(operator.itemgetter(side), pairs) for side in (0, 1))
        # PyTorch would change a view's sign on the host, before the bytes have come.
        sources = map(Tensor.resolve_neg, map(Tensor.resolve_conj, sources))
        copies = map(functools.partial(_copy, non_blocking=True), targets, sources)
        back = itertools.chain(
            _selecting(torch.cuda.current_stream(self._device)),
            # Unlike `set_device`, this makes no context on device 0.
            map(torch.cuda._maybe_exchange_device, [torch.cuda.current_device()]),
        )
        # No Python runs while the stream is ours, so a signal handler neither finds it nor leaves it so.
        try:
            # A mode, such as that of `set_default_device`, is written in Python.
            with torch._C.DisableTorchFunction():
                list(itertools.chain(_selecting(stream), copies, back))
        finally:
            list(back)
        self._awaited = stream.record_event()
        # A copy into the caller's tensor cannot be called off, so it must not be left under way.
        if not to_host:
            self._awaited.synchronize()


def refuse_capture() -> None:
    """A graph holds only what the GPU does, so its replays would leave the call out."""
    # To ask about the stream would start CUDA, after which the process cannot fork.
    if torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing():
        raise RuntimeError(
            "a call of Graywire's cannot be captured in a CUDA graph, whose replays would leave it "
            "out: make it between graphs"
        )


def copies(pairs: Iterable[tuple[Tensor, Tensor]]) -> Iterator[object]:
    """Each step copies to a target from its source. None runs Python, and so no signal handler."""
    return itertools.starmap(_copy, pairs)


def _selecting(stream: torch.cuda.Stream) -> Iterator[None]:
    """Its one step is ``torch.cuda.set_stream`` without the Python, and selects the device too."""
    names = {name: getattr(stream, name) for name in ("stream_id", "device_index", "device_type")}
    return itertools.starmap(functools.partial(torch._C._cuda_setStream, **names), [()])


@functools.cache
def _stream(device: torch.device, _to_host: bool) -> torch.cuda.Stream:
    """One for each way, so that results and inputs travel side by side.

    PyTorch hands out the streams of a small pool in turn, and so would share these with others.
    """
    made = ctypes.c_void_p()
    _call("StreamCreateWithPriority", device, ctypes.byref(made), _NON_BLOCKING, _HIGH_PRIORITY)
    return torch.cuda.ExternalStream(made.value, device)


def _ignore_others_captures(device: torch.device) -> None:
    """By default, a thread that asks about an event breaks any graph that another is capturing."""
    if is_background() and not hasattr(_thread, "ignores_captures"):
        _call("ThreadExchangeStreamCaptureMode", device, ctypes.byref(ctypes.c_int(_THREAD_LOCAL)))
        _thread.ignores_captures = True


def _call(name: str, device: torch.device, *arguments: object) -> None:
    """Calls a function that PyTorch has no binding for, in the runtime that it is linked to."""
    name = ("hip" if torch.version.hip else "cuda") + name
    with torch.cuda.device(device):
        if status := _runtime()[name](*arguments):
            raise torch.cuda.CudaError(status)


@functools.cache
def _runtime() -> ctypes.CDLL:
    return ctypes.CDLL(torch._C.__file__)
