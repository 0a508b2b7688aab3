"""The user's folder: a checkpoint of PyTorch's, and an index that may name a later save in memory.

Every save takes effect by renaming a new ``.metadata`` into place. One that stays in memory keeps
the old pickle, and puts its own name after it, where PyTorch does not read. The index is written
first, and has this save and the last, each under the digest of its ``.metadata``. So that file
alone says which save is the folder's, and whoever writes or restores it takes precedence.

A save begins by making the drafts that it will rename, and by removing all others. So an earlier
save that has been paused, at whatever point, has nothing left to rename. A lock would keep the
later one waiting for it.
"""

import contextlib
import hashlib
import io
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
_VERSION = 2
#: Each save's files have names of their own, so that the last save stays whole meanwhile.
_DATA = re.compile(r"__\d+_([0-9a-f]{32})_0\.distcp")
_DRAFT = re.compile(r"graywire\.([0-9a-f]{32})(?:\.index)?\.tmp")
#: No pickle ends so.
_STAMP = re.compile(rb"\n[0-9a-f]{32}\Z")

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
    #: What follows the pickle in ``.metadata``.
    stamp: bytes = b""

    def metadata(self) -> bytes:
        return (self.on_disk or b"") + self.stamp

    def pieces(self) -> set[str]:
        return {it for names in self.files.values() for it in names}


class Claim(NamedTuple):
    """A save's right to replace what a folder has, until another save begins there."""

    folder: Path
    save: str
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
    metadata = _read(folder / METADATA)
    while metadata is not None:
        found = _indexed(folder / INDEX).get(_digest(metadata))
        # Two saves may have taken effect between the two reads.
        if found or (again := _read(folder / METADATA)) == metadata:
            stamp = it[0] if (it := _STAMP.search(metadata[-64:])) else b""
            return Contents(metadata.removesuffix(stamp), *(found or (None, {})), stamp)
        metadata = again
    if (folder / f"__0{METADATA}").exists():
        raise GraywireError(f"{folder} was saved with use_collectives=False: use PyTorch's reader")
    return Contents(None, None, {})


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
    sync(folder)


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
    return Claim(folder, save, drafts, before, [path for path, it in data.items() if it in named])


def under_way(folder: Path) -> set[str]:
    """The saves that may yet take effect."""
    return set(_listed(folder, _DRAFT).values())


def confirm(claim: Claim) -> None:
    if look(claim.folder) != claim.before:
        raise GraywireError(f"another job has saved to {claim.folder} during this save")


def commit(claim: Claim, contents: Contents) -> None:
    """Makes the folder have these contents, whose files on disk are there already."""
    assert contents.on_disk
    contents = contents._replace(stamp=f"\n{claim.save}".encode() if contents.later else b"")
    saves = [it for it in (claim.before, contents) if it.files]
    rows = [
        {"beside": _digest(it.metadata()), "files": it.files, "bytes": len(it.later or b"")}
        for it in saves
    ]
    head = json.dumps({"version": _VERSION, "saves": rows}).encode()
    body = b"".join([head, b"\n", *(it.later or b"" for it in saves)])
    confirm(claim)
    _replace(claim, INDEX, _digest(body).encode() + b"\n" + body)
    _replace(claim, METADATA, contents.metadata())
    remove(() if contents.later else claim.old)


def make(folder: Path) -> None:
    if not folder.is_dir():
        make(folder.parent)
        folder.mkdir(exist_ok=True)
        sync(folder.parent)


def remove(paths: Iterable[Path]) -> None:
    for path in paths:
        with contextlib.suppress(OSError):
            path.unlink()


def _indexed(index: Path) -> dict[str, tuple[bytes | None, Files]]:
    """Each save's metadata if it is only in memory, and its files, by its ``.metadata``'s digest."""
    if (data := _read(index)) is None:
        return {}
    check, _, body = data.partition(b"\n")
    if check != _digest(body).encode():
        _log.warning("%s is damaged, so only the checkpoint on disk counts", index)
        return {}
    head = json.loads((rest := io.BytesIO(body)).readline())
    if head["version"] > _VERSION:
        raise GraywireError(f"{index} is from a later release of Graywire")
    # Version 1 had a single save.
    saves = head.get("saves", [head])
    return {it["beside"]: (rest.read(it.get("bytes")) or None, it["files"]) for it in saves}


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
    sync(claim.folder)


def sync(folder: Path) -> None:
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
