"""Rehearses a recovery on a second build, so that the living one is never touched.

A step may write files, so the twin never runs one.
"""

import gc
import logging
import os
import re
import sys
from collections import Counter

import numpy as np
import torch

from graywire.torch._train import chance
from graywire.torch._train.agreement import catch_up, gather, gather_late
from graywire.torch._train.contents import lost
from graywire.torch._train.headroom import limits
from graywire.torch._train.packing import local, unpack
from graywire.torch._train.paths import reach
from graywire.torch._train.pieces import Stream
from graywire.torch._train.session import Saved, Session
from graywire.torch._train.state import Unsaved, naming

_log = logging.getLogger("graywire")

#: A twin is kept only if it takes no more than this share of any device's memory.
_SHARE = 1 / 32
#: Before the first step it may take this much of a GPU's, which no other rank uses.
_BRIEF_SHARE = 1 / 5


class Twin:
    def __init__(self, session: Session | None) -> None:
        """All ranks do this together. A recovery has no twin, since its load is a real one."""
        self.built = session.built if session else None
        self.session: Session | None = None
        #: The values that steps have changed and a load has brought back, without their indices.
        self.proven: set[str] | None = None
        if session:
            can_stay = _fits(session, _SHARE)
            rows = gather_late((session.state.has_own_loads(), can_stay))
            is_wanted = any(it[0] for it in rows)
            self.session = session if is_wanted and all(it[1] for it in rows) else None
            if is_wanted and not self.session:
                _log.info("a second build cannot be kept, so no `load_state_dict` is rehearsed")

    def rehearse(self, living: Session, streams: list[Stream], complaint: str) -> str:
        """Loads the streams if a value has begun to change. All ranks do this together."""
        had, fresh = living.had, living.fresh
        changed = {re.sub(r"\d+", "", it) for it in had | fresh if had.get(it) != fresh.get(it)}
        # Later snapshots have a step's deadline, as they do with no twin.
        if self.proven is None:
            catch_up()
        is_new = self.proven is None or not changed <= self.proven
        rows = gather((complaint, is_new, self.proven is None and self._is_entangled(living)))
        if any(it[2] for it in rows):
            _log.info("the state holds an ignored object, so no `load_state_dict` is rehearsed")
            self._drop()
            return complaint
        if any(it[0] for it in rows) or not any(it[1] for it in rows):
            return complaint
        self.proven = changed | (self.proven or set())
        complaint = self._load(living, saved := Saved(streams))
        # A load that skips ahead or appends is right only once, and that spends the twin.
        is_spent = bool(self._load(living, saved))
        if any(gather_late(is_spent)):
            self._drop()
        return complaint

    def _drop(self) -> None:
        self.session = None
        gc.collect()

    def _is_entangled(self, living: Session) -> bool:
        """Whether a load could reach an object that the living build has too, and no seal watches."""
        twin = self.session
        assert twin and twin.seal.outer
        unwatched = living.seal.unwatched()
        views = twin.seal.outer.views + twin.seal.views + twin.inside
        selves = list(twin.state.selves.values())
        held = (it for _, _, parts in reach(selves, views) for it in parts.values())
        return not unwatched.isdisjoint(map(id, (*selves, *held)))

    def _load(self, living: Session, saved: Saved) -> str:
        twin = self.session
        assert twin
        spared = living.seal.seen.keys() | map(id, living.state.known)
        try:
            with chance.undone():
                internals = unpack(saved.internals[0], twin.state.known)
                had = twin.state.load(saved.state, internals, spared)
                with naming("the state cannot be loaded"):
                    return lost(had, twin.contents.living()) or twin.seal.spoilt()
        except Unsaved as error:
            return str(error)
        finally:
            for optimizer in twin.state.optimizers:
                if id(optimizer) not in spared:
                    optimizer.state.clear()


def warn_of_kernels(session: Session) -> None:
    is_on_a_gpu = any(it.is_cuda for it in session.state.tensors)
    if is_on_a_gpu and not torch.are_deterministic_algorithms_enabled():
        _log.warning(
            "a recovery will be refused if a step gives other bits when it runs again, as a GPU's "
            "kernels may. Call `torch.use_deterministic_algorithms(True)`, or pass `compare=False`"
        )


def can_be_built_twice(session: Session) -> bool:
    """Whether a second build can stand beside this one, on all ranks."""
    # A kernel, a port or a locked file can be had only once.
    ignored = (
        it for it in session.seal.ignored.values() if it is not sys.stdout and it is not sys.stderr
    )
    is_sole = session.has_kernels or any(hasattr(type(it), "fileno") for it in ignored)
    if all(gather_late(not is_sole and _fits(session, _BRIEF_SHARE))):
        return True
    _log.info("a second build cannot stand beside the first, so none is rehearsed")
    return False


def _fits(session: Session, share_of_a_gpu: float) -> bool:
    sizes = Counter[torch.device]()
    for _, it, _ in session.seal.made + session.inside:
        if isinstance(it, torch.Tensor) and not it.is_meta:
            sizes[it.device] += local(it).numel() * it.element_size()
        elif isinstance(it, np.ndarray) and not isinstance(it, np.memmap):
            sizes[torch.device("cpu")] += it.nbytes
    machine = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    hosts = _SHARE * min([machine, *(it.total for it in limits())])
    gpus = {it: torch.cuda.get_device_properties(it) for it in sizes if it.type == "cuda"}
    rooms = {device: share_of_a_gpu * it.total_memory for device, it in gpus.items()}
    return all(size <= rooms.get(device, hosts) for device, size in sizes.items())
