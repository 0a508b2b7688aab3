"""The sum of sparse tensors, as three calls: their lengths, their indices, and an ordinary all-reduce.

Only the rows that some rank holds travel, and their sum is as exact as any other.
"""

from collections.abc import Callable

import torch
from torch import Tensor

from graywire import Handle
from graywire._communicator import Starter
from graywire.torch._cuda import copies
from graywire.torch._operation import Deferred, Operation
from graywire.torch._tensors import Flat, View


class _Whole(Flat):
    """A sparse tensor, as other calls must mind it. A result gives it new memory, so the address of
    the tensor itself stands for its content.
    """

    is_copy, gpu = True, None

    def __init__(self, tensor: Tensor) -> None:
        self.views = [View((tensor._cdata, tensor._cdata + 1), (1,), (1,))]


class _Rows(Flat):
    """The values at these indices, which become the content of a sparse tensor."""

    is_copy = True

    def __init__(self, tensor: Tensor, indices: Tensor, values: Tensor) -> None:
        super().__init__([values])
        self._tensor, self._indices, self._values = tensor, indices, values
        self._unwritten = [tensor]

    def write_back(self) -> None:
        # The tensor keeps what is made here, so it must be made in the tensor's own mode.
        with torch._C._InferenceMode(self._tensor.is_inference()), torch.no_grad():
            parts = self._indices, self._values, self._tensor.shape
            total = torch.sparse_coo_tensor(*parts, is_coalesced=True, check_invariants=False)
            list(copies(zip(self._unwritten, [total], strict=False)))
        self._unwritten.clear()


def all_reduce(tensor: Tensor, calls: Callable[[], Starter]) -> list[Operation]:
    """Each call is described once the one before it has ended. If that one failed, so does it."""
    first, second, third = calls(), calls(), calls()
    size, dimensions = first.size, tensor.sparse_dim()
    own: list[Tensor] = []
    # Tensors of different shapes must not be added, even where their rows are alike.
    shape = hash((dimensions, *tensor.shape))
    headers = torch.zeros(size, 2, dtype=torch.int64, device="cpu")
    gathered: list[Tensor] = []

    def gather(calls: Starter, source: Tensor, target: Tensor) -> tuple[Handle, Flat, Flat]:
        given, taken = Flat([source]), Flat([target])
        return calls.all_gather(given.buffer, taken.buffer), given, taken

    def lengths() -> tuple[Handle, Flat, Flat]:
        own[:] = [tensor.detach().coalesce()]
        return gather(first, headers.new_tensor([own[0]._nnz(), shape]), headers)

    def indices() -> tuple[Handle, Flat, Flat]:
        longest = int(headers[:, 0].max())
        # Ranks that differ from rank 0 make a call of another size, which fails on all of them.
        longest += int(headers[0, 1]) != shape
        padded = headers.new_zeros(dimensions, max(longest, own[0]._nnz()))
        padded[:, : own[0]._nnz()] = own[0].indices()
        gathered[:] = [headers.new_zeros(size, *padded.shape)]
        return gather(second, padded, gathered[0])

    def values() -> tuple[Handle, Flat, Flat]:
        held = [block[:, :n] for block, n in zip(gathered[0], headers[:, 0].tolist(), strict=True)]
        union, places = _unique_columns(torch.cat([own[0].indices(), *held], dim=1), tensor)
        rows = own[0].values().new_zeros(union.shape[1], *tensor.shape[dimensions:])
        rows[places[: own[0]._nnz()]] = own[0].values()
        flat = _Rows(tensor, union, rows)
        return third.all_reduce(flat.buffer), flat, flat

    return [Deferred(first._communicator, it, _Whole(tensor)) for it in (lengths, indices, values)]


def _unique_columns(indices: Tensor, tensor: Tensor) -> tuple[Tensor, Tensor]:
    """The distinct columns in order, and where each went. ``unique(dim=1)`` is far slower."""
    keys = indices.new_zeros(indices.shape[1])
    for row, extent in zip(indices, tensor.shape, strict=False):
        keys = keys * extent + row
    distinct, places = keys.unique(return_inverse=True)
    union = indices.new_zeros(len(indices), len(distinct))
    union[:, places] = indices
    return union, places
