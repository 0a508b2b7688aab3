"""Finds the run's snapshots on all hosts, and says which of them may be this call's.

A living rank knows its own lineages. Any other was left by an earlier process, and
docs/internals/snapshots.md gives the rules by which a call may take it. Every rank draws the same
conclusions from the same lists.
"""

import enum
import os
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import torch.distributed as dist

from graywire.torch._train import records, watcher
from graywire.torch._train.agreement import gather_late
from graywire.torch._train.directory import Directory
from graywire.torch._train.folder import entries, is_sound, mark, marks, read, unmark
from graywire.torch._train.records import Ranks, Record, ranks_by_name

#: A folder's marks: its call has returned; it has raised, and the process has yet to exit; the
#: script or its wrapper is known to have gone on to something else.
RETURNED, RAISED, ENDED = "returned", "raised", "ended"


class Standing(enum.IntEnum):
    #: It was the first call of an earlier attempt and was cut short, and this is a first call too.
    PRESUMED = enum.auto()
    #: The script may since have gone on to another call, so all of the label must match.
    DOUBTED = enum.auto()
    FOREIGN = enum.auto()
    OWN = enum.auto()


class Found(NamedTuple):
    """A whole snapshot."""

    lineage: str
    record: Record
    holders: Ranks


class _Sighting(NamedTuple):
    """A folder, as one rank sees it."""

    lineage: str
    maker: int
    is_own: bool
    marks: set[str]
    is_of_this_attempt: bool
    heads: list[Record]


class Lineages:
    def __init__(
        self, directory: Directory, script: str, members: tuple[int, ...], call: int
    ) -> None:
        self.directory, self.script, self.members = directory, script, members
        #: The mark of every call that the launcher's present worker has made.
        self.attempt = watcher.user(directory.launch.worker or os.getpid())
        #: A later call's record of version 1 has the second.
        self.is_first, self.scripts = call == 1, (script, f"call {call} of {script}")
        self.standings: dict[str, Standing] = {}
        #: The furthest record of each lineage that has been seen.
        self.furthest: dict[str, Record] = {}
        #: The lineages that no other call can want, and those that a first call left unfinished.
        self.spent: set[str] = set()
        self.unfinished: set[str] = set()
        #: Those of this attempt's earlier calls, which nobody expects this one to resume.
        self.past: set[str] = set()

    def search(self) -> Found | None:
        """The furthest snapshot that may be this call's, and all of whose pieces exist."""
        paths, own, seen = self._look()
        known = self.standings, self.spent, self.unfinished, self.is_first
        rows, knowns = zip(*gather_late((seen, known)), strict=True)
        for standings, spent, unfinished, is_first in knowns:
            for lineage, standing in standings.items():
                self.standings[lineage] = max(standing, self.standings.get(lineage, standing))
            self.spent, self.unfinished = self.spent | spent, self.unfinished | unfinished
            self.is_first &= is_first
        self._judge([it for row in rows for it in row.values()])
        holders: dict[str, Ranks] = {}
        for step, lineage, teller in self._candidates(list(rows)):
            if lineage not in holders:
                holders[lineage] = self._collect(lineage, list(rows), paths)
            told = [own.get((lineage, step))]
            dist.broadcast_object_list(told, teller)
            if (record := told[0]) and record.owners().keys() <= holders[lineage].keys():
                return Found(lineage, record, holders[lineage])
        return None

    def adopt(self, lineage: str) -> None:
        """This call goes on in that lineage, which takes the place of any other of the same call."""
        self.standings[lineage] = Standing.OWN
        alike = {it for it, head in self.furthest.items() if head.script == self.script}
        if self.directory.name:
            alike = {it for it in alike if self.standings[it] != Standing.FOREIGN}
        idle = self.furthest.keys() - self.passed_over().keys()
        self.spent = (self.spent | self.own() | (self.unfinished & (alike | idle))) - {lineage}
        path = self.directory.folder(lineage).path
        mark(path, [self.attempt])
        unmark(path, marks(path) - {self.attempt})

    def own(self) -> set[str]:
        return {it for it, standing in self.standings.items() if standing == Standing.OWN}

    def passed_over(self) -> dict[str, Record]:
        """The lineages of these members that have got any further than ``start`` took them."""
        heads = self.furthest.items()
        return {it: head for it, head in heads if self._concerns(head) and head.step > head.first}

    def held(self) -> list[Path]:
        """This rank's folders of its own lineages."""
        folders, rank = self.directory.all_folders(), self.directory.rank
        return [path for lineage, maker, path in folders if lineage in self.own() and maker == rank]

    def mark_own(self, word: str) -> None:
        for path in self._folders_of(self.own()):
            mark(path, [word])

    def unmark_own(self, word: str) -> None:
        for path in self._folders_of(self.own()):
            unmark(path, [word])

    def erase_spent(self, up_to: float) -> None:
        """Erases those that got no further than a step."""
        further = {it for it, head in self.furthest.items() if head.step > up_to}
        self.directory.erase(self.spent - further)
        self.spent &= further

    def _folders_of(self, lineages: set[str]) -> list[Path]:
        return [path for lineage, _, path in self.directory.all_folders() if lineage in lineages]

    def _concerns(self, head: Record) -> bool:
        """A job of other members runs beside this one, under the same launcher."""
        return not set(head.members).isdisjoint(self.members)

    def _look(self) -> tuple[dict[str, Path], dict[tuple[str, int], Record], dict[str, _Sighting]]:
        """Folders go by keys that are equal only for ranks that see the very same one."""
        paths, own, seen = {}, dict[tuple[str, int], Record](), {}
        boot = Path("/proc/sys/kernel/random/boot_id").read_text()
        mine = {it.path for it in self.directory.folders.values()}
        for lineage, maker, path in self.directory.all_folders():
            try:
                found = path.stat()
            except FileNotFoundError:
                continue
            paths[key := f"{boot} {found.st_dev} {found.st_ino} {path.name}"] = path
            own |= (its := {(lineage, it.step): it for it in records_in(path)})
            words, heads = marks(path), [it.head() for it in its.values()]
            seen[key] = _Sighting(lineage, maker, path in mine, words, self.attempt in words, heads)
        return paths, own, seen

    def _judge(self, sightings: list[_Sighting]) -> None:
        folders = defaultdict(list)
        for it in sightings:
            folders[it.lineage].append(it)
        self.furthest = {
            lineage: max(heads, key=lambda it: it.step)
            for lineage, seen in folders.items()
            if (heads := [head for it in seen for head in it.heads])
        }
        new = [it for it in self.furthest if it not in self.standings]
        self.standings |= dict.fromkeys(new, Standing.FOREIGN)
        new = [it for it in new if self._concerns(self.furthest[it])]
        earlier = {it for it in new if any(x.is_of_this_attempt for x in folders[it])}
        self.is_first &= not earlier
        for lineage in new:
            head, seen = self.furthest[lineage], folders[lineage]
            words = set().union(*(it.marks for it in seen))
            if lineage in earlier or words & {RETURNED, ENDED}:
                for path in self._folders_of({lineage}):
                    mark(path, [ENDED])
                # A named run's call can be made again by a later start, until it has returned.
                if RETURNED in words or not self.directory.name:
                    self.spent.add(lineage)
            elif head.is_first and self.is_first:
                self.unfinished.add(lineage)
            # One attempt makes no call again that has returned.
            if lineage in earlier and RETURNED in words:
                self.past.add(lineage)
            elif head.script in self.scripts and head.members == self.members:
                is_presumed = lineage in self.unfinished and not _have_all_raised(seen)
                self.standings[lineage] = Standing.PRESUMED if is_presumed else Standing.DOUBTED

    def _candidates(self, rows: list[dict[str, _Sighting]]) -> Iterator[tuple[int, str, int]]:
        """Each record's step and lineage, and a rank that has read it, the furthest first."""
        tellers = {
            (head.step, self.standings[it.lineage] == Standing.OWN, it.lineage): rank
            for rank, row in enumerate(rows)
            for it in row.values()
            for head in it.heads
            if self.standings[it.lineage] != Standing.FOREIGN
        }
        for (step, _, lineage), rank in sorted(tellers.items(), reverse=True):
            yield step, lineage, rank

    def _collect(
        self, lineage: str, rows: list[dict[str, _Sighting]], paths: dict[str, Path]
    ) -> Ranks:
        """Shares out the folders that no member has. Returns who has a sound copy of each file."""
        owned = {key for row in rows for key, it in row.items() if it.is_own}
        seers = ranks_by_name([k for k, it in row.items() if it.lineage == lineage] for row in rows)
        folder, load = self.directory.folder(lineage), Counter[int]()
        folder.holdings(doubted=folder.files())
        for key, ranks in seers.items():
            if key not in owned:
                maker = rows[ranks[0]][key].maker
                load[heir := maker if maker in ranks else min(ranks, key=load.__getitem__)] += 1
                if heir == self.directory.rank:
                    folder.absorb(paths[key])
        return ranks_by_name(gather_late(folder.holdings()))


def _have_all_raised(folders: list[_Sighting]) -> bool:
    """No script goes on from a call unless every rank has left it."""
    return all(RAISED in it.marks for it in folders if it.heads)


def records_in(folder: Path) -> Iterator[Record]:
    for name in entries(folder):
        data = read(folder / name) if name.startswith(records.PREFIX) else None
        if data is not None and is_sound(name, data):
            yield records.decode(data)
