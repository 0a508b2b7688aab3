"""Several fabrics side by side, each in a process and on cores of its own, which keep in step.

All namespaces share the kernel's one lock on networks. An agent that starts or stops holds it for
each of its ports, and a detour needs it. So no fabric may be struck while another starts or stops.
"""

import contextlib
import multiprocessing
import os
import signal
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from multiprocessing.connection import Connection
from typing import Any, TypeVar

from fabric.waiting import RigError
from session import Session, Setup

T = TypeVar("T")
Build = Callable[[contextlib.ExitStack, int], Setup]


@dataclass
class Rig:
    setup: Setup
    stack: contextlib.ExitStack
    session: Session | None = None


def _serve(pipe: Connection, build: Build, number: int, cores: list[int]) -> None:
    os.sched_setaffinity(0, cores)
    # Only the parent says when to end, so that nothing interrupts the ending.
    signal.signal(signal.SIGINT, lambda *_: None)
    with contextlib.ExitStack() as stack:
        rig = None
        while True:
            function, arguments = pipe.recv()
            try:
                rig = rig or Rig(build(stack, number), stack)
                pipe.send(function(rig, *arguments))
            except (RigError, PermissionError) as error:
                pipe.send(error)


class Rigs:
    """They end with `stack`. Each is built, given its number, when it is first asked for something."""

    def __init__(self, stack: contextlib.ExitStack, count: int, build: Build) -> None:
        cores, context = sorted(os.sched_getaffinity(0)), multiprocessing.get_context("fork")
        if not 1 <= count <= len(cores):
            raise RigError(f"--rigs must be between 1 and the number of cores, {len(cores)}")
        self.count, share = count, len(cores) // count
        self._pipes: list[Connection] = []
        self._processes = []
        stack.callback(self._end)
        for number in range(count):
            near, far = context.Pipe()
            own = cores[number * share :][:share]
            self._processes.append(context.Process(target=_serve, args=(far, build, number, own)))
            self._processes[-1].start()
            far.close()
            self._pipes.append(near)

    def each(self, function: Callable[..., T], *columns: Iterable[Any]) -> list[T]:
        """Calls `function` with every rig at once, and with the next item of each of `columns`."""
        for pipe, *arguments in zip(self._pipes, *columns, strict=False):
            pipe.send((function, arguments))
        results = [pipe.recv() for pipe in self._pipes]
        for it in results:
            if isinstance(it, Exception):
                raise it
        return results

    def _end(self) -> None:
        for process in self._processes:
            process.terminate()
        for process in self._processes:
            process.join()
