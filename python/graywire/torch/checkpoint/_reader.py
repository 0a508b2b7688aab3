"""A storage reader. It fetches the pieces that a rank needs, and PyTorch's own reads them as files."""

import bisect
import contextlib
import itertools
import logging
import os
import pickle
import time
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Literal

import torch.distributed as dist
from torch.distributed.checkpoint import FileSystemReader, LoadPlan, LoadPlanner, Metadata
from torch.distributed.checkpoint.metadata import StorageMeta
from torch.futures import Future

from graywire import GraywireError, _lease, _native
from graywire.torch._train.pieces import size_of
from graywire.torch._train.records import ranks_by_name
from graywire.torch.checkpoint import _disk, _rescue
from graywire.torch.checkpoint._files import Pieces
from graywire.torch.checkpoint._host import host_of
from graywire.torch.checkpoint._memory import Memory
from graywire.torch.checkpoint._paths import current
from graywire.torch.checkpoint._ranks import Ranks

_log = logging.getLogger("graywire")

_LOOK_AGAIN_S = 0.2


class Reader(FileSystemReader):
    """Loads the folder's latest save from the hosts' memory if all of it is there, or else from disk.

    All ranks of the ``process_group`` call each method together. It must be the one that
    ``dcp.load`` is given, and ``memory`` must be the :class:`Writer`'s.
    """

    def __init__(
        self,
        folder: str | os.PathLike[str],
        *,
        memory: str | os.PathLike[str] = "/dev/shm",
        process_group: dist.ProcessGroup | None = None,
    ) -> None:
        super().__init__(_disk.folder_of(folder))
        self.memory, self.process_group = Path(memory).absolute(), process_group
        #: Where this rank's last load has read the tensors.
        self.source: Literal["memory", "disk"] | None = None
        #: PyTorch's name for the save that was found.
        self.save_id: str | None = None

    def exists(self) -> bool:
        """Whether the folder has a checkpoint. If it cannot be read, this raises."""
        return Ranks(self.process_group).broadcast(lambda: _disk.exists(Path(self.path)))

    def reset(self, checkpoint_id: str | os.PathLike[str] | None = None) -> None:
        super().reset(checkpoint_id and _disk.folder_of(checkpoint_id))

    def read_metadata(self) -> Metadata:
        ranks, host = Ranks(self.process_group), host_of(self.memory)
        folder = current(Path(self.path))
        self._turn, self.source = host.begin(), None
        # Only one rank looks, since a network's file system may show each another version.
        first, contents = ranks.broadcast(lambda: (folder, _disk.look(folder, is_to_load=True)))
        if contents.on_disk is None:
            raise FileNotFoundError(f"there is no checkpoint in {first}")

        def enter() -> Path | None:
            turn.enter_context(host.during(self._turn))
            # Links and mounts may give one folder a different path on each host.
            return None if folder == first or _disk.look(folder) == contents else folder

        with contextlib.ExitStack() as turn:
            if other := next(filter(None, ranks.gather(enter)), None):
                turn.close()
                if ranks.broadcast(lambda: _disk.look(folder) != contents):
                    return self.read_metadata()
                raise ValueError(f"all ranks must give the same folder: {first}, {other}")
            self._found = Memory(ranks, host, folder, contents.pieces())
        lacking = contents.pieces() - self._found.holders.keys()
        if lacking and contents.later:
            if (state := _await_pieces(ranks, folder, contents, lacking)) == "replaced":
                return self.read_metadata()
            lacking = set() if state == "written" else lacking
        if lacking:
            if contents.later and ranks.rank == 0:
                _log.warning(
                    "the last save of %s was only in memory, and these hosts lack a part of it: "
                    "loading the earlier one on disk",
                    folder,
                )
            contents = _disk.Contents(contents.on_disk, None, {})
        self._contents = contents
        metadata: Metadata = pickle.loads(contents.later or contents.on_disk or b"")
        metadata.storage_meta = getattr(metadata, "storage_meta", None) or StorageMeta()
        metadata.storage_meta.load_id, self.save_id = self.load_id, metadata.storage_meta.save_id
        self._entries = metadata.state_dict_metadata
        return metadata

    def prepare_global_plan(self, plans: list[LoadPlan]) -> list[LoadPlan]:
        asked = {it.storage_index.fqn for plan in plans for it in plan.items}
        if left := _left_of_optimizers(self._entries, asked):
            raise GraywireError(
                f"this load would leave out {len(left)} entries of an optimizer's state in "
                f"{self.path}, such as `{left[0]}`. A new optimizer lacks what later steps make. "
                "Load it with `graywire.torch.checkpoint.restore`, or add them to the template"
            )
        return super().prepare_global_plan(plans)

    def read_data(self, plan: LoadPlan, planner: LoadPlanner) -> Future[None]:
        memory, contents, needs = self._found, self._contents, set[str]()
        offsets = {
            k: [0, *itertools.accumulate(map(size_of, x))] for k, x in contents.files.items()
        }

        def ask() -> list[str]:
            for it in (self.storage_data[item.storage_index] for item in plan.items):
                first = bisect.bisect_right(offsets[it.relative_path], it.offset) - 1
                end = bisect.bisect_left(offsets[it.relative_path], it.offset + it.length)
                needs.update(contents.files[it.relative_path][first:end])
            turn.enter_context(memory.host.during(self._turn))
            return sorted(needs)

        # The pieces may be the host's own, which another thread's save would use again.
        with contextlib.ExitStack() as turn:
            turn.callback(setattr, self, "fs", self.fs)
            self.source = "disk"
            _disk.tell(Path(self.path), has_checkpoint=True)
            if contents.files:
                held = contents.pieces() & memory.holders.keys()
                takers = ranks_by_name(memory.ranks.gather(ask))
                takers = {k: it for k, it in takers.items() if k in held}
                # PyTorch reads a file from disk a tensor at a time, which takes less memory.
                takers = takers if contents.later or memory.can_take(takers) else {}
                pieces = memory.fetch(held, takers)
                self.source = "memory" if needs <= pieces.keys() else "disk"
                for name in needs - pieces.keys() if contents.later else ():
                    if (piece := _rescue.read(memory.folder, name)) is None:
                        where = self.memory if name in held else memory.folder
                        raise GraywireError(f"{where} was damaged during this load. Load again")
                    pieces[name] = piece
                if needs <= pieces.keys():
                    self.fs = Pieces(contents.files, offsets, pieces)
            if not isinstance(self.fs, Pieces):
                for name in {
                    self.storage_data[it.storage_index].relative_path for it in plan.items
                }:
                    current(memory.folder / name)
            if memory.ranks.rank == 0:
                _log.info("loading %s from %s", memory.folder, self.source)
            _native.note_snapshot()
            _lease.tell("holds", contents.later and [str(memory.folder), False])
            # Whatever was loaded before may have been given up for this.
            memory.host.ancestors = {memory.folder: contents.on_disk}
            memory.host.saves_since_load[memory.folder] = 0
            memory.host.latest = memory.folder
            memory.host.is_on_disk[memory.folder] = not contents.later
            return super().read_data(plan, planner)


def _left_of_optimizers(entries: Mapping[str, object], asked: set[str]) -> list[str]:
    """An optimizer's state is loaded whole or not at all.

    A load takes one if it takes all of its groups, or some of both its groups and its state, since
    the groups lack the settings of a scheduler that has yet to be made.
    """
    # No rank reads anything for a tensor with no elements.
    unread = [k for k, it in entries.items() if k not in asked and all(getattr(it, "size", ()))]

    def owners(keys: Iterable[str]) -> set[str]:
        parts = (f".{it}".partition(".param_groups.") for it in keys)
        return {owner for owner, found, _ in parts if found}

    def is_begun(owner: str) -> bool:
        return any(f".{it}".startswith(f"{owner}.state.") for it in asked)

    taken = owners(asked) - {it for it in owners(unread) if not is_begun(it)}
    states = tuple(f"{it}.state." for it in taken)
    return sorted(it for it in unread if f".{it}".startswith(states))


def _await_pieces(ranks: Ranks, folder: Path, contents: _disk.Contents, names: set[str]) -> str:
    """Waits while hosts outside the job may yet write these pieces. Returns what became of the save."""

    def look() -> str:
        # In this order, a piece that came at the last moment is found.
        may_come, is_whole = _lease.may_pieces_come(), _rescue.has_all(folder, names)
        if _disk.look(folder) != contents:
            return "replaced"
        return "written" if is_whole else "" if may_come else "lost"

    for turn in itertools.count(1):
        if state := ranks.broadcast(look):
            break
        if turn == 10 and ranks.rank == 0:
            _log.warning("the last save of %s is in part on other hosts: waiting for them", folder)
        time.sleep(_LOOK_AGAIN_S)
    return state
