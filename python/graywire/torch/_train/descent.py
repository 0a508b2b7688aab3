"""A snapshot is loaded only if it descends from all that the job's hosts know of its lineage.

A host that was away keeps a copy of a run that has since ended, so no erasure can make a load safe.
Each end of a call leaves a *note* instead, and the folders that were there carry it as their proof.
The notes are a grow-only set, which every job merges and leaves on all of its hosts. Notes and proofs
are empty files, for which even a full file system has room.
"""

import contextlib
import hashlib
import os
import re
import secrets
import time
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

from graywire.torch._train.directory import Directory
from graywire.torch._train.folder import entries, mark, marks, unmark

#: Begins the names of the notes that outlive the run's directory.
NOTES = "graywire-ended-"
#: A note's word: the lineage has been erased for another of the same run; it may never be loaded.
#: Any other word names one end of its call.
_YIELDED, _OVER = "yielded", "over"
#: A folder's mark: some host that is not in the lineage's last job may have a copy.
_STRAYED = "strayed"
_NOTE, _TURN = r"note\.(\w+)\.(\w+)", r"turn\.([0-9]+)\.(\w+)"
#: A folder's marks, each with a step and the wall clock's time: the latest checkpoint that its rank
#: has seen, and the one from which a script's first call has begun a lineage.
_CHECKPOINT, _START = r"checkpoint\.([0-9]+)\.([0-9]+)", r"start\.([0-9]+)\.([0-9]+)\.(\w+)"


class Note(NamedTuple):
    lineage: str
    word: str

    def __str__(self) -> str:
        return f"note.{self.lineage}.{self.word}"


class _Seen(NamedTuple):
    step: int = 0
    at_ns: int = 0

    def __str__(self) -> str:
        return f"checkpoint.{self.step}.{self.at_ns}"


class Report(NamedTuple):
    """What a rank tells the others of its host."""

    #: Equal only for ranks that have the very same directory.
    home: str
    #: The notes that hosts are to keep, and all that the rank knows.
    lasting: set[Note]
    notes: set[Note]


class Descent:
    """Of one call of ``train``. Every rank has the same, but for :attr:`_checkpoint`."""

    def __init__(self, directory: Directory) -> None:
        self.directory = directory
        self._prefix = f"{NOTES}{directory.stem.rpartition('-')[2]}."
        #: A digest of the job's homes, and the marks of each lineage's folders on any of them.
        self._homes, self._marks = "", dict[str, set[str]]()
        #: All that are known, those of them that this call has made, and those that hosts keep.
        self._notes, self._made, self._lasting = set[Note](), set[Note](), set[Note]()
        self._strayed: set[str] = set()
        #: This rank's folder of the lineage that the call is in, and the checkpoint marked there.
        self._folder: Path | None = None
        self._checkpoint = _Seen()
        #: The marks of all the starts that are known.
        self._starts: set[str] = set()

    def report(self, boot: str) -> Report:
        home = ""
        with contextlib.suppress(OSError):
            found = self.directory.root.stat()
            home = f"{boot} {found.st_dev} {found.st_ino}"
        return Report(home, self._read() | self._lasting, self._notes)

    def learn(self, reports: Iterable[Report], words: Mapping[str, set[str]]) -> None:
        """``words`` has the marks of each lineage that the job's members have had a part in."""
        homes, lasting, notes = zip(*reports, strict=True)
        self._homes = hashlib.sha256(repr(sorted(set(homes))).encode()).hexdigest()[:16]
        self._marks = dict(words)
        self._lasting, self._notes = self._lasting.union(*lasting), self._notes.union(*notes)
        for lineage, its in words.items():
            self._starts |= {it[0] for it in _matches(_START, its)}
            self._notes |= (carried := _notes_in(its))
            if _STRAYED in its or {it[2] for it in _matches(_TURN, its)} != {self._homes}:
                self._strayed.add(lineage)
                # A host that was lost may not have got to erase what these notes speak of.
                self._lasting |= carried
        self._notes |= self._lasting
        for lineage, _, path in self.directory.all_folders():
            mark(path, [_STRAYED] * (lineage in self._strayed))
        self._publish()

    def is_proven(self, lineage: str) -> bool:
        """Whether the copies that are found have seen every end of their call that is known."""
        known = {it for it in self._notes if it.lineage == lineage and it.word != _YIELDED}
        proofs = _notes_in(self._marks.get(lineage, ()))
        return Note(lineage, _OVER) not in known and known <= proofs

    def checkpoint_of(self, lineage: str) -> int:
        """The latest that a rank on one of the job's hosts has seen while it ran that lineage."""
        return _checkpoint_in(self._marks.get(lineage, ())).step

    def starts_after(self, lineage: str, script: str) -> list[int]:
        """The steps from which the script has begun anew since that lineage saw its checkpoint.

        Jobs on different hosts have no order but the clock's. It only ever speaks against a snapshot.
        """
        words = self._marks.get(lineage, set())
        seen, unknown = _checkpoint_in(words), _matches(_START, self._starts - words)
        return [int(it[1]) for it in unknown if int(it[2]) > seen.at_ns and it[3] == _key(script)]

    def note_start(self, step: int, script: str, at_ns: int) -> None:
        """Comes before :meth:`adopt`. An earlier start from no lower a step then says no more."""
        outdone = (it for it in _matches(_START, self._starts) if it[3] == _key(script))
        self._starts -= {it[0] for it in outdone if int(it[1]) >= step and int(it[2]) < at_ns}
        self._starts.add(f"start.{step}.{at_ns}.{_key(script)}")

    def adopt(self, lineage: str, folder: Path) -> set[str]:
        """Returns the marks that this rank's folder must have to go on in that lineage."""
        words = self._marks.get(lineage, set())
        self._folder, self._checkpoint = folder, _checkpoint_in(marks(folder))
        return {
            f"turn.{turn_of(words) + 1}.{self._homes}",
            str(self._checkpoint),
            *self._starts,
            *map(str, _notes_in(words) | self._made),
            *[_STRAYED] * (lineage in self._strayed),
        }

    def note_checkpoint(self, step: int, folder: Path) -> None:
        """Each host answers for itself, so a checkpoint on a lost host's own disk is not missed."""
        if step > (old := self._checkpoint).step or folder != self._folder:
            self._checkpoint = _Seen(step, time.time_ns()) if step > old.step else old
            self._folder = folder
            mark(folder, [str(self._checkpoint)])
            unmark(folder, [str(old)] * (old != self._checkpoint))

    def give_up(self, lineages: Collection[str]) -> None:
        """Comes before an erasure. Other copies stay good until a call ends, or a run goes back."""
        self._note({Note(it, _YIELDED) for it in lineages})

    def end_call(self, lineages: Collection[str], name: str) -> None:
        """The script has left the call. From now on only folders that are here now prove anything."""
        self._note({Note(it, name) for it in lineages} | self._overtaken())

    def end_earlier_call(self, lineage: str) -> None:
        """A wrapper has gone on to another program, so the call has ended however it was left."""
        name = f"{self._homes}_{turn_of(self._marks[lineage])}"
        self.end_call([lineage], name)
        self._marks[lineage] = self._marks[lineage] | {str(Note(lineage, name))}

    def close(self, lineages: Collection[str]) -> None:
        """No copy of these may be loaded again."""
        self._note({Note(it, _OVER) for it in lineages} | self._overtaken())

    def _overtaken(self) -> set[Note]:
        return {Note(it.lineage, _OVER) for it in self._notes if it.word == _YIELDED}

    def _note(self, notes: set[Note]) -> None:
        if not (notes := notes - self._notes):
            return
        self._notes |= notes
        self._made |= notes
        self._publish()
        mark(self._folder, map(str, notes)) if self._folder else None
        for lineage, _, path in self.directory.all_folders():
            mark(path, (str(it) for it in notes if it.lineage == lineage))

    def _publish(self) -> None:
        """A lineage that has never changed hosts needs no note but in its folders."""
        away = self._strayed | {it.lineage for it in self._lasting}
        self._lasting |= {it for it in self._notes if it.lineage in away}
        # No later job finds the directory of one that has neither a name nor a launcher.
        if self._lasting and (self.directory.name or self.directory.launch.run):
            for note in self._lasting - self._read():
                path = self.directory.base / f"{self._prefix}{note}"
                with contextlib.suppress(OSError):
                    if os.path.lexists(path) and not _is_own(path):
                        path = path.with_name(f"{path.name}.{secrets.token_hex(8)}")
                    os.close(os.open(path, os.O_CREAT | os.O_EXCL, 0o600))

    def _read(self) -> set[Note]:
        base, form = self.directory.base, rf"{re.escape(self._prefix)}{_NOTE}(?:\.\w+)?"
        found = _matches(form, entries(base))
        return {Note(it[1], it[2]) for it in found if _is_own(base / it[0])}


def turn_of(words: Iterable[str]) -> int:
    """How many jobs had gone on in a lineage when its folder got these marks."""
    return max((int(it[1]) for it in _matches(_TURN, words)), default=0)


def _checkpoint_in(words: Iterable[str]) -> _Seen:
    """The latest, when it was first seen."""
    found = (_Seen(int(it[1]), int(it[2])) for it in _matches(_CHECKPOINT, words))
    return max(found, key=lambda it: (it.step, -it.at_ns), default=_Seen())


def _key(script: str) -> str:
    return hashlib.sha256(os.fsencode(script)).hexdigest()[:16]


def _notes_in(words: Iterable[str]) -> set[Note]:
    return {Note(it[1], it[2]) for it in _matches(_NOTE, words)}


def _matches(form: str, names: Iterable[str]) -> list[re.Match[str]]:
    return [found for it in names if (found := re.fullmatch(form, it))]


def _is_own(path: Path) -> bool:
    with contextlib.suppress(OSError):
        return path.lstat().st_uid == os.getuid()
    return False
