"""Makes the lost copies of ``train``'s snapshot again while no job can: re-replication, as in HDFS.

It needs no leader and no quorum, and remembers nothing. Each launcher asks the hosts that shared its
pieces which of them they still have, and gives the rest to another of the job's hosts. A piece that
is given needlessly costs only memory, until a job has its own copies again.
"""

import contextlib
import json
import logging
import secrets
import socket
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

from graywire.run.channel import MOST_BYTES, Channel
from graywire.run.guests import Guests, Snapshot, pieces_in
from graywire.run.peers import SILENCE
from graywire.torch._train.pieces import size_of

_log = logging.getLogger("graywire.run")

Address = tuple[str, int]
#: The hosts that are asked for room, beyond those that may have the pieces.
_MOST_STRANGERS = 4
#: How many connections are served at once. The kernel queues the others.
_SERVERS = 4


class Hosts(NamedTuple):
    #: Those that have shared this host's pieces, and the job's others.
    partners: Sequence[Address]
    others: Sequence[Address]


class Relay:
    def __init__(self, listen: Callable[[], socket.socket], key: bytes, machine: str) -> None:
        self.guests, self._listener, self._key, self._machine = Guests(), listen, key, machine
        self._hosts: Hosts | None = None
        self._has_warned = False
        self._wake, self._is_listening, self._meetings = threading.Event(), False, 0
        threading.Thread(target=self._give_when_due, daemon=True).start()

    def rest(self, meetings: int) -> None:
        """A job keeps the copies, and its ranks have all met so often to see to them.

        Only a new meeting shows that no guest is a last copy. A quorum may be of other hosts.
        """
        has_met = meetings != self._meetings
        self.work(None, meetings)
        if has_met:
            # The others may be first to need the port.
            self._listen()
            # To free gigabytes could take longer than a lease lasts.
            threading.Thread(target=self.guests.drop, daemon=True).start()

    def work(self, hosts: Hosts | None, meetings: int) -> None:
        """With no ``hosts``, it gives and takes nothing more, but keeps what it has been given."""
        self._hosts, self.guests.is_open, self._meetings = hosts, bool(hosts), meetings
        if hosts:
            self._wake.set()

    def _listen(self) -> None:
        if self._is_listening:
            return
        try:
            listener = self._listener()
        except OSError as error:
            if not self._has_warned:
                _log.info("this host can take no pieces of snapshots between jobs: %s", error)
            self._has_warned = True
            return
        self._is_listening = True
        for _ in range(_SERVERS):
            threading.Thread(target=self._serve, args=[listener], daemon=True).start()

    def give(self, hosts: Hosts) -> int:
        """One pass. Returns the bytes of which this host had the last copy, and now has not."""
        with self.guests.folders() as folders:
            if not (snapshot := self.guests.latest(folders)):
                return 0
            answering = []
            for address in *hosts.partners, *hosts.others[:_MOST_STRANGERS]:
                with contextlib.suppress(OSError):
                    if snapshot.pieces:
                        self._visit(address, snapshot, gives=False)
                        answering.append(address)
            before = sum(map(size_of, snapshot.pieces))
            for address in answering:
                with contextlib.suppress(OSError):
                    if snapshot.pieces:
                        self._visit(address, snapshot, gives=True)
            return before - sum(map(size_of, snapshot.pieces))

    def _give_when_due(self) -> None:
        while self._wake.wait():
            self._wake.clear()
            while hosts := self._hosts:
                began = time.monotonic()
                # Ranks may take over or remove any of these files meanwhile.
                with contextlib.suppress(OSError):
                    if size := self.give(hosts):
                        words = "copied %.1f MB of the snapshot to another host, in %.1f s"
                        _log.info(words, size / 1e6, time.monotonic() - began)
                time.sleep(SILENCE)

    def _visit(self, address: Address, snapshot: Snapshot, gives: bool) -> None:
        """Takes from the ``snapshot`` the pieces that another machine has, or has been given."""
        with socket.create_connection(address, timeout=SILENCE) as connection:
            channel, pieces = Channel(connection, self._key, is_caller=True), snapshot.pieces
            channel.send(json.dumps([self._machine, snapshot.lineage, [*pieces], gives]).encode())
            held, wanted = json.loads(channel.receive())
            for name in held:
                del pieces[name]
            for name in wanted:
                with open(pieces[name], "rb") as file:
                    while data := file.read(MOST_BYTES):
                        channel.send(data)
                channel.send(b"")
                channel.receive()
                del pieces[name]

    def _serve(self, listener: socket.socket) -> None:
        while listener.fileno() >= 0:
            with contextlib.suppress(OSError), listener.accept()[0] as connection:
                connection.settimeout(SILENCE)
                self._answer(Channel(connection, self._key, is_caller=False))
                # Whoever closes first keeps its port for a minute, and the next launcher needs this one.
                connection.recv(1)

    def _answer(self, channel: Channel) -> None:
        machine, lineage, names, gives = json.loads(channel.receive())
        # A second copy on one machine would outlive nothing that the first does not.
        names *= machine != self._machine
        with self.guests.folders() as folders:
            own = folders.get(lineage, [])
            held = pieces_in(own).keys() & names
            lacking = [it for it in names if gives and it not in held]
            folder = self.guests.make_room(lineage, own, lacking) if lacking else None
        wanted = [folder / it for it in lacking] if folder else []
        channel.send(json.dumps([[*held], [it.name for it in wanted]]).encode())
        for it in wanted:
            _take(channel, it)


def _take(channel: Channel, path: Path) -> None:
    """The piece counts for nobody until all of it is there."""
    draft = path.with_name(f"draft.{secrets.token_hex(8)}")
    try:
        with open(draft, "wb") as file:
            while data := channel.receive():
                file.write(data)
        if draft.stat().st_size != size_of(path.name):
            raise ConnectionError(f"{path.name} has changed while it was sent")
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
    channel.send(b"")
