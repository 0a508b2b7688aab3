"""The user's folder: a checkpoint of PyTorch's, and an index that may name a later save in memory.

A save takes effect by one rename, of ``.metadata`` if it goes to disk and otherwise of the index.
The index has the digest of the ``.metadata`` that it was written beside, and is void beside any
other. So whatever else writes a checkpoint into the folder takes precedence.

A save begins by making the drafts that it will rename, and by removing all others. So an earlier
save that has been paused, at whatever point, has nothing left to rename. A lock would keep the
later one waiting for it.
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
_DATA = re.compile(r"__\d+_([0-9a-f]{32})_0\.distcp")
_DRAFT = re.compile(r"graywire\.([0-9a-f]{32})(?:\.index)?\.tmp")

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


class Claim(NamedTuple):
    """A save's right to replace what a folder has, until another save begins there."""

    folder: Path
    #: For each of the two files, what will be renamed to it.
    drafts: dict[str, Path]
    before: Contents
    #: The files of the checkpoint on disk, if they are a `Writer`'s.
    old: list[Path]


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


def write(path: Path, data: Any, mode: str = "wb") -> None:
    with open(path, mode) as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def check_files(folder: Path, sizes: Mapping[str, int]) -> None:
    for name, size in sizes.items():
        if not (path := folder / name).is_file() or path.stat().st_size != size:
            raise GraywireError(
                f"the first rank does not see {path}: either the hosts do not share that folder, "
                "or another job has saved to it during this save"
            )
    _sync(folder)


def claim(folder: Path, save: str) -> Claim:
    """Also removes the files of saves that have failed, which may have filled the disk."""
    stem = f"graywire.{save}"
    drafts = {METADATA: folder / f"{stem}.tmp", INDEX: folder / f"{stem}.index.tmp"}
    for draft in drafts.values():
        draft.touch()
    # In this order, each file that is found is of a save that has taken effect or never will.
    data = _listed(folder, _DATA)
    for path, its_save in _listed(folder, _DRAFT).items():
        if its_save != save:
            path.unlink(missing_ok=True)
    before = look(folder)
    named = {it for it in set(data.values()) if it.encode() in (before.on_disk or b"")}
    remove(path for path, it in data.items() if it not in named)
    return Claim(folder, drafts, before, [path for path, it in data.items() if it in named])


def confirm(claim: Claim) -> None:
    if look(claim.folder) != claim.before:
        raise GraywireError(f"another job has saved to {claim.folder} during this save")


def commit(claim: Claim, contents: Contents) -> None:
    """Makes the folder have these contents, whose files on disk are there already."""
    assert contents.on_disk
    head = {"version": _VERSION, "beside": _digest(contents.on_disk), "files": contents.files}
    body = json.dumps(head).encode() + b"\n" + (contents.later or b"")
    confirm(claim)
    if not contents.later:
        _replace(claim, METADATA, contents.on_disk)
    _replace(claim, INDEX, _digest(body).encode() + b"\n" + body)
    remove([claim.drafts[METADATA]] if contents.later else claim.old)


def make(folder: Path) -> None:
    if not folder.is_dir():
        make(folder.parent)
        folder.mkdir(exist_ok=True)
        _sync(folder.parent)


def remove(paths: Iterable[Path]) -> None:
    for path in paths:
        with contextlib.suppress(OSError):
            path.unlink()


def _listed(folder: Path, pattern: re.Pattern[str]) -> dict[Path, str]:
    """Each such file, and the save that it is of."""
    return {folder / it[0]: it[1] for it in map(pattern.fullmatch, os.listdir(folder)) if it}


def _replace(claim: Claim, name: str, data: bytes) -> None:
    try:
        write(claim.drafts[name], data, "r+b")
        claim.drafts[name].replace(claim.folder / name)
    except FileNotFoundError as error:
        raise GraywireError(
            f"another job has begun to save to {claim.folder} during this save, or has removed it"
        ) from error
    _sync(claim.folder)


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
