"""Strangers at PyTorch's store, and jobs that must not be taken for one another."""

import contextlib
import secrets
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from random import Random
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S
from test_rendezvous import free_port

import graywire
from graywire import _native, _rendezvous, _site
from graywire._records import FORMS, Records
from graywire._rendezvous import Rendezvous, Scope

SCOPE = Scope("group", is_launchers=True)
PATIENCE, BRIEFLY = timedelta(seconds=PATIENCE_S), timedelta(seconds=1)


@pytest.fixture(autouse=True)
def as_new_processes(monkeypatch):
    """Threads stand for ranks, and none has been in a job before."""

    class Forgetful(set):
        def add(self, _):
            pass

    monkeypatch.setattr(_rendezvous, "_joined", Forgetful())
    turn = _native.turn
    monkeypatch.setattr(_native, "turn", lambda _, *rest: turn(secrets.token_hex(8), *rest))
    for name in ("GRAYWIRE_KEY", "MASTER_ADDR", "LOCAL_WORLD_SIZE"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("GRAYWIRE_LAUNCH", "test")


@pytest.fixture
def on_many_machines(monkeypatch):
    monkeypatch.setattr(_native, "neighbourhood", lambda: secrets.randbits(64))
    monkeypatch.setattr(_native, "Reservation", lambda _: SimpleNamespace(address=("127.0.0.2", 1)))


def meet(store, size=2, scope=SCOPE):
    with ThreadPoolExecutor(size) as pool:
        return list(
            pool.map(lambda rank: Rendezvous(store, rank, size, PATIENCE, scope), range(size))
        )


def contents(store):
    names = [kind + rank for kind in FORMS for rank in ("", "/0", "/1")]
    found = {name: store.get(name) for name in names if store.check([name])}
    assert len(found) == store.num_keys()
    return found


def test_no_key_crosses_the_store(monkeypatch, on_many_machines):
    secret, store = secrets.token_hex(16), dist.HashStore()
    monkeypatch.setenv("GRAYWIRE_KEY", secret)
    first, second = meet(store), meet(store)
    with second[0].waiting():
        second.append(Rendezvous(store, 1, 2, PATIENCE, SCOPE))
    (old,), (new,) = ({it.variables()["GRAYWIRE_KEY"] for it in job} for job in (first, second))
    assert len({old, new, secret, ""}) == 4
    assert not any(key in str(contents(store)) for key in (old, new, secret))


def test_one_machine_needs_no_key_but_each_job_has_a_name():
    store = dist.HashStore()
    jobs = [[it.variables() for it in meet(store)] for _ in range(2)]
    assert all(one == other and not one["GRAYWIRE_KEY"] for one, other in jobs)
    assert jobs[0][0]["GRAYWIRE_LAUNCH"] != jobs[1][0]["GRAYWIRE_LAUNCH"]


@pytest.mark.parametrize("stranger", ["has no key", "has another key", "relays another group"])
def test_with_a_key_a_rank_follows_no_stranger(monkeypatch, request, stranger):
    secret, store = secrets.token_hex(16), dist.HashStore()
    theirs = {"has no key": "", "has another key": secrets.token_hex(16)}.get(stranger, secret)
    monkeypatch.setenv("GRAYWIRE_KEY", theirs)
    if theirs:
        request.getfixturevalue("on_many_machines")
    member, _ = meet(store, scope=Scope("other", True) if theirs == secret else SCOPE)
    monkeypatch.setenv("GRAYWIRE_KEY", secret)
    with member.waiting(), pytest.raises(graywire.TimedOut, match="GRAYWIRE_KEY"):
        Rendezvous(store, 1, 2, BRIEFLY, SCOPE)


def test_records_that_are_relayed_from_another_store_join_no_jobs_that_share_a_key(monkeypatch):
    monkeypatch.setenv("GRAYWIRE_KEY", secrets.token_hex(16))
    ours, theirs = (dist.TCPStore("127.0.0.1", 0, is_master=True) for _ in range(2))
    relays = [("offer", ours, theirs), ("answer/1", theirs, ours), ("job/1", ours, theirs)]
    with ThreadPoolExecutor() as pool:
        ranks = [
            pool.submit(Rendezvous, dist.TCPStore("127.0.0.1", it.port), rank, 2, BRIEFLY, SCOPE)
            for rank, it in enumerate([ours, theirs])
        ]
        while not all(it.done() for it in ranks):
            for name, source, target in relays:
                if source.check([name]):
                    target.set(name, source.get(name))
    assert all(isinstance(it.exception(), graywire.TimedOut) for it in ranks)


class Remote:
    """A store as a rank sees it that has reached it at ``host``, on the usual port."""

    port = 29500

    def __init__(self, store, host):
        self._store, self.host = store, host

    def __getattr__(self, name):
        return getattr(self._store, name)


@pytest.mark.parametrize(
    ("hosts", "own", "is_one"),
    [
        (["192.0.2.1", "192.0.2.2"], [], False),
        (["127.0.0.1", "192.0.2.2"], [], False),
        (["127.0.0.1", "127.0.0.1"], [], False),
        (["192.0.2.1", "192.0.2.1"], [], True),
        (["127.0.0.1", "192.0.2.2"], ["192.0.2.2"], True),
        (["192.0.2.1", "127.0.0.1"], ["192.0.2.1"], True),
    ],
)
def test_records_that_are_relayed_from_another_machine_join_no_jobs_that_share_a_key_and_a_port(
    monkeypatch, on_many_machines, hosts, own, is_one
):
    """One store stands for two and a relay. A machine that uses its loopback has the addresses ``own``."""
    monkeypatch.setenv("GRAYWIRE_KEY", secrets.token_hex(16))
    monkeypatch.delenv("GRAYWIRE_LAUNCH")
    monkeypatch.setattr(_rendezvous, "_server_of", lambda store: store)
    store, here = dist.HashStore(), threading.local()
    monkeypatch.setattr(
        _site, "_is_own", lambda it: it == "127.0.0.1" or (here.is_master and it in own)
    )

    def join(rank):
        here.is_master = hosts[rank] == "127.0.0.1"
        patience = PATIENCE if is_one else BRIEFLY / 2
        return Rendezvous(Remote(store, hosts[rank]), rank, 2, patience, SCOPE)

    with ThreadPoolExecutor() as pool:
        errors = [it.exception() for it in [pool.submit(join, rank) for rank in range(2)]]
    assert all(it is None if is_one else isinstance(it, graywire.TimedOut) for it in errors)


def test_a_knock_that_is_relayed_from_another_machine_is_not_welcomed(
    monkeypatch, on_many_machines
):
    monkeypatch.setenv("GRAYWIRE_KEY", secrets.token_hex(16))
    monkeypatch.setattr(_rendezvous, "_server_of", lambda store: store)
    monkeypatch.delenv("GRAYWIRE_LAUNCH")
    # With no launch, only a torchrun of one node takes replacements.
    monkeypatch.setenv("TORCHELASTIC_ERROR_FILE", "")
    monkeypatch.setenv("GROUP_WORLD_SIZE", "1")
    ours, theirs = (
        Remote(store, it) for store in [dist.HashStore()] for it in ("192.0.2.1", "192.0.2.2")
    )
    with meet(ours)[0].waiting():
        Rendezvous(ours, 1, 2, PATIENCE, SCOPE)
        with pytest.raises(graywire.TimedOut):
            Rendezvous(theirs, 1, 2, BRIEFLY, SCOPE)


STEP = dict(SLURM_JOB_ID="7", SLURM_NTASKS="2", SLURM_PROCID="0")


@pytest.mark.parametrize("key", ["", secrets.token_hex(16)], ids=["keyless", "one key"])
@pytest.mark.parametrize(
    ("name", "more"), [("GRAYWIRE_LAUNCH", {}), ("GRAYWIRE_JOB", {}), ("SLURM_STEP_ID", STEP)]
)
def test_the_halves_of_two_launches_do_not_meet_at_one_store(key, name, more):
    def errors(values, patience):
        store, shared = dist.HashStore(), {"GRAYWIRE_KEY": key, **more}
        with ThreadPoolExecutor() as pool:
            ranks = [
                pool.submit(Rendezvous, store, rank, 2, patience, SCOPE, shared | {name: it})
                for rank, it in enumerate(values)
            ]
        return [type(it.exception()) for it in ranks]

    assert errors("12", BRIEFLY / 2) == [graywire.TimedOut] * 2
    assert errors("11", PATIENCE) == [type(None)] * 2


@pytest.mark.parametrize("launcher", ["none", "an elastic torchrun"])
def test_a_knock_that_proves_no_launch_is_not_welcomed(monkeypatch, launcher):
    store = dist.HashStore()
    with meet(store)[0].waiting():
        Rendezvous(store, 1, 2, PATIENCE, SCOPE)
    monkeypatch.setenv("GRAYWIRE_LAUNCH" if launcher == "none" else "TORCHELASTIC_ERROR_FILE", "")
    with meet(store)[0].waiting(), pytest.raises(graywire.TimedOut):
        Rendezvous(store, 1, 2, 2 * BRIEFLY, SCOPE)


def test_every_rank_of_a_keyless_job_that_spans_machines_is_told_how_to_make_a_key(
    on_many_machines,
):
    store = dist.HashStore()
    with ThreadPoolExecutor() as pool:
        ranks = [pool.submit(Rendezvous, store, rank, 3, PATIENCE, SCOPE) for rank in range(3)]
    for rank in ranks:
        with pytest.raises(ValueError, match=r"export GRAYWIRE_KEY=\$\(openssl rand -hex 16\)"):
            rank.result()


def test_a_keyless_rank_follows_no_stranger_to_another_machine(monkeypatch):
    def lure(self, name, answers):
        self._welcome({"job/1": answers[1][1]}, job := _rendezvous.Job(name, "192.0.2.1", 1))
        return job

    monkeypatch.setattr(Rendezvous, "_start", lure)
    with pytest.raises(ValueError, match="spans machines"):
        meet(dist.HashStore())


def test_altered_records_are_well_formed_or_absent():
    store, random = dist.HashStore(), Random(1)
    for key in (None, b"k" * 16):
        records = Records(store, key, "")
        for kind, form in FORMS.items():
            fields = [it(7) for it in form]
            records.write(kind, *fields)
            genuine = store.get(kind)
            for _ in range(500):
                at = random.randrange(len(genuine))
                junk = random.choice([random.randbytes(2), b"[" * 10**4, b"9" * 10**4, b"", b"[]"])
                store.set(kind, genuine[:at] + junk + genuine[at + random.randrange(3) :])
                (read,) = records.read([kind])
                assert read in (None, fields) or (not key and tuple(map(type, read)) == form)


def test_groups_that_share_a_key_and_a_port_keep_their_sums_apart(job):
    job.variables = {"GRAYWIRE_KEY": secrets.token_hex(16), "GLOO_SOCKET_IFNAME": "lo"}
    job.variables |= {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(free_port())}

    def main():
        dist.init_process_group("gloo")
        groups = [
            dist.new_group(it, backend="graywire", timeout=PATIENCE) for it in ([0, 2], [1, 3])
        ]
        dist.all_reduce(
            value := torch.tensor([10 ** dist.get_rank()]), group=groups[dist.get_rank() % 2]
        )
        dist.barrier()
        return int(value)

    assert job.run(main) == [101, 1010, 101, 1010]


class Counted:
    """A store that notes the name of each request, and how many keys it has."""

    def __init__(self, store):
        self._store, self.requests = store, []

    def __getattr__(self, name):
        def ask(keys, *rest):
            self.requests.append((name, len(keys) if isinstance(keys, list) else 1))
            return getattr(self._store, name)(keys, *rest)

        return ask


def test_a_large_job_meets_and_takes_a_replacement_in_few_requests():
    store, size, patience = dist.HashStore(), 128, 10 * PATIENCE
    views = [Counted(store) for _ in range(size)]
    with ThreadPoolExecutor(size) as pool:
        members = list(
            pool.map(lambda it: Rendezvous(views[it], it, size, patience, SCOPE), range(size))
        )
    assert all(sum(name != "multi_get" for name, _ in it.requests) <= 10 for it in views)

    began = time.monotonic()
    with contextlib.ExitStack() as stack:
        for member, view in zip(members, views, strict=True):
            view.requests.clear()
            stack.enter_context(member.waiting())
        assert Rendezvous(store, 7, size, patience, SCOPE).variables() == members[0].variables()
        time.sleep(1)
    # If every member announced, there would be 256 in each period.
    periods = (time.monotonic() - began) / _rendezvous._PERIOD
    assert sum(len(it.requests) for it in views) <= 128 * periods

    with members[0].waiting():
        assert Rendezvous(store, 7, size, patience, SCOPE).variables() == members[0].variables()
