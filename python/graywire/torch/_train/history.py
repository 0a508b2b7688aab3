"""A recovery never contradicts a step that has ended.

Each step leaves a digest of the state in its rank's folder, and must give it again in a replay.
That needs no knowledge of where a script has hidden the state that did not come back.
"""

import collections
import contextlib
import os
import secrets
import time
import zlib
from pathlib import Path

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

#: A rank, a step, the number of slices, and the digest, which is empty without `compare`.
Row = tuple[int, int, int, str]


class History:
    """Of one call of `train`, since the snapshot that it last committed or fetched."""

    def __init__(self, directory: Directory) -> None:
        self.directory, self.lineage = directory, ""
        #: This rank's, by step. A host that returns may bring another digest of a step.
        self.rows: dict[int, set[Row]] = collections.defaultdict(set)
        #: The step after the last one that any rank had ended before this recovery.
        self.reached = 0
        self._slices, self._file = 1, ""

    def recall(self, lineage: str) -> None:
        """All ranks do this together, once they have taken over the lineage's folders."""
        if lineage != self.lineage:
            self.lineage = lineage
            self.rows.clear()
        rank, folder = self.directory.rank, self.directory.folder(lineage).path
        rows = {it for name in _files(folder) for it in _read(folder / name)}.union(
            *self.rows.values()
        )
        others = [it for it in rows if it[0] != rank]
        ends, strays = zip(
            *gather((max((it[1] + 1 for it in rows), default=0), others)), strict=True
        )
        self.reached = max(ends)
        for it in rows.union(*strays):
            if it[0] == rank:
                self.rows[it[1]].add(it)
        self._file = self._file or self._new_name()

    def check(self, step: int, seal: Seal | None, step_s: float) -> float:
        """All ranks do this when a step has ended. With no ``seal``, it notes only that.

        Returns the seconds that the digest has taken.
        """
        if not seal:
            self._note(step, "")
            return 0
        began = time.monotonic()
        for device in {it.device for it in seal.state.tensors if it.is_cuda}:
            torch.cuda.synchronize(device)
        step_s, began = step_s + time.monotonic() - began, time.monotonic()
        known = {it[2:] for it in self.rows[step] if it[3]}
        now = {it: checksum(seal, step, it) for it in dict(known) or [self._slices]}
        took = time.monotonic() - began
        if step < self.reached:
            # No later step may write a checkpoint of what has been contradicted.
            is_odd = any(now[slices][0] != digest for slices, digest in known)
            agree(f"step {step} gave other bits when it was run again. {CAUSES}" * is_odd, None)
        if not known:
            digest, size = now[self._slices]
            self._note(step, digest)
            if took > SHARE * step_s and size > _FEW_BYTES:
                self._slices *= 2
            elif self._slices > 1 and (2 * took < SHARE * step_s or 2 * size <= _FEW_BYTES):
                self._slices //= 2
        return took

    def forget(self, before: int) -> None:
        """Comes when the snapshot of that step has committed."""
        for step in [it for it in self.rows if it < before]:
            del self.rows[step]
        self._file, folder = self._new_name(), self.directory.folder(self.lineage).path
        if self._append(set[Row]().union(*self.rows.values())):
            for name in set(_files(folder)) - {self._file}:
                with contextlib.suppress(OSError):
                    os.remove(folder / name)

    def _note(self, step: int, digest: str) -> None:
        self.rows[step] = {(self.directory.rank, step, self._slices, digest)}
        self._append(self.rows[step])

    def _new_name(self) -> str:
        return f"{HISTORY}{secrets.token_hex(8)}"

    def _append(self, rows: set[Row]) -> bool:
        """If the host's memory is full, only this process has the rows."""
        lines = (" ".join(map(str, it)).encode() for it in rows)
        path = self.directory.folder(self.lineage).path / self._file
        with contextlib.suppress(OSError):
            with open(path, "ab") as file:
                # A row that was cut short spoils no other.
                file.write(b"".join(b"\n%b %08x" % (it, zlib.crc32(it)) for it in lines))
            return True
        return False


def _files(folder: Path) -> list[str]:
    return [it for it in entries(folder) if it.startswith(HISTORY)]


def _read(path: Path) -> list[Row]:
    """The rows that are sound."""
    rows = []
    with contextlib.suppress(FileNotFoundError, IsADirectoryError, PermissionError):
        for line in path.read_bytes().split(b"\n"):
            text, _, check = line.rpartition(b" ")
            if text and check == b"%08x" % zlib.crc32(text):
                rank, step, slices, digest = text.decode().split(" ")
                rows.append((int(rank), int(step), int(slices), digest))
    return rows
