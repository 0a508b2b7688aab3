"""Makes a Graywire job of ranks that know only PyTorch's store.

That store may hold what earlier jobs left, since torchrun's outlives a restart. Nor is there a count
on which the ranks agree: each agent counts its own restarts, and a new process may meet survivors. So a
process believes only what it knows to be fresh, by challenge and response:

| Record | Written by | Fields |
|---|---|---|
| ``offer`` | Rank 0, for as long as it is starting | Its nonce and its ``Site`` |
| ``answer/RANK`` | Each rank, at each offer | The offer, and its nonce, host, address, site and ``Card`` |
| ``job/RANK`` | Rank 0, once all have answered its offer | That rank's nonce, and the job or a refusal |
| ``first/RANK`` | Rank 0, and each replacement | The job's name, the rank's first card and latest turn |
| ``refused`` | Rank 0 | Static torchruns' agents that are of two runs, and why |
| ``waiting`` | Any member that is waiting for the others | A changing value, the job's name and its site |
| ``knock/SLOT`` | A new process that sees ``waiting`` change | Two of those, its rank, nonce and site |
| ``welcome/RANK`` | A waiting member that sees a knock | As for ``job/RANK`` |

A process that is welcomed replaces a lost member. That takes proof that it is of the same start: the
same launch, or the same agent's attempt, and a card that fits the first process's. It also takes the
word of the user or the launcher. An *uninvited* one has neither. It knocks with no nonce,
and that ends the members' wait.

Ranks meet at the store that they were given, under the names that they were given. What a process
only infers is on its card. Rank 0 compares those, and refuses the job to all if they do not fit.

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
import os
import re
import secrets
import socket
import sys
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from datetime import timedelta
from typing import Any, NamedTuple, NoReturn

import torch.distributed as dist

from graywire import _native
from graywire._agent import Agent, Round, find_round
from graywire._card import TWO_RUNS, Card, problem_among
from graywire._communicator import worlds
from graywire._errors import TimedOut
from graywire._launch import is_torchruns, readable, seated, shared_launch
from graywire._old_store import OldStore
from graywire._records import Records
from graywire._site import Site, address_towards
from graywire._stores import Ask, has_callers_prefix, layers, place_of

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
_ATTEMPT = re.compile(r"\+attempt=[^+]*")
_LOOPBACK = "127.0.0.1"
_NO_KEY = (
    "this job spans machines, so anyone who reaches its store could join it; give every rank the "
    "same secret, as by `export GRAYWIRE_KEY=$(openssl rand -hex 16)`"
)
_UNINVITED = (
    "this process may be its wrapper's next trial; if it is a restart, give each job a "
    "GRAYWIRE_ATTEMPT of its own"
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


#: Stands for no job, in a refusal that is only for the present try.
_TOO_LATE = Job("", _LOOPBACK, 0)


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
        self._has_store, self._timeout = has_store, timeout
        self._reservation: _native.Reservation | None = None
        self._slots = [f"knock/{slot}" for slot in range(min(size, _KNOCK_SLOTS))]
        self._knocks: list[Any] = []
        self._has_offer = False
        # A job beside another would take that one's port.
        is_only = scope.is_launchers and all(it._is_closed for it in list(worlds.values()))
        self._given_port = env.get("GRAYWIRE_STORE_PORT", "") if is_only else ""
        #: By the calendar, if rank 0 has made a second offer.
        self._asked_again_at = 0.0
        key = env.get("GRAYWIRE_KEY")
        self._env, self._has_key, self._rank, self._size = env, bool(key), rank, size
        self._server, began = _server_of(store), time.monotonic()
        self._round, self._card, self._launch = Round(""), Card(), ""
        #: Where this process counts the job among those that it has had, if it does.
        self.venue: str | None = None
        # Graywire's own launchers name only their own ranks, and torchft's groups span several.
        is_users = not (env.get("GRAYWIRE_FABRIC") or env.get("GRAYWIRE_SUPERVISOR"))
        launch, attempt = (env.get(f"GRAYWIRE_{it}", "") * is_users for it in ("LAUNCH", "ATTEMPT"))
        is_restarted = scope.is_launchers and is_torchruns(env)
        #: Whether the store may be one that rank 0 serves, and so end with its process.
        self._is_rank_0s = scope.is_launchers and not is_restarted
        is_named = bool(launch or env.get("GRAYWIRE_FABRIC"))
        if self._is_rank_0s and (whole := shared_launch(env, rank, size)):
            self._launch, launch = whole, _ATTEMPT.sub("", whole)
            attempt = "".join(_ATTEMPT.findall(whole))
        names = [env.get("GRAYWIRE_JOB") or "", launch]
        if scope.is_launchers:
            timed = Records(store, None, "")
            with timed.within(timeout.total_seconds()):
                place = place_of(store, timed.ask)
                meeting = ascii([place, scope.name, size, names, attempt])
                self.venue = f"{meeting} {rank}"
                given = is_named, bool(attempt or env.get("GRAYWIRE_ATTEMPT"))
                store = self._look_around(store, scope, meeting, given, timed.ask)
        self._takes_replacements = self._round.is_steady if is_restarted else bool(launch)
        # A writer can neither relay records from another store, nor choose the name of its job.
        port, names = self._server.port if self._server else None, [*names, self._round.name]
        self._site = Site(self._server.host if self._server and key and not launch else None)
        self._records = Records(
            store,
            _native.read_key(key) if key else None,
            f"{scope.name} {size} {port} {names}",
            attempt,
        )
        self._card = self._card._replace(names=self._records.derive("names"))
        with self._records.within(began + timeout.total_seconds() - time.monotonic()):
            try:
                self._job = self._meet(timeout.total_seconds(), began)
            except dist.DistError as error:
                _native.lose_count_of_tries(self.venue or "")
                has_ended = isinstance(error, dist.DistNetworkError) and self._is_rank_0s
                if has_ended and rank and self._server and not self._has_offer:
                    raise OldStore(self._server, size, timeout) from error
                raise
            except (TimedOut, ValueError) as error:
                _native.note_failure(str(error))
                raise
            self._confirm_round()
        _joined.add(self._job.name)

    def variables(self) -> dict[str, str]:
        """These name the start, and if it has no store, give its key and say where one is."""
        job = self._job
        meeting = self._records.derive("launch", job.name)[:16]
        identity = {"GRAYWIRE_LAUNCH": f"{self._launch or 'pytorch'}+meeting={meeting}"}
        return identity if self._has_store else identity | self._place(job)

    def _place(self, job: Job) -> dict[str, str]:
        key = self._records.derive("key", job.name) if self._has_key else ""
        return {
            "GRAYWIRE_KEY": key,
            "GRAYWIRE_FABRIC": "",
            "GRAYWIRE_STORE": "",
            "GRAYWIRE_STORE_PORT": str(job.port or self._given_port),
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
        nonces = {}
        for _, name, rank, nonce, site in news:
            if name != job.name or not self._site.matches(site):
                continue
            if nonce and self._takes_replacements:
                nonces[f"welcome/{rank}"] = nonce
            elif not nonce and (world := worlds.get(self.variables()["GRAYWIRE_LAUNCH"])):
                world._native.tell_of_uninvited(rank)
        self._welcome(nonces, job)
        return word

    def _look_around(
        self, store: dist.Store, scope: Scope, meeting: str, names: tuple[bool, bool], ask: Ask
    ) -> dist.Store:
        """Finds this process's card and its torchrun's round. Returns the store at which to meet."""
        env, given = self._env, self._server
        found_origin = _native.origin(readable(env), self._size)
        origin, script, is_wrapped, task = found_origin or ("", "", False, 0)
        turn = _native.turn(self.venue or "", origin, self._rank, names, meeting)
        self._card = Card(origin, turn, "", script, env.get("ROLE_NAME", ""), is_wrapped)
        if not is_torchruns(env):
            return store
        agent, is_named = Agent(task or os.getpid(), env), bool(env.get("GRAYWIRE_LAUNCH"))
        if self._size > int(agent.variables.get("WORLD_SIZE") or self._size):
            # The caller has brought several launchers' ranks together, so the agent vouches.
            self._round = Round("", agent=None if is_named else agent, is_open=True)
            return store
        lent = env.get("MASTER_ADDR"), int(agent.variables.get("MASTER_PORT") or 0)
        is_lent = given is not None and (given.host, given.port) == lent

        def connect(host: str, port: int) -> Any:
            if given and port == given.port and (is_lent or host == given.host):
                return given
            return ask(functools.partial(dist.TCPStore, host, port, timeout=self._timeout))

        self._round = found = find_round(agent, is_named, connect, ask)
        found.check()
        self._card = self._card._replace(attempt=found.name)
        is_callers = not (given and given.port == lent[1])
        if (found.is_steady or found.confirm) and is_callers and agent.is_there():
            # Other launchers' ranks may come to this store, so it is the agents that vouch.
            self._round = found = found._replace(name="", agent=agent)
        if found.is_open and not any(names):
            self._card = self._card._replace(
                agent=agent.name,
                agent_began=agent.began,
                task_began=agent.task_began,
                is_agents_first=not _joined and env.get("TORCHELASTIC_RESTART_COUNT") == "0",
            )
        if found.store and is_lent and not has_callers_prefix(store, ask):
            self._server, store = (
                found.store,
                dist.PrefixStore(f"graywire {scope.name}", found.store),
            )
        # A worker of another round must not write over this one's records.
        return dist.PrefixStore(ascii(found.name), store) if found.name else store

    def _meet(self, timeout: float, began: float) -> Job:
        records, rank, site = self._records, self._rank, self._site
        nonce = secrets.token_hex(16)
        host = str(_native.neighbourhood())
        names = [self._server.host if self._server else None, self._env.get("MASTER_ADDR")]
        address = address_towards(names)
        polled = ["offer", "waiting", f"job/{rank}", f"welcome/{rank}"]
        (seen,) = records.read(["waiting"])
        if rank == 0:
            # A record that is not there yet takes a request of its own to read.
            blank = [*self._slots, *(f"answer/{it}" for it in range(self._size))]
            records.write_all(dict.fromkeys(blank))
            records.write("offer", nonce, site.name)
        answered, missing, has_knocked = None, [0], False
        obstacle: str | None = None
        while (waited := time.monotonic() - began) <= timeout:
            self._round.check()
            offer, waiting, begun, welcome = records.read(polled)
            if begun and begun[0] == nonce:
                return self._accept(*begun[1:])
            if welcome and welcome[0] == nonce:
                return self._succeed(self._accept(*welcome[1:]))
            if waiting and waiting != seen and waiting[1] not in _joined:
                seen, told = waiting, obstacle
                obstacle, is_uninvited = self._obstacle(waiting[1])
                if is_uninvited or not obstacle:
                    knock = [*waiting[:2], rank, "" if obstacle else nonce, site.echo(waiting[2])]
                    records.write(f"knock/{rank % _KNOCK_SLOTS}", *knock)
                    has_knocked = True
                if obstacle and obstacle != told:
                    # Its members may yet end, or come to begin another job with this process.
                    print(f"graywire: rank {rank} waits for a new job; {obstacle}", file=sys.stderr)
            if offer and offer != answered:
                self._has_offer = True
                self._confirm_round()
                own = [nonce, host, address, site.echo(offer[1]), self._card.text()]
                records.write(f"answer/{rank}", offer[0], *own)
                answered = offer
            if not self._has_key and any(map(records.foreign.get, ["offer", "waiting"])):
                raise ValueError(
                    "GRAYWIRE_KEY is set on another rank, and so must be set on every rank"
                )
            if rank == 0:
                if self._server and self._is_rank_0s:
                    OldStore.check(self._server, records.ask)
                # While one of the first few is still missing, the rest need not be read.
                missing, answers = self._gather(nonce, missing[:64])
                if not missing:
                    missing, answers = self._gather(nonce, range(self._size))
                if not missing:
                    missing = self._turn_away_latecomers(answers)
                if not (missing or self._asked_again_at) and _needs_ages(answers):
                    # All are polling now, so a second round is brief, and shows whose clock is off.
                    nonce, missing, self._asked_again_at = secrets.token_hex(16), [0], time.time()
                    records.write("offer", nonce, site.name)
                if not missing:
                    return self._start(nonce, answers)
            crowd = 0 if has_knocked or rank == 0 else self._size * _TURN * _chance.uniform(0.5, 1)
            time.sleep(min(max(min(0.001 + waited / 10, _PERIOD), crowd), timeout - waited))
        who = f"ranks {missing[:8]}" if rank == 0 else "rank 0, or a rank that it waits for,"
        hint = ""
        if records.foreign:
            hint += (
                "; are GRAYWIRE_KEY, GRAYWIRE_LAUNCH and GRAYWIRE_ATTEMPT the same on all ranks?"
            )
        if site.other:
            hint += (
                f"; a rank has reached a store at {site.other}, and this one at {site.name}: if "
                "that is the same store, give all ranks one GRAYWIRE_LAUNCH"
            )
        if obstacle:
            hint += f"; {obstacle}"
        raise TimedOut(f"{who} did not reach PyTorch's store within {timeout:g} s{hint}")

    def _confirm_round(self) -> None:
        """A paused agent is still there, though the others have given up its round."""
        if self._round.confirm and not self._round.name:
            self._round.confirm(self._records.ask)

    def _obstacle(self, name: str) -> tuple[str | None, bool]:
        """Why this process may not take its rank in this job, and whether it is uninvited there."""
        own, (first,) = self._card, self._records.read([f"first/{self._rank}"])
        card, is_uninvited = Card.read(first[1]) if first and first[0] == name else None, False
        if first and card and (own.attempt, own.agent) == (card.attempt, card.agent):
            is_uninvited = _native.is_uninvited(own.turn, first[2])
            if own.names != card.names or not self._takes_replacements:
                is_next = _native.is_next_run(own.turn, first[2])
                is_uninvited = is_next or (is_uninvited and own.names == card.names)
        if not self._takes_replacements:
            why: str | None = (
                "nothing shows that this process is of its start: give all ranks one "
                "GRAYWIRE_LAUNCH, new for each start"
            )
        elif card:
            why = own.problem_after(self._rank, card) or (_UNINVITED if is_uninvited else None)
            if not why and _native.is_late_to_replace(own.turn, card.turn):
                raise TimedOut("this start came too late: the job there began after it had failed")
        else:
            why = "a later one has begun"
        return why and f"a job there is waiting for a replacement, but {why}", is_uninvited

    def _succeed(self, job: Job) -> Job:
        """A replacement leaves its turn, which the next one's is compared with."""
        (first,) = self._records.read([name := f"first/{self._rank}"])
        if first and first[0] == job.name:
            self._records.write(name, *first[:2], self._card.turn)
        return job

    def _gather(self, offer: str, ranks: Sequence[int]) -> tuple[list[int], list[Any]]:
        """Those of the ``ranks`` that have not answered the ``offer``, and the records of all."""
        answers = self._records.read([f"answer/{rank}" for rank in ranks])
        missing = [
            rank
            for rank, it in zip(ranks, answers, strict=True)
            if not (it and it[0] == offer and self._site.matches(it[4]))
        ]
        return missing, answers

    def _turn_away_latecomers(self, answers: list[Any]) -> list[int]:
        """Fails the start of each rank that has come to one which has already failed on another."""
        late = _native.latecomers({rank: Card.read(it[5]).turn for rank, it in enumerate(answers)})
        if 0 in late:
            raise TimedOut(late[0])
        for why in set(late.values()):
            self._welcome({f"job/{it}": answers[it][1] for it in late}, _TOO_LATE, why)
        return list(late)

    def _start(self, name: str, answers: list[Any]) -> Job:
        job, own_host = Job(name, _LOOPBACK, 0), answers[0][2]
        nonces = {f"job/{rank}": it[1] for rank, it in enumerate(answers)}
        afar = [it[3] for it in answers if it[2] != own_host]
        if afar and not self._has_key:
            self._refuse(nonces, job, _NO_KEY)
        if why := self._problem([Card.read(it[5]) for it in answers]):
            self._refuse(nonces, job, why)
        if afar and not self._has_store:
            # Here the master's name may lead to the loopback. The library then takes a NIC that is named.
            host = answers[0][3] or address_towards([max(afar), socket.gethostname()])
            place = self._place(job._replace(host=host or "localhost"))
            self._reservation = _native.Reservation(
                readable({**self._env, **seated(0, self._size), **place})
            )
            host, port = self._reservation.address
            job = job._replace(host=host, port=port)
        firsts = ((name, it[5], Card.read(it[5]).turn) for it in answers)
        self._records.write_all(
            {f"first/{rank}": it for rank, it in enumerate(firsts)} | {"offer": None}
        )
        self._welcome(nonces, job)
        return job

    def _problem(self, cards: Sequence[Card]) -> str | None:
        why = problem_among(cards, (self._asked_again_at, time.time()))
        if not self._asked_again_at:
            return why
        # The agents may restart their workers, which are then younger than the one that was late.
        agents = self._records.derive("agents", *(it.agent for it in cards))
        if why and TWO_RUNS in why:
            self._records.write("refused", agents, why)
        (refused,) = self._records.read(["refused"])
        return why or (refused[1] if refused and refused[0] == agents else None)

    def _welcome(self, nonces: Mapping[str, str], job: Job, refusal: str = "") -> None:
        """Writes the ``job`` in each of these records, for the process that has its nonce."""
        self._records.write_all({name: (nonce, *job, refusal) for name, nonce in nonces.items()})

    def _refuse(self, nonces: Mapping[str, str], job: Job, why: str) -> NoReturn:
        """Tells every rank. The store may end with this one, so it waits for them to have read that."""
        self._records.write_all({"offer": None})
        self._welcome(nonces, job, why)
        with contextlib.suppress(TimedOut):
            for _ in range(_FAREWELL_PERIODS):
                if not any(self._gather(job.name, range(1, self._size))[1]):
                    break
                time.sleep(_PERIOD)
        raise ValueError(why)

    def _accept(self, name: str, host: str, port: int, refusal: str) -> Job:
        if name == _TOO_LATE.name:
            raise TimedOut(refusal)
        if refusal or not (self._has_key or host == _LOOPBACK):
            with contextlib.suppress(dist.DistError):
                self._records.write_all({f"answer/{self._rank}": None})
            raise ValueError(refusal or _NO_KEY)
        return Job(name, host, port)


def _needs_ages(answers: list[Any]) -> bool:
    """Whether only the order in which their agents began can show if these ranks are of one run."""
    first = Card.read(answers[0][5])
    return bool(first.agent) and any(first.may_be_another_trial(Card.read(it[5])) for it in answers)


def _server_of(store: dist.Store) -> dist.TCPStore | None:
    root = layers(store)[-1]
    return root if isinstance(root, dist.TCPStore) else None
