"""Makes a Graywire job of ranks that know only PyTorch's store.

That store may hold what earlier jobs left, since torchrun's outlives a restart. Nor is there a count
on which the ranks agree: each agent counts its own restarts, and a new process may meet survivors. So a
process believes only what it knows to be fresh, by challenge and response:

| Record | Written by | Fields |
|---|---|---|
| ``offer`` | Rank 0 | Its nonce and its ``Site`` |
| ``answer/RANK`` | Each rank, at each new offer | The offer, and its own nonce, host, address and site |
| ``job/RANK`` | Rank 0, once all have answered its offer | That rank's nonce, and the job or a refusal |
| ``waiting`` | Any member that is waiting for the others | A changing value, the job's name and its site |
| ``knock/SLOT`` | A new process that sees ``waiting`` change | Two of those, its rank, nonce and site |
| ``welcome/RANK`` | A waiting member that sees a knock | As for ``job/RANK`` |

A process that is welcomed replaces a lost member. That takes proof that it is of the same start: the
same launch, or a torchrun that never starts all ranks anew beside old ones.

No rank's requests grow with the job. Rank 0 reads and writes its records in batches, the others
poll more slowly as they are more, and of many waiting members only a few announce it at a time.

Each job has its own key, never sent in the clear:

| The job | Its key |
|---|---|
| Has ``GRAYWIRE_KEY`` | Each rank derives it from that and the job's name. Records are authenticated |
| Is on one machine | The library makes it, and hands it only to the same user's processes |
| Spans machines without ``GRAYWIRE_KEY`` | It is refused, since any writer to the store could join |
"""

import contextlib
import functools
import ipaddress
import os
import re
import secrets
import socket
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from datetime import timedelta
from typing import Any, NamedTuple, NoReturn

import torch.distributed as dist

from graywire import _native
from graywire._agent import Round, find_round, has_agent
from graywire._errors import TimedOut
from graywire._launch import identity, is_torchruns, readable, seated
from graywire._records import Records
from graywire._site import Site

#: How often, in seconds, a waiting member says so. It is also the longest pause between two polls.
_PERIOD = 0.25
#: For how many periods at most rank 0 stays after a refusal.
_FAREWELL_PERIODS = 20
#: About how many waiting members say so in each period, if all of a large job's are waiting.
_ANNOUNCERS = 16
#: The seconds that PyTorch's store is allowed for a poll. All ranks together poll no faster.
_TURN = 60e-6
#: Apart from the user's generator, whose sequence may matter and may be the same on every rank.
_chance = secrets.SystemRandom()
#: An announcer reads every knock, so ranks share this many records, and knock until they are heard.
_KNOCK_SLOTS = 32
_LOOPBACK = "127.0.0.1"
_NO_KEY = (
    "this job spans machines, so anyone who reaches its store could join it; give every rank the "
    "same secret, as by `export GRAYWIRE_KEY=$(openssl rand -hex 16)`"
)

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
        has_store: bool = False,
    ) -> None:
        """A job that ``has_store`` has a key too, and needs only a name."""
        self._has_store = has_store
        self._reservation: _native.Reservation | None = None
        self._slots = [f"knock/{slot}" for slot in range(min(size, _KNOCK_SLOTS))]
        self._knocks: list[Any] = []
        key = env.get("GRAYWIRE_KEY")
        self._env, self._has_key, self._rank, self._size = env, bool(key), rank, size
        self._server, began = _server_of(store), time.monotonic()
        self._round, self._launch = Round(""), ""
        if scope.is_launchers and is_torchruns(env):
            self._round = self._find_round(store, timeout)
        elif scope.is_launchers:
            # A replacement may have been given a job's name too. The store tells programs apart.
            self._launch = re.sub(r"\+(attempt|program)=[^+]*", "", identity(env, rank, size) or "")
        if self._round.store:
            self._server, store = (
                self._round.store,
                dist.PrefixStore(f"graywire {scope.name}", self._round.store),
            )
        self._takes_replacements = bool(self._launch) or self._round.is_steady
        # A writer can neither relay records from another store, nor choose the name of its job.
        port = self._server.port if self._server else None
        # Graywire's own launchers name only their own ranks, and torchft's groups span several.
        is_users = not (env.get("GRAYWIRE_FABRIC") or env.get("GRAYWIRE_SUPERVISOR"))
        launch = self._launch or (is_users and env.get("GRAYWIRE_LAUNCH")) or ""
        self._site = Site(self._server.host if self._server and key and not launch else None)
        names = [env.get("GRAYWIRE_JOB") or "", launch, self._round.name]
        self._records = Records(
            store, _native.read_key(key) if key else None, f"{scope.name} {size} {port} {names}"
        )
        with self._records.within(began + timeout.total_seconds() - time.monotonic()):
            self._job = self._meet(timeout.total_seconds(), began)
        _joined.add(self._job.name)

    def variables(self) -> dict[str, str]:
        """These name the start, and if it has no store, give its key and say where one is."""
        job = self._job
        identity = {
            "GRAYWIRE_LAUNCH": self._launch or "pytorch",
            "GRAYWIRE_ATTEMPT": self._records.derive("launch", job.name)[:16],
            # No restart of torchrun's will have this name.
            "TORCHELASTIC_MAX_RESTARTS": "0",
        }
        return identity if self._has_store else identity | self._place(job)

    def _place(self, job: Job) -> dict[str, str]:
        key = self._records.derive("key", job.name) if self._has_key else ""
        return {
            "GRAYWIRE_KEY": key,
            "GRAYWIRE_FABRIC": "",
            "GRAYWIRE_STORE": "",
            "GRAYWIRE_STORE_PORT": str(job.port or ""),
            "MASTER_ADDR": job.host,
            "MASTER_PORT": "",
        }

    @contextlib.contextmanager
    def waiting(self, when: Callable[[], object] = lambda: True) -> Iterator[None]:
        """Meanwhile, ``when`` that says so, a new process for any of the ranks is led to this job."""
        ended = threading.Event()

        def announce() -> None:
            own: list[str] | None = None
            # PyTorch's store may have died with rank 0.
            with contextlib.suppress(dist.DistError):
                while not ended.wait(_PERIOD):
                    # A member that has been chosen goes on for as long as no other does.
                    is_due = when() and (
                        _chance.random() * self._size < _ANNOUNCERS
                        or (own and self._records.read(["waiting"]) == [own])
                    )
                    own = self._announce() if is_due else None

        thread = threading.Thread(target=announce, daemon=True)
        try:
            thread.start()
            yield
        finally:
            ended.set()
            # The first wait is the start, and the rank now has its own share in the store.
            self._reservation = None
        thread.join(timeout=1)

    def _announce(self) -> list[str]:
        """Says that this job is waiting, and welcomes whoever has knocked. Returns what it said."""
        job, word = self._job, [secrets.token_hex(8), self._job.name, self._site.name]
        self._records.write("waiting", *word)
        heard, self._knocks = self._knocks, self._records.read(self._slots)
        news = [it for it in self._knocks if it and it not in heard]
        nonces = {
            f"welcome/{rank}": nonce
            for _, name, rank, nonce, site in news
            if name == job.name and self._takes_replacements and self._site.matches(site)
        }
        self._welcome(nonces, job)
        return word

    def _find_round(self, store: dist.Store, timeout: timedelta) -> Round:
        def connect(host: str, port: int) -> Any:
            if self._server and (self._server.host, self._server.port) == (host, port):
                return self._server
            return timed.ask(functools.partial(dist.TCPStore, host, port, timeout=timeout))

        timed = Records(store, None, "")
        with timed.within(timeout.total_seconds()):
            return find_round(self._env, connect, timed.ask)

    def _meet(self, timeout: float, began: float) -> Job:
        records, rank, site = self._records, self._rank, self._site
        nonce = secrets.token_hex(16)
        host = str(_native.neighbourhood())
        names = [self._server.host if self._server else None, self._env.get("MASTER_ADDR")]
        address = _address_towards(names)
        polled = ["offer", "waiting", f"job/{rank}", f"welcome/{rank}"]
        (seen,) = records.read(["waiting"])
        if rank == 0:
            # A record that is not there yet takes a request of its own to read.
            blank = [*self._slots, *(f"answer/{it}" for it in range(self._size))]
            records.write_all(dict.fromkeys(blank))
            records.write("offer", nonce, site.name)
        answered, missing, has_knocked = None, [0], False
        while (waited := time.monotonic() - began) <= timeout:
            if self._round.needs_agent and not has_agent():
                raise ValueError(
                    "torchrun's agent has ended, so this rank's start may have been given up; if "
                    "the agent is only hidden from its workers, run it with --max-restarts=0"
                )
            offer, waiting, *welcomes = records.read(polled)
            for welcome in welcomes:
                if welcome and welcome[0] == nonce:
                    return self._accept(*welcome[1:])
            if waiting and waiting != seen and waiting[1] not in _joined:
                knock = [*waiting[:2], rank, nonce, site.echo(waiting[2])]
                records.write(f"knock/{rank % _KNOCK_SLOTS}", *knock)
                seen, has_knocked = waiting, True
            if offer and offer != answered:
                records.write(f"answer/{rank}", offer[0], nonce, host, address, site.echo(offer[1]))
                answered = offer
            if not self._has_key and any(map(records.foreign.get, ["offer", "waiting"])):
                raise ValueError(
                    "GRAYWIRE_KEY is set on another rank, and so must be set on every rank"
                )
            if rank == 0:
                # While one of the first few is still missing, the rest need not be read.
                missing, answers = self._gather(nonce, missing[:64])
                if not missing:
                    missing, answers = self._gather(nonce, range(self._size))
                if not missing:
                    return self._start(nonce, answers)
            crowd = 0 if has_knocked or rank == 0 else self._size * _TURN * _chance.uniform(0.5, 1)
            time.sleep(min(max(min(0.001 + waited / 10, _PERIOD), crowd), timeout - waited))
        who = f"ranks {missing[:8]}" if rank == 0 else "rank 0, or a rank that it waits for,"
        hint = ""
        if records.foreign:
            hint += "; are GRAYWIRE_KEY and GRAYWIRE_LAUNCH the same on every rank?"
        if site.other:
            hint += (
                f"; a rank has reached a store at {site.other}, and this one at {site.name}: if "
                "that is the same store, give all ranks one GRAYWIRE_LAUNCH"
            )
        if has_knocked and not self._takes_replacements:
            hint += (
                "; a job there is waiting for a replacement, but nothing shows that this process is "
                "of its start: give all ranks one GRAYWIRE_LAUNCH, new for each start"
            )
        raise TimedOut(f"{who} did not reach PyTorch's store within {timeout:g} s{hint}")

    def _gather(self, offer: str, ranks: Sequence[int]) -> tuple[list[int], list[Any]]:
        """Those of the ``ranks`` that have not answered the ``offer``, and the records of all."""
        answers = self._records.read([f"answer/{rank}" for rank in ranks])
        missing = [
            rank
            for rank, it in zip(ranks, answers, strict=True)
            if not (it and it[0] == offer and self._site.matches(it[4]))
        ]
        return missing, answers

    def _start(self, name: str, answers: list[Any]) -> Job:
        job, own_host = Job(name, _LOOPBACK, 0), answers[0][2]
        nonces = {f"job/{rank}": it[1] for rank, it in enumerate(answers)}
        afar = [it[3] for it in answers if it[2] != own_host]
        if afar and not self._has_key:
            self._refuse(nonces, job, _NO_KEY)
        if afar and not self._has_store:
            # Here the master's name may lead to the loopback. The library then takes a NIC that is named.
            host = answers[0][3] or _address_towards([max(afar), socket.gethostname()])
            place = self._place(job._replace(host=host or "localhost"))
            self._reservation = _native.Reservation(
                readable({**self._env, **seated(0, self._size), **place})
            )
            host, port = self._reservation.address
            job = job._replace(host=host, port=port)
        self._welcome(nonces, job)
        return job

    def _welcome(self, nonces: Mapping[str, str], job: Job, refusal: str = "") -> None:
        """Writes the ``job`` in each of these records, for the process that has its nonce."""
        self._records.write_all({name: (nonce, *job, refusal) for name, nonce in nonces.items()})

    def _refuse(self, nonces: Mapping[str, str], job: Job, why: str) -> NoReturn:
        """Tells every rank. The store may end with this one, so it waits for them to have read that."""
        self._welcome(nonces, job, why)
        with contextlib.suppress(TimedOut):
            for _ in range(_FAREWELL_PERIODS):
                if not any(self._gather(job.name, range(1, self._size))[1]):
                    break
                time.sleep(_PERIOD)
        raise ValueError(why)

    def _accept(self, name: str, host: str, port: int, refusal: str) -> Job:
        if refusal or not (self._has_key or host == _LOOPBACK):
            with contextlib.suppress(dist.DistError):
                self._records.write_all({f"answer/{self._rank}": None})
            raise ValueError(refusal or _NO_KEY)
        return Job(name, host, port)


def _server_of(store: dist.Store) -> dist.TCPStore | None:
    while isinstance(store, dist.PrefixStore):
        store = store.underlying_store
    return store if isinstance(store, dist.TCPStore) else None


def _address_towards(names: list[str | None]) -> str:
    """This machine's address that faces the first of these hosts, but not its loopback. It may be empty."""
    for name in filter(None, names):
        targets: list[Any] = []
        with contextlib.suppress(OSError, UnicodeError):
            targets = sorted(
                socket.getaddrinfo(name, 1, type=socket.SOCK_DGRAM), key=lambda it: it[0]
            )
        for family, kind, _, _, target in targets:
            # Connecting a UDP socket consults the routing table, and sends nothing.
            with contextlib.suppress(OSError), socket.socket(family, kind) as probe:
                probe.connect(target)
                own = ipaddress.ip_address(probe.getsockname()[0])
                if not (own.is_loopback or (own.version == 6 and own.is_link_local)):
                    return str(own)
    return ""
