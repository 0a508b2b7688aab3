"""A storage writer. PyTorch's own makes the files' bytes, and this decides where they go."""

import contextlib
import copy
import dataclasses
import logging
import os
import secrets
import sys
import threading
import types
from pathlib import Path
from typing import NamedTuple

import torch.distributed as dist
from torch.distributed.checkpoint import FileSystemWriter, Metadata, SavePlan, SavePlanner
from torch.distributed.checkpoint.storage import WriteResult
from torch.futures import Future

from graywire import _lease, _native
from graywire.torch._train.pieces import Bytes, cut, name_of, size_of
from graywire.torch._train.records import ranks_by_name
from graywire.torch.checkpoint import _disk, _rescue
from graywire.torch.checkpoint._files import Buffers
from graywire.torch.checkpoint._host import Host, host_of, is_spare
from graywire.torch.checkpoint._memory import Memory
from graywire.torch.checkpoint._paths import current
from graywire.torch.checkpoint._ranks import Ranks
from graywire.torch.checkpoint._state import check_one_model

_log = logging.getLogger("graywire")

_KEPT = "graywire_kept"
#: Has the copy of its writer with which a thread saves, since two may use one writer at once.
_thread = threading.local()


class Kept(NamedTuple):
    """Where a save is. At least one of the two holds."""

    #: Every piece of it is in the memory of two hosts.
    in_memory: bool
    #: It is the folder's checkpoint, and all its files have been synced.
    on_disk: bool


def kept(metadata: Metadata) -> Kept:
    """Takes what ``dcp.save`` has returned, so it cannot be asked before the save has ended."""
    if _KEPT not in vars(metadata):
        raise TypeError("kept() takes the result of a save with Graywire's Writer")
    return Kept(*vars(metadata)[_KEPT])


def _check_group(is_same: bool) -> None:
    if not is_same:
        raise ValueError("give the Writer the same `process_group` as the save")


class _Order(NamedTuple):
    """What the first rank tells the others. It is not in the plans, which a planner may cache."""

    save: str
    #: The first rank's path to the folder.
    folder: Path
    #: The pieces of the folder's latest save, which stay until this one has taken its place.
    last: set[str]
    #: The other folders whose copies may go.
    spare: list[Path]
    must_write: bool
    #: Whether the folder has no checkpoint yet.
    is_new: bool


class Writer(FileSystemWriter):
    """Saves to the memory of two hosts, and to ``folder``. A save that fails leaves the last one.

    Args:
        folder: All hosts must share it. It may be saved to again and again.
        disk: If false, ``dcp.save`` returns once the save is in memory, and the folder keeps its
            older checkpoint. The save still goes to disk unless this job has written that one or
            last loaded from there, or if two machines cannot hold it. :func:`kept` tells.
        memory: A directory of this host's, on a file system in memory.
        process_group: The one that ``dcp.save`` is given.
    """

    def __init__(
        self,
        folder: str | os.PathLike[str],
        *,
        disk: bool = True,
        memory: str | os.PathLike[str] = "/dev/shm",
        process_group: dist.ProcessGroup | None = None,
    ) -> None:
        super().__init__(_disk.folder_of(folder), sync_files=False)
        self.disk, self.memory, self.process_group = disk, Path(memory).absolute(), process_group

    @property
    def _host(self) -> Host:
        return host_of(self.memory)

    def reset(self, checkpoint_id: str | os.PathLike[str] | None = None) -> None:
        super().reset(checkpoint_id and _disk.folder_of(checkpoint_id))

    def prepare_local_plan(self, plan: SavePlan) -> SavePlan:
        if not getattr(self, "use_collectives", True):
            raise ValueError("Graywire's Writer cannot save with use_collectives=False")
        # A planner that misses some ranks' shards may refuse first, and say only that its plan is
        # invalid. No method is told of the save's group before that.
        if saving := sys._getframe(1).f_locals.get("distW"):
            _check_group(Ranks(self.process_group).size == saving.get_world_size())
        _thread.writer = copy.copy(self)
        _thread.writer._begin()
        return plan

    def prepare_global_plan(self, plans: list[SavePlan]) -> list[SavePlan]:
        ranks = _thread.writer._ranks
        _check_group((ranks.rank, ranks.size) == (0, len(plans)))
        check_one_model(it.index.fqn for plan in plans for it in plan.items)
        return plans

    def write_data(self, plan: SavePlan, planner: SavePlanner) -> Future[list[WriteResult]]:
        own: Writer = _thread.writer
        return own._store(plan, planner)

    def finish(self, metadata: Metadata, results: list[list[WriteResult]]) -> None:
        _thread.writer._commit(metadata, results)

    def _begin(self) -> None:
        self._ranks, self._turn = Ranks(self.process_group), self._host.begin()
        self._folder = current(Path(self.path))
        self.fs = self._buffers = Buffers()

    def _store(self, plan: SavePlan, planner: SavePlanner) -> Future[list[WriteResult]]:
        host, folder, written = self._host, self._folder, Future[list[WriteResult]]()
        seats = self._ranks.gather(lambda: (str(folder), bool(self.disk), host.folders()))
        order = self._ranks.broadcast(lambda: self._order(seats))
        # PyTorch's writer begins its file's name with this.
        place = types.SimpleNamespace(prefix=_disk.prefix(self._ranks.rank, order.save))
        plan = dataclasses.replace(plan, storage_data=place)
        pieces: dict[str, Bytes] = {}
        files: dict[str, Bytes] = {}

        def serialize() -> _disk.Files:
            # Links and mounts may give one folder a different path on each host.
            if folder != order.folder and not _disk.has_begun(folder, order.save):
                raise ValueError(f"all ranks must give the same folder: {order.folder}, {folder}")
            self._buffers.expect(plan)
            written.set_result(FileSystemWriter.write_data(self, plan, planner).wait())
            files.update(self._buffers.take())
            named = {k: [(name_of(x), x[0]) for x in cut([it])] for k, it in files.items()}
            pieces.update(x for it in named.values() for x in it)
            turn.enter_context(host.during(self._turn))
            # The first rank may have looked at another host's path, and found nothing there.
            host.give_up(filter(is_spare, host.folders().intersection(order.spare)))
            return {file: [name for name, _ in it] for file, it in named.items()}

        with contextlib.ExitStack() as turn:
            rows = self._ranks.gather(serialize)
            self._files = {file: names for row in rows for file, names in row.items()}
            owners = ranks_by_name(sorted({x for it in row.values() for x in it}) for row in rows)
            memory = Memory(self._ranks, host, folder, owners, order.last, self._confirm)
            memory.store(owners, pieces)
            is_safe = memory.copies(owners) == 2
        self._kept = Kept(is_safe, order.must_write or not is_safe)
        host.is_on_disk[folder] = self._kept.on_disk
        if not self._kept.on_disk:
            memory.announce(order.save)
        _lease.tell("holds", None if self._kept.on_disk else [str(folder), True])
        host.note_save(folder, order.is_new)
        self._warn(memory.copies(owners) < memory.placement.copies)
        if self._kept.on_disk:
            _disk.put(folder, order.save, {name: it.data for name, it in files.items()})
        return written

    def _commit(self, metadata: Metadata, results: list[list[WriteResult]]) -> None:
        # A planner may give the same metadata again.
        vars(metadata).pop(_KEPT, None)
        super().finish(metadata, results)
        folder, (pickled,) = self._folder, map(bytes, self._buffers.take().values())
        # This rank may have been paused while another job took its place.
        _lease.hold_if_needed()
        with self._host.during(self._turn):
            if self._kept.on_disk:
                sizes = {name: sum(map(size_of, it)) for name, it in self._files.items()}
                _disk.check_files(folder, sizes)
                contents = _disk.Contents(pickled, None, self._files)
            else:
                contents = _disk.Contents(self._claim.before.on_disk, pickled, self._files)
            _disk.tell(Path(self.path), has_checkpoint=True)
            _rescue.commit(self._claim, contents)
            self._host.latest, self._host.ancestors[folder] = folder, contents.on_disk
        _native.note_snapshot()
        vars(metadata)[_KEPT] = tuple(self._kept)

    def _order(self, seats: list[tuple[str, bool, set[Path]]]) -> _Order:
        if len({it[1] for it in seats}) > 1:
            terms = {it[1]: it[:2] for it in seats}.values()
            raise ValueError(f"all ranks must give the same folder and `disk`: {sorted(terms)[:2]}")
        _disk.make(self._folder)
        self.save_id = secrets.token_hex(16)
        # A job that has lost its place must not stop the save of the one that has it.
        _lease.hold_if_needed()
        with self._host.during(self._turn):
            self._claim = _disk.claim(self._folder, self.save_id)
        _disk.check_expected(Path(self.path))
        before = self._claim.before
        others = {x for it in seats for x in it[2]} - {Path(it[0]) for it in seats}
        others = {it for it in others if current(it) not in (self._folder, self._host.latest)}
        must_write = bool(self.disk) or not (before.files and self._claim.is_whole)
        # If this save is lost, the checkpoint on disk is loaded. That must not be another run's.
        must_write |= self._host.ancestors.get(self._folder) != before.on_disk
        spare = [it for it in others if is_spare(it) and self._host.sees(it)]
        is_new = before.on_disk is None
        return _Order(self.save_id, self._folder, before.pieces(), spare, must_write, is_new)

    def _confirm(self) -> None:
        _disk.confirm(self._claim)

    def _warn(self, is_short: bool) -> None:
        """Once for each spell."""
        why = f"{self.memory} is full or cannot be used, or the job is near its limit on memory"
        why = why if is_short else ""
        why = why or "the job has only one host" * (not (self.disk or self._kept.in_memory))
        if why and not (self._host.has_warned or self._ranks.rank):
            _log.warning("saves of %s go to disk, and not to two hosts: %s", self._folder, why)
        self._host.has_warned = not self._kept.in_memory and (self._host.has_warned or bool(why))
