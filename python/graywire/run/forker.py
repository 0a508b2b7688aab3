"""A fork server: a process with one thread that has imported PyTorch, and forks ranks on request.

Each rank leads a process group, as under torchrun, and signals go to the whole group. The server
also stops the ranks whose lease has lapsed, since their launcher may itself be paused.
"""

import argparse
import atexit
import contextlib
import ctypes
import fcntl
import gc
import ipaddress
import json
import os
import secrets
import select
import signal
import socket
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple, NoReturn

import torch.distributed as dist

from graywire import _lease, _native
from graywire._launch import readable
from graywire.run import script

#: The rank of the process that serves PyTorch's store.
STORE = -1
_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36
_MFD_CLOEXEC = 1


class Forker:
    """The launcher's end. Reports are ``[what, start, rank, pid, detail]``, from the forker or a rank."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.lease = _lease.Lease(_memory_file(f"graywire-lease-{secrets.token_hex(8)}"))
        self._socket, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        (self.pipe, pipe), self._partial = os.pipe(), b""
        os.set_blocking(self.pipe, False)
        # Otherwise each fork's first collection would copy every page of the imports.
        gc.freeze()
        # Native modules report whatever is still frozen at the exit as a leak.
        atexit.register(gc.unfreeze)
        self._pid = _fork()
        if not self._pid:
            self._socket.close()
            os.close(self.pipe)
            server = _Server(theirs, pipe, self.lease)
            start, variables = server.serve([*options.signals, signal.SIGUSR1])
            _lease.take(_lease.Seat(self.lease, pipe, start, int(variables["RANK"])), os.getppid())
            _run(options, variables)
        theirs.close()
        os.close(pipe)

    def fork(self, start: int, variables: dict[str, str]) -> None:
        self._ask("fork", start, variables)

    def stop(self, start: int, number: int) -> None:
        """Signals the ranks, but not the store. "stopped" is reported once their groups are empty."""
        self._ask("stop", start, number)

    def kill(self) -> None:
        """Nothing is forked until the ranks and the store have exited."""
        self._ask("kill", None, None)

    def reports(self) -> Iterator[Any]:
        if os.waitid(os.P_PID, self._pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            raise ChildProcessError("the process that forks the ranks has ended")
        with contextlib.suppress(BlockingIOError):
            *lines, self._partial = (self._partial + os.read(self.pipe, 1 << 16)).split(b"\n")
            yield from map(json.loads, lines)

    def close(self, is_well: bool) -> None:
        """Returns once every rank has exited. If the run ``is_well``, what they have started goes on."""
        with contextlib.suppress(OSError):
            self._ask("release" if is_well else "kill", None, None)
        self._socket.shutdown(socket.SHUT_WR)
        os.close(self.pipe)
        os.waitpid(self._pid, 0)

    def _ask(self, *request: Any) -> None:
        self._socket.send(json.dumps(request).encode())


class _Group(NamedTuple):
    start: int
    rank: int
    #: A pipe. The kernel kills the group if the forker's end closes, however the forker has died.
    tether: tuple[int, int]


class _Server:
    def __init__(self, launcher: socket.socket, pipe: int, lease: _lease.Lease) -> None:
        self.launcher, self.pipe, self.lease = launcher, pipe, lease
        #: The groups that have any process, and those whose rank has not been reaped.
        self.groups: dict[int, _Group] = {}
        self.running: set[int] = set()
        #: The groups that have been stopped for want of a lease.
        self.held: set[int] = set()
        #: The start whose ranks have been told to stop.
        self.stopping: int | None = None

    def serve(self, signals: list[int]) -> tuple[int, dict[str, str]]:
        """Returns only in a new rank."""
        # An orphan that nobody reaps would count as a member of its group.
        ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1)
        # A scheduler may signal all of a job's processes, and the launcher decides what follows.
        for it in signals:
            signal.signal(it, signal.SIG_IGN)
        while True:
            self.reap()
            self.enforce()
            if not select.select([self.launcher], [], [], 0.02)[0]:
                continue
            if not (message := self.launcher.recv(1 << 16)):
                self.kill()
                os._exit(0)
            what, start, detail = json.loads(message)
            ranks = [pid for pid, it in self.groups.items() if it.rank != STORE]
            if what == "kill":
                self.kill()
            elif what == "stop":
                self.stopping = start
                for pid in ranks:
                    _signal(pid, detail)
            elif what == "release":
                for pid in set(ranks) - self.running:
                    self.forget(pid)
            elif not self.fork(start, int(detail["RANK"]), signals):
                return start, detail

    def fork(self, start: int, rank: int, signals: list[int]) -> int:
        theirs, ours = os.pipe()
        # A signal that comes at once must wait until the rank no longer ignores it.
        usual = signal.pthread_sigmask(signal.SIG_BLOCK, signals)
        if pid := _fork():
            self.groups[pid] = _Group(start, rank, (theirs, ours))
            self.running.add(pid)
        else:
            self.launcher.close()
            for file in ours, *(it for group in self.groups.values() for it in group.tether):
                os.close(file)
            os.set_inheritable(theirs, True)
            fcntl.fcntl(theirs, fcntl.F_SETOWN, -os.getpid())
            fcntl.fcntl(theirs, fcntl.F_SETSIG, signal.SIGKILL)
            fcntl.fcntl(theirs, fcntl.F_SETFL, os.O_ASYNC)
            for it in signals if rank != STORE else ():
                is_interrupt = it == signal.SIGINT
                signal.signal(it, signal.default_int_handler if is_interrupt else signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_SETMASK, usual)
        return pid

    def reap(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while (ended := os.waitpid(-1, os.WNOHANG | os.WUNTRACED | os.WCONTINUED))[0]:
                if (pid := ended[0]) not in self.running:
                    continue
                if (is_paused := os.WIFSTOPPED(ended[1])) or os.WIFCONTINUED(ended[1]):
                    self.report("paused", *self.groups[pid][:2], pid, is_paused)
                else:
                    self.running.remove(pid)
                    status = os.waitstatus_to_exitcode(ended[1])
                    self.report("exited", *self.groups[pid][:2], pid, status)
        for pid in self.groups.keys() - self.running:
            try:
                os.killpg(pid, 0)
            except OSError:
                self.forget(pid)
        if self.stopping is not None and all(it.rank == STORE for it in self.groups.values()):
            self.report("stopped", self.stopping, STORE, 0, None)
            self.stopping = None

    def enforce(self) -> None:
        """Another job may begin once the lease has lapsed, and these must not write beside it."""
        ranks = (pid for pid, it in self.groups.items() if it.rank != STORE)
        held = {pid for pid in ranks if self.lease.stops(self.groups[pid].start)}
        # Again at each turn, since a scheduler that resumes the run continues all its processes.
        for pid in held:
            _signal(pid, signal.SIGSTOP)
        for pid in (self.held - held) & self.groups.keys():
            _signal(pid, signal.SIGCONT)
        self.held = held

    def report(self, *fields: Any) -> None:
        # A launcher that is leaving reads no more.
        with contextlib.suppress(BrokenPipeError):
            _lease.report(self.pipe, *fields)

    def kill(self) -> None:
        for pid in list(self.groups):
            _signal(pid, signal.SIGKILL)
            self.forget(pid)
        while self.running:
            os.waitpid(self.running.pop(), 0)

    def forget(self, pid: int) -> None:
        theirs, ours = self.groups.pop(pid).tether
        fcntl.fcntl(theirs, fcntl.F_SETFL, 0)
        os.close(theirs)
        os.close(ours)


def _fork() -> int:
    """The child has a session of its own, and is killed when its parent ends."""
    parent, (wait, ready) = os.getpid(), os.pipe()
    sys.stdout.flush()
    if not (pid := os.fork()):
        os.setsid()
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != parent:
            os._exit(1)
    # Until the child has closed its end, it may have no group to signal.
    os.close(ready)
    os.read(wait, 1)
    os.close(wait)
    return pid


def _signal(group: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(group, number)


def _memory_file(name: str) -> int:
    """Conda's Python has no ``os.memfd_create``."""
    if (file := ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _MFD_CLOEXEC)) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return int(file)


def _serve_store(host: str, port: int) -> dist.TCPStore:
    """PyTorch would listen on every address, even for a job that meets on the loopback."""
    family, _, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
    if not ipaddress.ip_address(address[0]).is_loopback:
        return dist.TCPStore("127.0.0.1", port, is_master=True, wait_for_workers=False)
    file = socket.create_server(address, family=family).detach()
    return dist.TCPStore(host, port, is_master=True, wait_for_workers=False, master_listen_fd=file)


def _run(options: argparse.Namespace, variables: dict[str, str]) -> NoReturn:
    os.environ.update(variables)
    os.environ.update([_native.record_of_rank(readable(os.environ))])
    if int(variables["RANK"]) == STORE:
        _store = _serve_store(variables["MASTER_ADDR"], int(variables["MASTER_PORT"]))
        while True:
            signal.pause()
    script.run(options)
