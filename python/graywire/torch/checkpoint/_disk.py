"""The user's folder: a checkpoint of PyTorch's, and an index that may name a later save in memory.

A save takes effect by one rename, of ``.metadata`` if it goes to disk and otherwise of the index.
The index has the digest of the ``.metadata`` that it was written beside, and is void beside any
other. So whatever else writes a checkpoint into the folder takes precedence.
"""

import contextlib
import hashlib
import json
import logging
import os
import re
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, NamedTuple

from graywire import GraywireError

_log = logging.getLogger("graywire")

METADATA, INDEX = ".metadata", "graywire.index"
_VERSION = 1
#: Each save's files have names of their own, so that the last save stays whole meanwhile.
_OURS = re.compile(r"(?:__\d+_|graywire\.)([0-9a-f]{32})(?:_0\.distcp|\.tmp)")

#: For each file of a save, the names of its pieces.
Files = dict[str, list[str]]


class Contents(NamedTuple):
    """What a folder has."""

    #: The pickled metadata of the checkpoint on disk.
    on_disk: bytes | None
    #: That of a later save, which is only in memory.
    later: bytes | None
    #: Of the latest save, if it was given to memory.
    files: Files

    def pieces(self) -> set[str]:
        return {it for names in self.files.values() for it in names}


def folder_of(path: str | os.PathLike[str]) -> Path:
    if not os.fspath(path) or "://" in os.fspath(path):
        raise ValueError(f"a checkpoint's folder must be on a file system of all hosts: {path!r}")
    return Path(path).absolute()


def prefix(rank: int, save: str) -> str:
    return f"__{rank}_{save}_"


def look(folder: Path) -> Contents:
    on_disk, index = _read(folder / METADATA), _read(folder / INDEX)
    if on_disk is None and (folder / f"__0{METADATA}").exists():
        raise GraywireError(f"{folder} was saved with use_collectives=False: use PyTorch's reader")
    if on_disk is None or index is None:
        return Contents(on_disk, None, {})
    check, _, body = index.partition(b"\n")
    if check != _digest(body).encode():
        _log.warning("%s is damaged, so only the checkpoint on disk counts", folder / INDEX)
        return Contents(on_disk, None, {})
    line, _, later = body.partition(b"\n")
    if (head := json.loads(line))["version"] != _VERSION:
        raise GraywireError(f"{folder / INDEX} is from a later release of Graywire")
    if head["beside"] != _digest(on_disk):
        return Contents(on_disk, None, {})
    return Contents(on_disk, later or None, head["files"])


def write(path: Path, data: Any) -> None:
    with open(path, "wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def check_files(folder: Path, sizes: Mapping[str, int]) -> None:
    for name, size in sizes.items():
        if not (path := folder / name).is_file() or path.stat().st_size != size:
            raise GraywireError(f"the first rank does not see {path}: all must share that folder")
    _sync(folder)


def commit(folder: Path, save: str, contents: Contents) -> None:
    """Makes the folder have these contents, whose files on disk are there already."""
    assert contents.on_disk
    head = {"version": _VERSION, "beside": _digest(contents.on_disk), "files": contents.files}
    body = json.dumps(head).encode() + b"\n" + (contents.later or b"")
    if not contents.later:
        _replace(folder / METADATA, save, contents.on_disk)
    _replace(folder / INDEX, save, _digest(body).encode() + b"\n" + body)
    if not contents.later:
        found = map(_OURS.fullmatch, os.listdir(folder))
        remove(folder / it[0] for it in found if it and it[1] != save)


def make(folder: Path) -> None:
    if not folder.is_dir():
        make(folder.parent)
        folder.mkdir(exist_ok=True)
        _sync(folder.parent)


def remove(paths: Iterable[Path]) -> None:
    for path in paths:
        with contextlib.suppress(OSError):
            path.unlink()


def _replace(path: Path, save: str, data: bytes) -> None:
    write(draft := path.with_name(f"graywire.{save}.tmp"), data)
    draft.replace(path)
    _sync(path.parent)


def _sync(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _read(path: Path) -> bytes | None:
    """Any other error is raised, since the file may well be there."""
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes()
    return None


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()
