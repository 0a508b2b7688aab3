"""How launchers choose a leader and agree on a plan. It does no I/O.

This is Multi-Paxos with leader leases, for one value that each plan replaces. Whoever has no leader
stands, and follows the strongest candidate that it hears. A candidate with a quorum of followers
announces a ballot, and they then vote for it, each binding itself for longer than the lease that its
vote gives. The leader adopts the latest plan among them, and hosts act on a plan only once a quorum
has accepted it. Unlike in Paxos nothing is on a disk: a launcher that starts again is a new one.

A quorum is most of the launchers. One of them may lead with exactly half, since any other quorum has
it or one of its followers.
"""

import logging
import math
import zlib
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from graywire.run.decisions import adopt, decide
from graywire.run.peers import LEASE, SILENCE, Message, Peers, Ways
from graywire.run.places import Hosts
from graywire.run.plan import Contact, Plan, Report, Rules, View, from_json

_log = logging.getLogger("graywire.run")

#: So many followers are told of news at once. The others learn it as they report.
_MOST_TOLD = 64
#: A plan must fit in a datagram, so its roster has only a few addresses of each launcher.
_ADDRESSES_LISTED = 3
#: The periods within which a quorum answers a candidate if the network is well.
_ELECTION = 6

#: A term, and its leader.
Ballot = tuple[int, str]


class _Follower(NamedTuple):
    #: The last time of the leader's that it has bound itself by.
    vote: float | None
    promised: Ballot
    accepted: tuple[Any, ...]
    heard_at: float


@dataclass
class _Tenure:
    """The time from a quorum's gathering to the lapse of its votes."""

    #: When it began, by the monotonic clock and by the one that stands in a pause.
    began_at: float
    began: float
    until: float = -math.inf
    has_adopted: bool = False
    silent: frozenset[str] = field(default_factory=frozenset)


class Agreement:
    def __init__(
        self, name: str, contact: Contact, rules: Rules, report: Report, now: float
    ) -> None:
        self.id, self.rules, self.report = name, rules, report
        self.peers = Peers(name, contact, rules.size, now, self._hear, self._words)
        self.endpoints: list[Contact] = []
        #: The last plan that is known to be committed, and the last that was accepted.
        self.plan = self.accepted = Plan()
        #: A job, which may be none, and until when no other will start without this launcher.
        self.lease = "", -math.inf
        self.leader = name
        self._promised: Ballot = 0, ""
        # Launchers that start together must not all report together.
        self._due = now + self.peers.period * zlib.crc32(name.encode()) / 2**32
        self._said: Any = None
        #: Those that have said that the run is over.
        self._ended: set[str] = set()
        # As a follower.
        self._ways = Ways(self.peers.period)
        self._vote: float | None = None
        #: The leader's: whether it has a ballot, how many follow it, and its name.
        self._strength: list[Any] = [False, self._bonus(), name]
        # As a candidate or a leader.
        self._tenure: _Tenure | None = None
        self._followers: dict[str, _Follower] = {}
        self._reports: dict[str, Report] = {}
        self._reported: dict[str, float] = {}
        #: The last leader that fell silent, and when it was given up.
        self._fallen = "", -math.inf

    def turn(self, report: Report, now: float) -> None:
        peers = self.peers
        peers.advance(now)
        good, lost = self._ways.judge()
        self.report = report._replace(
            good_ways=good, lost_ways=lost, breaks_ties=self.rules.breaks_ties
        )
        if is_due := now >= self._due:
            self._due = max(self._due + peers.period, now + peers.period / 2)
        if self.leader != self.id and self._is_lost(self.leader):
            # Each period of the election adds to the time for which the job stands.
            self._fallen, is_due = (self.leader, peers.ran), True
            self._follow(self.id)
        if self.leader == self.id:
            self._lead()
            self._tell_followers(is_due)
        else:
            self._tell_leader(is_due)

    def has_told_all(self) -> bool:
        """Whether this launcher may leave a run that is over."""
        others = self.plan.roster.keys() - self._ended - {self.id}
        return self.leader != self.id or all(map(self._is_lost, others))

    def _bonus(self) -> int:
        """Half can gather only round the launcher that breaks ties, so it passes any other candidate."""
        return self.rules.size * self.rules.breaks_ties

    def _is_lost(self, name: str) -> bool:
        return self.peers.unheard(name) > SILENCE or self.peers.is_closed(name)

    def _follow(self, leader: str) -> None:
        self.leader, self._strength = leader, [False, self._bonus(), leader]
        self._vote = self._tenure = None
        self._followers, self._reports, self._reported = {}, {}, {}

    def _tell_leader(self, is_due: bool) -> None:
        peers, report = self.peers, self.report._replace(progress=())
        news = self.leader, self._promised, self.accepted.number, self.plan.end, report
        if is_due:
            for way in self._ways.next(peers.known[self.leader], peers.unheard(self.leader)):
                peers.send(self.leader, True, way)
        elif news != self._said:
            peers.send(self.leader, True)
        self._said = news

    def _tell_followers(self, is_due: bool) -> None:
        peers, news = self.peers, (self._promised, self.accepted.number, self.plan.number)
        if news == self._said and not is_due:
            return
        near = [it for it in self._followers if peers.unheard(it) < 2 * peers.period]
        for name in near[:_MOST_TOLD] if news != self._said else ():
            self._answer(name)
        self._said = news
        if is_due:
            heard = (it for it in peers.known if peers.unheard(it) < self.rules.join_timeout)
            others = {*self.accepted.roster, *(it for it in heard if not peers.is_closed(it))}
            contacts = peers.contact, *(peers.known[it].contact for it in near)
            taken = {(it[0], address) for it in contacts for address in it[1:]}
            endpoints = (it for it in self.endpoints if tuple(it) not in taken)
            peers.call(others - {self.id, *near}, endpoints)

    def _answer(self, name: str) -> None:
        self.peers.send(name, False)
        follower, number = self._followers.get(name), self.accepted.number
        is_proposed = self._tenure and number[:2] == self._promised
        # A plan may take many fragments, so it travels apart from the lease.
        if is_proposed and follower and follower.accepted < number:
            self.peers.send(name, False, plan=self.accepted)

    def _words(self, name: str) -> Message:
        words: Message = {"accepted": self.accepted.number}
        if self.plan.end and name in self.plan.roster:
            words |= {"end": self.plan.end, "has_finished": self.plan.has_finished}
        if name == self.leader:
            return words | {"report": self.report, "vote": self._vote, "promised": self._promised}
        if self.leader != self.id:
            return words | {"see": [self.leader, self.peers.known[self.leader].contact]}
        words |= {"strength": self._strength, "ballot": self._tenure and self._promised}
        if self._tenure and self._tenure.has_adopted and self.plan.number[:2] == self._promised:
            follower, now = self._followers.get(name), self.peers.now
            words |= {"committed": self.plan.number, "leads_for": self._tenure.until - now}
            if follower:
                until = min(self._tenure.until, follower.heard_at + LEASE)
                words["lease"] = self.plan.job, until - now
        return words

    def _hear(self, name: str, message: Message, plan: Plan | None) -> None:
        if self.plan.end and name not in self.plan.roster:
            # It is of the next run of the same command.
            return
        if "end" in message:
            self._ended.add(name)
            self.plan = self.plan._replace(end=tuple(message["end"]), roster=self.accepted.roster)
            self.plan = self.plan._replace(has_finished=bool(message.get("has_finished")))
        if "report" not in message:
            self._followers.pop(name, None)
        if name == self.leader and "strength" not in message:
            self._follow(self.id)
        if "see" in message:
            leader, contact = message["see"]
            if leader != self.leader:
                self.peers.introduce(leader, contact, message["way"])
        elif "report" in message:
            self._hear_follower(name, message, plan)
        elif name == self.leader or self._would_follow(message):
            self._hear_leader(name, message, plan)
        if message["asks"]:
            self._answer(name)

    def _would_follow(self, message: Message) -> bool:
        now = self.peers.now
        # Two leases hold at once only among more launchers than the command has counted on.
        is_rival = self._tenure and now < message["echo"] + message.get("leads_for", -math.inf)
        return bool(is_rival or not self._strength[0]) and message["strength"] > self._strength

    def _hear_leader(self, name: str, message: Message, plan: Plan | None) -> None:
        if name != self.leader:
            self._follow(name)
        self._strength = message["strength"]
        self._ways.answered(message["way"])
        is_newest = self.peers.known[name].heard_at == self.peers.now
        if not message["ballot"]:
            self._vote = None
            if self.rules.breaks_ties and is_newest:
                self._follow(self.id)
            return
        if is_newest:
            self._vote = message["time"]
        self._promised = max(self._promised, tuple(message["ballot"]))
        if self.plan.end:
            return
        if plan and plan.number[:2] == self._promised and plan.number > self.accepted.number:
            self._accept(plan)
        if "committed" not in message and tuple(message["accepted"]) < self.accepted.number:
            self.peers.send(name, False, plan=self.accepted)
        if tuple(message.get("committed", ())) == self.accepted.number:
            self.plan = self.accepted
        job, seconds = message.get("lease", (None, 0))
        if job == self.plan.job:
            self._extend_lease(message["echo"] + seconds)

    def _hear_follower(self, name: str, message: Message, plan: Plan | None) -> None:
        if self.leader != self.id:
            return
        peer = self.peers.known[name]
        promised, accepted = tuple(message["promised"]), tuple(message["accepted"])
        self._followers[name] = _Follower(message["vote"], promised, accepted, peer.heard_at)
        self._reports[name] = Report(*from_json(message["report"]))
        self._reported[name] = peer.heard
        is_gathering = self._tenure and not self._tenure.has_adopted
        if plan and is_gathering and plan.number > self.accepted.number:
            self._accept(plan)

    def _accept(self, plan: Plan) -> None:
        self.accepted = plan
        self.peers.learn(plan.roster)

    def _extend_lease(self, until: float) -> None:
        job, before = self.lease
        self.lease = self.plan.job, max(until, before) if job == self.plan.job else until

    def _lead(self) -> None:
        peers, others, now = self.peers, self.rules.quorum - 1, self.peers.now
        present = {
            name: it
            for name, it in self._followers.items()
            if now < it.heard_at + LEASE and not peers.is_closed(name)
        }
        if tenure := self._tenure:
            votes = [it.vote for it in present.values() if it.vote and it.vote >= tenure.began_at]
            if len(votes) >= others:
                tenure.until = max(tenure.until, sorted([now, *votes])[-1 - others] + LEASE)
            if now > max(tenure.until, tenure.began_at + LEASE):
                self._tenure = None
        elif len(present) >= others:
            self._tenure = _Tenure(now, peers.ran)
            # The others may have been in later jobs since.
            self._reports = {it: self._reports[it] for it in present}
        self._strength = [bool(self._tenure), len(present) + self._bonus(), self.id]
        if not self._tenure or self.plan.end:
            return
        highest = max([self._promised, *(it.promised for it in present.values())])
        if not tenure or highest > self._promised:
            self._promised = highest[0] + 1, self.id
        elif now < tenure.until:
            self._govern(tenure, present)

    def _govern(self, tenure: _Tenure, present: dict[str, _Follower]) -> None:
        number, others = self.accepted.number, self.rules.quorum - 1
        if number[:2] != self._promised:
            if not tenure.has_adopted and self._has_latest(tenure, present):
                tenure.has_adopted = True
                self.accepted = adopt(self.accepted, {self.id, *present}, self.rules)
            if tenure.has_adopted:
                self._accept(self.accepted._replace(number=(*self._promised, 0)))
            return
        if self.plan.number != number:
            if sum(it.accepted == number for it in present.values()) >= others:
                self.plan = self.accepted
        elif (plan := decide(*self._survey(tenure), self.rules)) != self.plan:
            self._accept(plan._replace(number=(*self._promised, number[2] + 1)))
        if self.plan.number[:2] == self._promised:
            self._extend_lease(tenure.until)

    def _has_latest(self, tenure: _Tenure, present: dict[str, _Follower]) -> bool:
        """Whether no later plan than the accepted one can have been committed."""
        voters = {self.id, *(name for name, it in present.items() if it.promised == self._promised)}
        if any(it.accepted > self.accepted.number for it in present.values()):
            return False
        # A newcomer knows nothing of what the launcher before it accepted. So unless a quorum has
        # been there all along, every launcher must be heard, or have had the time.
        has_waited = self.peers.ran > tenure.began + SILENCE or len(voters) >= self.rules.size
        witnesses = voters if has_waited else voters & self.accepted.roster.keys()
        return len(witnesses) >= self.rules.quorum

    def _survey(self, tenure: _Tenure) -> tuple[Plan, View]:
        """The committed plan with its roster brought up to date, and who is there."""
        peers, plan = self.peers, self.plan
        names = [it for it in {**plan.roster, **self._reports} if it != self.id]
        quiet = {it: peers.ran - max(self._reported.get(it, 0), tenure.began) for it in names}
        fallen, when = self._fallen
        if fallen in quiet and fallen not in self._reported:
            # The longer the election took, the likelier it is that the network was down instead.
            delay = max(tenure.began - when - _ELECTION * peers.period, 0)
            quiet[fallen] += max(SILENCE - delay, 0)
        patience = max(self.rules.join_timeout, SILENCE)
        dead = frozenset(it for it in names if peers.is_closed(it) or quiet[it] > patience)
        silent = dead | {it for it in names if quiet[it] > SILENCE}
        gone = (k for k, it in self._reports.items() if it.is_leaving and not it.is_owing)
        dead |= silent.intersection(gone)
        for it in silent - tenure.silent - {*plan.released, *plan.done}:
            _log.warning("the launcher at %s is silent", peers.known[it].contact[1])
        tenure.silent = silent
        contacts = {self.id: peers.contact} | {it: peers.known[it].contact for it in names}
        # A newcomer takes the seat of one that is gone. Until then that host is called.
        needed = {*plan.places, *plan.keepers, *plan.owing}
        idle = sorted(silent - needed, key=lambda it: (it not in dead, it))
        for it in idle[: max(len(contacts) - self.rules.size, 0)]:
            del contacts[it]
            self._reports.pop(it, None)
            self._followers.pop(it, None)
        roster = {it: contact[: 1 + _ADDRESSES_LISTED] for it, contact in contacts.items()}
        reports = {self.id: self.report} | self._reports
        view = View(self.id, reports, contacts, silent, dead, peers.ran > tenure.began + patience)
        return plan._replace(roster=roster, spares=Hosts(plan, view, self.rules).ready()), view
