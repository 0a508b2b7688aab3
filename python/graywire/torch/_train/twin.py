"""Rehearses a recovery on a second build, so that the living one is never touched.

A step may write files, so the twin runs one only if there is reason to doubt that it can be replayed.
"""

import contextlib
import gc
import logging
import os
import re
import sys
from collections import Counter

import numpy as np
import torch

from graywire.torch._train import callbacks, chance
from graywire.torch._train.agreement import catch_up, gather
from graywire.torch._train.contents import lost
from graywire.torch._train.packing import local, unpack
from graywire.torch._train.parts import is_value
from graywire.torch._train.paths import reach
from graywire.torch._train.pieces import Stream
from graywire.torch._train.seal import Seal
from graywire.torch._train.session import Saved, Session, digests
from graywire.torch._train.settings import Settings
from graywire.torch._train.state import Unsaved, naming

_log = logging.getLogger("graywire")

#: A twin is kept only if it takes no more than this share of any device's memory.
_SHARE = 1 / 32
#: Before the first step it may take this much of a GPU's, which no other rank uses.
_BRIEF_SHARE = 1 / 5


class Twin:
    def __init__(self, session: Session | None, doubt: str) -> None:
        """All ranks do this together. A recovery has no twin, since its load is a real one."""
        self.built = session.built if session else None
        self.session: Session | None = None
        #: The values that steps have changed and a load has brought back, without their indices.
        self.proven: set[str] | None = None
        #: Why a step may give other bits each time, until the twin has run one.
        self.doubt = doubt
        #: The step that the twin has then come to, the digests of its state, and that reason.
        self.outcome: tuple[int, list[str], str] | None = None
        if session:
            can_stay = _fits(session, _SHARE)
            catch_up()
            rows = gather((session.state.has_own_loads(), can_stay))
            is_wanted = doubt or any(it[0] for it in rows)
            self.session = session if is_wanted and all(it[1] for it in rows) else None
            if is_wanted and not self.session:
                _log.info("a second build cannot be kept, so no `load_state_dict` is rehearsed")
                warn_of(doubt)

    def rehearse(self, living: Session, streams: list[Stream], complaint: str, at: int) -> str:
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
            warn_of(self.doubt)
            self._drop()
            return complaint
        if any(it[0] for it in rows) or not any(it[1] for it in rows):
            return complaint
        self.proven = changed | (self.proven or set())
        saved, doubt, self.doubt = Saved(streams), self.doubt, ""
        if doubt and self._can_step(living, saved):
            complaint = self._step(saved, at, doubt)
        else:
            warn_of(doubt)
            complaint = self._load(living, saved)
        # A load that skips ahead or appends is right only once, and that spends the twin.
        is_spent = bool(self._load(living, saved))
        catch_up()
        if any(gather(is_spent)):
            self._drop()
        return complaint

    def compare(self, streams: list[Stream], at: int) -> str:
        """Complains if the twin's step has led to another state than the living one's."""
        if not self.outcome or self.outcome[0] != at or self.outcome[1] == digests(streams[1:]):
            return ""
        return (
            f"step {at - 1} gave other bits when a second build ran it, so no recovery could "
            f"replay it. It may depend on {self.outcome[2]}. `compare=False` drops only this "
            "comparison"
        )

    def _can_step(self, living: Session, saved: Saved) -> bool:
        """Whether the twin's step leaves the living build alone, on all ranks."""
        twin = self.session
        assert twin
        roots = {"step": twin.run.step, "settings": Settings(), "hooks": callbacks.Operators([])}
        held = callbacks.held_by_libraries() if living.patches else []
        reached = Seal(roots | twin.state.objects, twin.run.ignore, held=held).views
        state = {id(it) for it in living.state.known if not is_value(it) and type(it) is not tuple}
        # The compiler's kernels are shared too, and it keeps only a few for each function.
        is_apart = not saved.compiled and state.isdisjoint(id(it) for _, it, _ in reached)
        is_apart &= not twin.flow.may_use_files()
        catch_up()
        return all(gather(is_apart))

    def _step(self, saved: Saved, at: int, doubt: str) -> str:
        twin = self.session
        assert twin
        with chance.undone():
            complaint = twin.load(saved) or twin.seal.spoilt()
            catch_up()
            if any(gather(complaint)):
                return complaint
            _log.info("step %d runs on a second build too, as it may depend on %s", at, doubt)
            twin.run.step(at)
            catch_up()
            # The living step will meet the same, and complain of it.
            with contextlib.suppress(Unsaved):
                self.outcome = at + 1, digests(twin.save()), doubt
        return ""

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


def doubt_of(session: Session) -> str:
    """What may make some rank's step give other bits each time. All ranks do this together."""
    doubt = session.flow.chance()
    is_on_a_gpu = any(it.is_cuda for it in session.state.tensors)
    if is_on_a_gpu and not torch.are_deterministic_algorithms_enabled():
        doubt = doubt or "a GPU's kernels, without `torch.use_deterministic_algorithms(True)`"
    catch_up()
    return str(max(gather(doubt)))


def warn_of(doubt: str) -> None:
    if doubt:
        _log.warning(
            "a recovery will be refused if a step gives other bits when it runs again, unless you "
            "pass `compare=False`. That cannot be tried here, and a step may depend on %s",
            doubt,
        )


def can_be_built_twice(session: Session) -> bool:
    """Whether a second build can stand beside this one, on all ranks."""
    # A kernel, a port or a locked file can be had only once.
    ignored = (
        it for it in session.seal.ignored.values() if it is not sys.stdout and it is not sys.stderr
    )
    is_sole = session.has_kernels or any(hasattr(type(it), "fileno") for it in ignored)
    catch_up()
    if all(gather(not is_sole and _fits(session, _BRIEF_SHARE))):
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
    return all(size <= _room(device, share_of_a_gpu) for device, size in sizes.items())


def _room(device: torch.device, share_of_a_gpu: float) -> float:
    if device.type == "cuda":
        return share_of_a_gpu * int(torch.cuda.get_device_properties(device).total_memory)
    return _SHARE * os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
