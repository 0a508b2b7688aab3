"""Calls that are under way, as PyTorch's works and futures."""

import queue
import threading
from collections.abc import Callable, Iterable, Sequence
from datetime import timedelta

import torch
import torch.distributed as dist
from torch import Tensor
from torch.futures import Future

from graywire import Handle
from graywire.torch._tensors import Flat

#: How many futures' callbacks this thread is, in effect, inside.
_nesting = threading.local()


class Completer:
    """Completes a group's futures in the order of their calls, which runs their callbacks.

    A callback may make a call and wait for its future, as some of DDP's hooks do. That future cannot
    be left to the thread that is waiting for it, so there is a thread for each depth of nesting.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._queues: dict[int, queue.SimpleQueue[Callable[[], None] | None]] = {}
        self._threads: list[threading.Thread] = []

    def add(self, complete: Callable[[], None]) -> None:
        depth = getattr(_nesting, "depth", 0) + 1
        with self._lock:
            if depth not in self._queues:
                self._queues[depth] = queue.SimpleQueue()
                jobs = iter(self._queues[depth].get, None)
                self._threads.append(threading.Thread(target=_run, args=(depth, jobs), daemon=True))
                self._threads[-1].start()
            self._queues[depth].put(complete)

    def stop(self) -> None:
        """Ends the threads. One that is inside PyTorch when the interpreter exits aborts the process."""
        with self._lock:
            queues, threads, self._queues, self._threads = self._queues, self._threads, {}, []
        for jobs in queues.values():
            jobs.put(None)
        for thread in threads:
            if thread is not threading.current_thread():
                thread.join(timeout=1)


def _run(depth: int, jobs: Iterable[Callable[[], None]]) -> None:
    _nesting.depth = depth
    for complete in jobs:
        complete()
        del complete  # It holds tensors, and the next may be long in coming.


class Work(dist.Work):
    """One or more calls, and the tensors that are to hold their results."""

    def __init__(
        self,
        handles: Sequence[Handle],
        targets: Sequence[Flat],
        tensors: Sequence[Tensor],
        completer: Completer | None,
    ) -> None:
        """Without a ``completer`` the future gets a thread of its own, as a receive may end at any time."""
        super().__init__()
        self.handles, self.targets, self.tensors = handles, list(targets), list(tensors)
        self._completer = completer
        self._lock = threading.Lock()

    def wait(self, timeout: timedelta | None = None) -> bool:
        for handle in self.handles:
            handle.wait(timeout.total_seconds() if timeout else None)
        with self._lock:
            while self.targets:
                self.targets.pop().write_back()
        return True

    def is_completed(self) -> bool:
        if not all(handle.done() for handle in self.handles):
            return False
        # The caller may now read the tensors without waiting, so this puts the results in them.
        self.exception()
        return True

    def is_success(self) -> bool:
        return self.exception() is None

    def exception(self) -> Exception | None:
        try:
            if all(handle.done() for handle in self.handles):
                self.wait()
        except (RuntimeError, ValueError) as error:
            return error
        return None

    def result(self) -> list[Tensor]:
        self.wait()
        return self.tensors

    def source_rank(self) -> int:
        self.wait()
        if self.handles[0].sender is None:
            raise ValueError("only a receive has a source")
        return self.handles[0].sender

    def get_future(self) -> Future[list[Tensor]]:
        # An exception given to `set_exception` is only a value to C++, where DDP would take it for a
        # result. One that is raised inside `then` marks the future as failed for both languages.
        ended: Future[None] = torch.futures.Future()
        future: Future[list[Tensor]] = ended.then(lambda _: self.result())

        def complete() -> None:
            for handle in self.handles:
                handle.done(within=None)
            ended.set_result(None)

        if self._completer:
            self._completer.add(complete)
        else:
            threading.Thread(target=complete, daemon=True).start()
        return future
