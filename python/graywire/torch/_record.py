"""Every rank's attributes as of the last exchange, which all ranks hold so that they outlive it."""

import json
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import torch
import torch.distributed as dist

from graywire import Buffer
from graywire.torch import _state
from graywire.torch._job import communicator
from graywire.torch._marks import Key, Mark

#: How many bytes of values all ranks together put into one exchange.
MOST_BYTES = 64 << 20

Table = dict[Key, Mark]


class Record(NamedTuple):
    #: How many exchanges have committed.
    serial: int = 0
    #: Each rank's table and values, or one table for all if they are alike.
    pages: Sequence[bytes] = ()
    #: Of those tables, while all ranks are sure to hold the same pages.
    digests: Sequence[int] = ()

    def renewed(
        self, table: Table, values: Callable[[], Any], is_wary: bool
    ) -> tuple["Record", bool]:
        """Also says whether any rank is wary. The values are sent only if the ranks' tables differ."""
        written = write(table)
        own = torch.tensor([self.serial, _state.digest(written), is_wary], device="cpu")
        serials, digests, wary = _gather(own).t().tolist()
        pages = self.pages
        if len(set(digests)) == 1:
            pages = [written]
        elif digests != self.digests:
            pages = gather_bytes(written + b"\n" + _state.save(values()))
        return Record(max(serials) + 1, pages, digests), any(wary)

    def table(self, rank: int) -> Table:
        return read(self._page(rank).partition(b"\n")[0])

    def values(self, rank: int) -> dict[Key, Any]:
        saved = self._page(rank).partition(b"\n")[2]
        return dict(_state.load(saved)) if saved else {}

    def _page(self, rank: int) -> bytes:
        return self.pages[rank % len(self.pages)] if self.pages else write({})


def write(table: Table) -> bytes:
    return json.dumps(sorted(table.items())).encode()


def read(written: bytes) -> Table:
    return {tuple(key): Mark(*mark) for key, mark in json.loads(written)}


def gather_bytes(own: bytes) -> list[bytes]:
    lengths = _gather(torch.tensor([len(own)], device="cpu")).view(-1).tolist()
    padded = bytearray(own.ljust(max(*lengths, 1)))
    rows = _gather(torch.frombuffer(padded, dtype=torch.uint8)).numpy()
    return [row[:length].tobytes() for row, length in zip(rows, lengths, strict=True)]


def _gather(own: torch.Tensor) -> torch.Tensor:
    """It goes through the group, in which the caller may have calls that are held back."""
    rows = own.new_empty(dist.get_world_size(), len(own))
    dist.all_gather(list(rows), own)
    return rows


def gather_numbers(numbers: Sequence[int], meaning: str) -> list[list[int]]:
    own = torch.tensor([int(it) for it in numbers], dtype=torch.int64, device="cpu")
    rows = own.new_empty(dist.get_world_size(), len(own))
    buffers = (Buffer.of(it.numpy())._replace(meaning=meaning) for it in (own, rows))
    communicator().start.all_gather(*buffers).wait()
    return rows.tolist()


def broadcast_bytes(saved: bytes, source: int) -> bytes | bytearray:
    length = torch.tensor([len(saved)], device="cpu")
    dist.broadcast(length, source)
    state = saved if dist.get_rank() == source else bytearray(int(length))
    communicator().start.broadcast(state, source).wait()
    return state
