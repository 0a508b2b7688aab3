"""A process group whose members change, by ``dist._reconfigure``. Each membership is a job of its own."""

import hashlib
import secrets
from collections.abc import Callable
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist

from graywire._rendezvous import Scope
from graywire.torch._group import Group
from graywire.torch._process_group import GraywireProcessGroup
from graywire.torch._untraced import untraced

#: Starts a job at a store, with a rank, a size and a timeout.
Start = Callable[[dist.Store, int, int, timedelta, Scope], Group]


@untraced
class ReconfigurableGroup(GraywireProcessGroup):
    """A backend cannot change its rank or its size, so this is a whole process group."""

    supports_reconfigure = True

    def __init__(self, options: Any, start: Start) -> None:
        self._prepare(options.group_rank, options.group_size, options.store)
        self._seat: tuple[int, int] = options.group_rank, options.group_size
        self._timeout, self._start, self._handle = options.timeout, start, secrets.token_hex(16)
        self._group: Group | None = None
        self._is_timeout_set = False

    @property
    def group(self) -> Group:  # type: ignore[override]
        if not self._group:
            raise RuntimeError("this group has no members until `dist._reconfigure` has succeeded")
        return self._group

    def rank(self) -> int:
        return self._seat[0]

    def size(self) -> int:
        return self._seat[1]

    # C++ asks by these names.
    getRank, getSize = rank, size

    def get_reconfigure_handle(self) -> str:
        return self._handle

    def reconfigure(self, opts: Any) -> dist.Work:
        """Fails the old members' open calls, and returns once the new ones have met."""
        handles = opts.handles if isinstance(opts.handles, list) else sorted(opts.handles)
        if self._handle not in handles or len(set(handles)) < len(handles):
            raise ValueError("the handles must have this process's own, and none twice")
        self.abort()
        # Processes that were given other members never meet.
        name = f"reconfigure {opts.uuid} {hashlib.sha256(repr(handles).encode()).hexdigest()}"
        seat, scope = (handles.index(self._handle), len(handles)), Scope(name, is_launchers=False)
        store = dist.PrefixStore(name, self._store)
        self._group = self._start(store, *seat, opts.timeout or self._timeout, scope)
        self._group.set_default_timeout(self._timeout)
        if self._is_timeout_set:
            self._group.set_timeout(self._timeout)
        self._seat = seat
        (done := torch.futures.Future[list[torch.Tensor]]()).set_result([])
        return torch._C._distributed_c10d._create_work_from_future(done)

    def set_timeout(self, timeout: timedelta) -> None:
        """It holds for the later members too."""
        self._timeout, self._is_timeout_set = timeout, True
        if self._group:
            self._group.set_timeout(timeout)

    def abort(self) -> None:
        group, self._group = self._group, None
        if group:
            group.abort()

    def shutdown(self) -> None:
        if self._group:
            self._group.shutdown()

    def _get_sequence_number_for_group(self) -> int:
        return self._group.collectives if self._group else 0
