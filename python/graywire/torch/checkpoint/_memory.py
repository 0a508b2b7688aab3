"""Keeps each piece of one folder's saves on two hosts. Every rank makes the same plan."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable
from pathlib import Path

import numpy as np

from graywire.torch._train.folder import is_sound, mark, marks, unmark
from graywire.torch._train.headroom import headroom
from graywire.torch._train.pieces import Bytes, size_of
from graywire.torch._train.placement import Placement
from graywire.torch._train.records import Ranks as Holders
from graywire.torch._train.records import ranks_by_name
from graywire.torch.checkpoint._host import Host, lineage_of
from graywire.torch.checkpoint._ranks import Ranks


class Memory:
    """All ranks make one, and call each method, together."""

    def __init__(
        self,
        ranks: Ranks,
        host: Host,
        folder: Path,
        wanted: Collection[str],
        kept: Collection[str] | None = None,
        confirm: Callable[[], None] = lambda: None,
    ) -> None:
        """Finds sound copies of the ``wanted`` pieces. Gives up all others, but those to be ``kept``.

        A reader gives no ``kept``, and gives up nothing that it has just taken from a dead process.
        That may be a later job's save, so a writer does only once the first rank's ``confirm`` passes.
        """
        self.ranks, self.host, self.folder = ranks, host, folder
        self._paths: dict[str, Path] = {}
        self._kept = kept or ()
        names, self.machines, owned, seen = zip(*ranks.gather(self._look), strict=True)
        numbers = {name: at for at, name in enumerate(dict.fromkeys(names))}
        self.servers = [numbers[it] for it in names]
        self.placement = Placement(self.servers, self.machines)
        # A second copy on the only host would outlive nothing that the first does not.
        self.placement.copies = min(len(set(self.machines)), 2)
        seers = ranks_by_name(seen)
        orphans = enumerate(sorted(seers.keys() - set(owned)))
        heirs = {key: seers[key][at % len(seers[key])] for at, key in orphans}
        needed = {*wanted, *self._kept}

        def inherit() -> None:
            self._own.keep(needed)
            for key in (it for it, heir in heirs.items() if heir == ranks.rank):
                self._own.absorb(self._paths[key])

        def take_stock() -> tuple[list[str], tuple[int, float, int]]:
            if kept is not None or not heirs:
                self._own.keep(needed)
            held = self._own.holdings(wanted)
            return held, (host.room(), headroom(host.directory.base), self._own.spent_bytes())

        if heirs:
            ranks.gather(inherit)
            ranks.broadcast(confirm)
        rows = ranks.gather(take_stock)
        self.holders = ranks_by_name(it[0] for it in rows)
        self._room, self._headroom = self.placement.pool([it[1] for it in rows])

    def copies(self, names: Iterable[str]) -> int:
        """On how many machines each of the pieces is, at the least, and up to two."""
        hosts = ({self.machines[it] for it in self.holders.get(name, ())} for name in names)
        return min([2, *map(len, hosts)])

    def announce(self, save: str) -> None:
        """Says that the index may come to name these pieces, though this rank were dead by then."""
        unmark(self._own.path, marks(self._own.path))
        mark(self._own.path, [save])

    def store(self, owners: Holders, own: dict[str, Bytes]) -> None:
        """Copies new pieces from the ranks that have made them, if all of them fit."""
        have = {it: [*dict.fromkeys(owners[it] + self.holders.get(it, []))] for it in owners}
        keepers = self._keepers(owners, have, Counter())
        # A part of a save would only take the room of the job's other shared memory.
        if keepers and all(keepers.values()):
            self._spread(have, keepers, {}, own)
        self._own.drop_spent()
        self._recount(owners)
        if not self.copies(owners):
            self._own.keep(self._kept)
            self._own.drop_spent()

    def fetch(self, names: Collection[str], takers: Holders) -> dict[str, Bytes]:
        """Makes the lost copies of ``names`` again. Returns this rank's pieces, if they came sound."""
        have = {it: self.holders[it] for it in sorted(names)}
        keepers = self._keepers(have, have, self._taken(takers)) or have
        # The pages of the save before stay for the next. To free them takes longer than the load.
        came = self._spread(have, keepers, takers, {})
        self._recount(names)
        wanted = (name for name, ranks in takers.items() if self.ranks.rank in ranks)
        found = {it: came[it] if it in came else self._own.read(it) for it in wanted}
        return {name: it for name, it in found.items() if it is not None}

    def can_take(self, takers: Holders) -> bool:
        """Whether the hosts have the memory to give these pieces to those ranks."""
        return all(size <= self._headroom[it] for it, size in self._taken(takers).items())

    def _taken(self, takers: Holders) -> Counter[int]:
        sizes = self.placement.in_transit(self.holders, takers)
        for name, ranks in takers.items():
            for rank in set(ranks).difference(self.holders[name]):
                sizes[self.servers[rank]] += size_of(name)
        return sizes

    def _keepers(self, owners: Holders, have: Holders, taken: Counter[int]) -> Holders | None:
        """Nothing, if some host lacks the memory for its copies and the messages that bring them."""
        room = dict(self._room)
        # The second try leaves room for the messages of the first.
        for _ in range(2):
            keepers = self.placement.keepers(owners, self.holders, room)
            needs = self.placement.in_transit(have, keepers) + taken
            for server, size in needs.items():
                room[server] = int(min(room[server], max(self._headroom[server] - size, 0)))
            for name, ranks in keepers.items():
                for rank in set(ranks).difference(self.holders.get(name, ())):
                    needs[self.servers[rank]] += size_of(name)
            if all(size <= self._headroom[it] for it, size in needs.items()):
                return keepers
        return None

    def _look(self) -> tuple[str, str, str, list[str]]:
        """Copies go by keys that are equal only for ranks that see the very same ones."""
        self._own, own = self.host.copies(self.folder), ""
        for lineage, _, path in self.host.directory.all_folders():
            if lineage == lineage_of(self.folder):
                # Its name has a random part.
                self._paths[key := f"{self.host.boot} {path.name}"] = path
                own = key if path.name == self._own.path.name else own
        return self.host.name, self.host.machine, own, list(self._paths)

    def _spread(
        self, have: Holders, keepers: Holders, takers: Holders, made: dict[str, Bytes]
    ) -> dict[str, Bytes | None]:
        rank, own = self.ranks.rank, self._own
        came: dict[str, Bytes | None] = dict(made)
        for name, piece in made.items():
            is_new = rank in keepers[name] and rank not in self.holders.get(name, ())
            if is_new and (copy := own.make(name)) is not None:
                copy[:] = piece
                own.filled(name)
        wanted = {it: keepers[it] + takers.get(it, []) for it in have}
        for moves in self.placement.rounds(have, wanted):
            works, received = [], []
            for name, giver, taker in moves:
                if rank == giver:
                    data = came[name] if name in came else own.read(name)
                    # The taker finds zeros to be damaged.
                    data = np.zeros(size_of(name), np.uint8) if data is None else data
                    works.append(self.ranks.send(data, taker))
                elif rank == taker:
                    copy = own.make(name) if rank in keepers[name] else None
                    came[name] = data = np.empty(size_of(name), np.uint8) if copy is None else copy
                    works.append(self.ranks.receive(data, giver))
                    received.append((name, copy is not None))
            for work in works:
                work.wait()
            for name, is_kept in received:
                if not is_sound(name, came[name]):
                    came[name] = None
                elif is_kept:
                    own.filled(name)
        return came

    def _recount(self, names: Collection[str]) -> None:
        held = self.ranks.gather(lambda: [it for it in self._own.holdings() if it in names])
        self.holders = ranks_by_name(held)
