"""Gives a rank that takes a peer's state the attributes and buffers that its own rank had.

Before the two passes and after them, the ranks record theirs with each other (`_record.py`). So what a
lost rank had is known, and nothing is guessed. What could not be recorded is in doubt (`_doubts.py`).
"""

import contextlib
import functools
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch.distributed as dist
from torch.nn import Module
from torch.nn.modules.batchnorm import _NormBase

from graywire import GraywireError
from graywire.torch import _record
from graywire.torch._doubts import UNKNOWN, Doubt, Doubts, describe
from graywire.torch._marks import (
    GONE,
    Key,
    Mark,
    Marks,
    Scan,
    Seen,
    modules_of,
    table_of,
)
from graywire.torch._record import Record, Table
from graywire.torch._state import STRUCTURE, Stateful, digest
from graywire.torch._values import Packed, Parcel, unpack

_LOST = (
    "was lost with its last process, and its next step needed that: what changes in training must "
    "be plain data, a tensor that is alike on all ranks or small, or written before it is read"
)
_AGAIN = b"again"


class Attributes:
    def __init__(self) -> None:
        self._marks, self._record = Marks(), Record()
        self.doubts = Doubts()
        self._roots: list[weakref.ref[Module]] = []
        #: The holders that are not those of which the record tells.
        self._strangers: set[int] = set()
        self._is_between_calls = True
        #: Whether the record was made in this call, and so tells of all that the script did before it.
        self._is_recent = False
        #: What had changed when the last call began, and when this one did.
        self._changed: tuple[set[Key], set[Key]] = set(), set()

    def begin_call(self, roots: Sequence[Module]) -> None:
        same = {at for at, it in enumerate(self._roots[: len(roots)]) if it() is roots[at]}
        self._strangers |= set(range(len(self._roots))) - same
        self.doubts.open = {key: it for key, it in self.doubts.open.items() if key[0] in same}
        self._roots, self._is_between_calls = list(map(weakref.ref, roots)), True
        self._is_recent, self._changed = False, (self._changed[1], set(table_of(self._scan(roots))))

    @contextlib.contextmanager
    def wrapping(self, roots: Sequence[Module]) -> Iterator[None]:
        """What ``wrap`` notes in the model holds only for the process in which it has run."""
        self._record, before = self._record._replace(digests=()), self._scan(roots)
        yield
        self._marks.keep(
            {
                key: it._replace(mark=Mark(*it.mark[:2]))
                for key, it in self._scan(roots).items()
                if it.mark.changes and not (key in before and before[key].mark.changes)
            },
            is_first=True,
        )

    def exchange(
        self, roots: Sequence[Module], others: Sequence[Stateful], *, has_run: bool, complaint: str
    ) -> list[tuple[Module, str]] | None:
        """Records all ranks' attributes. All raise if one has a ``complaint``, or has used a lost one.

        A try in which one has made a lost attribute again may have run without it for a while, and so
        must be undone. Nothing is recorded then, and this returns what this rank must keep of that try.
        """
        now, stand_ins = self._scan(roots, has_run), self.doubts.marks()
        states = _states(others)
        table = table_of(now) | stand_ins
        real = {key: now[key] for key in table if key not in stand_ins}
        table |= {key: Mark(digest(it), True) for key, it in states.items()}
        is_wary = bool(complaint or self.doubts.open)
        record, is_wary = self._record.renewed(
            table, lambda: self._recorded_values(real) | _own(states), is_wary
        )
        moving = functools.cache(lambda: self._moving(record))
        harmful, remade, overwritten = self.doubts.judge(now, has_run, lambda key: key in moving())
        if harmful:
            complaint = f"what rank {dist.get_rank()} had as {describe(harmful[0], roots)} {_LOST}"
        word = complaint.encode() or (_AGAIN if has_run and remade else b"")
        words = _record.gather_bytes(word) if is_wary else []
        if complaints := [it for it in words if it and it != _AGAIN]:
            raise GraywireError(complaints[0].decode())
        # Until here a call could fail, and the step would be rolled back to the last record.
        if _AGAIN in words:
            return self._keep_remade(roots, remade)
        self.doubts.close(remade + overwritten)
        self._record = record
        self._marks.keep(now | _with_marks(now, stand_ins))
        self._strangers, self._is_between_calls, self._is_recent = set(), False, True
        return None

    def gather_tables(self, roots: Sequence[Module], others: Sequence[Stateful]) -> list[bytes]:
        """Every rank's attributes as they are now."""
        table = table_of(self._scan(roots)) | {key: it.mark for key, it in self.doubts.open.items()}
        table |= {key: Mark(digest(it), True) for key, it in _states(others).items()}
        return _record.gather_bytes(_record.write(table))

    def give(self, roots: Sequence[Module]) -> tuple[Any, ...]:
        now = self._scan(roots)
        real = [key for key in table_of(now) if not key[3] and key not in self.doubts.open]
        values = {key: self._marks.parcel(key, now[key]) for key in real if now[key].mark.is_data}
        return (
            self._record.serial,
            self._record.pages,
            list(self._strangers),
            self._is_recent,
            values,
        )

    def take(
        self,
        roots: Sequence[Module],
        given: tuple[Any, ...],
        tables: dict[int, bytes],
        source: int,
    ) -> tuple[Callable[[list[str]], None], list[Key]]:
        """Comes before the peer's state is loaded. The ``tables`` are those of the ranks that keep theirs.

        Returns what to call after that, with the names of the buffers that DDP is about to overwrite,
        and the buffers that must come with that state even if they look like constants.
        """
        serial, pages, strangers, self._is_recent, peers_values = given
        own, rank = self._scan(roots), dist.get_rank()
        self._record, self._strangers = Record(serial, pages), set(strangers)
        present = {at: _record.read(it) for at, it in tables.items()}
        recorded, recorded_values = self._recorded(rank), self._record.values(rank)
        wanted = recorded | self._since(recorded, present, source, own)
        wanted = {key: it for key, it in wanted.items() if 0 <= key[0] < len(roots)}
        values: dict[Key, Any] = {}
        for key, mark in wanted.items():
            is_peers = key in present[source] and present[source][key].digest == mark.digest
            if not mark.is_data:
                continue
            if key in recorded_values and mark.digest == _digest_in(recorded, key):
                values[key] = recorded_values[key]
            elif is_peers and (key[3] or key in peers_values):
                # A buffer comes with the peer's state.
                values[key] = peers_values.get(key, ())
            elif key in own and own[key].mark.digest == mark.digest:
                values[key] = self._marks.parcel(key, own[key])
        # A script that skips calls sees later weights than the job did, and may have acted on them.
        for key, it in own.items():
            if key in wanted or key[3] or not it.mark.is_scripts:
                continue
            if self._is_recent:
                wanted[key], first = self._marks.undoing(key, it)
                values.update((key, value) for value in first)
            elif key in self._changed[0] and key[0] not in self._strangers:
                wanted[key] = it.mark._replace(digest=UNKNOWN)
        awaited = [key for key, it in values.items() if key[3] and it == () and wanted[key].changes]
        return lambda coming: self._put(roots, wanted, values, own, coming), awaited

    @staticmethod
    def changed_modules(given: tuple[Any, ...], index: int) -> set[str]:
        """The paths, in one of the peer's modules, at which more than the mode has changed."""
        return {key[1] for key in given[-1] if key[0] == index and key[2] != "training"}

    def own_states(
        self,
        others: Sequence[Stateful],
        given: Sequence[Any],
        tables: dict[int, bytes],
        source: int,
    ) -> list[Any]:
        """This rank's states for ``others``, in place of those ``given``. `None` is one that is lost."""
        rank, states = dist.get_rank(), list(given)
        if not _states(others):
            return states
        own, present = self._recorded(rank), {at: _record.read(it) for at, it in tables.items()}
        earlier = {at: self._recorded(at) for at in present}
        for index, holder in enumerate(others):
            if (key := _key(index, holder)) not in own:
                continue
            is_alike = len({it.get(key) for it in present.values()}) == 1
            if own[key] == earlier[source].get(key) and is_alike:
                continue
            is_present = all(it.get(key) == earlier[at].get(key) for at, it in present.items())
            states[index] = self._record.values(rank).get(key) if is_present else None
        return states

    def differing(self, others: Sequence[Stateful]) -> list[Stateful]:
        tables = list(map(self._record.table, range(len(self._record.pages)))) if others else []
        keys = [_key(index, it) for index, it in enumerate(others)]
        return [
            it
            for key, it in zip(keys, others, strict=True)
            if len({t.get(key) for t in tables}) > 1
        ]

    def _put(
        self,
        roots: Sequence[Module],
        wanted: Table,
        values: dict[Key, Any],
        had: Scan,
        coming: list[str],
    ) -> None:
        modules = {(index, path): it for index, path, it in modules_of(roots)}
        now = self._scan(roots)
        values = {key: it for key, it in values.items() if _fits(it, now.get(key))}
        values = {key: self._marks.fitted(key, it, now.get(key)) for key, it in values.items()}
        lost = {
            key
            for key, mark in wanted.items()
            if key[:2] not in modules
            or not (key in values or _still_has(key, mark, now.get(key), had.get(key)))
        }
        aliases = {key: it for key, it in values.items() if it and isinstance(it[0], int)}
        lost |= {key for key, it in aliases.items() if it in lost}
        withheld = {key for key in values if _tells_of(key, lost, wanted)}
        withheld |= {key for key, it in aliases.items() if it in withheld}
        shared = {key for key, it in now.items() if it.alias}
        puts = {
            key: functools.partial(
                _put_one, key, values[key], modules, describe(key, roots), key in shared
            )
            for key in sorted(values, key=aliases.__contains__)
            if key not in lost and values[key] != ()
        }
        for key, put in puts.items():
            if key not in withheld:
                put()
        now, self.doubts.open = self._scan(roots), {}
        for key in [*sorted(lost), *(it for it in puts if it in withheld)]:
            if (module := modules.get(key[:2])) is None:
                self.doubts.open[key] = Doubt(wanted[key], None)
            elif not _can_do_without(key, wanted[key], module, coming):
                stand_in = now.get(key, Seen(module, Mark(GONE, True)))
                self.doubts.open[key] = Doubt(wanted[key], stand_in, puts.get(key))
        for key, it in now.items():
            if key not in had or it.identities != had[key].identities:
                now[key] = it._replace(is_kept=False)
        kept = {key: it for key, it in wanted.items() if key not in self.doubts.open}
        self._marks.keep(now | _with_marks(now, kept))

    def _keep_remade(self, roots: Sequence[Module], keys: list[Key]) -> list[tuple[Module, str]]:
        doubts = {key: self.doubts.open[key] for key in keys}
        self.doubts.close(keys)
        for doubt in doubts.values():
            if doubt.put:
                doubt.put()
        now = self._scan(roots)
        self._marks.keep(_with_marks(now, {key: it.mark for key, it in doubts.items()}))
        return [(now[key].module, key[2]) for key in keys if key in now]

    def _since(self, recorded: Table, present: dict[int, Table], source: int, own: Scan) -> Table:
        """What has changed since the record was made: in an update, or between two calls.

        This rank's would have changed as the others' did, if it was like theirs and they are alike.
        """
        earlier = {rank: self._recorded(rank) for rank in present}
        since: Table = {}
        for rank, table in present.items():
            since |= {key: it for key, it in table.items() if it != earlier[rank].get(key)}
        for key, mark in since.items():
            before = {_digest_in(it, key) for it in earlier.values()}
            after = {_digest_in(it, key) for it in present.values()}
            was_alike = len(before) > 1 or _digest_in(recorded, key) in before
            # One rank alone does not show that a first change is the same on all.
            is_made = key in own and own[key].mark.digest == mark.digest
            is_borne_out = len(present) > 1 or mark.updates > 1 or is_made
            if not (len(after) == 1 and was_alike and is_borne_out):
                since[key] = present[source].get(key, mark)._replace(digest=UNKNOWN)
        # Until the first exchange, the buffers that come with the peer's state are the ones to have.
        return {
            key: it
            for key, it in since.items()
            if not key[3]
            or (self._record.pages and (key[0] not in self._strangers or it.is_scripts))
        }

    def _recorded(self, rank: int) -> Table:
        table = self._record.table(rank)
        return {key: it for key, it in table.items() if key[0] not in self._strangers}

    def _recorded_values(self, real: Scan) -> dict[Key, Any]:
        """The smallest go first, as far as this rank's share allows."""
        room, values = _record.MOST_BYTES // dist.get_world_size(), {}
        sizes = {key: it.packed.size() if it.packed else 0 for key, it in real.items()}
        for key in sorted(real, key=sizes.__getitem__):
            if (
                real[key].mark.is_data
                and real[key].mark.changes
                and (room := room - sizes[key]) >= 0
            ):
                values[key] = self._marks.parcel(key, real[key])
        return values

    def _moving(self, record: Record) -> set[Key]:
        """What other ranks have just changed. To have made its last value again is not enough then."""
        others = set(range(dist.get_world_size())) - {dist.get_rank()}
        tables = map(record.table, others)
        return {
            key
            for table in tables
            for key, it in table.items()
            if it.at == record.serial and key in self.doubts.open
            if self.doubts.open[key].mark.at != it.at and not self.doubts.open[key].is_anew(it)
        }

    def _scan(self, roots: Sequence[Module], has_run: bool = False) -> Scan:
        return self._marks.scan(roots, self._record.serial + 1, self._is_between_calls, has_run)


def _key(index: int, holder: Stateful) -> Key:
    return -1 - index, type(holder).__name__, "", True


def _states(others: Sequence[Stateful]) -> dict[Key, Any]:
    """Those that may be each rank's own and are no module's, such as a sampler's."""
    return {
        _key(index, it): it.state_dict()
        for index, it in enumerate(others)
        if not (isinstance(it, Module) or hasattr(it, "param_groups"))
    }


def _own(states: dict[Key, Any]) -> dict[Key, Any]:
    room = _record.MOST_BYTES // dist.get_world_size()
    return {key: it for key, it in states.items() if Packed(it, set()).size() <= room}


def _put_one(key: Key, value: Any, modules: dict[Any, Module], label: str, is_shared: bool) -> None:
    own, name = _namespace(modules[key[:2]], key), key[2]
    if value is None:
        own.pop(name, None)
    elif isinstance(value[0], int):
        own[name] = _namespace(modules[value[:2]], value)[value[2]]
    else:
        parcel, earlier = Parcel(*value), None if is_shared else dict(own).get(name)
        own[name] = unpack(parcel._replace(keeps_parts=True) if key[3] else parcel, earlier, label)


def _fits(value: Any, own: Seen | None) -> bool:
    """Whether the taker has the bare objects that it tells of."""
    kinds = Parcel(*value).kinds if value and isinstance(value[0], bytes) else []
    return not kinds or bool(own and own.packed and own.packed.kinds() == kinds)


def _can_do_without(key: Key, mark: Mark, module: Module, coming: list[str]) -> bool:
    """Whether it is a buffer for which the value that came with the peer's state will do."""
    index, path, name, is_buffer = key
    is_coming = index == 0 and f"{path}.{name}".lstrip(".") in coming
    # Those of many ranks do not fit into the record, and no gradient depends on them in training.
    is_statistic = isinstance(module, _NormBase) and module.training and mark.digest != UNKNOWN
    # A copy that was made since the record may hold a cache of each rank's own size.
    is_copied = mark.is_scripts and not mark.updates and mark.digest == UNKNOWN
    is_cache = is_copied and name in module._non_persistent_buffers_set
    return is_buffer and (is_coming or is_statistic or is_cache or not mark.changes)


def _still_has(key: Key, mark: Mark, now: Seen | None, had: Seen | None) -> bool:
    """Whether the taker has it though it could not be sent, as one that has only been fenced may."""
    if now is None or had is None or now.mark.digest != mark.digest:
        return False
    is_made = (key[2] == STRUCTURE and mark.is_scripts) or not now.objects
    return is_made or mark.is_data or (had.mark == mark and now.is_like(had))


def _tells_of(key: Key, lost: set[Key], wanted: Table) -> bool:
    """Whether it may be the flag that says that something which is lost has been made.

    It is then withheld for one try, so that the taker makes that thing again.
    """
    mark = wanted[key]
    if key[3] or mark.changes != 1:
        return False
    return any(
        (wanted[it].changes, wanted[it].at, it[0]) == (1, mark.at, key[0])
        and f"{it[1]}.".startswith(f"{key[1]}.".lstrip("."))
        for it in lost
        if wanted[it].digest != UNKNOWN
    )


def _with_marks(scan: Scan, marks: Table) -> Scan:
    """The counts of changes are the job's, and the digests stay this process's."""
    return {
        key: scan[key]._replace(
            mark=it._replace(digest=scan[key].mark.digest, is_data=scan[key].mark.is_data)
        )
        for key, it in marks.items()
        if key in scan
    }


def _namespace(module: Module, key: Key) -> Any:
    return module._buffers if key[3] else vars(module)


def _digest_in(table: Table, key: Key) -> int | None:
    return table[key].digest if key in table else None
