"""A recovery never contradicts a step that has ended.

Each step leaves a digest of all ranks' state on every host, and must give it again in a replay.
That needs no knowledge of where a script has hidden the state that did not come back.
"""

import collections
import contextlib
import logging
import math
import secrets
import time
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from graywire.torch._train.agreement import Refused, gather, total
from graywire.torch._train.checksums import checksum
from graywire.torch._train.directory import Directory
from graywire.torch._train.folder import HISTORY, entries
from graywire.torch._train.session import Session

_log = logging.getLogger("graywire")

#: A state of up to so many bytes is digested whole, however long that takes.
_FEW_BYTES = 2**23
#: Each row's CRC starts from this. Raise it when digests change, so that no old row is believed.
_FORM = 3
CAUSES = (
    "It depends on a clock, a file, another process, a library's own state, or a kernel that is "
    "not deterministic. For such kernels, `compare=False` drops only this comparison"
)


class Row(NamedTuple):
    """Of a step that all ranks have ended. Every rank keeps the same."""

    step: int
    #: Zero without `compare`.
    slices: int
    digest: int
    has_saved: int


class History:
    """Of one call of `train`, since the snapshot that it last committed or fetched."""

    def __init__(self, directory: Directory) -> None:
        self.directory, self.lineage = directory, ""
        self._slices, self._file = 1, HISTORY + secrets.token_hex(8)
        self._has_warned = False
        #: By step. A host that returns may bring a second digest of one.
        self.rows = collections.defaultdict[int, set[Row]](set)

    def recall(self, lineage: str) -> None:
        """All ranks do this together, once they have taken over the lineage's folders."""
        rows = self.rows.values() if lineage == self.lineage else ()
        self.lineage, rank = lineage, self.directory.rank
        kept = set[Row]().union(*map(_read, self._files()))
        kinds = gather(hash(own := frozenset(kept.union(*rows))))
        told = gather(own if kinds.index(kinds[rank]) == rank else ())
        self.rows.clear()
        # All ranks must cut their digests alike, and a replacement knows no earlier number.
        self._slices = 1
        for it in (found := set[Row]().union(*told)):
            self.rows[it.step].add(it)
        if found - kept:
            self._append(found - kept)

    def first_that_may_have_saved(self, step: int) -> int:
        while (rows := self.rows.get(step)) and not any(it.has_saved for it in rows):
            step += 1
        return step

    def check(self, step: int, session: Session | None, allowed_s: float, has_saved: bool) -> bool:
        """All ranks do this to end a step. Returns whether any of them ``has_saved``."""
        known = {it.slices for it in self.rows[step] if it.slices} or {self._slices}
        for slices in sorted(known) if session else [0]:
            size, few, took, allowed, saves = self._compare(
                step, session, slices, allowed_s, has_saved
            )
        # A checkpoint outlives the run, so all that it may hold is compared, whatever that costs.
        if saves and session and 1 not in known:
            self._compare(step, session, 1, allowed_s, True)
        if (excess := min(took / max(allowed, 1), size / few)) > 1:
            self._slices = slices * 2 ** math.ceil(math.log2(excess))
        else:
            self._slices = slices if excess > 0.5 else max(slices // 2, 1)
        return saves > 0

    def forget(self, before: int) -> None:
        """Comes when the snapshot of that step has committed."""
        old, self._file = self._files(), HISTORY + secrets.token_hex(8)
        for step in [it for it in self.rows if it < before]:
            del self.rows[step]
        for path in old if self._append(set[Row]().union(*self.rows.values())) else ():
            with contextlib.suppress(OSError):
                path.unlink()

    def _compare(
        self, step: int, session: Session | None, slices: int, allowed_s: float, has_saved: bool
    ) -> list[int]:
        """Keeps the step's row. Returns all ranks' sums of what its digest took, and of their saves."""
        began, own = time.monotonic(), checksum(session, step, slices) if session else (0, 0)
        times_us = 1e6 * (time.monotonic() - began), 1e6 * allowed_s
        digest, *sums = total(*own, _FEW_BYTES, *times_us, has_saved)
        # No later step may write a checkpoint of what has been contradicted.
        if any(it.slices == slices and it.digest != digest for it in self.rows[step]):
            raise Refused(f"step {step} gave other bits when it was run again. {CAUSES}")
        if (row := Row(step, slices, digest, min(sums[-1], 1))) not in self.rows[step]:
            self.rows[step].add(row)
            self._append({row})
        return sums

    def _files(self) -> list[Path]:
        folder = self.directory.folder(self.lineage).path
        return [folder / it for it in entries(folder) if it.startswith(HISTORY)]

    def _append(self, rows: set[Row]) -> bool:
        """In a full memory each row becomes the name of an empty file, which needs no room."""
        texts = (" ".join(map(str, it)).encode() for it in rows)
        lines = [b"%b %08x" % (it, zlib.crc32(it, _FORM)) for it in texts]
        path = self.directory.folder(self.lineage).path / self._file
        with contextlib.suppress(OSError), open(path, "ab", buffering=0) as file:
            # A row that was cut short spoils no other.
            if file.write(data := b"".join(b"\n" + it for it in lines)) == len(data):
                return True
        try:
            for it in lines:
                path.with_name(f"{path.name}.{it.hex()}").touch()
        except OSError as error:
            # A folder that has been deleted is made again by the next snapshot.
            if not self._has_warned and not isinstance(error, FileNotFoundError):
                self._has_warned = True
                _log.warning("a new job could not compare this host's steps: %s", error)
            return False
        return True


def _read(path: Path) -> Iterator[Row]:
    """The rows that are sound."""
    with contextlib.suppress(FileNotFoundError, IsADirectoryError, PermissionError, ValueError):
        _, _, named = path.name.removeprefix(HISTORY).partition(".")
        data = bytes.fromhex(named) or path.read_bytes()
        for text, _, check in (it.rpartition(b" ") for it in data.split(b"\n")):
            if text and check == b"%08x" % zlib.crc32(text, _FORM):
                yield Row(*map(int, text.split()))
