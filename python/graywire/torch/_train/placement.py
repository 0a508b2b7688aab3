"""Which ranks keep each piece, and who gives it to whom. Every rank works out the same."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence

from graywire.torch._train.pieces import size_of
from graywire.torch._train.records import Ranks

#: A piece, its giver and its taker.
Move = tuple[str, int, int]


class Placement:
    def __init__(self, servers: Sequence[int], machines: Sequence[Hashable] = ()) -> None:
        """Ranks of one server share their memory. Several servers may be pods of one machine."""
        self.servers, ranks = servers, range(len(servers))
        #: What may be lost as one: the largest of these of which the job has several.
        self._places: Sequence[Hashable] = next(
            (it for it in (machines, servers) if len(set(it)) > 1), ranks
        )
        #: How many copies each piece should have.
        self.copies = min(2, len(servers))

    def keepers(self, owners: Ranks, holders: Ranks, room: Mapping[int, float]) -> Ranks:
        """Ranks on two hosts for each piece, as far as each server's ``room`` allows.

        Those that hold it come first, and then those that have it in their state.
        """
        servers, size, left = self.servers, len(self.servers), dict(room)
        stride = self._places.count(self._places[0])
        by_rank, by_server, keepers = Counter[int](), Counter[int](), {}
        for name, ranks in owners.items():
            have, chosen = holders.get(name, []), dict[Hashable, int]()
            sources = have + sorted(ranks, key=lambda it: (by_server[servers[it]], by_rank[it]))
            later = ((sources[0] + stride + it) % size for it in range(size))
            for rank in itertools.chain(sources, later):
                needs = 0 if rank in have else size_of(name)
                if self._places[rank] not in chosen and needs <= left[servers[rank]]:
                    chosen[self._places[rank]] = rank
                    left[servers[rank]] -= needs
                    by_rank[rank] += size_of(name)
                    by_server[servers[rank]] += size_of(name)
                    if len(chosen) == self.copies:
                        break
            keepers[name] = list(chosen.values())
        return keepers

    def pool(
        self, rows: Sequence[tuple[int, float, int]]
    ) -> tuple[dict[int, int], dict[int, float]]:
        """Each server's room and headroom, from its ranks' and the bytes that they can use again."""
        room, headroom, spent = dict[int, int](), dict[int, float](), Counter[int]()
        for server, (its_room, its_headroom, its_spent) in zip(self.servers, rows, strict=True):
            room[server] = min(its_room, room.get(server, its_room))
            headroom[server] = min(its_headroom, headroom.get(server, its_headroom))
            spent[server] += its_spent
        for server, size in spent.items():
            room[server] += size
            headroom[server] += size
        return room, headroom

    def in_transit(self, have: Ranks, takers: Ranks) -> Counter[int]:
        """For each server, the memory that messages may take while the pieces go to their takers.

        A send is copied, and so is a message that comes before its receive has been posted.
        """
        sizes = Counter[int]()
        for name, ranks in takers.items():
            for at, taker in enumerate(set(ranks).difference(have[name])):
                sizes[self.servers[taker]] += size_of(name)
                sizes[self.servers[have[name][at % len(have[name])]]] += size_of(name)
        return sizes

    def fewest_copies(self, holders: Iterable[Sequence[int]]) -> int:
        """Of any piece, given the ranks that hold each. Copies on one host count as one."""
        return min([self.copies, *(len({self._places[it] for it in ranks}) for ranks in holders)])

    def rounds(self, holders: Ranks, takers: Ranks) -> Iterator[list[Move]]:
        """In each round a piece's holders double, so no rank sends a piece twice at once."""
        trees = [self._tree(name, holders[name], ranks) for name, ranks in takers.items()]
        for moves in itertools.zip_longest(*trees):
            yield [move for it in moves for move in it or ()]

    def _tree(self, name: str, holders: list[int], takers: list[int]) -> Iterator[list[Move]]:
        have, turns = list(holders), {}
        counts = Counter(self.servers[it] for it in have)
        for rank in (it for it in dict.fromkeys(takers) if it not in holders):
            turns[rank] = counts[self.servers[rank]]
            counts[self.servers[rank]] += 1
        # One rank of each host comes first, and later gives the piece to its neighbours.
        waiting = sorted(turns, key=turns.__getitem__)
        while waiting:
            now, waiting = waiting[: len(have)], waiting[len(have) :]
            idle = defaultdict(list)
            for rank in have:
                idle[self.servers[rank]].append(rank)
            near = {it: idle[self.servers[it]].pop() for it in now if idle[self.servers[it]]}
            far = itertools.chain(*idle.values())
            yield [(name, near[it] if it in near else next(far), it) for it in now]
            have += now
