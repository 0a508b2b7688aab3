"""The launchers' protocol in virtual time, through kills, pauses and cuts drawn from a seed."""

import errno
import random
import struct
from types import SimpleNamespace

import pytest

from graywire.run import peers
from graywire.run.plan import Plan, Report, decide

TICK = 0.05


class Network:
    def __init__(self, seed, monkeypatch, hosts, spares):
        self.now, self.chance, self.hosts = 100.0, random.Random(seed), hosts
        self.launchers, self.cut, self.paused, self.flying = {}, set(), set(), []
        self.options = dict(hosts=hosts, spares=spares, rdzv_id="", nproc_per_node="1")
        self.options |= dict(training_script="", training_script_args=[], join_timeout=0)
        self.options |= dict(endpoint=("10.0.0.0", 1), max_restarts=10**6)
        self.addresses = [f"10.0.0.{it}" for it in range(hosts + spares)]
        monkeypatch.setattr(peers, "time", SimpleNamespace(monotonic=lambda: self.now))
        monkeypatch.setattr(peers, "threading", SimpleNamespace(Thread=Unstarted))
        monkeypatch.setattr(peers, "_listen", lambda _, own: (Socket(self, own), own))
        names = SimpleNamespace(token_hex=lambda size: self.chance.randbytes(size).hex())
        monkeypatch.setattr(peers, "secrets", names)
        monkeypatch.setattr("graywire.run.plan.secrets", names)

    def start(self, address):
        launcher = peers.Peers(SimpleNamespace(**self.options, local_addr=address))
        launcher.report, launcher.jobs = Report(address, (address, 2)), set()
        self.launchers[address] = launcher

    def run(self, seconds):
        for _ in range(round(seconds / TICK)):
            self.now += TICK
            due = [it for it in self.flying if it[0] <= self.now]
            self.flying = [it for it in self.flying if it[0] > self.now]
            for _, source, target, data in due:
                if (source, target) in self.cut:
                    continue
                if target in self.launchers:
                    self.launchers[target].socket.inbox.append((data, (source, 1)))
                elif source in self.launchers and (target, source) not in self.cut:
                    self.launchers[source].socket.errors.append((target, 1))
            for address, launcher in self.launchers.items():
                if address not in self.paused:
                    self.turn(launcher)
            assert len(self.whole_jobs()) <= 1, "two jobs hold all their leases"

    def turn(self, launcher):
        launcher.turn(launcher.report)
        plan, report = launcher.plan, launcher.report
        if (plan.restarts, plan.job) != (report.restarts, report.job):
            failure = "again" * (plan.job in launcher.jobs)
            launcher.report = Report(
                *report[:3], plan.restarts, plan.job, failure, is_training=True
            )
            launcher.jobs |= {plan.job} - {""}

    def whole_jobs(self):
        """Those in which every place's launcher runs its ranks and holds its lease."""
        jobs = [
            it.plan.job
            for it in self.launchers.values()
            if it.plan.job and it.id in it.plan.places
            if it.lease > self.now and not it.report.failure
        ]
        return {it for it in jobs if jobs.count(it) == self.hosts}


class Unstarted(SimpleNamespace):
    def start(self):
        pass


class Socket:
    def __init__(self, network, address):
        self.network, self.address, self.inbox, self.errors = network, address, [], []

    def getsockname(self):
        return self.address, 1

    def sendto(self, data, target):
        network = self.network
        if network.chance.random() > 0.02:
            due = network.now + network.chance.choice([0, 0, 0, 0.1])
            network.flying.append((due, self.address, target[0], data))

    def recvfrom(self, _):
        if not self.inbox:
            raise BlockingIOError
        return self.inbox.pop(0)

    def recvmsg(self, *_):
        if not self.errors:
            raise BlockingIOError
        return b"", [(0, 0, struct.pack("I", errno.ECONNREFUSED))], 0, self.errors.pop()


def started(seed, monkeypatch, hosts, spares):
    network = Network(seed, monkeypatch, hosts, spares)
    for address in network.chance.sample(network.addresses, hosts + spares):
        network.start(address)
        network.run(network.chance.choice([0, 0.1, 3]))
    network.run(3)
    assert network.whole_jobs()
    return network


@pytest.mark.parametrize("seed", range(30))
def test_one_job_at_most_goes_on_and_one_does_once_the_faults_are_over(monkeypatch, seed):
    network = started(seed, monkeypatch, *[(2, 1), (3, 1), (2, 2), (4, 2), (3, 0)][seed % 5])
    chance, addresses = network.chance, network.addresses
    for _ in range(12):
        side = chance.sample(addresses, chance.randint(1, len(addresses) - 1))
        match kind := chance.choice(["kill", "pause", "cut", "cut one way"]):
            case "kill":
                del network.launchers[side[0]]
            case "pause":
                network.paused |= set(side)
            case _:
                network.cut = {(a, b) for a in side for b in addresses if b not in side}
                network.cut |= {it[::-1] for it in network.cut if kind == "cut"}
        network.run(chance.uniform(0, 5))
        network.cut, network.paused = set(), set()
        if side[0] not in network.launchers:
            network.start(side[0])
        network.run(chance.choice([0, 0.3, 4]))
    network.run(6)
    assert (job := network.whole_jobs())
    network.run(5)
    assert network.whole_jobs() == job


@pytest.mark.parametrize("victim", range(4))
@pytest.mark.parametrize(
    ("kind", "seconds"), [("kill", 1.5), ("pause", 3), ("cut", 3), ("deaf", 5)]
)
def test_any_one_host_is_replaced_and_the_others_keep_their_places(
    monkeypatch, victim, kind, seconds
):
    network = started(victim, monkeypatch, 3, 1)
    address, job = network.addresses[victim], network.whole_jobs()
    lost, other = network.launchers[address], network.launchers[network.addresses[victim - 1]]
    places = other.plan.places
    if kind == "kill":
        del network.launchers[address]
    network.paused = {address} if kind == "pause" else set()
    network.cut = {(it, address) for it in network.addresses if kind in ("cut", "deaf")}
    network.cut |= {it[::-1] for it in network.cut if kind == "cut"}
    network.run(seconds)
    assert network.whole_jobs() and (network.whole_jobs() == job) == (lost.id not in places)
    assert all((a == b) == (a != lost.id) for a, b in zip(places, other.plan.places, strict=True))
    assert kind == "kill" or lost.lease < network.now


def planned(*news, silent=(), limit=None, **fields):
    reports = {
        it: Report(it, ("", 0), job="job", **each) for it, each in zip("ab", news, strict=True)
    }
    return decide(Plan("job", ("a", "b"), **fields), reports, silent, 2, limit)


def test_silence_ends_only_a_job_under_train():
    assert planned({}, {}, silent="b").job == "job"
    assert planned({"is_training": True}, {}, silent="b").job == ""


def test_doubt_about_a_replacement_is_a_new_job():
    replacing = {"is_training": True, "is_replacing": True}
    assert planned(replacing, {}).job == "job"
    assert planned(replacing, replacing).job == planned(replacing, {"has_returned": True}).job == ""


def test_restarts_are_counted_from_the_last_new_snapshot():
    failed = {"failure": "x"}
    assert planned(failed, {}).end and not planned(failed, {}, limit=1).end
    assert planned(failed, {}, limit=1, failures=1).end
    assert not planned(failed, {"progress": [1, 8]}, limit=1, failures=1, progress=[1, 4]).end
    assert planned(failed, {"progress": [1, 8]}, limit=1, failures=1, progress=[2, 4]).end
