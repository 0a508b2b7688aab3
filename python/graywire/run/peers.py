"""Which launchers are there, and which of their messages are fresh. It does no I/O.

Each message has a serial number, and echoes its receiver's name and clock. One that does not echo a
recent time may be a recording, and changes nothing: it is only answered, once, so that a living
sender can echo the answer. Silence is measured on a clock that stands while this launcher is paused.
"""

import math
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from graywire.run.plan import Contact, Plan

#: In seconds: between two reports, for which a lease holds, and after which a host is given up.
PERIOD, LEASE, SILENCE = 0.1, 1.5, 1.8
#: The most reports that a leader is sent in a second. Large runs report less often.
_MOST_REPORTS = 2500
#: A longer gap between two turns is a pause.
_LONGEST_TURN = 0.25
#: Datagrams to a host that is off stay in the socket's buffer for seconds, so few are called at once.
_CALLS_A_PERIOD, _LONGEST_BETWEEN_CALLS = 2, 1.0

Message = dict[str, Any]


class Datagram(NamedTuple):
    target: Contact
    way: int
    message: Message
    plan: Plan | None = None
    #: Whether the target has not been heard lately.
    is_call: bool = False

    @property
    def address(self) -> tuple[str, int]:
        return self.target[1 + self.way % (len(self.target) - 1)], self.target[0]


@dataclass
class Peer:
    contact: Contact
    #: Of its last fresh message: the serial number, its clock, and the way.
    serial: int = 0
    time: float = 0.0
    way: int = 0
    #: The latest time of ours that it has echoed, and when that came, by the two clocks.
    echo: float = -math.inf
    heard_at: float = -math.inf
    heard: float = -math.inf
    #: The addresses at which its port has been closed since, and when the first was.
    closed: set[str] = field(default_factory=set)
    closed_since: float = math.inf


class Peers:
    def __init__(
        self,
        name: str,
        contact: Contact,
        size: int,
        now: float,
        hear: Callable[[str, Message, Plan | None], None],
        words: Callable[[str], Message],
    ) -> None:
        """Fresh messages go to ``hear``. ``words`` gives what there is to say to a launcher."""
        self.id, self.contact, self._hear, self._words = name, contact, hear, words
        self.period = max(PERIOD, size / _MOST_REPORTS)
        #: The monotonic clock, and the time for which this launcher has run.
        self.now, self.ran = now, 0.0
        self.known: dict[str, Peer] = {}
        self.outbox: list[Datagram] = []
        self._serial = 0
        #: The last serial number that was answered, of each sender's messages that were not fresh.
        self._answered: dict[str, int] = {}
        self._called: dict[str, float] = {}
        #: Who was last heard at each port and address.
        self._owners: dict[tuple[int, str], Peer] = {}

    def advance(self, now: float) -> None:
        self.now, self.ran = now, self.ran + min(now - self.now, _LONGEST_TURN)

    def receive(self, message: Message, plan: Plan | None, now: float) -> None:
        """Takes a message whose author has the key, whoever has sent it."""
        self.advance(now)
        if message["id"] != self.id:
            self._handle(message, plan)

    def refused(self, address: tuple[str, int]) -> None:
        """The kernel there has said that nothing listens at this port."""
        for peer in self.known.values():
            if peer.contact[0] == address[1] and address[0] in peer.contact:
                peer.closed.add(address[0])
                peer.closed_since = min(peer.closed_since, self.ran)

    def is_closed(self, name: str) -> bool:
        """Whether that launcher no longer has its port."""
        peer = self.known[name]
        port, address = peer.contact[:2]
        if [port, address] == self.contact[:2] or self._owners.get(
            (port, address), peer
        ) is not peer:
            return True
        # No key vouches for the kernel's word, so a living launcher has time to contradict it.
        is_old = self.ran > peer.closed_since + 2 * self.period
        return is_old and peer.closed.issuperset(peer.contact[1:])

    def unheard(self, name: str) -> float:
        return self.ran - self.known[name].heard

    def learn(self, roster: Mapping[str, Contact]) -> None:
        for name, contact in roster.items():
            if name != self.id and name not in self.known:
                self.known[name] = Peer(contact)

    def send(self, name: str, asks: bool, way: int | None = None, plan: Plan | None = None) -> None:
        peer = self.known[name]
        ways = [peer.way if way is None else way]
        self._send(name, peer.contact, ways, peer.time, asks, plan=plan)

    def call(self, names: Iterable[str], endpoints: Iterable[Contact]) -> None:
        """Once a period, tries every address of a few of these: the longer unheard, the less often."""
        due = {f"~{it}": it for it in endpoints if self._is_due(f"~{it}", self.ran)}
        due |= {it: self.known[it].contact for it in names if self._is_due(it, self.unheard(it))}
        # All launchers begin with the one that wins a tie.
        order = sorted(sorted(due, reverse=True), key=lambda it: self._called.get(it, -math.inf))
        for name in order[:_CALLS_A_PERIOD]:
            self._called[name], peer = self.ran, self.known.get(name)
            ways = range(len(due[name]) - 1)
            self._send(name, due[name], ways, peer.time if peer else 0.0, True, is_call=True)

    def introduce(self, name: str, contact: Contact, way: int) -> None:
        """Greets the leader of another launcher."""
        self.learn({name: contact})
        if name != self.id and self._is_due(name, 0):
            self._called[name] = self.ran
            self._send(name, contact, [way], self.known[name].time, True, is_call=True)

    def _is_due(self, name: str, unheard: float) -> bool:
        gap = min(max(unheard / 4, self.period), _LONGEST_BETWEEN_CALLS)
        return self.ran >= self._called.get(name, -math.inf) + gap

    def _handle(self, message: Message, plan: Plan | None) -> None:
        name, serial, contact = message["id"], message["serial"], message["contact"]
        if message["to"] != self.id or not self.now - SILENCE < message["echo"] <= self.now:
            if serial > self._answered.get(name, 0):
                self._answered[name] = serial
                self._send(name, contact, [message["way"]], message["time"], True, is_call=True)
            return
        peer = self.known.get(name) or self.known.setdefault(name, Peer(contact))
        if serial <= peer.serial:
            return
        peer.contact, peer.serial = contact, serial
        peer.time, peer.way = message["time"], message["way"]
        peer.closed, peer.closed_since = set(), math.inf
        # A launcher that can send but not hear keeps echoing the same time.
        if message["echo"] > peer.echo:
            peer.echo, peer.heard_at, peer.heard = message["echo"], self.now, self.ran
        if peer.echo >= self._owners.get(port := (contact[0], contact[1]), peer).echo:
            self._owners[port] = peer
        self._hear(name, message, plan)

    def _send(
        self,
        name: str,
        contact: Contact,
        ways: Iterable[int],
        echo: float,
        asks: bool,
        plan: Plan | None = None,
        is_call: bool = False,
    ) -> None:
        self._serial += 1
        head = {"id": self.id, "serial": self._serial, "time": self.now, "contact": self.contact}
        message = head | {"to": name, "echo": echo, "asks": asks} | self._words(name)
        self.outbox += (Datagram(contact, it, message | {"way": it}, plan, is_call) for it in ways)


class Ways:
    """A follower sends one report a period, by each of its leader's networks in turn."""

    #: How long and how often a way must fail, while others work, to count as lost.
    _LOST_S, _LOST_TRIES = 3 * SILENCE, 8

    def __init__(self, period: float) -> None:
        self._period, self._turn = period, 0
        #: The periods in which a leader was heard, and their count when each way last answered.
        self._periods = 0
        self._answered: dict[int, int] = {}
        self._unanswered: set[int] = set()

    def answered(self, way: int) -> None:
        self._answered[way] = self._periods
        self._unanswered.discard(way)

    def next(self, leader: Peer, unheard: float) -> list[int]:
        count, is_heard = len(leader.contact) - 1, unheard < 1.5 * self._period
        self._periods += is_heard
        ways = [(self._turn + it) % count for it in range(1 if is_heard else 3)]
        self._turn += len(ways)
        if not self._unanswered.isdisjoint(ways):
            ways.insert(0, leader.way)
        self._unanswered.update(ways)
        return list(dict.fromkeys(ways))

    def judge(self) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """The ways that work, and those that are lost. For a while a way is neither."""
        limit = max(self._LOST_S / self._period, self._LOST_TRIES * len(self._answered))
        ages = sorted((way, self._periods - at) for way, at in self._answered.items())
        return (
            tuple(way for way, age in ages if age < limit / 2),
            tuple(way for way, age in ages if age > limit),
        )
