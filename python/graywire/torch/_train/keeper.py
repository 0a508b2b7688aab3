"""Keeps each piece of one lineage's snapshots on two hosts, and brings the pieces back to their ranks.

A piece is named by its digest, so replicas share out what they have alike and send none of it, and
nothing here knows of meshes. Every rank makes the same plan from the same gathered lists. Those say
what each rank has just found in its folder, and never what it was once given.
"""

import itertools
import math
from collections import Counter
from collections.abc import Callable

import numpy as np

from graywire import Communicator, _lease
from graywire.torch._train import runs
from graywire.torch._train.agreement import Refused, catch_up, gather
from graywire.torch._train.directory import Directory
from graywire.torch._train.folder import is_sound
from graywire.torch._train.headroom import headroom
from graywire.torch._train.pieces import Bytes, Stream, name_of, size_of
from graywire.torch._train.placement import Placement
from graywire.torch._train.records import PREFIX, Ranks, Record, ranks_by_name
from graywire.torch._train.transfers import Transfers

#: Told of this many, a launcher takes a host to share pieces with every other.
MOST_PARTNERS = 17


class Keeper:
    """For the time from one recovery to the next."""

    def __init__(self, world: Communicator, directory: Directory, lineage: str) -> None:
        self.rank, self.servers = world.rank, world.servers
        self.directory, self.lineage = directory, lineage
        self.folder = directory.folder(lineage)
        self.placement = Placement(self.servers, gather(runs.machine()))
        self.transfers = Transfers(world)
        #: The snapshot that has committed, and the one whose pieces are being copied.
        self.record: Record | None = None
        self.pending: Record | None = None
        #: The ranks that are to keep each piece of the last snapshot that was begun or brought.
        self.keepers: Ranks = {}
        #: Whether the committed snapshot would outlive the loss of any one host.
        self.is_safe = True
        #: The ranks that could not keep their share of the last snapshot.
        self.short: list[int] = []
        self.complaint = ""

    def bring(self, record: Record, holders: Ranks) -> list[Stream] | None:
        """Makes the lost copies again, and returns this rank's label and streams.

        Returns nothing if a copy has been damaged since it was found.
        """
        self.record, owners, rank = record, record.owners(), self.rank
        # This snapshot is whole, so all else of its lineage may go, and the room is needed.
        self.folder.keep({*owners, *(it for it in self.folder.files() if it.startswith(PREFIX))})
        self.folder.drop_spent()
        catch_up()
        self.keepers = self.placement.keepers(owners, holders, self._take_stock()[1])
        self._write(record)
        came: dict[str, Bytes] = {}
        are_sound = True

        def read(name: str) -> Bytes | None:
            return came[name] if name in came else self.folder.read(name)

        # The second copies come before any replica's needs, since until then one loss would do.
        have = {it: list(dict.fromkeys(holders[it] + self.keepers[it])) for it in owners}
        rounds = self.placement.rounds(holders, self.keepers), self.placement.rounds(have, owners)
        for moves in itertools.chain(*rounds):
            for name, giver, taker in moves:
                if rank == giver:
                    self.transfers.give(name, read(name), taker)
                elif rank == taker:
                    folder = self.folder if rank in self.keepers[name] else None
                    came[name] = self.transfers.take(name, giver, folder)
            are_sound &= self.transfers.finish()
            # A send is copied, and takes memory until it has been received.
            catch_up()
        names = [record.labels[rank], *record.table[rank]]
        streams = [[it for it in map(read, stream) if it is not None] for stream in names]
        are_sound &= list(map(len, streams)) == list(map(len, names))
        rows = gather((are_sound, self.folder.holdings()))
        if not all(it[0] for it in rows):
            return None
        self._settle(record, ranks_by_name(it[1] for it in rows))
        return streams

    def begin(
        self, record: Record, live: dict[str, Stream], reclaim: Callable[[], None], must_fit: bool
    ) -> None:
        """Copies the pieces that lack a copy. Those for other hosts travel during the next step.

        ``reclaim`` frees what other lineages no longer need, and is called if room is short.
        """
        owners, self.folder = record.owners(), self.directory.folder(self.lineage)
        # A piece that has not changed stays where it is, if it is still sound.
        self.folder.holdings(doubted=owners)
        catch_up()
        holders, lack = self._plan(owners)
        if lack or self.short:
            reclaim()
            catch_up()
            holders, lack = self._plan(owners)
        if lack and must_fit:
            raise Refused(lack)
        self.pending = record
        for name, ranks in self.keepers.items():
            if new := [it for it in ranks if it not in holders.get(name, ())]:
                self._copy(name, live.get(name), owners[name], new)
        self.folder.drop_spent()

    def publish(self) -> None:
        """Writes the pending record, once this rank's pieces have come. The last snapshot stays."""
        assert self.pending
        self._write(self.pending)
        catch_up()

    def commit(self, record: Record, is_thorough: bool) -> bool:
        """Gives up the last snapshot for this one, unless that would leave a piece fewer copies."""
        self.pending = None
        self._write(record)
        # A host that is drained leaves for good, so none of the other copies may be in doubt.
        rows = gather(self.folder.holdings(self.keepers if is_thorough else ()))
        holders = ranks_by_name(rows)
        wanted = self.keepers | {record.encode()[0]: list(range(len(rows)))}
        missing = (set(ranks).difference(holders.get(it, ())) for it, ranks in wanted.items())
        self.short = sorted(set(self.short).union(*missing))
        before = self._fewest_copies(self.record, holders) if self.record else 0
        if self._fewest_copies(record, holders) >= max(before, 1):
            self._settle(record, holders)
            return True
        self.folder.keep({*self.record.owners(), self.record.encode()[0]} if self.record else ())
        # The launcher may be keeping other hosts' pieces in the room that was lacking.
        _lease.tell("shares", [] if self.is_safe else None)
        return False

    def _plan(self, owners: Ranks) -> tuple[Ranks, str]:
        """Chooses the keepers. Returns the holders, and which host lacks room for two snapshots."""
        holders, room, memory = self._take_stock()
        ideal = self.placement.keepers(owners, holders, dict.fromkeys(room, math.inf))
        have = {it: ranks + holders.get(it, []) for it, ranks in owners.items()}
        for server, size in self.placement.in_transit(have, ideal).items():
            room[server] = int(min(room[server], max(memory[server] - size, 0)))
        needs, new, used = Counter[int](), Counter[int](), Counter[int]()
        for name, ranks in ideal.items():
            for rank in ranks:
                needs[self.servers[rank]] += 2 * size_of(name)
                new[self.servers[rank]] += size_of(name) * (rank not in holders.get(name, ()))
        for name, ranks in holders.items():
            for rank in ranks:
                used[self.servers[rank]] += size_of(name)
        self.short = [rank for rank, it in enumerate(self.servers) if new[it] > room[it]]
        self.keepers = self.placement.keepers(owners, holders, room) if self.short else ideal
        for rank, server in enumerate(self.servers):
            if needs[server] > (has := room[server] + used[server]):
                return holders, (
                    f"snapshots do not fit: rank {rank}'s host needs {needs[server] / 1e6:.1f} MB for "
                    f"them, and has {has / 1e6:.1f} MB. Enlarge its `memory`, or pass another, "
                    "or raise the job's limit on memory"
                )
        return holders, ""

    def _take_stock(self) -> tuple[Ranks, dict[int, int], dict[int, float]]:
        """Who holds each file, and how many more bytes each server can take: in files, and in all."""
        own = self.directory.room(), headroom(self.directory.base), self.folder.spent_bytes()
        rows = gather((self.folder.holdings(), own))
        return ranks_by_name(it[0] for it in rows), *self.placement.pool([it[1] for it in rows])

    def _copy(self, name: str, piece: Stream | None, owners: list[int], new: list[int]) -> None:
        """From the living state to the ``new`` keepers."""
        giver = next((it for it in self.keepers[name] if it in owners), owners[0])
        takers, copy = [it for it in new if it not in owners], None
        if self.rank in takers:
            self.transfers.take(name, giver, self.folder)
        elif piece and self.rank in new and (copy := self.folder.make(name)) is not None:
            np.concatenate(piece, out=copy)
            self.folder.filled(name)
        if piece and takers and self.rank == giver:
            copy = np.concatenate(piece) if copy is None else copy
            if not is_sound(name, copy):
                self.folder.holdings(doubted=[name])
                if name_of(piece) != name:
                    self.complaint = "the state changed between two steps, as by another thread"
            for taker in takers:
                self.transfers.give(name, copy, taker)

    def _write(self, record: Record) -> None:
        name, data = record.encode()
        if name not in self.folder.holdings() and (file := self.folder.make(name)) is not None:
            file[:] = data
            self.folder.filled(name)

    def _fewest_copies(self, record: Record, holders: Ranks) -> int:
        names = record.encode()[0], *record.owners()
        return self.placement.fewest_copies(holders.get(it, ()) for it in names)

    def _settle(self, record: Record, holders: Ranks) -> None:
        """Makes this the only snapshot. A spare copy goes only if its keepers are seen to have theirs."""
        self.record, name = record, record.encode()[0]
        self.is_safe = self._fewest_copies(record, holders) == self.placement.copies
        # A record of version 1 stays for as long as there is no room to write it anew.
        is_written = self.rank in holders.get(name, ())
        kept = {name} if is_written else {it for it in self.folder.files() if it.startswith(PREFIX)}
        partners: dict[int, int] = {}
        for piece, ranks in self.keepers.items():
            if self.rank in ranks:
                partners |= {self.servers[it]: it for it in ranks}
            if self.rank in ranks or not set(ranks).issubset(holders.get(piece, ())):
                kept.add(piece)
        self.folder.keep(kept)
        partners.pop(self.servers[self.rank], None)
        _lease.tell("shares", list(partners.values())[:MOST_PARTNERS] if self.is_safe else None)
