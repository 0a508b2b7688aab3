"""Makes a Graywire job of ranks that know only PyTorch's store.

That store may hold what earlier jobs left, since torchrun's outlives a restart. Nor is there a count
on which the ranks agree: each agent counts its own restarts, and a new process may meet survivors. So a
process believes only what it knows to be fresh, by challenge and response:

| Record | Written by | Fields |
|---|---|---|
| ``offer`` | Rank 0 | Its nonce and its ``Site`` |
| ``answer/RANK`` | Each rank, whenever the offer changes | The offer, its own nonce, its host and a site |
| ``job/RANK`` | Rank 0, once all have answered its offer | That rank's nonce, and the job |
| ``waiting`` | Any member that is waiting for the others | A changing value, the job's name and its site |
| ``knock/SLOT`` | A new process that sees ``waiting`` change | Two of those, its rank, nonce and site |
| ``welcome/RANK`` | A waiting member that sees a knock | As for ``job/RANK`` |

A process that is welcomed replaces a lost member. Each job has its own key, never sent in the clear:

| The job | Its key |
|---|---|
| Has ``GRAYWIRE_KEY`` | Each rank derives it from that and the job's name. Records are authenticated |
| Is on one machine | The library makes it, in the user's private directory |
| Spans machines | Rank 0 makes it, and seals it for each rank, whose nonce is a public key |
"""

import contextlib
import errno
import functools
import ipaddress
import os
import secrets
import socket
import sys
import threading
import time
from collections.abc import Iterator
from datetime import timedelta
from typing import Any, NamedTuple

import torch.distributed as dist

from graywire import TimedOut, _native
from graywire.torch._records import Records
from graywire.torch._site import Site, own_host

#: How often, in seconds, a waiting member says so. It is also the longest pause between two polls.
_PERIOD = 0.25
#: Every waiting member reads every knock, so ranks share this many records, and knock until they are heard.
_KNOCK_SLOTS = 32
_LOOPBACK = "127.0.0.1"

#: The jobs that this process has been in. It never goes back to one, whoever may still wait there.
_joined: set[str] = set()


class Scope(NamedTuple):
    """Which group a rendezvous is for."""

    #: The same on all its ranks, and different from that of any other group that they make.
    name: str
    #: Whether all its ranks are among those that this process's launcher started.
    is_launchers: bool


class Job(NamedTuple):
    name: str
    host: str
    port: int
    #: Empty unless rank 0 made it.
    key: bytes


class Rendezvous:
    """Waits until all ranks have come to start a job, or until the members of one wait for this rank."""

    def __init__(
        self, store: dist.Store, rank: int, size: int, timeout: timedelta, scope: Scope
    ) -> None:
        key = os.environ.get("GRAYWIRE_KEY")
        self._has_key, self._rank, self._size = bool(key), rank, size
        self._server = _server_of(store)
        self._is_confined = not key and _is_one_machine(self._server, size, scope)
        # A writer can neither relay records from another store, nor choose the name of its job.
        port = self._server.port if self._server else None
        name, launch = (os.environ.get(it) or "" for it in ("GRAYWIRE_JOB", "GRAYWIRE_LAUNCH"))
        self._site = Site(self._server.host if self._server and key and not launch else None)
        self._records = Records(
            store,
            _native.read_key(key) if key else None,
            f"{scope.name} {size} {port} {name} {launch}",
        )
        self._pair = _native.KeyPair()
        with self._records.within(timeout.total_seconds()):
            self._job = self._meet(timeout.total_seconds())
        _joined.add(self._job.name)

    @property
    def name(self) -> str:
        """The job's, which no other has had."""
        return self._job.name

    def variables(self) -> dict[str, str]:
        """These name the job and its key, and say where its ranks are to start a store."""
        job, derive = self._job, self._records.derive
        return {
            "GRAYWIRE_KEY": derive("key", job.name) if self._has_key else job.key.hex(),
            "GRAYWIRE_LAUNCH": derive("launch", job.name),
            "GRAYWIRE_STORE": "",
            "MASTER_ADDR": job.host,
            # The store takes the port after the launcher's.
            "MASTER_PORT": str(job.port - 1),
            # These count the launcher's ranks, and would make a subgroup of as many seem to be all here.
            "LOCAL_WORLD_SIZE": "",
            "OMPI_COMM_WORLD_LOCAL_SIZE": "",
        }

    @contextlib.contextmanager
    def waiting(self) -> Iterator[None]:
        """Meanwhile, a new process for any of the job's ranks is led to this job."""
        ended = threading.Event()

        def announce() -> None:
            names = [f"knock/{slot}" for slot in range(min(self._size, _KNOCK_SLOTS))]
            heard: list[Any] = []
            # PyTorch's store may have died with rank 0.
            with contextlib.suppress(dist.DistError):
                while not ended.wait(_PERIOD):
                    self._records.write(
                        "waiting", secrets.token_hex(8), self._job.name, self._site.name
                    )
                    knocks = self._records.read(names)
                    news = [it for it in knocks if it and it not in heard]
                    for _, name, rank, nonce, site in news:
                        if name == self._job.name and self._site.matches(site):
                            self._welcome(f"welcome/{rank}", nonce, self._job)
                    heard = knocks

        thread = threading.Thread(target=announce, daemon=True)
        try:
            thread.start()
            yield
        finally:
            ended.set()
        thread.join(timeout=1)

    def _meet(self, timeout: float) -> Job:
        records, rank, site, began = self._records, self._rank, self._site, time.monotonic()
        nonce = self._pair.public.hex()
        host = own_host()
        answer_names = [f"answer/{rank}" for rank in range(self._size)]
        polled = ["offer", "waiting", f"job/{rank}", f"welcome/{rank}"]
        (seen,) = records.read(["waiting"])
        if rank == 0:
            records.write("offer", nonce, site.name)
        answered, missing = None, [0]
        while (waited := time.monotonic() - began) <= timeout:
            offer, waiting, *welcomes = records.read(polled)
            for welcome in welcomes:
                if welcome and welcome[0] == nonce and (job := self._accept(*welcome[1:])):
                    return job
            if waiting and waiting != seen and waiting[1] not in _joined:
                knock = [*waiting[:2], rank, nonce, site.echo(waiting[2])]
                records.write(f"knock/{rank % _KNOCK_SLOTS}", *knock)
                seen = waiting
            if offer and offer != answered:
                records.write(answer_names[rank], offer[0], nonce, host, site.echo(offer[1]))
                answered = offer
            if not self._has_key and records.foreign & {"offer", "waiting"}:
                raise ValueError(
                    "GRAYWIRE_KEY is set on another rank, and so must be set on every rank"
                )
            if rank == 0:
                answers = records.read(answer_names)
                missing = [
                    rank
                    for rank, it in enumerate(answers)
                    if not (it and it[0] == nonce and site.matches(it[3]))
                ]
                if not missing:
                    return self._start(nonce, answers)
            time.sleep(min(0.001 + waited / 10, _PERIOD, timeout - waited))
        who = f"ranks {missing[:8]}" if rank == 0 else "rank 0, or a rank that it waits for,"
        hint = "; is GRAYWIRE_KEY the same on every rank?" if records.foreign else ""
        if site.other:
            hint += (
                f"; a rank has reached a store at {site.other}, and this one at {site.name}: if "
                "that is the same store, give all ranks one GRAYWIRE_LAUNCH"
            )
        raise TimedOut(f"{who} did not reach PyTorch's store within {timeout:g} s{hint}")

    def _start(self, name: str, answers: list[Any]) -> Job:
        is_local = len({host for _, _, host, _ in answers}) == 1
        if not is_local:
            self._refuse_if_confined()
        host, key = _LOOPBACK if is_local else _own_address(self._server), b""
        if not is_local and not self._has_key:
            key = secrets.token_bytes(16)
            _say_that_writers_are_trusted()
        job = Job(name, host, _port(host), key)
        for rank, (_, nonce, *_) in enumerate(answers):
            self._welcome(f"job/{rank}", nonce, job)
        return job

    def _welcome(self, record: str, nonce: str, job: Job) -> None:
        sealed = _native.seal(_bytes(nonce), job.key) if job.key else b""
        if sealed is not None:
            self._records.write(record, nonce, job.name, job.host, job.port, sealed.hex())

    def _accept(self, name: str, host: str, port: int, sealed: str) -> Job | None:
        if sealed or host != _LOOPBACK:
            self._refuse_if_confined()
        key = self._pair.unseal(_bytes(sealed)) if sealed else b""
        return None if key is None else Job(name, host, port, key)

    def _refuse_if_confined(self) -> None:
        if self._is_confined:
            raise ValueError(
                "PyTorch's store says that this job spans machines, but it was started as a job of "
                "one; if it does span them, set MASTER_ADDR to an address that all can reach"
            )


@functools.cache
def _say_that_writers_are_trusted() -> None:
    print(
        "graywire: GRAYWIRE_KEY is not set, so anyone who can write to PyTorch's store can join "
        "this job, as with Gloo; set the same secret in it on every rank to keep them out",
        file=sys.stderr,
    )


def _bytes(digits: str) -> bytes:
    """Empty if they are malformed."""
    try:
        return bytes.fromhex(digits)
    except ValueError:
        return b""


def _server_of(store: dist.Store) -> dist.TCPStore | None:
    while isinstance(store, dist.PrefixStore):
        store = store.underlying_store
    return store if isinstance(store, dist.TCPStore) else None


def _is_one_machine(server: dist.TCPStore | None, size: int, scope: Scope) -> bool:
    """Whether this process knows, without believing the store, that all the ranks are here."""
    get = os.environ.get
    is_launchers = scope.is_launchers and server and str(server.port) == get("MASTER_PORT")
    for here, world in [
        (get("LOCAL_WORLD_SIZE"), get("WORLD_SIZE")),
        (get("OMPI_COMM_WORLD_LOCAL_SIZE"), get("OMPI_COMM_WORLD_SIZE")),
    ]:
        if here and world and here != world:
            return False
        if here and here == world and is_launchers and here.isdecimal() and size <= int(here):
            return True
    sizes = {get("SLURM_NTASKS"), get("WORLD_SIZE") or str(size)}
    if is_launchers and get("SLURM_STEP_NUM_NODES") == "1" and sizes == {str(size)}:
        return True
    loopback = {"localhost", _LOOPBACK, "::1"}
    return server is not None and {server.host, get("MASTER_ADDR") or _LOOPBACK} <= loopback


def _port(host: str) -> int:
    """A port that is free on this machine, and within ``GRAYWIRE_PORTS`` if that is set."""
    first, _, last = os.environ.get("GRAYWIRE_PORTS", "").partition("-")
    # The library refuses a malformed range, and says why.
    is_range = first.strip().isdecimal() and last.strip().isdecimal()
    ports = list(range(int(first), min(int(last), 65535) + 1)) if is_range else []
    secrets.SystemRandom().shuffle(ports)
    for port in ports or [0]:
        with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as probe:
            try:
                probe.bind((host, port))
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
            else:
                return int(probe.getsockname()[1])
    raise OSError(errno.EADDRINUSE, "no port of GRAYWIRE_PORTS is free for the job's store")


def _own_address(server: dist.TCPStore | None) -> str:
    """An address by which other machines reach this one: the one that faces PyTorch's store."""
    names = [server.host if server else None, os.environ.get("MASTER_ADDR")]
    for name in filter(None, [*names, socket.gethostname()]):
        family, kind, _, _, target = socket.getaddrinfo(name, 1, type=socket.SOCK_DGRAM)[0]
        with socket.socket(family, kind) as probe:
            probe.connect(target)
            address = str(probe.getsockname()[0])
        if not ipaddress.ip_address(address).is_loopback:
            return address
    raise ValueError("this machine's name leads to its loopback: set MASTER_ADDR to its address")
