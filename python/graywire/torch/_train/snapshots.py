"""Keeps each piece of a snapshot on two hosts, and brings the pieces back to their ranks.

A piece is named by its digest, so replicas share out what they have alike and send none of it, and
nothing here knows of meshes. Every rank makes the same plan from the same gathered lists.
"""

import itertools
import logging
import os
import secrets
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
import torch.distributed as dist

from graywire import Handle, _lease
from graywire.torch import _job
from graywire.torch._train.agreement import Refused, gather, refuse_if_any
from graywire.torch._train.directory import Directory
from graywire.torch._train.pieces import Bytes, Stream, cut, name_of, size_of

_log = logging.getLogger("graywire")
_TAG = 2**32 - 1

#: For each rank, for each of its streams, the names of the pieces.
Table = list[list[list[str]]]


class Record(NamedTuple):
    """A snapshot. Any rank that has this record proves that the pieces were all on two hosts."""

    #: Counts the run's records.
    serial: int
    script: str
    #: The step before which the snapshot was taken, the run's first step, and the next snapshot's.
    step: int
    first: int
    due: int
    table: Table
    #: The names that the state's pieces had one step later.
    after: Table
    is_rehearsal: bool


class Snapshots:
    """For one call of ``train``."""

    def __init__(self, memory: str | os.PathLike[str], call: int, steps: int, options: str) -> None:
        self.memory, self.call, words = memory, call, f"call {call} of train(), for {steps} steps"
        #: What the ranks must have alike, and what a later start must have.
        self.terms, self.script = f"{words}, {options}", f"{words}, in {sys.argv}"
        self.world = _job.communicator()
        self.directory: Any = None
        #: No other job ever has this name. A replacement learns it from the survivors.
        self.job = secrets.token_hex(16)
        self.record: Record | None = None
        self.serial = 0
        self.pending: Record | None = None
        #: The ranks that keep each piece of the last snapshot that was begun or fetched.
        self.keepers: dict[str, list[int]] = {}
        self.transfers: list[tuple[Handle, str, Bytes | None]] = []
        self.complaint = ""
        #: This rank's pieces, and what all ranks said, when they last met.
        self.live: dict[str, Stream] = {}
        self.rows: list[Any] = []

    def fetch(self) -> list[Stream]:
        """Agrees on the newest snapshot, and returns this rank's streams of it, if there is one.

        Their memory is used again by the next snapshot.
        """
        self.pending, self.transfers, self.live, rank = None, [], {}, self.world.rank
        is_new_start = self._open()
        held, own = self.directory.verify()
        rows = gather((own and own[0], held, self.serial))
        self.keepers, self.serial = {}, max(max(it[0] or 0, it[2]) for it in rows)
        newest = [own]
        dist.broadcast_object_list(newest, max(range(len(rows)), key=lambda it: rows[it][0] or 0))
        self.record = record = newest[0] and Record(*newest[0])
        if not record:
            return []
        scripts = gather(self.script)
        if len(record.table) != len(rows) or (is_new_start and record.script != scripts[0]):
            self.close()
            self.directory = None
            raise Refused(
                f"this run has the name of another, whose snapshots are of {len(record.table)} ranks "
                f"in {record.script}. Give each run a GRAYWIRE_RUN of its own"
            )
        holders, owners = _ranks_by_name(it[1] for it in rows), _owners(record.table)
        if lost := [ranks[0] for name, ranks in owners.items() if name not in holders]:
            _log.warning(
                "every copy of a piece of rank %d's state is lost: back to `start`", lost[0]
            )
            self.record = None
            self._keep()
            return []
        self.keepers = self._place(owners, holders)
        came: dict[str, Bytes] = {}
        for name, have in holders.items():
            for taker in sorted({*self.keepers.get(name, ()), *owners.get(name, ())} - set(have)):
                came |= self._move(name, have[taker % len(have)], taker)
        self._finish_moves()
        # Only once every piece has its two copies again may any spare copy go.
        refuse_if_any(gather(self.complaint))
        read = self.directory.read
        streams = [[came[it] if it in came else read(it) for it in s] for s in record.table[rank]]
        self._keep()
        return streams

    def claim(self, made: dict[str, str], given: dict[str, str]) -> bool:
        """Whether what :meth:`fetch` returned is this call's. Nothing is compared yet."""
        return True

    def meet(
        self, step: int, streams: list[Stream], complaint: str, news: Any
    ) -> tuple[Table, Any]:
        """Tells all ranks the names of this one's pieces. Returns all names, and all ranks' ``news``."""
        self._finish_moves()
        named = [[(name_of(piece), piece) for piece in cut(stream)] for stream in streams]
        self.live = dict(it for stream in named for it in stream)
        names = [[name for name, _ in stream] for stream in named]
        room = self.directory.room()
        self.rows = gather(
            (complaint or self.complaint, names, news, room, self.script, _lease.is_draining())
        )
        refuse_if_any([it[0] for it in self.rows], step)
        return [it[1] for it in self.rows], [it[2] for it in self.rows]

    def commit(self, after: Table, compare: bool) -> bool:
        """One step after a snapshot or a load. Returns whether the snapshot is to be rehearsed."""
        if self.pending:
            self.record, self.pending = self.pending._replace(after=after), None
            self._keep()
            _lease.tell("committed", [self.call, self.record.step])
            if any(it[5] for it in self.rows):
                # No rank begins another step, and the next job goes on from this snapshot.
                dist.barrier()
                _lease.park()
            return self.record.is_rehearsal
        assert self.record
        if compare and (odd := [r for r, it in enumerate(after) if it != self.record.after[r]]):
            raise Refused(
                f"step {self.record.step} gave other bits when it was run again, on ranks {odd[:8]}. It "
                "depends on a clock, a file, another process, a library's own state, or a kernel that is "
                "not deterministic. For such kernels, `compare=False` drops only this comparison"
            )
        return False

    def begin(self, step: int, first: int, due: int, is_rehearsal: bool = False) -> None:
        """Copies the pieces that were last named. Those for other hosts travel during the next step."""
        table, rank, holders = [it[1] for it in self.rows], self.world.rank, self.keepers
        owners = _owners(table)
        self.keepers = self._place(owners, holders)
        self._refuse_unless_it_fits(self.keepers)
        self.serial += 1
        script = self.rows[0][4]
        self.pending = Record(self.serial, script, step, first, due, table, [], is_rehearsal)
        # A piece that has not changed stays where it is.
        for name in (it for it in owners if it not in holders):
            copy = None
            if rank in self.keepers[name] and name in self.live:
                np.concatenate(self.live[name], out=(copy := self._make(name)))
            giver, *others = self.keepers[name]
            for taker in set(others) - set(owners[name]):
                self._move(name, giver, taker, copy)
        self.live = {}

    def erase(self) -> None:
        if self.directory:
            self.directory.erase()
            self.close()
            self.directory = None

    def close(self) -> None:
        """Other processes may then take the snapshots, which this one can still erase."""
        self.live, self.transfers = {}, []
        if self.directory:
            self.directory.close()

    def _open(self) -> bool:
        """Returns whether every rank is new to this call."""
        terms = f"{self.terms}, GRAYWIRE_RUN={os.environ.get('GRAYWIRE_RUN') or None}"
        rows = gather((not self.directory, self.job, terms))
        for rank, (_, _, theirs) in enumerate(rows):
            if theirs != rows[0][2]:
                raise Refused(
                    f"rank 0 is in {rows[0][2]}, but rank {rank} is in {theirs}. A replacement can "
                    "join only a script's first call, so make all the steps in one"
                )
        self.job, complaint = min(rows)[1], ""
        try:
            self.directory = self.directory or Directory(
                self.memory, self.job, self.call, self.world
            )
        except OSError as error:
            complaint = f"snapshots cannot be kept in {self.memory}: {error}"
        refuse_if_any(gather(complaint))
        return all(it[0] for it in rows)

    def _place(
        self, owners: dict[str, list[int]], holders: dict[str, list[int]]
    ) -> dict[str, list[int]]:
        """Two ranks for each piece, on two hosts if there are two. Those that have it come first."""
        servers, size = self.world.servers, self.world.size
        stride = servers.count(servers[0]) % size or 1
        places = servers if len(set(servers)) > 1 else range(size)
        load, keepers = Counter[int](), {}
        for name, ranks in owners.items():
            sources = holders.get(name, []) + sorted(ranks, key=load.__getitem__)
            later = ((sources[0] + stride + it) % size for it in range(size))
            others = (
                it for it in itertools.chain(sources, later) if places[it] != places[sources[0]]
            )
            keepers[name] = [sources[0], *itertools.islice(others, 1)]
            load.update(dict.fromkeys(keepers[name], size_of(name)))
        return keepers

    def _refuse_unless_it_fits(self, keepers: dict[str, list[int]]) -> None:
        """The last snapshot stays until the next has committed, so each host needs room for two."""
        servers, needs, used = self.world.servers, Counter[int](), Counter[int]()
        for name, ranks in keepers.items():
            for rank in ranks:
                needs[servers[rank]] += 2 * size_of(name)
        for server, row in zip(servers, self.rows, strict=True):
            used[server] += row[3][1]
        for rank, (server, row) in enumerate(zip(servers, self.rows, strict=True)):
            if needs[server] > (room := row[3][0] + used[server]):
                raise Refused(
                    f"snapshots do not fit: rank {rank}'s host needs {needs[server] / 1e6:.1f} MB for "
                    f"them, and has {room / 1e6:.1f} MB. Enlarge {self.memory}, or pass another `memory`"
                )

    def _move(
        self, name: str, giver: int, taker: int, data: Bytes | None = None
    ) -> dict[str, Bytes]:
        """Returns where the piece will be, if this rank takes it."""
        if self.world.rank == giver:
            data = self.directory.read(name) if data is None else data
            self.transfers.append((self.world.start.send(data, taker, _TAG), name, None))
        if self.world.rank != taker:
            return {}
        data = self._make(name)
        self.transfers.append((self.world.start.receive(data, giver, _TAG), name, data))
        return {name: data}

    def _finish_moves(self) -> None:
        transfers, self.transfers = self.transfers, []
        for handle, name, data in transfers:
            handle.wait()
            if data is not None and name_of([data]) != name:
                self.complaint = "the state changed between two steps, as by another thread"

    def _make(self, name: str) -> Bytes:
        if self.world.rank in self.keepers[name]:
            try:
                return self.directory.make(name)  # type: ignore[no-any-return]
            except OSError as error:
                self.complaint = f"snapshots do not fit in {self.memory}: {error}"
        return np.empty(size_of(name), np.uint8)

    def _keep(self) -> None:
        kept = {name for name, ranks in self.keepers.items() if self.world.rank in ranks}
        self.directory.keep(self.record and tuple(self.record), kept)


def _owners(table: Table) -> dict[str, list[int]]:
    return _ranks_by_name(dict.fromkeys(itertools.chain(*streams)) for streams in table)


def _ranks_by_name(lists: Iterable[Iterable[str]]) -> dict[str, list[int]]:
    ranks = defaultdict(list)
    for rank, names in enumerate(lists):
        for name in names:
            ranks[name].append(rank)
    return dict(ranks)
