"""Whole launchers in virtual time, with a model of their network, ranks and snapshots.

A host has one rank. Each place's piece of a snapshot is kept there and in the next place. At every
tick `Network` checks that no two jobs go on, that no plan follows a later one, and that no job starts
without a snapshot which living launchers still have. virtual_saves.py has the model of checkpoints.
"""

import heapq
import itertools
import json
import random
import signal

from virtual_saves import Folders, Saves

from graywire.run.agreement import Agreement
from graywire.run.copies import Kept
from graywire.run.host import Host
from graywire.run.launcher import Launcher
from graywire.run.plan import Plan, Report, Rules, from_json

TICK, SNAPSHOT_S = 0.05, 1


class Machine:
    """A launcher, and what stands for its forker and its lease's memory."""

    def __init__(self, network, index):
        self.index, self.id = index, network.chance.randbytes(6).hex()
        self.lease, self.granted = self, (None, 0, False, False, False, False)
        self.inbox, self.words, self.exit = [], [], None
        #: The rank's start, job and place; and the snapshot that is here, with its pieces.
        self.rank, self.copies = None, (0, set())
        #: How long the rank takes to end when it is asked to, and when it will have.
        self.network, self.saving_s, self.saved_at = network, 0, None
        report = Report(f"h{index}", 2)
        kept = Kept(network.kept_at.get(index, 0), network.kept_steps.get(index, 0))
        kept = kept._replace(ranks=network.kept_ranks)
        contact = [1, *(f"10.{way}.{index}" for way in range(network.ways))]
        self.saves = Saves(network.folders, index)
        variables = network.variables
        self.host = Host(self.id, report, False, self, variables, self.saves, lambda _: kept)
        rules = network.rules._replace(breaks_ties=index == network.tie_breaker)
        self.agreement = Agreement(self.id, contact, rules, self.host.report, network.now)
        self.agreement.endpoints = [[1, f"10.0.{it}"] for it in network.endpoints]
        self.launcher = Launcher(self.agreement, self.host)

    def grant(self, *terms):
        self.granted = terms

    def show(self, *counts):
        self.shown = counts

    def fork(self, start, variables):
        if variables["RANK"] != "-1":
            self.rank = start, variables["job"], int(variables["RANK"])
            self.tell("joining", True)

    def stop(self, start, _):
        self.saved_at = start, self.network.now + self.saving_s

    def kill(self):
        assert not self.saved_at, "a rank was killed while it saved"
        self.rank = None

    def tell(self, what, detail=None):
        self.words.append([what, self.rank[0], self.rank[2], 1, detail])

    def end_rank(self, status):
        if self.rank:
            self.tell("exited", status)
        self.rank = None

    def reports(self):
        self.saves.turn(self.network.now)
        if self.saved_at and self.network.now >= self.saved_at[1]:
            self.end_rank(0)
            self.words.append(["stopped", self.saved_at[0], -1, 0, None])
            self.saved_at = None
        words, self.words = self.words, []
        return words

    @property
    def holds_lease(self):
        return self.rank and self.granted[0] == self.rank[0] and self.granted[1] > self.network.now

    @property
    def is_running(self):
        """Whether its rank is there, and has not been stopped for want of a lease."""
        return self.rank and (self.holds_lease or not self.granted[3])


class Network:
    def __init__(
        self, seed, hosts, spares, *, ways=1, max_restarts=10**6, join_timeout=600, leeway=0
    ):
        self.now, self.chance, self.ways = 100.0, random.Random(seed), ways
        self.rules = Rules(hosts, spares, max_restarts, join_timeout, 30, leeway)
        self.indexes, self.endpoints = list(range(self.rules.size)), [0]
        #: The host that has --node-rank 0 in a job that changes its size, and each job's size.
        self.tie_breaker, self.sizes = None, {}
        self.machines, self.ended, self.kept_at = {}, [], {}
        self.kept_steps, self.kept_ranks = {}, 0
        #: Pairs of a source and a target; hosts; and pairs of a host and a way.
        self.cut, self.paused, self.dead_nics = set(), set(), set()
        self.loss, self.replays_a_tick, self.sent = 0.02, 0, 0
        #: Ranks fail on these hosts as they start. Without `is_training` they only join.
        self.broken, self.is_training = set(), True
        #: Whether ranks that are not training save to memory all the same, as a `Writer` does.
        self.is_saving = False
        #: Whether those saves go to disk too, so that no copy in memory is needed.
        self.is_on_disk = False
        #: When each job that has begun is to commit next, and the last snapshot's number.
        self.jobs, self.snapshot, self.returns_to_start = {}, 0, 0
        self._flying, self._order, self._recorded = [], itertools.count(), []
        #: The checkpoints, and the jobs that have yet to load them all.
        self.folders, self.loading = Folders(self), set()
        self._plans, self._wired, self._pieces = {}, {}, 0

    def variables(self, plan, _):
        self.sizes[plan.job] = len(plan.places)
        return {"job": plan.job}

    def start(self, *indexes):
        self.machines |= {it: Machine(self, it) for it in indexes if it not in self.machines}

    def isolate(self, *side):
        self.cut |= {(a, b) for a in side for b in self.indexes} | {
            (b, a) for a in side for b in self.indexes
        }

    def signal(self, index, number=signal.SIGTERM):
        self.machines[index].launcher.ending = number

    def drain(self, *indexes):
        for it in indexes:
            self.machines[it].launcher.wants_drain = True

    def save_to_memory(self):
        """The ranks end one save that is not on disk, whatever their launchers are doing."""
        (members,) = self._full_jobs().values()
        self.is_on_disk, self.snapshot = False, self.snapshot + 1
        self.folders.save(members)

    @property
    def plan(self):
        return max((it.agreement.plan for it in self.machines.values()), key=lambda it: it.number)

    @property
    def leader(self):
        return next(at for at, it in self.machines.items() if it.id == self.plan.number[1])

    @property
    def statuses(self):
        return {it.index: it.exit.status for it in self.ended}

    def places(self):
        """The hosts of the job in which every rank holds its lease, unless it waits for a save."""
        jobs = [
            None if job in self.loading else [it.index for it in members]
            for job, members in self._full_jobs().items()
            if all(it.holds_lease and not it.saved_at for it in members)
        ]
        assert len(jobs) <= 1, "two jobs hold all their leases"
        return jobs[0] if jobs else None

    def run(self, seconds):
        for _ in range(round(seconds / TICK)):
            self.now += TICK
            self._deliver()
            for machine in list(self.machines.values()):
                if machine.index not in self.paused:
                    self._turn(machine)
            for job, members in self._full_jobs().items():
                self._train(job, members)
            self.places()

    def _deliver(self):
        while self._flying and self._flying[0][0] <= self.now:
            _, _, source, address, *data = heapq.heappop(self._flying)
            way, target = map(int, address[0].split(".")[1:])
            if (source, target) in self.cut or self.dead_nics & {(source, way), (target, way)}:
                continue
            if target in self.machines:
                # A socket's buffer is not endless.
                if len(inbox := self.machines[target].inbox) < 500:
                    inbox.append(data)
            elif source in self.machines and (target, source) not in self.cut:
                self.machines[source].inbox.append([None, address])
        for _ in range(self.replays_a_tick * bool(self.machines)):
            target = self.chance.choice(list(self.machines.values()))
            target.inbox.append(self.chance.choice(self._recorded[-self.chance.choice([0, 50]) :]))

    def _turn(self, machine):
        agreement, inbox, machine.inbox = machine.agreement, machine.inbox, []
        peers, before = agreement.peers, agreement.plan.number
        for text, rest in inbox:
            peers.receive(json.loads(text), rest, self.now) if text else peers.refused(rest)
        machine.exit = machine.launcher.turn(self.now)
        plan = agreement.plan
        assert plan.number >= before, "a launcher follows an older plan"
        if plan.number > before and not plan.end:
            assert self._plans.setdefault(plan.number, plan) == plan, "two plans have one number"
        for it in peers.outbox:
            data = json.dumps(it.message), it.plan and self._wire(it.plan)
            self.sent += 1
            if self.chance.random() < 0.05:
                self._recorded.append(data)
            if self.chance.random() > self.loss:
                due = self.now + self.chance.choice([0, 0, 0, 0.1])
                heapq.heappush(
                    self._flying, (due, next(self._order), machine.index, it.address, *data)
                )
        peers.outbox.clear()
        if machine.exit:
            machine.saves.end(machine.exit)
            self.ended.append(self.machines.pop(machine.index))

    def _wire(self, plan):
        if id(plan) not in self._wired:
            self._wired[id(plan)] = plan, Plan(*from_json(json.loads(json.dumps(plan))))
        return self._wired[id(plan)][1]

    def _full_jobs(self):
        jobs = {}
        for it in sorted(
            (it for it in self.machines.values() if it.rank), key=lambda it: it.rank[2]
        ):
            jobs.setdefault(it.rank[1], []).append(it)
        return {job: members for job, members in jobs.items() if len(members) == self.sizes[job]}

    def _train(self, job, members):
        hosts = {it.index for it in members}
        if self.now < self.jobs.get(job, 0) or hosts & self.paused:
            return
        if any(a in hosts and b in hosts for a, b in self.cut):
            return
        rails = range(self.ways > 1, self.ways)
        if any(all((it, way) in self.dead_nics for way in rails) for it in hosts):
            for it in members if job in self.jobs else ():
                it.tell("recovering")
        elif hosts & self.broken:
            self.machines[min(hosts & self.broken)].end_rank(1)
        elif job not in self.jobs:
            has_copies = self.is_training or self.is_saving
            self.jobs[job] = self.now + SNAPSHOT_S if has_copies else float("inf")
            self._load(job, members)
        elif job in self.loading:
            self._load_saves(job, members)
        elif all(it.holds_lease for it in members):
            self.snapshot += 1
            self._keep(members) if self.is_training else self.folders.save(members)
            is_parked = self.is_training and any(it.granted[2] for it in members)
            self.jobs[job] = float("inf") if is_parked else self.now + SNAPSHOT_S
            for it in members:
                it.tell("committed", [1, self.snapshot]) if self.is_training else it.tell(
                    "advanced"
                )
                if is_parked:
                    it.tell("drained")

    def _has_snapshot(self, machines):
        pieces = {
            piece for it in machines if it.copies[0] == self.snapshot for piece in it.copies[1]
        }
        return not self.snapshot or len(pieces) == self._pieces

    def _load_saves(self, job, members):
        """It loads one folder at a time."""
        is_done = self.folders.load(job, members)
        self.loading.discard(job) if is_done else self.loading.add(job)
        self.jobs[job] = self.now + (SNAPSHOT_S if is_done else self.folders.between_loads_s)

    def _load(self, job, members):
        for it in members:
            it.tell("joining", False)
        if not self.is_training:
            return self.is_saving and self._load_saves(job, members)
        old = [self.kept_steps.get(it.index, 0) for it in members]
        if max(old) > self.snapshot and old.count(max(old)) >= self.rules.hosts - 1:
            # They have an earlier start's snapshot, which is further.
            self.snapshot = max(old)
        elif not self._has_snapshot(members):
            self.returns_to_start += 1
            staying = [it for it in self.machines.values() if not it.launcher.ending]
            is_patient = self.rules.join_timeout >= 600
            assert not (is_patient and self._has_snapshot(staying)), "a last copy was left out"
            self.snapshot += 1
        self._keep(members)
        for it in members:
            it.tell("entered"), it.tell("loaded")

    def _keep(self, members):
        self._pieces = len(members)
        for place, it in enumerate(members):
            before, after = (place - 1) % len(members), (place + 1) % len(members)
            it.copies = self.snapshot, {before, place}
            it.tell("shares", [before, after])


def started(seed, hosts, spares, **options):
    network = Network(seed, hosts, spares, **options)
    for count, index in enumerate(network.chance.sample(network.indexes, hosts + spares)):
        network.start(index)
        network.run(network.chance.choice([0, 0.1, 3]) if count < 6 else 0)
    network.run(3 + hosts // 100)
    assert network.places()
    network.run(2)
    assert network.places() and network.snapshot
    return network
