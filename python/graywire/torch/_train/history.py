"""A recovery never contradicts a step that has ended.

Each step leaves a digest of the state in its rank's folder, and must give it again in a replay.
That needs no knowledge of where a script has hidden the state that did not come back.
"""

import contextlib
import secrets
import time
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import torch

from graywire.torch._train.agreement import agree, gather
from graywire.torch._train.checksums import checksum
from graywire.torch._train.directory import Directory
from graywire.torch._train.folder import HISTORY, entries
from graywire.torch._train.seal import Seal

#: Digests take at most about this share of the steps' time, unless they have few bytes.
SHARE, _FEW_BYTES = 0.01, 2**23
CAUSES = (
    "It depends on a clock, a file, another process, a library's own state, or a kernel that is "
    "not deterministic. For such kernels, `compare=False` drops only this comparison"
)


class Row(NamedTuple):
    rank: int
    step: int
    slices: int
    #: Empty without `compare`.
    digest: str


class History:
    """Of one call of `train`, since the snapshot that it last committed or fetched."""

    def __init__(self, directory: Directory) -> None:
        self.directory, self.lineage = directory, ""
        self._slices, self._file = 1, HISTORY + secrets.token_hex(8)
        #: This rank's. A host that returns may bring a second digest of a step.
        self.rows: set[Row] = set()
        #: The step after the last one that any rank had ended before this recovery.
        self.reached = 0

    def recall(self, lineage: str) -> None:
        """All ranks do this together, once they have taken over the lineage's folders."""
        rows = self.rows if lineage == self.lineage else set()
        self.lineage, rank = lineage, self.directory.rank
        rows = rows.union(*map(_read, self._files()))
        end = max((it.step + 1 for it in rows), default=0)
        told = gather((end, [it for it in rows if it.rank != rank]))
        self.reached = max(it[0] for it in told)
        self.rows = {it for it in rows.union(*(x[1] for x in told)) if it.rank == rank}

    def check(self, step: int, seal: Seal | None, step_s: float) -> float:
        """All ranks do this when a step has ended. With no ``seal``, it notes only that.

        Returns the seconds that the digest has taken.
        """
        began = time.monotonic()
        for device in {it.device for it in seal.state.tensors if it.is_cuda} if seal else ():
            torch.cuda.synchronize(device)
        step_s, began = step_s + time.monotonic() - began, time.monotonic()
        known, is_replay = list[Row](), step < self.reached
        if seal and is_replay:
            known = [it for it in self.rows if it.step == step and it.digest]
            is_odd = any(checksum(seal, step, it.slices)[0] != it.digest for it in known)
            # No later step may write a checkpoint of what has been contradicted.
            agree(f"step {step} gave other bits when it was run again. {CAUSES}" * is_odd)
        if not known:
            digest, size = checksum(seal, step, self._slices) if seal else ("", 0)
            self.rows.add(row := Row(self.directory.rank, step, self._slices, digest))
            self._append({row})
            if (took := time.monotonic() - began) > SHARE * step_s and size > _FEW_BYTES:
                self._slices *= 2
            elif self._slices > 1 and (2 * took < SHARE * step_s or 2 * size <= _FEW_BYTES):
                self._slices //= 2
        return time.monotonic() - began

    def forget(self, before: int) -> None:
        """Comes when the snapshot of that step has committed."""
        old, self._file = self._files(), HISTORY + secrets.token_hex(8)
        self.rows = {it for it in self.rows if it.step >= before}
        for path in old if self._append(self.rows) else ():
            with contextlib.suppress(OSError):
                path.unlink()

    def _files(self) -> list[Path]:
        folder = self.directory.folder(self.lineage).path
        return [folder / it for it in entries(folder) if it.startswith(HISTORY)]

    def _append(self, rows: set[Row]) -> bool:
        """If the host's memory is full, only this process has the rows."""
        lines = (" ".join(map(str, it)).encode() for it in rows)
        path = self.directory.folder(self.lineage).path / self._file
        with contextlib.suppress(OSError), open(path, "ab", buffering=0) as file:
            # A row that was cut short spoils no other.
            data = b"".join(b"\n%b %08x" % (it, zlib.crc32(it)) for it in lines)
            return file.write(data) == len(data)
        return False


def _read(path: Path) -> Iterator[Row]:
    """The rows that are sound."""
    with contextlib.suppress(FileNotFoundError, IsADirectoryError, PermissionError):
        for text, _, check in (it.rpartition(b" ") for it in path.read_bytes().split(b"\n")):
            if text and check == b"%08x" % zlib.crc32(text):
                rank, step, slices, digest = text.decode().split(" ")
                yield Row(int(rank), int(step), int(slices), digest)
