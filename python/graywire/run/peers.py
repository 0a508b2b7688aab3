"""The launchers of one run: how they find each other, choose a leader, and hold their leases.

They speak by UDP, on every network that they have, and need no store, so no host is special once
they have met. A follower sends its report to its leader, which answers with its plan. Each echoes
the other's clock, so a message that was delayed or recorded counts for nothing.

A launcher whose leader is silent leads itself, and tells all. Whoever has no leader with a quorum
follows the strongest that it hears. Only a leader with a quorum plans or grants leases, and a lease
lapses before its holder counts as silent.
"""

import argparse
import contextlib
import errno
import fcntl
import hmac
import json
import logging
import os
import secrets
import socket
import threading
import time
import zlib
from typing import Any

from graywire.run.plan import Plan, Report, decide

_log = logging.getLogger("graywire.run")

#: In seconds: between two messages, for which a lease holds, and after which a host is given up.
PERIOD, LEASE, SILENCE = 0.1, 1.5, 1.8
_IP_RECVERR, _SIOCGIFADDR = 11, 0x8915

#: A launcher's port, and its addresses.
Contact = list[Any]


class Peers:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.id = options, secrets.token_hex(6)
        self.size = options.hosts + options.spares
        self.quorum = max(options.hosts, self.size // 2 + 1)
        command = options.rdzv_id, options.hosts, options.spares, options.nproc_per_node
        words = os.environ.get("GRAYWIRE_KEY"), *command, options.training_script
        self.key = json.dumps([*words, options.training_script_args]).encode()
        self.endpoint = _resolve(options.endpoint, options.join_timeout)
        self.socket, self.address = _listen(self.endpoint, options.local_addr)
        self.contact = [self.socket.getsockname()[1], *dict.fromkeys([self.address, *_rails()])]
        self.roster: dict[str, Contact] = {self.id: self.contact}
        self.plan, self.lease = Plan(), 0.0
        #: The leader, how strong it says that it is, and its clock.
        self.leader, self.strength, self.echo = self.id, [False, 0, self.id], 0.0
        #: By that clock, when the present plan was sent. Networks may reorder messages.
        self.planned = 0.0
        #: When each launcher was last heard, and the addresses at which its port has since been closed.
        self.heard: dict[str, float] = {}
        self.closed: set[tuple[str, int]] = set()
        #: For the leader: each follower's last message, and who is known to be silent.
        self.followers: dict[str, dict[str, Any]] = {}
        self.silent: set[str] = set()
        #: When this launcher last spoke, and what it said.
        self.sent: tuple[float, Any] = 0.0, None
        self.has_warned = False
        if options.hosts > 1:
            threading.Thread(target=self._follow_endpoint, daemon=True).start()

    def turn(self, report: Report) -> None:
        """Reads what has come, and speaks if that is due or there is news."""
        self._read()
        now = time.monotonic()
        # They claim the lead one after another, so that a large job is not flooded with claims.
        delay = min(sorted(self.roster).index(self.id) * 0.02, 1)
        if self.leader != self.id and self._is_silent(self.leader, now - delay):
            self.heard = dict.fromkeys(self.roster, now) | {self.leader: -SILENCE}
            self.leader, self.followers = self.id, {}
        if self.leader == self.id:
            self._lead(report, now)
        news = self.leader, self.plan, report, len(self.followers)
        if now < self.sent[0] + PERIOD and news == self.sent[1]:
            return
        self.sent = now, news
        state = [self.plan, self.roster]
        version = zlib.crc32(json.dumps(state).encode())
        if self.leader != self.id:
            self._send(self.roster[self.leader], echo=self.echo, report=report, version=version)
            return
        others = {it: contact for it, contact in self.roster.items() if it != self.id}
        if self.size > 1 and not any(
            it[0] == self.endpoint[1] and self.endpoint[0] in it for it in self.roster.values()
        ):
            others[""] = [self.endpoint[1], self.endpoint[0]]
        for launcher, contact in others.items():
            last = self.followers.get(launcher, {})
            self._send(
                contact,
                strength=self.strength,
                echo=[launcher, last.get("time", 0)],
                lease=self.lease - now,
                state=None if last.get("version") == version else state,
            )

    def has_told_all(self) -> bool:
        """Whether the leader may leave, since every launcher that runs has the plan."""
        return self.leader != self.id or self.silent >= self.roster.keys() - {self.id}

    def _lead(self, report: Report, now: float) -> None:
        silent = {it for it in self.roster if it != self.id and self._is_silent(it, now)}
        reports = {self.id: report} | {it: Report(*m["report"]) for it, m in self.followers.items()}
        for launcher in (silent - self.silent) & self.heard.keys() if not self.plan.end else ():
            _log.warning("the launcher at %s is silent", self.roster[launcher][1])
        self.silent = silent
        # A newcomer takes the seat of one that is gone.
        for launcher in list(silent - set(self.plan.places))[
            : max(len(self.roster) - self.size, 0)
        ]:
            del self.roster[launcher]
            self.followers.pop(launcher, None)
        echoes = [now, *(m["echo"] for it, m in self.followers.items() if it not in silent)]
        echoes = sorted(echoes, reverse=True)[self.quorum - 1 :]
        self.lease = echoes[0] + LEASE if echoes else 0.0
        self.strength = [self.lease > now, len(self.roster.keys() - self.silent), self.id]
        if self.lease > now:
            silent = silent | (set(self.plan.places) | reports.keys()) - self.roster.keys()
            self.plan = decide(
                self.plan, reports, silent, self.options.hosts, self.options.max_restarts
            )

    def _is_silent(self, launcher: str, now: float) -> bool:
        port, *addresses = self.roster[launcher]
        is_closed = all((it, port) in self.closed for it in addresses)
        return is_closed or now > self.heard.get(launcher, -SILENCE) + SILENCE

    def _read(self) -> None:
        # The kernel says at once that a killed launcher's port is closed.
        with contextlib.suppress(BlockingIOError):
            while True:
                _, notes, _, target = self.socket.recvmsg(1, 256, socket.MSG_ERRQUEUE)
                if notes and memoryview(notes[0][2][:4]).cast("I")[0] == errno.ECONNREFUSED:
                    self.closed.add(target)
        with contextlib.suppress(OSError):
            for _ in range(4 * self.size + 64):
                data, source = self.socket.recvfrom(1 << 16)
                if hmac.compare_digest(data[:32], hmac.digest(self.key, data[32:], "sha256")):
                    self._handle(json.loads(zlib.decompress(data[32:])))
                elif not self.has_warned:
                    self.has_warned = True
                    _log.warning("%s has another command line or GRAYWIRE_KEY", source[0])

    def _handle(self, message: dict[str, Any]) -> None:
        sender, contact, now = message["id"], message["contact"], time.monotonic()
        if sender == self.id:
            return
        self.roster[sender] = contact
        self.closed -= {(it, contact[0]) for it in contact[1:]}
        if "see" in message:
            self.roster.setdefault(*message["see"])
        elif "report" in message:
            if self.leader == self.id and now < message["echo"] + SILENCE:
                self.followers[sender], self.heard[sender] = message, now
        else:
            self._hear_leader(sender, message, now)

    def _hear_leader(self, sender: str, message: dict[str, Any], now: float) -> None:
        if sender != self.leader:
            # A claim does not show that its sender can hear, so only a newcomer's counts.
            self.heard.setdefault(sender, now)
            is_led = self.lease > now
            if is_led or (
                message["strength"][1:] < self.strength[1:] and not message["strength"][0]
            ):
                if self.leader != self.id:
                    self._send(message["contact"], see=[self.leader, self.roster[self.leader]])
                return
            self.leader, self.followers, self.planned, self.heard = sender, {}, 0.0, {sender: now}
        self.strength, self.echo = message["strength"], message["time"]
        launcher, sent = message["echo"]
        if launcher != self.id or now > sent + SILENCE or message["time"] < self.planned:
            return
        self.heard[sender], self.planned = max(self.heard[sender], sent), message["time"]
        if message["lease"] <= 0:
            return
        self.lease = max(self.lease, sent + message["lease"])
        if message["state"]:
            plan, roster = message["state"]
            self.plan, self.roster = Plan(*plan), roster | {self.id: self.contact}

    def _send(self, contact: Contact, **fields: Any) -> None:
        message = {"id": self.id, "contact": self.contact, "time": time.monotonic(), **fields}
        body = zlib.compress(json.dumps(message).encode(), 1)
        for address in contact[1:]:
            # The first try may only report what became of an earlier datagram.
            for _ in range(2):
                with contextlib.suppress(OSError):
                    self.socket.sendto(
                        hmac.digest(self.key, body, "sha256") + body, (address, contact[0])
                    )
                    break

    def _follow_endpoint(self) -> None:
        """A pod that is started again has its old name and a new address."""
        while True:
            time.sleep(5)
            with contextlib.suppress(OSError):
                self.endpoint = _resolve(self.options.endpoint, 0)


def _resolve(endpoint: tuple[str, int], patience: float) -> tuple[str, int]:
    (host, port), give_up = endpoint, time.monotonic() + patience
    while True:
        try:
            return socket.gethostbyname(host), port
        except OSError as error:
            if time.monotonic() > give_up or ":" in host:
                raise OSError(f"{host} has no IPv4 address: {error}") from None
            time.sleep(1)


def _listen(endpoint: tuple[str, int], own: str | None) -> tuple[socket.socket, str]:
    """Takes the endpoint's port if it is free, so that a host which comes back is found again."""
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((endpoint[0], 1))
        address = socket.gethostbyname(own) if own else probe.getsockname()[0]
    listener = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    listener.setsockopt(socket.SOL_IP, _IP_RECVERR, 1)
    where = address if endpoint[0] == address == "127.0.0.1" else ""
    try:
        listener.bind((where, endpoint[1]))
    except OSError:
        listener.bind((where, 0))
    return listener, address


def _rails() -> list[str]:
    found = []
    for name in filter(None, os.environ.get("GRAYWIRE_INTERFACES", "").split(",")):
        with socket.socket() as probe, contextlib.suppress(OSError):
            if not name[0].isdigit():
                name = socket.inet_ntoa(
                    fcntl.ioctl(probe, _SIOCGIFADDR, name.encode().ljust(40, b"\0"))[20:24]
                )
            found.append(socket.inet_ntoa(socket.inet_aton(name)))
    return found
