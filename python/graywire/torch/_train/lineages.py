"""Finds the run's snapshots on all hosts, and says which of them may be this call's.

A living rank knows its own lineages. Any other was left by an earlier process, and
docs/internals/snapshots.md gives the rules by which a call may take it. Every rank draws the same
conclusions from the same lists.
"""

import enum
import hashlib
import os
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import torch.distributed as dist

from graywire.torch._train import records, watcher
from graywire.torch._train.agreement import gather_late
from graywire.torch._train.descent import Descent, Report, turn_of
from graywire.torch._train.directory import Directory
from graywire.torch._train.folder import entries, is_sound, mark, marks, read, unmark
from graywire.torch._train.records import Ranks, Record, ranks_by_name

#: A folder's marks: its call has returned; it has raised, and the process has yet to exit; the
#: script or its wrapper is known to have gone on to something else.
RETURNED, RAISED, ENDED = "returned", "raised", "ended"
#: Its script has been asked to end, or has chosen to exit within a step. It may have saved on that.
QUIT = "quit"
#: Its host has seen the run go on without it, so it may have missed the run's end.
LEFT = "left"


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
    is_of_this_launch: bool
    heads: list[Record]


class Lineages:
    def __init__(
        self, directory: Directory, script: str, members: tuple[int, ...], call: int
    ) -> None:
        self.directory, self.script, self.members = directory, script, members
        #: The mark of every call that the launcher's present worker has made.
        self.attempt = watcher.user(directory.launch.worker or os.getpid())
        #: That of every call in this life of the launcher.
        self.launch = "launch." + hashlib.sha256(directory.launch.run.encode()).hexdigest()[:16]
        self.descent = Descent(directory)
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
        #: Those that this life of the launcher has run, and those of them that a fault cut short.
        self.launched: set[str] = set()
        self.struck: set[str] = set()
        #: For each lineage that has been passed over, why.
        self.reasons: dict[str, str] = {}

    def search(self) -> Found | None:
        """The furthest snapshot that may be this call's, and all of whose pieces exist."""
        paths, own, seen = self._look()
        known = self.standings, self.spent, self.unfinished, self.is_first
        told = gather_late((seen, known, self.descent.report(_boot())))
        rows, knowns, reports = zip(*told, strict=True)
        for standings, spent, unfinished, is_first in knowns:
            for lineage, standing in standings.items():
                self.standings[lineage] = max(standing, self.standings.get(lineage, standing))
            self.spent, self.unfinished = self.spent | spent, self.unfinished | unfinished
            self.is_first &= is_first
        self._judge([it for row in rows for it in row.values()], reports)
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
        mark(path, wanted := {self.attempt, self.launch} | self.descent.adopt(lineage, path))
        unmark(path, marks(path) - wanted)

    def close(self, lineages: set[str], why: str) -> None:
        """No job that hears of this loads them again, whatever host brings a copy."""
        self.descent.close(lineages)
        self._disown(lineages, why)

    def leave(self, word: str, name: str) -> None:
        """The call has ``RETURNED`` or ``ENDED``. All ranks give that end the same ``name``."""
        for path in self._folders_of(left := self.own() | (self.spent if word == ENDED else set())):
            mark(path, [word])
        self.descent.end_call(left, name)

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

    def unmark_own(self, word: str) -> None:
        for path in self._folders_of(self.own()):
            unmark(path, [word])

    def erase_spent(self, up_to: float) -> None:
        """Erases those that got no further than a step."""
        further = {it for it, head in self.furthest.items() if head.step > up_to}
        self.descent.give_up(self.spent - further)
        self.directory.erase(self.spent - further)
        self.spent &= further

    def _disown(self, lineages: set[str], why: str) -> None:
        self.standings |= dict.fromkeys(lineages, Standing.FOREIGN)
        self.reasons = dict.fromkeys(lineages, why) | self.reasons
        self.spent, self.unfinished = self.spent | lineages, self.unfinished - lineages

    def _folders_of(self, lineages: set[str]) -> list[Path]:
        return [path for lineage, _, path in self.directory.all_folders() if lineage in lineages]

    def _concerns(self, head: Record) -> bool:
        """A job of other members runs beside this one, under the same launcher."""
        return not set(head.members).isdisjoint(self.members)

    def _look(self) -> tuple[dict[str, Path], dict[tuple[str, int], Record], dict[str, _Sighting]]:
        """Folders go by keys that are equal only for ranks that see the very same one."""
        paths, own, seen = {}, dict[tuple[str, int], Record](), {}
        boot, is_launched = _boot(), bool(self.directory.launch.run)
        mine = {it.path for it in self.directory.folders.values()}
        for lineage, maker, path in self.directory.all_folders():
            try:
                found = path.stat()
            except FileNotFoundError:
                continue
            paths[key := f"{boot} {found.st_dev} {found.st_ino} {path.name}"] = path
            # Of two records of one step, the later has more to compare a replay with.
            kept = sorted(records_in(path), key=lambda it: bool(it.after))
            own |= (its := {(lineage, it.step): it for it in kept})
            words, heads = marks(path), [it.head() for it in its.values()]
            whose = self.attempt in words, is_launched and self.launch in words
            seen[key] = _Sighting(lineage, maker, path in mine, words, *whose, heads)
        return paths, own, seen

    def _judge(self, sightings: list[_Sighting], reports: Iterable[Report]) -> None:
        folders = defaultdict(list)
        for it in sightings:
            folders[it.lineage].append(it)
        self.furthest = {
            lineage: max(heads, key=lambda it: it.step)
            for lineage, seen in folders.items()
            if (heads := [head for it in seen for head in it.heads])
        }
        ours = {it for it, head in self.furthest.items() if self._concerns(head)}
        # A lineage that has no record yet has marks, once some call has gone on in it.
        begun = {it.lineage for it in sightings if turn_of(it.marks)} - self.furthest.keys()
        marked = {it: set[str]().union(*(x.marks for x in folders[it])) for it in ours | begun}
        self.descent.learn(reports, marked)
        self.launched = {it.lineage for it in sightings if it.is_of_this_launch}
        self.struck = {it for it in self.launched & ours if QUIT not in marked[it]}
        new = [it for it in self.furthest if it not in self.standings]
        self.standings |= dict.fromkeys(new, Standing.FOREIGN)
        new = [it for it in new if it in ours]
        earlier = {it for it in new if any(x.is_of_this_attempt for x in folders[it])}
        self.is_first &= not earlier
        for lineage in new:
            head, seen, words = self.furthest[lineage], folders[lineage], marked[lineage]
            if lineage in earlier:
                self.descent.end_earlier_call(lineage)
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
        if finished := {it for it in ours - self.launched if _have_all_exited(folders[it])}:
            self.close(finished, "its run has ended well")
        outrun = {it for it in ours - self.launched if _may_be_outrun(folders[it])}
        self._disown(outrun, "the only hosts that have it had left a run that may since have ended")
        stale = {it for it in ours if not self.descent.is_proven(it)}
        self._disown(stale, "the run has since left that call, or gone back to a checkpoint")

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
    """No script goes on from a call unless every rank of its last job has left it."""
    return all(RAISED in it for it in _last_marks(folders))


def _have_all_exited(folders: list[_Sighting]) -> bool:
    """A host marks that before it tells its peers, so without the mark no run has ended well."""
    returned = [it for it in _last_marks(folders) if RETURNED in it]
    return bool(returned) and all(it & {watcher.EXITED, watcher.AWAITING} for it in returned)


def _may_be_outrun(folders: list[_Sighting]) -> bool:
    """Hosts that have left can speak for a run only if they were most of its job."""
    last = _last(folders)
    is_most = 2 * len({it.maker for it in last}) > len(last[0].heads[0].members)
    return not is_most and all(LEFT in it.marks for it in last)


def _last_marks(folders: list[_Sighting]) -> list[set[str]]:
    return [it.marks for it in _last(folders)]


def _last(folders: list[_Sighting]) -> list[_Sighting]:
    """Those that have a record from the lineage's last job."""
    found = [it for it in folders if it.heads]
    last = max(turn_of(it.marks) for it in found)
    return [it for it in found if turn_of(it.marks) == last]


def _boot() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text()


def records_in(folder: Path) -> Iterator[Record]:
    for name in entries(folder):
        data = read(folder / name) if name.startswith(records.PREFIX) else None
        if data is not None and is_sound(name, data):
            yield records.decode(data)
