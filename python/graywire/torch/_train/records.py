"""A snapshot's record, which says whose it is and which pieces it has."""

import itertools
import pickle
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from graywire.torch._train.pieces import Bytes, name_of

#: For each rank, for each of its streams, the names of the pieces.
Table = list[list[list[str]]]
#: Some ranks for each piece.
Ranks = dict[str, list[int]]

PREFIX = "record-"


class Record(NamedTuple):
    """It proves nothing by itself: a snapshot is whole if every piece that it names is found."""

    #: The call's steps and command line.
    script: str
    #: The ranks that the launcher gave to the job's members.
    members: tuple[int, ...]
    #: Whether no other call of ``train`` came before this one, in its attempt.
    is_first: bool
    #: The step before which the snapshot was taken, the run's first step, and the next snapshot's.
    step: int
    first: int
    due: int
    table: Table
    #: For each rank, the pieces of its label (identity.py).
    labels: list[list[str]]
    #: The names that the state's pieces had one step later. Empty until that step has ended.
    after: Table
    version: int = 2

    def owners(self) -> Ranks:
        """The ranks that need each piece."""
        pairs = zip(self.table, self.labels, strict=True)
        return ranks_by_name(dict.fromkeys(itertools.chain(*it, label)) for it, label in pairs)

    def head(self) -> "Record":
        """Without the tables, which are too large for every rank to send to every other."""
        return self._replace(table=[], labels=[], after=[])

    def encode(self) -> tuple[str, Bytes]:
        """A file's name and contents."""
        data = np.frombuffer(pickle.dumps(self._asdict(), protocol=4), np.uint8)
        return PREFIX + name_of([data]), data


def decode(data: Bytes) -> Record:
    if isinstance(fields := pickle.loads(data.data), dict):
        return Record(**fields)
    _, script, step, first, due, table, after, _ = fields
    # Its script begins with the call's number, which a later call's keeps.
    is_first = script.startswith("call 1 of ")
    call = script.removeprefix("call 1 of "), tuple(range(len(table))), is_first
    return Record(*call, step, first, due, table, [[] for _ in table], after, 1)


def ranks_by_name(lists: Iterable[Iterable[str]]) -> Ranks:
    ranks = defaultdict(list)
    for rank, names in enumerate(lists):
        for name in names:
            ranks[name].append(rank)
    return dict(ranks)
