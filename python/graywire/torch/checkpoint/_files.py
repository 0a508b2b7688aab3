"""Stand-ins for the file system, through which PyTorch's writer and reader reach memory."""

import bisect
import contextlib
import io
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
from torch.distributed.checkpoint import SavePlan
from torch.distributed.checkpoint.filesystem import FileSystem

from graywire.torch._train.pieces import Bytes
from graywire.torch.checkpoint import _disk

#: Room for what `torch.save` adds to each tensor.
_WRAPPING_BYTES = 2**12


class Buffers(FileSystem):
    """Catches what PyTorch's writer would put in files."""

    def __init__(self) -> None:
        self._files: dict[str, Bytes] = {}
        self._expected = 0

    def expect(self, plan: SavePlan) -> None:
        """Saves the next file from being copied as it grows."""
        tensors = (it.tensor_data for it in plan.items if it.tensor_data)
        sizes = (it.chunk.sizes.numel() * it.properties.dtype.itemsize for it in tensors)
        self._expected = sum(sizes) + _WRAPPING_BYTES * len(plan.items)

    def take(self) -> dict[str, Bytes]:
        files, self._files, self._expected = self._files, {}, 0
        return files

    @contextlib.contextmanager
    def create_stream(self, path: Any, mode: str) -> Iterator[io.IOBase]:
        yield (buffer := _Buffer(self._expected))
        self._files[Path(path).name] = buffer.data[: buffer.tell()]

    def exists(self, path: Any) -> bool:
        return False

    def rename(self, path: Any, new_path: Any) -> None:
        pass


class _Buffer(io.RawIOBase):
    """NumPy asks for huge pages, which take a fraction of the time that `BytesIO`'s take to fill."""

    def __init__(self, room: int) -> None:
        self.data, self._size = np.empty(room, np.uint8), 0

    def tell(self) -> int:
        return self._size

    def write(self, data: Any) -> int:
        part = np.frombuffer(data, np.uint8)
        if (end := self._size + len(part)) > len(self.data):
            old, self.data = self.data, np.empty(end * 3 // 2, np.uint8)
            self.data[: self._size] = old[: self._size]
        self.data[self._size : end], self._size = part, end
        return len(part)


class Pieces(FileSystem):
    """Gives PyTorch's reader the files of which these are pieces."""

    def __init__(
        self, files: _disk.Files, offsets: dict[str, list[int]], pieces: dict[str, Bytes]
    ) -> None:
        self._files, self._offsets, self._pieces = files, offsets, pieces

    @contextlib.contextmanager
    def create_stream(self, path: Any, mode: str) -> Iterator[io.IOBase]:
        name = Path(path).name
        yield _File(self._files[name], self._offsets[name], self._pieces)


class _File(io.RawIOBase):
    """Only the pieces that are read need be there."""

    def __init__(self, names: list[str], offsets: list[int], pieces: dict[str, Bytes]) -> None:
        self._names, self._offsets, self._pieces, self._at = names, offsets, pieces, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._at = offset + (0, self._at, self._offsets[-1])[whence]
        return self._at

    def readinto(self, buffer: Any) -> int:
        view, began = memoryview(buffer).cast("B"), self._at
        while view and self._at < self._offsets[-1]:
            index = bisect.bisect_right(self._offsets, self._at) - 1
            part = self._pieces[self._names[index]][self._at - self._offsets[index] :][: len(view)]
            view[: len(part)] = part.data
            view, self._at = view[len(part) :], self._at + len(part)
        return self._at - began
