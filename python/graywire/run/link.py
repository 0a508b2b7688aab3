"""The launchers' sockets: UDP on every network that they have, authenticated by the run's key."""

import argparse
import collections
import contextlib
import errno
import fcntl
import hmac
import json
import logging
import os
import secrets
import socket
import sys
import threading
import time
import zlib
from collections.abc import Iterator

from graywire import _native
from graywire.run.peers import LEASE, Datagram, Message
from graywire.run.plan import Contact, Plan, from_json

_log = logging.getLogger("graywire.run")

#: Launchers of another version fail to authenticate.
_VERSION = 5
_IP_RECVERR, _SIOCGIFADDR = 11, 0x8915
_LOOPBACK = "127.0.0.1"
_MAC_BYTES = 32
_MAKE_A_KEY = "give every host the same secret, as by `export GRAYWIRE_KEY=$(openssl rand -hex 16)`"


class Link:
    def __init__(self, options: argparse.Namespace) -> None:
        self._options, secret = options, os.environ.get("GRAYWIRE_KEY")
        host, port = options.endpoint
        addresses = _resolve(host, options.join_timeout)
        #: With no key, the launchers are one user's on one machine.
        self.is_confined = not secret and options.hosts > 1
        if self.is_confined:
            if not all(map(_is_own, addresses)):
                raise ValueError(
                    "these launchers span machines, so anyone who reaches them could join the "
                    f"run; {_MAKE_A_KEY}"
                )
            if not _is_loopback(host):
                _log.warning(
                    "with no key, no launcher of another machine can join; %s", _MAKE_A_KEY
                )
            host, addresses = _LOOPBACK, [_LOOPBACK]
        if options.hosts == 1:
            secret = secrets.token_hex(16)
        sizes = options.hosts, options.leeway, options.spares, options.nproc_per_node
        command = options.rdzv_id, *sizes
        program = options.training_script, options.training_script_args
        words = _VERSION, secret and _native.read_key(secret).hex(), command, program
        self.key = hmac.digest(b"", json.dumps([it or None for it in words]).encode(), "sha256")
        where = _LOOPBACK if host in ("localhost", _LOOPBACK) else ""
        # Calls have a socket of their own, as those to hosts that are off may fill its buffer.
        self.socket, self._calls = _open(), _open()
        self._calls.bind((where, 0))
        self._stream = _bind(self.socket, where, port)
        own = options.local_addr and socket.gethostbyname(options.local_addr)
        own_addresses = [where] if where else [own or _address_towards(addresses[0]), *_rails()]
        self.contact: Contact = [self.socket.getsockname()[1], *own_addresses]
        self.endpoints: list[Contact] = [[port, it] for it in addresses if options.hosts > 1]
        #: The last plan that was sent, as it was encoded.
        self._plan: tuple[Plan | None, bytes] = None, b""
        #: How the last few datagrams to each address began.
        self._sent = collections.defaultdict[tuple[str, int], collections.deque[bytes]](
            lambda: collections.deque(maxlen=4)
        )
        #: Until when each sender counts as this user's.
        self._trusted: dict[tuple[bytes, tuple[str, int]], float] = {}
        self._warned: set[str] = set()
        if not where:
            threading.Thread(target=self._follow_endpoint, daemon=True).start()

    def close(self) -> None:
        """The others then see at once that this launcher has gone. Its exit may take seconds more."""
        self.socket.close()
        self._calls.close()
        self._stream.close()

    def listen(self) -> socket.socket:
        """On TCP, at the number of the UDP port. Something else may have the endpoint's."""
        if not self._stream.getsockname()[1]:
            self._stream.bind(self.socket.getsockname())
        self._stream.listen()
        return self._stream

    def refusals(self) -> Iterator[tuple[str, int]]:
        """The addresses whose kernels say that the port is closed, and quote what was sent there."""
        for each in self.socket, self._calls:
            with contextlib.suppress(BlockingIOError):
                while True:
                    quoted, notes, _, target = each.recvmsg(_MAC_BYTES, 256, socket.MSG_ERRQUEUE)
                    error = int.from_bytes(notes[0][2][:4], sys.byteorder) if notes else 0
                    if error == errno.ECONNREFUSED and quoted in self._sent.get(target, ()):
                        yield target

    def messages(self) -> Iterator[tuple[Message, Plan | None]]:
        for _ in range(
            4 * (self._options.hosts + self._options.leeway + self._options.spares) + 256
        ):
            try:
                data, source = self.socket.recvfrom(1 << 16)
            except BlockingIOError:
                return
            except OSError:
                # That only says what became of a datagram that was sent.
                continue
            mac, body = data[:_MAC_BYTES], data[_MAC_BYTES:]
            if not hmac.compare_digest(mac, hmac.digest(self.key, body, "sha256")):
                self._warn("%s has another command line, release or GRAYWIRE_KEY", source[0])
            elif not self.is_confined or self._is_own_users(body, source):
                text, _, packed = body.partition(b"\n")
                plan = Plan(*from_json(json.loads(zlib.decompress(packed)))) if packed else None
                yield json.loads(text), plan

    def send(self, datagram: Datagram) -> None:
        if _is_loopback(self.contact[1]) and not _is_loopback(datagram.target[1]):
            # On the endpoint's own host its name may lead to the loopback, as under Debian.
            with contextlib.suppress(OSError):
                self.contact[1] = _address_towards(datagram.target[1])
        body = json.dumps(datagram.message, separators=(",", ":")).encode()
        if datagram.plan:
            if datagram.plan is not self._plan[0]:
                self._plan = datagram.plan, zlib.compress(json.dumps(datagram.plan).encode())
            body += b"\n" + self._plan[1]
        self._sent[datagram.address].append(mac := hmac.digest(self.key, body, "sha256"))
        # The first try may only report what became of an earlier datagram.
        for _ in range(2):
            with contextlib.suppress(OSError):
                sender = self._calls if datagram.is_call else self.socket
                sender.sendto(mac + body, datagram.address)
                break

    def _is_own_users(self, body: bytes, source: tuple[str, int]) -> bool:
        # A message begins with its sender's name. The kernel's table is slow to read.
        sender, now = (body.partition(b",")[0], source), time.monotonic()
        if now < self._trusted.get(sender, 0):
            return True
        if (owners := _owners(source)) == {os.geteuid()}:
            self._trusted[sender] = now + LEASE
            return True
        if owners:
            self._warn("the launcher at port %s is another user's, and there is no key", source[1])
        return False

    def _warn(self, words: str, detail: object) -> None:
        if words not in self._warned:
            self._warned.add(words)
            _log.warning(words, detail)

    def _follow_endpoint(self) -> None:
        """A pod that is started again has its old name and a new address."""
        host, port = self._options.endpoint
        while True:
            time.sleep(5)
            with contextlib.suppress(OSError):
                self.endpoints = [[port, it] for it in _resolve(host, 0)]


def _is_loopback(host: str) -> bool:
    return host == "localhost" or host.startswith("127.")


def _is_own(address: str) -> bool:
    with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind((address, 0))
        return True
    return False


def _resolve(host: str, patience: float) -> list[str]:
    give_up = time.monotonic() + patience
    while True:
        try:
            return socket.gethostbyname_ex(host)[2]
        except OSError as error:
            if time.monotonic() > give_up or ":" in host:
                raise OSError(f"{host} has no IPv4 address: {error}") from None
            time.sleep(1)


def _address_towards(address: str) -> str:
    # Connecting a UDP socket consults the routing table, and sends nothing.
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((address, 1))
        return str(probe.getsockname()[0])


def _open() -> socket.socket:
    opened = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    opened.setsockopt(socket.SOL_IP, _IP_RECVERR, 1)
    for buffer in socket.SO_RCVBUF, socket.SO_SNDBUF:
        opened.setsockopt(socket.SOL_SOCKET, buffer, 1 << 20)
    return opened


def _bind(datagrams: socket.socket, address: str, port: int) -> socket.socket:
    """Takes the endpoint's port if it is free, so that a host which comes back is found again.

    Returns a socket for TCP. If the kernel chooses the number, that one is bound to it too.
    """
    with contextlib.suppress(OSError):
        if port:
            datagrams.bind((address, port))
            return socket.socket()
    while True:
        (stream := socket.socket()).bind((address, 0))
        try:
            datagrams.bind(stream.getsockname())
            return stream
        except OSError as error:
            stream.close()
            if error.errno != errno.EADDRINUSE:
                raise


def _owners(source: tuple[str, int]) -> set[int]:
    """The users whose UDP sockets are bound to this address."""
    local = f"{int.from_bytes(socket.inet_aton(source[0]), sys.byteorder):08X}:{source[1]:04X}"
    with open("/proc/net/udp") as table:
        return {int(row[7]) for row in map(str.split, table) if row[1] == local}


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
