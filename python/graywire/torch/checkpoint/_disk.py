"""The user's folder: a checkpoint of PyTorch's, and an index that may name a later save in memory.

Every save takes effect by renaming a new ``.metadata`` into place. One that stays in memory keeps
the old pickle, and puts its own name after it, where PyTorch does not read. The index is written
first, and has this save and the last, each under the digest of its ``.metadata``. So that file
alone says which save is the folder's, and whoever writes or restores it takes precedence.

A save begins by making the drafts that it will rename, and by removing all others. So an earlier
save that has been paused, at whatever point, has nothing left to rename. A lock would keep the
later one waiting for it.

Data files are removed only on proof that nobody needs them, which is a note with their save's name.
A save that will never take effect has its draft of ``.metadata`` renamed to ``graywire.SAVE.void``.
One that is about to be replaced gets a ``graywire.SAVE.old``. Any other may be the user's only copy.
"""

import contextlib
import errno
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
from graywire.torch._train import watcher
from graywire.torch.checkpoint._paths import current

_log = logging.getLogger("graywire")

METADATA, INDEX = ".metadata", "graywire.index"
_VERSION = 2
#: Each save's files have names of their own, so that the last save stays whole meanwhile.
_DATA = re.compile(r"__\d+_([0-9a-f]{32})_0\.distcp")
_DRAFT = re.compile(r"graywire\.([0-9a-f]{32})(?:\.index)?\.tmp")
_NOTE = re.compile(r"graywire\.([0-9a-f]{32})\.(?:void|old)")
_UNFINISHED = re.compile(r"graywire\.([0-9a-f]{32})\.(?:tmp|void)")
_NAMED = re.compile(_DATA.pattern.encode())
#: The kernel and the process that have made a draft of the index. Any index is longer, and covers it.
_SIGNATURE = re.compile(rb"([^\n]+\n)(user\.\d+\.\d+\.\d+)\n")
#: What NFS says of a file that another host has removed.
_GONE = errno.ENOENT, errno.ESTALE
#: No pickle ends so.
_STAMP = re.compile(rb"\n[0-9a-f]{32}\Z")

#: For each file of a save, the names of its pieces.
Files = dict[str, list[str]]

#: The folders of which this process has been told that they have no checkpoint.
_absent: set[Path] = set()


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
    #: The notes that go once it has taken effect, and the saves that they name.
    notes: dict[Path, str]
    #: Whether the checkpoint on disk is a `Writer`'s, and has all its files.
    is_whole: bool


def folder_of(path: str | os.PathLike[str]) -> Path:
    if not os.fspath(path) or "://" in os.fspath(path):
        raise ValueError(f"a checkpoint's folder must be on a file system of all hosts: {path!r}")
    return Path(path).absolute()


def prefix(rank: int, save: str) -> str:
    return f"__{rank}_{save}_"


def look(folder: Path, is_to_load: bool = False) -> Contents:
    """Raises if the folder has what is left of a checkpoint.

    PyTorch's own files count only if it ``is_to_load``, since a save leaves those alone.
    """
    metadata, doubts = _read(folder / METADATA), 0
    while metadata is None:
        if not (remains := _remains(folder, is_to_load)):
            return Contents(None, None, {})
        # A first save may have taken effect since the read, or been made void during the listing.
        if (metadata := _read(folder / METADATA)) is None and (doubts := doubts + 1) == 2:
            raise GraywireError(
                f"{folder} has {remains[0]}, but no {METADATA}. A shell's * leaves out that hidden "
                "file. Put it back, or remove the folder to begin again"
            )
    if not metadata:
        raise GraywireError(f"{folder / METADATA} is empty. Restore it, or remove the folder")
    found = _indexed(folder / INDEX).get(_digest(metadata))
    # Two saves may have taken effect between the two reads.
    if not found and _read(folder / METADATA) != metadata:
        return look(folder, is_to_load)
    stamp = it[0] if (it := _STAMP.search(metadata[-64:])) else b""
    return Contents(metadata.removesuffix(stamp), *(found or (None, {})), stamp)


def exists(folder: Path) -> bool:
    """For a script that will begin anew if not. It may then not save over what turns up there."""
    tell(folder, has_checkpoint := look(folder, is_to_load=True).on_disk is not None)
    return has_checkpoint


def tell(folder: Path, has_checkpoint: bool) -> None:
    """Notes what this process knows of the folder. A link may come to stand at either name."""
    (_absent.difference_update if has_checkpoint else _absent.update)({folder, current(folder)})


def check_expected(folder: Path) -> None:
    if _absent & {folder, current(folder)} and look(folder).on_disk is not None:
        raise GraywireError(
            f"{folder} has a checkpoint, but had none when this job asked. It is not saved over: "
            "start the job again to load it, or remove it"
        )


def write(path: Path, data: Any, mode: str = "wb") -> None:
    with open(path, mode) as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def put(folder: Path, save: str, files: Mapping[str, Any]) -> None:
    """Writes one rank's files. They do not stay if the save is void, since its note may be gone."""
    current(folder).mkdir(parents=True, exist_ok=True)
    for name, data in files.items():
        write(folder / name, data)
    if not has_begun(folder, save):
        remove(folder / it for it in files)
        raise _unseen("this rank", _drafts(folder, save)[METADATA])


def has_begun(folder: Path, save: str) -> bool:
    """Whether this is the folder in which that save is under way."""
    return current(_drafts(folder, save)[METADATA]).exists()


def check_files(folder: Path, sizes: Mapping[str, int]) -> None:
    folder = current(folder)
    for name, size in sizes.items():
        # The server is asked only if need be: a file cannot seem whole before it is.
        if not (_has_size(folder / name, size) or _has_size(current(folder / name), size)):
            raise _unseen("the first rank", folder / name)
    sync(folder)


def claim(folder: Path, save: str) -> Claim:
    """Also removes the files of saves that have failed, which may have filled the disk."""
    for other in _begin(folder, save):
        _void(folder, other)
    return _claimed(folder, save)


def void_orphans(folder: Path) -> None:
    """Ends the saves whose process has died on this host, since no other could commit them."""
    for save in under_way(folder):
        signature = _SIGNATURE.fullmatch(_read(_drafts(folder, save)[INDEX]) or b"")
        if signature and signature[1] == _boot() and watcher.has_ended(signature[2].decode()):
            _void(folder, save)


def _void(folder: Path, save: str) -> None:
    _drafts(folder, save)[INDEX].unlink(missing_ok=True)
    with contextlib.suppress(FileNotFoundError):
        _drafts(folder, save)[METADATA].replace(folder / f"graywire.{save}.void")


def _boot() -> bytes:
    return Path("/proc/sys/kernel/random/boot_id").read_bytes()


def claim_if_idle(folder: Path, save: str) -> Claim | None:
    """Makes no other save fail."""
    if _begin(folder, save):
        remove(_drafts(folder, save).values())
        return None
    return _claimed(folder, save)


def _begin(folder: Path, save: str) -> set[str]:
    """Returns the other saves that are under way."""
    for draft in _drafts(current(folder), save).values():
        draft.touch()
    # The disk may be full, or a later save may have removed the draft. Unsigned, it passes for live.
    with contextlib.suppress(OSError), open(_drafts(folder, save)[INDEX], "r+b") as file:
        file.write(_boot() + watcher.user(os.getpid()).encode() + b"\n")
    # NFS drops its listing of a directory in which it has made a file. So of two saves that begin
    # together, at least one sees the other's drafts.
    return under_way(folder) - {save}


def _claimed(folder: Path, save: str) -> Claim:
    drafts = _drafts(current(folder), save)
    # In this order, a save that has a note and is not the folder's will never be.
    notes = _listed(folder, _NOTE)
    try:
        before = look(folder)
    except GraywireError:
        remove(drafts.values())
        raise
    _sweep(folder, notes.values(), before)
    named, there = _named(before.on_disk), {it.name for it in _listed(folder, _DATA)}
    return Claim(folder, save, drafts, before, notes, bool(named) and named.keys() <= there)


def mark_old(claim: Claim, metadata: bytes | None) -> None:
    """Lets the files that this metadata names be removed, once they are not the folder's."""
    for save in set(_named(metadata).values()):
        (note := claim.folder / f"graywire.{save}.old").touch()
        claim.notes[note] = save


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
    mark_old(claim, None if contents.later else claim.before.on_disk)
    _replace(claim, INDEX, _digest(body).encode() + b"\n" + body)
    _replace(claim, METADATA, contents.metadata())
    _sweep(claim.folder, claim.notes.values(), contents)
    remove(claim.notes)


def make(folder: Path) -> None:
    if not current(folder).is_dir():
        make(folder.parent)
        folder.mkdir(exist_ok=True)
        sync(folder.parent)


def remove(paths: Iterable[Path]) -> None:
    for path in paths:
        with contextlib.suppress(OSError):
            path.unlink()


def _drafts(folder: Path, save: str) -> dict[str, Path]:
    return {METADATA: folder / f"graywire.{save}.tmp", INDEX: folder / f"graywire.{save}.index.tmp"}


def _has_size(path: Path, size: int) -> bool:
    return path.is_file() and path.stat().st_size == size


def _unseen(who: str, path: Path) -> GraywireError:
    return GraywireError(
        f"{who} does not see {path}: either the hosts do not share that folder, "
        "or another job has saved to it during this save"
    )


def _named(metadata: bytes | None) -> dict[str, str]:
    """The files of a `Writer`'s that pickled metadata names, and their save."""
    return {it[0].decode(): it[1].decode() for it in _NAMED.finditer(metadata or b"")}


def _sweep(folder: Path, noted: Iterable[str], contents: Contents) -> None:
    pickles = contents.on_disk or b"", contents.later or b""
    if saves := {it for it in noted if not any(f"_{it}_".encode() in x for x in pickles)}:
        remove(path for path, it in _listed(folder, _DATA).items() if it in saves)


def _remains(folder: Path, is_to_load: bool) -> list[str]:
    """The files of a folder with no ``.metadata`` that an unfinished first save does not explain."""
    try:
        names = sorted(os.listdir(current(folder)))
    except FileNotFoundError:
        return []
    if f"__0{METADATA}" in names:
        raise GraywireError(f"{folder} was saved with use_collectives=False: use PyTorch's reader")
    unfinished = {it[1] for it in map(_UNFINISHED.fullmatch, names) if it}

    def is_left(name: str) -> bool:
        if name == INDEX:
            files = [x for _, it in _indexed(folder / INDEX).values() for x in it]
            return not files or any(map(is_left, files))
        if own := _DATA.fullmatch(name):
            return own[1] not in unfinished
        return is_to_load and name.endswith(".distcp")

    return [*filter(is_left, names)]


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
    names = os.listdir(current(folder))
    return {folder / it[0]: it[1] for it in map(pattern.fullmatch, names) if it}


def _replace(claim: Claim, name: str, data: bytes) -> None:
    try:
        write(claim.drafts[name], data, "r+b")
        claim.drafts[name].replace(claim.folder / name)
    except OSError as error:
        if error.errno not in _GONE:
            raise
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
        try:
            return current(path).read_bytes()
        except OSError as error:
            # Another host has replaced the file since it was opened.
            if error.errno != errno.ESTALE:
                raise
            return current(path).read_bytes()
    return None


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()
