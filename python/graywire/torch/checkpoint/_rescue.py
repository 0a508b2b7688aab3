"""Takes a save that is only in memory to its folder, with no job and no word between the hosts.

Each host writes the pieces that it has to ``graywire.pieces``, under their digests, and a
:class:`Reader` takes from there whatever memory lacks. Nothing is remembered: what must be written
follows from the folder's index and from the files that are here. Once a run is over, one host joins
the pieces into a checkpoint of PyTorch's.
"""

import contextlib
import os
import secrets
from collections.abc import Collection, Iterator
from pathlib import Path

import numpy as np

from graywire import GraywireError
from graywire.torch._train.directory import folders_in
from graywire.torch._train.folder import entries, is_sound, marks
from graywire.torch._train.pieces import Bytes, size_of
from graywire.torch.checkpoint import _disk, _mounts
from graywire.torch.checkpoint._host import LINEAGE, LINK
from graywire.torch.checkpoint._paths import current

PIECES = "graywire.pieces"


def copies_in(root: Path) -> dict[Path, list[Path]]:
    """For each of the user's folders, where a run's directory has copies of its saves."""
    found: dict[Path, list[Path]] = {}
    for lineage, _, path in folders_in(root):
        with contextlib.suppress(FileNotFoundError):
            if lineage.startswith(LINEAGE):
                found.setdefault((path / LINK).readlink(), []).append(path)
    return found


def write_out(folder: Path, copies: list[Path]) -> int:
    """Writes the pieces of which these may be the last copies. Returns how many bytes that took.

    Ranks may be at work meanwhile. A piece that they move or give up is theirs to keep safe.
    """
    _check_sight(folder, copies)
    size = _write_lacking(folder, copies)
    _check_sight(folder, copies)
    return size


def _check_sight(folder: Path, copies: list[Path]) -> None:
    if _mounts.is_out_of_sight(folder, [it for it in copies if any(map(_is_piece, entries(it)))]):
        raise _mounts.OutOfSight("that folder's file system is not mounted")


def _write_lacking(folder: Path, copies: list[Path]) -> int:
    if not current(folder).is_dir():
        return 0
    # In this order, a save that takes effect in between is seen twice, and not missed.
    under_way, needed = _disk.under_way(folder), _needed(folder)
    held = {
        name: [it / name for it in copies]
        for path in copies
        for name in entries(path)
        if name in needed or (_is_piece(name) and under_way & marks(path))
    }
    written = []
    # Two hosts have each piece, and in different orders they share the work.
    for name in sorted(held, key=lambda _: secrets.randbits(32)):
        if not current(folder / PIECES / name).exists():
            data = next((it for it in map(_read, held[name]) if it is not None), None)
            if data is not None and _write(folder / PIECES / name, data):
                written.append(name)
    if written:
        _settle(folder, written)
    return sum(map(size_of, written))


def has_all(folder: Path, names: Collection[str]) -> bool:
    return {it.name for it in listed(folder)}.issuperset(names)


def read(folder: Path, name: str) -> Bytes | None:
    """A damaged piece is removed, so that the next load does not count on it."""
    if (data := _read(path := current(folder / PIECES / name))) is None:
        _disk.remove([path])
    return data


def listed(folder: Path) -> list[Path]:
    with contextlib.suppress(FileNotFoundError):
        return [*current(folder / PIECES).iterdir()]
    return []


def commit(claim: _disk.Claim, contents: _disk.Contents) -> None:
    """Makes a save take effect, and removes the pieces of earlier ones."""
    # Whatever comes later may be of a save that follows this one.
    before, needed = listed(claim.folder), contents.pieces() if contents.later else ()
    _disk.commit(claim, contents)
    _disk.remove(it for it in before if it.name.partition(".")[0] not in needed)
    if not contents.later:
        _remove_if_empty(claim.folder)


def join(folder: Path, run: str, may_interrupt: bool, may_be_read: bool = False) -> bool:
    """Makes the latest save the folder's checkpoint, if all its pieces are there.

    One host of the ``run`` does it. It is a save like any other, and one that begins later makes it fail.

    Args:
        may_interrupt: Whether a save that has begun is to fail, and not this one.
        may_be_read: Whether a job may be loading the pieces. They then stay until the next save.
    """
    if not current(folder).is_dir():
        return False
    _disk.void_orphans(folder)
    if _disk.under_way(folder) and not may_interrupt:
        return False
    if not (contents := _disk.look(folder)).later or not has_all(folder, contents.pieces()):
        return False
    try:
        (turn := folder / PIECES / f"joined.{run}").touch(exist_ok=False)
    except (FileExistsError, FileNotFoundError):
        return False
    claim = (_disk.claim if may_interrupt else _disk.claim_if_idle)(folder, secrets.token_hex(16))
    if not claim or claim.before != contents:
        _disk.remove([*(claim.drafts.values() if claim else ()), turn])
        _remove_if_empty(folder)
        return False
    # If this fails, a later save removes the files.
    _disk.mark_old(claim, contents.later)
    for name, pieces in contents.files.items():
        _replace(folder / name, _in_turn(folder, pieces), folder / PIECES)
    _disk.check_files(folder, {k: sum(map(size_of, it)) for k, it in contents.files.items()})
    (_disk.commit if may_be_read else commit)(
        claim, _disk.Contents(contents.later, None, contents.files)
    )
    return True


def _needed(folder: Path) -> set[str]:
    return contents.pieces() if (contents := _disk.look(folder)).later else set()


def _is_piece(name: str) -> bool:
    return "-" in name and "." not in name


def _in_turn(folder: Path, names: list[str]) -> Iterator[Bytes]:
    for name in names:
        if (data := read(folder, name)) is None:
            raise GraywireError(f"{folder / PIECES / name} is damaged")
        yield data


def _read(path: Path) -> Bytes | None:
    """It is not mapped, since a rank may cut the file short to use it again."""
    with contextlib.suppress(FileNotFoundError):
        data = np.fromfile(path, np.uint8)
        return data if len(data) and is_sound(path.name, data) else None
    return None


def _write(path: Path, data: Bytes) -> bool:
    """False if a later save has removed the draft, or someone the folder."""
    with contextlib.suppress(FileNotFoundError):
        path.parent.mkdir(exist_ok=True)
        _replace(path, iter([data]), path.parent)
        return True
    return False


def _replace(path: Path, parts: Iterator[Bytes], drafts: Path) -> None:
    draft = drafts / f"{path.name}.{secrets.token_hex(8)}.tmp"
    try:
        with open(draft, "wb") as file:
            file.writelines(it.data for it in parts)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
    finally:
        _disk.remove([draft])


def _settle(folder: Path, written: list[str]) -> None:
    """Syncs the pieces' names. The next job may already have saved, and then they are not needed."""
    with contextlib.suppress(FileNotFoundError):
        _disk.sync(folder / PIECES)
        _disk.sync(folder)
        if not _disk.under_way(folder):
            needed = _needed(folder)
            _disk.remove(folder / PIECES / it for it in written if it not in needed)
            if not needed:
                _remove_if_empty(folder)


def _remove_if_empty(folder: Path) -> None:
    with contextlib.suppress(OSError):
        (folder / PIECES).rmdir()


def main(root: str, joins: bool = False) -> None:
    """For the watcher that is about to erase a run's directory. It keeps that if this raises.

    One that ``joins`` does so in place of its launcher, and cannot know that no job goes on.
    """
    errors = []
    for folder, copies in copies_in(Path(root)).items():
        try:
            write_out(folder, copies)
            if joins:
                join(folder, "watcher", may_interrupt=False, may_be_read=True)
        except (OSError, GraywireError) as error:
            errors.append(error)
    if errors:
        raise errors[0]
