"""What the frameworks' classes share: one folder that is saved to again and again."""

import json
import os
import pickle
import secrets
from pathlib import Path
from typing import Any, NamedTuple

import torch.distributed.checkpoint as dcp

from graywire import GraywireError, _lease
from graywire.torch.checkpoint import _disk
from graywire.torch.checkpoint._paths import current
from graywire.torch.checkpoint._reader import Reader
from graywire.torch.checkpoint._state import Saved
from graywire.torch.checkpoint._writer import Writer

_NOTE = "graywire.note"


def check_steps(name: str, steps: int) -> int:
    if type(steps) is not int or steps < 1:
        raise ValueError(f"`{name}` must be a whole number of steps above zero, and not {steps!r}")
    return steps


class Note(NamedTuple):
    """Names a checkpoint of the framework's own that may come before the folder's save."""

    #: The saves that the folder had at the time. The note says nothing of any other.
    saves: list[str | None]
    #: None stands for the start of training.
    path: str | None
    step: int
    #: Whether the run began there, so that those saves are another run's.
    is_origin: bool
    #: Checkpoints that the run will write again. Trainer's have their times, and Lightning's their steps.
    abandoned: dict[str, int]

    def covers(self, saved: Saved | None) -> bool:
        return (saved.id if saved else None) in self.saves


class Series:
    def __init__(self, folder: str | os.PathLike[str], memory: str | os.PathLike[str]) -> None:
        self.folder, self.memory = _disk.folder_of(folder), memory
        #: Whether this run has begun elsewhere, and the checkpoint on disk is not yet its own.
        self.is_foreign = False

    def save(self, state: dict[str, Any], disk: bool) -> None:
        writer = Writer(self.folder, disk=disk or self.is_foreign, memory=self.memory)
        dcp.save(state, storage_writer=writer)
        self.is_foreign = False

    def find(self) -> Saved | None:
        reader = Reader(self.folder, memory=self.memory)
        return Saved(reader) if reader.exists() else None

    def saves(self) -> list[str | None]:
        has = _disk.look(self.folder)
        return [_id_of(it) for it in (has.on_disk, has.later) if it] or [None]

    def read_note(self) -> Note | None:
        try:
            return note_of(current(self.folder / _NOTE).read_bytes())
        except FileNotFoundError:
            return None
        except ValueError as error:
            raise GraywireError(f"{self.folder / _NOTE} is damaged: {error}") from error

    def write_note(
        self, path: str | None, step: int = 0, abandoned: dict[str, int] | None = None
    ) -> None:
        """Only the first rank may call this."""
        _disk.make(current(self.folder))
        note = Note(self.saves(), path, step, self.is_foreign, abandoned or {})
        draft = self.folder / f"{_NOTE}.{secrets.token_hex(8)}"
        _disk.write(draft, json.dumps(note._asdict()).encode())
        # This rank may have been paused while another job took its place.
        _lease.hold_if_needed()
        draft.replace(Path(self.folder, _NOTE))
        _disk.sync(self.folder)


def note_of(data: bytes) -> Note:
    kinds = dict(saves=list, path=str | None, step=int, is_origin=bool, abandoned=dict)
    fields = json.loads(data)
    if not isinstance(fields, dict) or fields.keys() != kinds.keys():
        raise ValueError(f"it must have just {list(kinds)}")
    if wrong := [name for name, kind in kinds.items() if not isinstance(fields[name], kind)]:
        raise ValueError(f"{wrong} are of the wrong types")
    if not all(isinstance(it, int) for it in fields["abandoned"].values()):
        raise ValueError("`abandoned` must have whole numbers")
    return Note(**fields)


def _id_of(metadata: bytes) -> str | None:
    return getattr(getattr(pickle.loads(metadata), "storage_meta", None), "save_id", None)
