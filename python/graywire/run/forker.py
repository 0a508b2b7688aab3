"""A fork server: a process with one thread that has imported PyTorch, and forks ranks on request."""

import argparse
import atexit
import contextlib
import ctypes
import gc
import json
import os
import runpy
import select
import signal
import socket
import sys
from collections.abc import Iterator
from typing import Any, NoReturn

import numpy as np
import torch
import torch.distributed as dist

from graywire import _lease

_PR_SET_PDEATHSIG = 1


class Forker:
    """The launcher's end. Reports are ``[what, start, rank, detail]``, from the forker or a rank."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.lease = _lease.Lease()
        self.socket, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        # Otherwise each fork's first collection would copy every page of the imports.
        gc.freeze()
        # Native modules report whatever is still frozen at the exit as a leak.
        atexit.register(gc.unfreeze)
        self.pid = _fork()
        if not self.pid:
            self.socket.close()
            start, variables = _serve(theirs)
            _lease.current = self.lease, start, theirs
            _run(options, variables)
        theirs.close()

    def fork(self, start: int, variables: dict[str, str]) -> None:
        """A process whose ``RANK`` is -1 serves PyTorch's store."""
        self.socket.send(json.dumps([start, variables]).encode())

    def signal_all(self, number: int) -> None:
        """After ``SIGKILL``, nothing is forked until all have exited."""
        self.socket.send(json.dumps([number, None]).encode())

    def reports(self) -> Iterator[Any]:
        if os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            raise ChildProcessError("the process that forks the ranks has ended")
        with contextlib.suppress(BlockingIOError):
            while message := self.socket.recv(1 << 16, socket.MSG_DONTWAIT):
                yield json.loads(message)

    def close(self) -> None:
        """Returns once every rank has exited."""
        with contextlib.suppress(OSError):
            self.signal_all(signal.SIGKILL)
        self.socket.shutdown(socket.SHUT_WR)
        os.waitpid(self.pid, 0)


def _fork() -> int:
    """The child has a session of its own, and is killed when its parent ends."""
    parent = os.getpid()
    sys.stdout.flush()
    if not (pid := os.fork()):
        os.setsid()
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != parent:
            os._exit(1)
    return pid


def _serve(launcher: socket.socket) -> tuple[int, dict[str, str]]:
    """Returns only in a new rank."""
    children: dict[int, tuple[int, int]] = {}
    # A scheduler may signal all of a job's processes, and the launcher decides what follows.
    usual = {it: signal.signal(it, signal.SIG_IGN) for it in (signal.SIGTERM, signal.SIGUSR1)}
    while True:
        while children and (ended := os.waitpid(-1, os.WNOHANG))[0]:
            report = ["exited", *children.pop(ended[0]), os.waitstatus_to_exitcode(ended[1])]
            launcher.send(json.dumps(report).encode())
        if not select.select([launcher], [], [], 0.02)[0]:
            continue
        message = b""
        with contextlib.suppress(ConnectionResetError):
            message = launcher.recv(1 << 16)
        if not message:
            os._exit(0)
        number, variables = json.loads(message)
        if variables is None:
            _signal(children, number)
        elif pid := _fork():
            children[pid] = number, int(variables["RANK"])
        else:
            for it, handler in usual.items():
                signal.signal(it, handler)
            return number, variables


def _signal(children: dict[int, Any], number: int) -> None:
    for pid in children:
        os.kill(pid, number)
    while number == signal.SIGKILL and children:
        # A data loader's workers go too.
        with contextlib.suppress(ProcessLookupError):
            os.killpg(pid := children.popitem()[0], number)
        os.waitpid(pid, 0)


def _run(options: argparse.Namespace, variables: dict[str, str]) -> NoReturn:
    os.environ.update(variables)
    if variables["RANK"] == "-1":
        address, port = variables["MASTER_ADDR"], int(variables["MASTER_PORT"])
        _store = dist.TCPStore(address, port, is_master=True, wait_for_workers=False)
        while True:
            signal.pause()
    if "OMP_NUM_THREADS" in variables:
        torch.set_num_threads(1)
    # Every fork would draw the same numbers.
    torch.default_generator.seed()
    np.random.seed()
    script, sys.argv = (
        options.training_script,
        [options.training_script, *options.training_script_args],
    )
    if options.no_python:
        os.execvp(script, sys.argv)
    # As torchrun's `python -u` does, so that a killed rank's last lines are not lost.
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    if options.module:
        runpy.run_module(script, run_name="__main__", alter_sys=True)
    else:
        sys.path[0] = os.path.dirname(os.path.realpath(script))
        runpy.run_path(script, run_name="__main__")
    sys.exit()
