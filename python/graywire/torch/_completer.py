"""Threads that see a group's calls to their end, whether or not the caller waits."""

import _thread
import contextlib
import functools
import math
import os
import queue
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Iterator
from datetime import timedelta
from pathlib import Path
from typing import ParamSpec, TypeVar

from graywire import _native

P = ParamSpec("P")
T = TypeVar("T")

_Jobs = queue.SimpleQueue[Callable[[], None] | None]

#: A callback that sleeps for this long is taken to be waiting.
_LOOK_S = 0.05
#: So is one that is busy for this long, since it may be polling.
_MOST_BUSY_S = 2.0
#: Callbacks that do not wake for this long may be waiting for the thread that waits for them.
_MOST_ASLEEP_S = 10.0


class _Current(threading.local):
    worker: "_Worker | None" = None
    is_background = False


_current = _Current()

#: The workers whose threads are running.
_workers: set["_Worker"] = set()
os.register_at_fork(after_in_child=_workers.clear)
#: Set once the process has left its jobs for good.
is_exiting = threading.Event()
#: The clocks of the threads that are in callbacks.
_calling: set[int] = set()
os.register_at_fork(after_in_child=_calling.clear)


class Thread:
    """A daemon thread. ``threading.Thread.start`` breaks if a signal handler raises inside it."""

    def __init__(self, job: Callable[[], None]) -> None:
        self._running = threading.Lock()
        self._running.acquire()
        self._id = _thread.start_new_thread(self._run, ([job],))

    def join(self, seconds: float = 1) -> bool:
        seconds = min(max(seconds, 0), threading.TIMEOUT_MAX)
        if self._id == threading.get_ident():
            return True
        if has_ended := self._running.acquire(timeout=seconds):
            self._running.release()
        return has_ended

    def _run(self, jobs: list[Callable[[], None]]) -> None:
        try:
            _native.wait_soundly()
            _current.is_background = True
            # The job holds tensors, which must be freed before the thread counts as ended.
            jobs.pop()()
        finally:
            self._running.release()


def is_background() -> bool:
    """Whether this thread is one of Graywire's, and not the program's."""
    return _current.is_background


#: The threads of `run_apart` and of stopped lanes, while they run, and so hold themselves.
_apart: set[weakref.ref[Thread]] = set()
os.register_at_fork(after_in_child=_apart.clear)


def _set_apart(thread: Thread) -> None:
    # The callback of a `WeakSet` is written in Python, and would swallow a signal handler's exception.
    _apart.add(weakref.ref(thread, _apart.discard))


class _Worker:
    """A thread that takes a lane's jobs, until another takes its place."""

    def __init__(self, depth: int, jobs: _Jobs) -> None:
        self.depth, self.is_replaced = depth, False
        #: The lanes that may be waiting for its present job, its own included.
        self.askers: frozenset[_Lane] = frozenset()
        #: The lanes to which that job has added others.
        self.asked: set[_Lane] = set()
        #: How many waits that have a deadline it is in.
        self.waits = 0
        #: Counts up as each job begins and as it ends.
        self._turn = 0
        self._clock: int | None = None
        self._stat = Path()
        self.thread = Thread(lambda: self._run(jobs))
        _workers.add(self)

    def is_stuck(self) -> bool:
        """Watches the present job until it ends, or seems to wait for something that has no deadline."""
        turn, busy_for = self._turn, 0.0
        while True:
            before = {it: _time_used(it._clock) for it in self._helpers()}
            time.sleep(_LOOK_S)
            if self._turn != turn or turn % 2 == 0:
                return False
            if any(it.waits for it in before):
                busy_for = 0
                continue
            # A thread that only lacks a processor is not waiting, and is no busier for the delay.
            can_run = any(it._can_run() for it in before)
            used = sum(max(_time_used(it._clock) - was, 0) for it, was in before.items())
            busy_for += used if can_run else _LOOK_S
            if not (can_run or used) or busy_for > _MOST_BUSY_S:
                return self._turn == turn

    def _helpers(self) -> list["_Worker"]:
        """Itself, and the workers that may be completing the futures that its callback has made."""
        found = [self, *(it for it in list(_workers) if it.depth > self.depth)]
        for worker in found:
            found += {it._worker for it in worker.asked.copy()}.difference(found)
        return found

    def _can_run(self) -> bool:
        """Whether it is starting, is running, or waits only for a processor or a page."""
        with contextlib.suppress(OSError):
            return self._clock is None or self._stat.read_bytes().rsplit(b") ")[-1][0] in b"RD"
        return False

    def _run(self, jobs: _Jobs) -> None:
        self._stat = Path(os.path.realpath("/proc/thread-self/stat"))
        _current.worker, self._clock = self, time.pthread_getcpuclockid(threading.get_ident())
        try:
            while not self.is_replaced and (job := jobs.get()):
                self._turn += 1
                job()
                del job  # It holds tensors, and the next may be long in coming.
                self._turn += 1
        finally:
            _workers.discard(self)


class _Lane:
    """Jobs that run in order. If it is watched, one that is stuck is left to a thread of its own."""

    def __init__(self, depth: int, is_watched: bool) -> None:
        self._jobs: _Jobs = queue.SimpleQueue()
        self._arrivals: queue.SimpleQueue[bool] = queue.SimpleQueue()
        self._worker = _Worker(depth, self._jobs)
        self._watcher = Thread(self._watch) if is_watched else None
        #: After a stop, it ends once all the jobs have run.
        self.thread = self._watcher or self._worker.thread
        self.is_stopping = False
        #: The latest job that none may overtake. The lane holds a job only until it has run.
        self.last_in_turn: Callable[[], object] = lambda: None
        self.last: Callable[[], object] = lambda: None

    def add(self, job: Callable[[], None]) -> None:
        self.last = weakref.ref(job)
        self._jobs.put(job)
        if self._watcher:
            self._arrivals.put(True)

    def stop(self) -> Thread:
        self.is_stopping = True
        self._jobs.put(None)
        self._arrivals.put(False)
        _set_apart(self.thread)
        return self.thread

    def _watch(self) -> None:
        replaced: weakref.WeakSet[Thread] = weakref.WeakSet()
        while self._arrivals.get():
            while self._jobs.qsize() > self.is_stopping:
                if (stuck := self._worker).is_stuck():
                    stuck.is_replaced = True
                    replaced.add(stuck.thread)
                    self._worker = _Worker(stuck.depth, self._jobs)
        for thread in (*replaced, self._worker.thread):
            thread.join(math.inf)


class Completer:
    """Runs jobs in order, such as completing a group's futures, which runs their callbacks.

    A callback may make a call and wait for its future, as some of DDP's hooks do. That future cannot
    be left to the thread that is waiting for it, so there is a lane for each depth of nesting. A
    callback may also wait for a later future of its own lane. Nothing says so, but its thread falls idle.
    Only then do callbacks overlap, since the calls that they make may depend on their order.
    """

    def __init__(self, *, runs_callbacks: bool = False) -> None:
        self._runs_callbacks = runs_callbacks
        # A signal handler may make a call while its thread holds this.
        self._lock = threading.RLock()
        self._lanes: dict[int, _Lane] = {}
        _completers.add(weakref.ref(self, _completers.discard))

    def add(self, complete: Callable[[], None], *, holds_turn: bool = False) -> None:
        with self._lock:
            if (depth := self._depth()) not in self._lanes:
                self._end_idle_lanes()
                self._lanes[depth] = _Lane(depth, self._runs_callbacks)
            lane = self._lanes[depth]
            askers = frozenset(it for it in _askers() if not it.is_stopping or it.last())
            if _current.worker:
                _current.worker.asked.add(lane)
            if holds_turn:
                lane.last_in_turn = weakref.ref(complete)
            lane.add(functools.partial(_run_for, askers | {lane}, complete))

    def is_turn_held(self) -> bool:
        """Whether a job that was done at once, and not added, would overtake one that holds its turn."""
        lane = self._lanes.get(self._depth())
        return lane is not None and lane.last_in_turn() is not None

    def awaits_peers(self) -> bool:
        """Whether a callback that a new job would follow is in a call, and so depends on other ranks."""
        lane = self._lanes.get(self._depth())
        worker = lane._worker if lane else None
        return bool(
            worker and worker._clock in _calling and any(it.waits for it in worker._helpers())
        )

    def _depth(self) -> int:
        """By chance a callback runs on a worker, or on the thread that chains it. So whichever thread
        adds a job, it goes behind those that hold their turn, unless they may be waiting for it.
        """
        lanes, askers = self._lanes.copy(), _askers()
        own = max((depth for depth, it in lanes.items() if it in askers), default=0)
        held = (depth for depth, it in lanes.items() if depth > own and it.last_in_turn())
        return min(held, default=own + 1)

    def _end_idle_lanes(self) -> None:
        """A chain in which each callback starts the next call, and returns, goes ever deeper."""
        for depth, lane in self._lanes.copy().items():
            if depth > 1 and lane.last() is None:
                self._lanes.pop(depth).stop()

    def stop(self) -> list[Thread]:
        """Has the threads end after their jobs. It does not wait."""
        with self._lock:
            lanes, self._lanes = self._lanes, {}
        return [lane.stop() for lane in lanes.values()]


_completers: set[weakref.ref[Completer]] = set()


def _forget_lanes() -> None:
    """A forked child has none of their threads."""
    for completer in filter(None, [it() for it in _completers.copy()]):
        completer._lock, completer._lanes = threading.RLock(), {}


os.register_at_fork(after_in_child=_forget_lanes)


def _askers() -> frozenset[_Lane]:
    return _current.worker.askers if _current.worker else frozenset()


def _run_for(askers: frozenset[_Lane], job: Callable[[], None]) -> None:
    if worker := _current.worker:
        worker.askers, worker.asked = askers, set()
    job()


def run_callbacks(complete: Callable[[], None]) -> None:
    _calling.add(clock := time.pthread_getcpuclockid(threading.get_ident()))
    try:
        complete()
    finally:
        _calling.discard(clock)


def _time_used(clock: int | None) -> float:
    # A thread's clock goes when the thread does.
    with contextlib.suppress(OSError):
        return 0 if clock is None else time.clock_gettime(clock)
    return 0


def await_calls(wait: Callable[P, T], *args: P.args, **named: P.kwargs) -> T:
    """Runs a wait that has a deadline, and so does not count as being stuck."""
    if (worker := _current.worker) is None:
        return wait(*args, **named)
    worker.waits += 1
    try:
        return wait(*args, **named)
    finally:
        worker.waits -= 1


def run_apart(job: Callable[[], None]) -> Thread:
    """Gives a thread of its own to a job that may end at any time, as the wait for a receive may."""
    _set_apart(thread := Thread(job))
    return thread


def join(threads: Iterable[Thread], patience: timedelta) -> None:
    """Leaves out those that may be waiting for the caller."""
    until, own = time.monotonic() + patience.total_seconds(), {it.thread for it in _askers()}
    for thread in (it for it in threads if it not in own):
        while True:
            used, left = {it: _time_used(it) for it in _calling.copy()}, until - time.monotonic()
            if left > 0 and thread.join(min(left, _MOST_ASLEEP_S)):
                break
            if left <= 0 or (used and used == {it: _time_used(it) for it in _calling.copy()}):
                return


def all_threads() -> Iterator[Thread]:
    """For the interpreter's exit, which aborts if one is inside PyTorch. A callback may start others."""
    is_exiting.set()
    given: set[Thread] = set()
    while True:
        for completer in filter(None, [it() for it in _completers.copy()]):
            completer.stop()
        if not (found := {it for held in _apart.copy() if (it := held())} - given):
            return
        given |= found
        yield from found
