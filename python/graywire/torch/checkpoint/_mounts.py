"""Tells a folder that has been removed from one whose file system is not mounted just now.

Copies in memory note the mount that their folder was on. Only that mount can show them to be spare.
"""

import hashlib
import os
import re
from collections.abc import Iterable
from pathlib import Path

from graywire.torch._train.folder import entries

_NOTE = "mount."


class OutOfSight(OSError):
    """A folder's file system is not mounted."""


def note(folder: Path, copies: Path) -> None:
    (copies / _note_of(folder)).touch()


def is_out_of_sight(folder: Path, copies: Iterable[Path]) -> bool:
    """Whether the folder shows no checkpoint, on another mount than these copies were made for."""
    noted = {it for path in copies for it in entries(path) if it.startswith(_NOTE)}
    return bool(noted) and not os.path.exists(folder / ".metadata") and noted != {_note_of(folder)}


def _note_of(folder: Path) -> str:
    """A mount's place and type. Its number and its device may change when it is mounted again."""
    place, kind = Path("/"), b""
    for line in Path("/proc/self/mountinfo").read_bytes().split(b"\n")[:-1]:
        fields = line.split(b" ")
        point = re.sub(rb"\\([0-7]{3})", lambda it: bytes([int(it[1], 8)]), fields[4])
        if folder.is_relative_to(path := Path(os.fsdecode(point))) and path.is_relative_to(place):
            place, kind = path, fields[fields.index(b"-", 6) + 1]
    return _NOTE + hashlib.sha256(kind + bytes(place)).hexdigest()[:16]
