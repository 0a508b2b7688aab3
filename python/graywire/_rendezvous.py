"""Makes a Graywire job of ranks that know only PyTorch's store.

That store may hold what earlier jobs left, since torchrun's outlives a restart. Nor is there a count
on which the ranks agree: each agent counts its own restarts, and a new process may meet survivors. So a
process believes only what it knows to be fresh, by challenge and response:

| Record | Written by | Fields |
|---|---|---|
| ``offer`` | Rank 0 | Its nonce |
| ``answer/RANK`` | Each rank, whenever the offer changes | The offer, its own nonce and its host |
| ``job/RANK`` | Rank 0, once all have answered its offer | That rank's nonce, and the job |
| ``waiting`` | Any member that is waiting for the others | A changing value, and the job's name |
| ``knock/SLOT`` | A new process that sees ``waiting`` change | Those two, its rank and its nonce |
| ``welcome/RANK`` | A waiting member that sees a knock | As for ``job/RANK`` |

A process that is welcomed replaces a lost member. That takes proof that it is of the same start: the
same launch, or a torchrun that never starts all ranks anew beside old ones.

Each job has its own key, never sent in the clear:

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
from collections.abc import Callable, Iterator, Mapping
from datetime import timedelta
from typing import Any, NamedTuple

import torch.distributed as dist

from graywire import _native
from graywire._errors import TimedOut
from graywire._launch import identity, is_orphan, is_torchruns
from graywire._records import Records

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
        self,
        store: dist.Store,
        rank: int,
        size: int,
        timeout: timedelta,
        scope: Scope,
        env: Mapping[str, str] = os.environ,
    ) -> None:
        key = env.get("GRAYWIRE_KEY")
        self._env, self._has_key, self._rank, self._size = env, bool(key), rank, size
        self._server = _server_of(store)
        self._is_confined = not key and _is_one_machine(self._server, size, scope, env)
        self._is_torchruns = scope.is_launchers and is_torchruns(env)
        launch = scope.is_launchers and not self._is_torchruns and identity(env, rank, size)
        #: What the launcher or the user calls the start, less any job's name that a replacement was given.
        self._launch = (launch or "").partition("+attempt=")[0]
        port = self._server.port if self._server else None
        self._records = Records(
            store,
            _native.read_key(key) if key else None,
            f"{scope.name} {size} {port} {env.get('GRAYWIRE_JOB') or ''} {self._launch}",
        )
        self._pair = _native.KeyPair()
        with self._records.within(timeout.total_seconds()):
            self._takes_replacements = bool(self._launch) or self._is_torchrun_steady()
            self._job = self._meet(timeout.total_seconds())
        _joined.add(self._job.name)

    def identity(self) -> dict[str, str]:
        """The variables that name this start."""
        return {
            "GRAYWIRE_LAUNCH": self._launch or "pytorch",
            "GRAYWIRE_ATTEMPT": self._records.derive("launch", self._job.name)[:16],
            # No restart of torchrun's will have this name.
            "TORCHELASTIC_MAX_RESTARTS": "0",
        }

    def variables(self) -> dict[str, str]:
        """These name the job and its key, and say where its ranks are to start a store."""
        job, derive = self._job, self._records.derive
        return {
            "GRAYWIRE_KEY": derive("key", job.name) if self._has_key else job.key.hex(),
            **self.identity(),
            "GRAYWIRE_FABRIC": "",
            "GRAYWIRE_STORE": "",
            "MASTER_ADDR": job.host,
            # The store takes the port after the launcher's.
            "MASTER_PORT": str(job.port - 1),
            # These count the launcher's ranks, and would make a subgroup of as many seem to be all here.
            "LOCAL_WORLD_SIZE": "",
            "OMPI_COMM_WORLD_LOCAL_SIZE": "",
            "MPI_LOCALNRANKS": "",
        }

    @contextlib.contextmanager
    def waiting(self, when: Callable[[], object] = lambda: True) -> Iterator[None]:
        """Meanwhile, ``when`` that says so, a new process for any of the ranks is led to this job."""
        ended = threading.Event()

        def announce() -> None:
            names = [f"knock/{slot}" for slot in range(min(self._size, _KNOCK_SLOTS))]
            heard: list[Any] = []
            # PyTorch's store may have died with rank 0.
            with contextlib.suppress(dist.DistError):
                while not ended.wait(_PERIOD):
                    if not when():
                        continue
                    self._records.write("waiting", secrets.token_hex(8), self._job.name)
                    knocks = self._records.read(names)
                    news = [it for it in knocks if it and it not in heard]
                    for _, name, rank, nonce in news:
                        if name == self._job.name and self._takes_replacements:
                            self._welcome(f"welcome/{rank}", nonce, self._job)
                    heard = knocks

        thread = threading.Thread(target=announce, daemon=True)
        try:
            thread.start()
            yield
        finally:
            ended.set()
        thread.join(timeout=1)

    def _is_torchrun_steady(self) -> bool:
        """Whether the workers of one agent are restarted into the job that the others' are in.

        With an elastic rendezvous a restart is a new job, and a worker of the last may linger. Only
        a static one has its agents assign the ranks in the store that they lend.
        """
        if not self._is_torchruns or not self._server:
            return False
        assigned = f"{self._env.get('TORCHELASTIC_RUN_ID')}/torchelastic/role_info/0"
        is_alone = self._env.get("GROUP_WORLD_SIZE") == "1"
        return is_alone or bool(self._records.ask(self._server.check, [assigned]))

    def _meet(self, timeout: float) -> Job:
        records, rank, began = self._records, self._rank, time.monotonic()
        nonce = self._pair.public.hex()
        host = str(_native.network_namespace())
        answer_names = [f"answer/{rank}" for rank in range(self._size)]
        polled = ["offer", "waiting", f"job/{rank}", f"welcome/{rank}"]
        (seen,) = records.read(["waiting"])
        if rank == 0:
            records.write("offer", nonce)
        answered, missing, has_knocked = None, [0], False
        while (waited := time.monotonic() - began) <= timeout:
            if self._is_torchruns and is_orphan():
                raise ValueError(
                    "torchrun's agent has ended, so this rank's start has been given up"
                )
            offer, waiting, *welcomes = records.read(polled)
            for welcome in welcomes:
                if welcome and welcome[0] == nonce and (job := self._accept(*welcome[1:])):
                    return job
            if waiting and waiting != seen and waiting[1] not in _joined:
                records.write(f"knock/{rank % _KNOCK_SLOTS}", *waiting, rank, nonce)
                seen, has_knocked = waiting, True
            if offer and offer != answered:
                records.write(answer_names[rank], offer[0], nonce, host)
                answered = offer
            if not self._has_key and any(map(records.foreign.get, ["offer", "waiting"])):
                raise ValueError(
                    "GRAYWIRE_KEY is set on another rank, and so must be set on every rank"
                )
            if rank == 0:
                answers = records.read(answer_names)
                missing = [rank for rank, it in enumerate(answers) if not (it and it[0] == nonce)]
                if not missing:
                    return self._start(nonce, answers)
            time.sleep(min(0.001 + waited / 10, _PERIOD, timeout - waited))
        who = f"ranks {missing[:8]}" if rank == 0 else "rank 0, or a rank that it waits for,"
        hint = ""
        if records.foreign:
            hint += "; are GRAYWIRE_KEY and GRAYWIRE_LAUNCH the same on every rank?"
        if has_knocked and not self._takes_replacements:
            hint += (
                "; a job there is waiting for a replacement, but nothing shows that this process is "
                "of its start: give all ranks one GRAYWIRE_LAUNCH, new for each start"
            )
        raise TimedOut(f"{who} did not reach PyTorch's store within {timeout:g} s{hint}")

    def _start(self, name: str, answers: list[Any]) -> Job:
        is_local = len({host for _, _, host in answers}) == 1
        if not is_local:
            self._refuse_if_confined()
        host, key = _LOOPBACK if is_local else _own_address(self._server, self._env), b""
        if not is_local and not self._has_key:
            key = secrets.token_bytes(16)
            _say_that_writers_are_trusted()
        job = Job(name, host, _port(host, self._env), key)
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


def _is_one_machine(
    server: dist.TCPStore | None, size: int, scope: Scope, env: Mapping[str, str]
) -> bool:
    """Whether this process knows, without believing the store, that all the ranks are here."""
    get = env.get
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


def _port(host: str, env: Mapping[str, str]) -> int:
    """A port that is free on this machine, and within ``GRAYWIRE_PORTS`` if that is set."""
    first, _, last = env.get("GRAYWIRE_PORTS", "").partition("-")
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


def _own_address(server: dist.TCPStore | None, env: Mapping[str, str]) -> str:
    """An address by which other machines reach this one: the one that faces PyTorch's store."""
    names = [server.host if server else None, env.get("MASTER_ADDR")]
    for name in filter(None, [*names, socket.gethostname()]):
        family, kind, _, _, target = socket.getaddrinfo(name, 1, type=socket.SOCK_DGRAM)[0]
        with socket.socket(family, kind) as probe:
            probe.connect(target)
            address = str(probe.getsockname()[0])
        if not ipaddress.ip_address(address).is_loopback:
            return address
    raise ValueError("this machine's name leads to its loopback: set MASTER_ADDR to its address")
