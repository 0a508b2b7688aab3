"""Ties PyTorch's process groups to communicators. Subgroups share the default group's engine."""

import contextlib
import functools
import os
import time
import weakref
from collections.abc import Iterator, Mapping
from contextvars import ContextVar
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist

import graywire
from graywire import _lease, _native
from graywire._communicator import start_world
from graywire._exit import at_exit, has_raised
from graywire._launch import identity, is_torchruns, join_timeout, readable, seated
from graywire._old_store import OldStore
from graywire._pytorch import NAME, torch_version
from graywire._recovery import open_subgroup, recover_all, recover_each, shrink_to
from graywire._rendezvous import Rendezvous, Scope
from graywire._stores import must_meet
from graywire.torch._backend import GraywireBackend, label_shrunk_groups, leave_unwrapped
from graywire.torch._buckets import serve_ddp, serve_fsdp2
from graywire.torch._callbacks import await_callbacks, has_callbacks
from graywire.torch._completer import all_threads, join
from graywire.torch._detours import reroute_fp16_hook, reroute_gather_out, reroute_monitored_barrier
from graywire.torch._group import Group
from graywire.torch._hooks import order_hooks_calls
from graywire.torch._ownership import Subgroup, owner_of
from graywire.torch._process_group import GraywireProcessGroup
from graywire.torch._reconfigure import ReconfigurableGroup
from graywire.torch._stream import Stream
from graywire.torch._synchronize import cover_synchronize, note_given_up
from graywire.torch._timeouts import given, mark_default_timeout
from graywire.torch._work import reveal_failures
from graywire.torch._wrappers import reset_wrappers

#: Whether PyTorch can make full use of a backend that is written in Python.
_HAS_BACKENDS = torch_version() >= (2, 16)

#: The groups that had not been destroyed when :func:`_live` last ran, and any newer ones.
_groups: list[Group] = []
#: The side groups that were made within :func:`separate_job`, which no recovery waits for.
_separate: list[Group] = []
#: Meanwhile, the variables that take the place of this process's own.
_terms: ContextVar[Mapping[str, str] | None] = ContextVar("separate job", default=None)
#: The streams of destroyed groups whose messages may be open, each with when those time out.
_destroyed: list[tuple[Stream, float]] = []
#: The store at ``MASTER_ADDR``, while a default group is being made that has been given another.
_meeting_place: dist.Store | None = None
#: Whether the present start is :func:`init_process_group`'s, which can make its store anew.
_can_start_again = False
#: The latest job's join timeout, for which the exit waits for callbacks.
_patience = timedelta()
#: What :func:`label` was last given since ``init_process_group``.
_label: int | None = None
#: The default group of that time, if it was another backend's, whose successor is made unseen.
_labelled: "weakref.ref[dist.ProcessGroup] | None" = None


def init_process_group(**options: Any) -> None:
    """Like ``dist.init_process_group("graywire")``, but rank 0 can be replaced too.

    PyTorch's own store lives in rank 0, and a new rank 0 would wait there for ranks that never come
    again. When ``GRAYWIRE_STORE`` names the job's store, this leaves PyTorch's out. If nothing else
    identifies the start, the ranks meet there, and need it for nothing more.

    A wrapper's next trial may find the last trial's rank 0 there. It then waits for the next one.
    """
    global _can_start_again
    groups = dist.distributed_c10d._world
    count = groups.group_count
    while True:
        _can_start_again = not options.get("store")
        try:
            return _init_process_group(options)
        except OldStore:
            if not _can_start_again:
                raise
        finally:
            _can_start_again = False
        # PyTorch names a group by this count, which a failed start has raised.
        groups.group_count = count


def _init_process_group(options: dict[str, Any]) -> None:
    global _meeting_place
    if os.environ.get("GRAYWIRE_STORE") and not (
        options.get("store") or options.get("init_method")
    ):
        rank, size = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
        options = {"rank": rank, "world_size": size, **options, "store": dist.HashStore()}
        if not _own_launch(rank, size):
            if not os.environ.get("MASTER_ADDR"):
                # There is nowhere to meet, and this says what else would do.
                _native.identity(readable(os.environ))
            timeout = options.get("timeout") or dist.constants.default_pg_timeout
            _meeting_place, _, _ = next(dist.rendezvous("env://", timeout=timeout))
    try:
        dist.init_process_group(NAME, **options)
    finally:
        _meeting_place = None


def _own_launch(rank: int, size: int) -> str | None:
    """The start's identity, if it needs no meeting. torchrun's restarts all inherit the same names."""
    return None if is_torchruns(os.environ) else identity(os.environ, rank, size)


@contextlib.contextmanager
def separate_job(key: str | None = None) -> Iterator[None]:
    """A side group that this thread makes meanwhile fails apart from the process's other groups.

    It is the caller's word that an error in that group makes it repeat or skip no call of another.
    The group takes no name from ``GRAYWIRE_JOB``, ``GRAYWIRE_LAUNCH`` or ``GRAYWIRE_ATTEMPT``, and
    its members may share a ``key`` in the place of ``GRAYWIRE_KEY``.
    """
    terms = dict.fromkeys(("GRAYWIRE_JOB", "GRAYWIRE_LAUNCH", "GRAYWIRE_ATTEMPT"), "")
    if key is not None:
        _native.read_key(key)
        terms["GRAYWIRE_KEY"] = key
    token = _terms.set(terms)
    try:
        yield
    finally:
        _terms.reset(token)


def communicator(group: dist.ProcessGroup | None = None) -> graywire.Communicator:
    """The communicator behind ``group``, or behind the default group.

    Wait for the group's asynchronous collectives before making one on it, as some may be held back.
    """
    group = group or dist.group.WORLD
    backend = group._get_backend(torch.device("cpu")) if group else None
    if not isinstance(backend, GraywireBackend | Group):
        raise ValueError('the process group was not made with the backend "graywire"')
    return backend.communicator


def recover(step: int | None = None) -> None:
    """After a failed step, waits until all the process groups of this rank are whole again.

    Every survivor must call it, and so must a replacement, once it has made its groups as the first
    process did. Calls that are still under way in other groups are abandoned, and the callbacks of
    their futures are waited for.

    ``step`` is the one that this rank will do next. If the ranks' differ, all get
    :class:`graywire.StepMismatch`, which tells a replacement where the others are, and must call
    this again. To give none raises :class:`graywire.ResyncNeeded` wherever the ranks may be at
    different steps: see :meth:`graywire.Communicator.resync`.
    """
    # A step that makes no sense is refused before anything is ended.
    _live()[0].communicator._native.resync(step, lazy=True)
    try:
        _rejoin(step)
        reset_wrappers()
    except graywire.GraywireError:
        raise
    except BaseException:
        # The ranks may have met, and the caller must still find that it has to recover.
        for group in _groups:
            group.communicator._native.require_resync()
            group.communicator._native.abandon()
        _hand_back()
        raise


def _rejoin(step: int | None) -> None:
    rest, communicators = end_calls(), [group.communicator for group in _live()]
    try:
        with _waiting():
            if _groups[0].is_default:
                beside = [it.communicator for it in _groups if it not in _groups[0]._family]
                recover_all(communicators, beside, step, rest)
            else:
                recover_each(communicators, step, rest)
    finally:
        # The resyncs have ended the receives that were posted.
        _hand_back()


def _hand_back() -> None:
    for group in _live():
        group.stream.hand_back()


def _end_destroyed() -> None:
    """Ends the messages that have outlasted their groups."""
    _live()
    while _destroyed:
        _destroyed.pop()[0].end_messages()


def end_calls() -> timedelta:
    """Leaves nothing that could call in the place of a retry. Returns the rest of the join timeout."""
    groups = list(_live())
    _end_destroyed()
    if has_failed():
        abandon()
    for group in groups:
        group.stream.drain()
    until = time.monotonic() + groups[0].communicator._native.join_timeout.total_seconds()
    if has_callbacks():
        # Only then does every posted receive end, and whatever a callback calls fail at once.
        abandon()
        await_callbacks([group.communicator for group in groups], until)
    # The callbacks may have made calls that were held back.
    for group in groups:
        group.stream.drain()
        note_given_up(group.communicator)
    return timedelta(seconds=max(until - time.monotonic(), 0))


def meet() -> None:
    """Waits for every rank as long as :func:`recover` would, but is that only if something has failed.

    A recovery fails the calls of ranks that have yet to come, and discards their messages.
    """
    if not has_failed():
        for group in _live():
            group.stream.drain()
        world = communicator()
        with contextlib.suppress(graywire.StepFailed, graywire.Fenced):
            world.start.within(world._native.join_timeout.total_seconds()).barrier().wait()
    if has_failed():
        _rejoin(0)


def abandon() -> None:
    """Ends the calls of every group, so that all the ranks come to :func:`recover`.

    Nothing reads or writes their tensors once it has returned.
    """
    for group in _live():
        _abandon(group)
    _end_destroyed()


def _abandon(group: Group) -> None:
    group.stream.abandon()
    note_given_up(group.communicator)


def label(step: int | None) -> None:
    """Has errors and logs speak of the calls that follow, in every group, as this training step.

    That includes the groups that are made, shrunk or reconfigured later.
    """
    global _label, _labelled
    foreign = None if any(it.is_default for it in _live()) else dist.group.WORLD
    _label, _labelled = step, None if foreign is None else weakref.ref(foreign)
    for group in _live():
        group.communicator.step = step


def _enter(group: Group, is_separate: bool) -> None:
    if not is_separate and (_labelled is None or _labelled() is dist.group.WORLD):
        group.communicator.step = _label
    (_separate if is_separate else _groups).append(group)


def has_failed() -> bool:
    """Whether any process group has raised an error, or taken a replacement, and needs :func:`recover`."""
    return any(it.communicator.failure or it.communicator.must_resync for it in _live())


def _live() -> list[Group]:
    """The groups that have not been destroyed: the default group, and then the rest by age."""
    now = time.monotonic()
    _destroyed[:] = [it for it in _destroyed if it[1] > now] + [
        (it.stream, it.messages_end_at) for it in _groups if it.messages_end_at > now
    ]
    _groups[:] = sorted((it for it in _groups if not it.closed), key=lambda it: not it.is_default)
    return _groups


@contextlib.contextmanager
def _waiting() -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for group in _live():
            if rendezvous := group.rendezvous:
                stack.enter_context(rendezvous.waiting())
        yield


def _leave() -> None:
    """Lets open collectives and their callbacks end, unless the program has ended in an exception."""
    groups, patience = [*_live(), *(it for it in _separate if not it.closed)], _patience
    if has_raised():
        # A callback may be waiting for the code that raised.
        patience = timedelta(seconds=1)
        for group in groups:
            _abandon(group)
    try:
        for group in groups:
            group.stream.drain()
    finally:
        # The engines close first, which ends the waits of the groups' threads.
        with contextlib.ExitStack() as stack:
            stack.callback(join, all_threads(), patience)
            for group in reversed(groups):
                stack.callback(group.close)


def _disown() -> None:
    """A forked child, such as a data loader's, is no member of its parent's groups."""
    for group in *_groups, *_separate:
        group.closed = True


@contextlib.contextmanager
def _joining() -> Iterator[None]:
    """Tells ``graywire.run`` that this rank waits for others, if the rank has no work to lose."""
    _lease.tell("joining", not any(group.collectives for group in _groups))
    try:
        yield
    finally:
        _lease.tell("joining", False)


@_joining()
def create(options: Any) -> GraywireBackend | GraywireProcessGroup:
    """Answers ``init_process_group`` and ``new_group``."""
    global _label
    if not torch.cuda.device_count():
        # PyTorch puts tensors of its own on any other device that a backend claims.
        dist.Backend.backend_capability[NAME] = ["cpu"]
    owner, terms = owner_of(options), _terms.get()
    rank, size = options.group_rank, options.group_size
    if is_default := not isinstance(owner, Subgroup) and owner.is_default:
        _label = None
    if terms is not None and (isinstance(owner, Subgroup) or owner.scope.is_launchers):
        raise ValueError("`separate_job` is only for a side group, which has a store of its own")
    if getattr(options, "enable_reconfigure", False):
        return ReconfigurableGroup(
            options, functools.partial(_start_apart, is_default, terms or {})
        )
    if isinstance(owner, Subgroup):
        group = _derive(owner.parent, options.group_id, owner.members, options.timeout)
    elif terms is not None:
        group = _start_apart(False, terms, options.store, rank, size, options.timeout, owner.scope)
    else:
        group = start_job(options.store, rank, size, options.timeout, owner.scope, owner.is_default)
        _enter(group, False)
    if (name := getattr(options, "group_desc", "undefined")) != "undefined":
        group.communicator._native.set_name(name)
    if _HAS_BACKENDS:
        return GraywireBackend(group, _derive)
    return GraywireProcessGroup(group, options.store)


def _start_apart(
    is_default: bool,
    terms: Mapping[str, str],
    store: dist.Store,
    rank: int,
    size: int,
    timeout: timedelta,
    scope: Scope,
) -> Group:
    group = start_job(store, rank, size, timeout, scope, is_apart=True, terms=terms)
    group.is_default, group.stream.is_separate = is_default, not is_default
    _separate[:] = [it for it in _separate if not it.closed]
    _live()
    _enter(group, not is_default)
    return group


def _derive(parent: Group, name: str | None, members: list[int], timeout: timedelta) -> Group:
    timeout = given(timeout) or parent.timeout
    unused = (
        group.communicator for group in list(_groups) if not (group.collectives or group.closed)
    )
    patience = None if os.environ.get("GRAYWIRE_JOIN_TIMEOUT") else timeout
    with _waiting():
        if name is None:
            shrunk = shrink_to(parent.communicator, members, patience, parent.has_messages)
            group = Group(shrunk, timeout)
        else:
            # PyTorch may give one name twice, and the two groups must share nothing.
            kind = hash((name, *members))
            name = f"{name} {parent.made[kind]}"
            opened = open_subgroup(parent.communicator, name, members, unused, patience)
            parent.made[kind] += 1
            group = Group(opened, timeout)
    group.share_engine_of(parent)
    _enter(group, parent in _separate)
    return group


def start_job(
    store: dist.Store,
    rank: int,
    size: int,
    timeout: timedelta,
    scope: Scope,
    is_default: bool = False,
    is_apart: bool = False,
    terms: Mapping[str, str] = {},
) -> Group:
    """Starts an engine: for the default group, or for a group that is no part of one of Graywire's.

    One that ``is_apart`` shares no errors with the process's other jobs. Its ``terms`` override
    the environment.
    """
    global _patience
    variables = {**terms, **seated(rank, size)}
    if not os.environ.get("GRAYWIRE_JOIN_TIMEOUT"):
        variables["GRAYWIRE_JOIN_TIMEOUT"] = str(timeout.total_seconds())
    rendezvous, began = None, time.monotonic()
    has_store = is_default and bool(os.environ.get("GRAYWIRE_STORE"))
    if has_store and (launch := _own_launch(rank, size)) and not must_meet(store, rank, size):
        # A launch that is given would keep the library from comparing the ranks' programs.
        if identity({**os.environ, **variables}, rank, size) != launch:
            variables["GRAYWIRE_LAUNCH"] = launch
    else:
        store = dist.PrefixStore("graywire", _meeting_place or store)
        env = {**os.environ, **terms} if terms else os.environ
        patience = max(timeout, join_timeout({**os.environ, **variables}))
        try:
            rendezvous = Rendezvous(store, rank, size, patience, scope, env, has_store)
        except OldStore as error:
            if not _can_start_again:
                error.fail_next_start()
            raise
        variables |= rendezvous.variables()
    names = [os.environ.get(f"GRAYWIRE_{it}", "") for it in ("LAUNCH", "ATTEMPT")]
    lineage = None if is_apart else f"PyTorch {names}"
    with rendezvous.waiting() if rendezvous else contextlib.nullcontext():
        spent = timedelta(seconds=time.monotonic() - began)
        settings, venue = {**os.environ, **variables}, rendezvous.venue if rendezvous else None
        world = start_world(settings, (), (timeout, spent), lineage, is_apart, venue)
    _patience = world._native.join_timeout
    at_exit(_leave)
    group = Group(world, timeout, is_default=is_default)
    group.rendezvous, group.stream.is_separate = rendezvous, is_apart
    group.resources.enter_context(world)
    return group


os.register_at_fork(after_in_child=_disown)
mark_default_timeout()
reroute_fp16_hook()
order_hooks_calls()
cover_synchronize()
serve_fsdp2()
if _HAS_BACKENDS:
    serve_ddp()
    reveal_failures()
    label_shrunk_groups()
    leave_unwrapped()
else:
    reroute_monitored_barrier()
    reroute_gather_out()
