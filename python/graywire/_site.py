"""Where a rank has found PyTorch's store, so that records relayed from another store are told from its own.

Ranks may know one machine by several addresses, but a rank on that machine knows them all. So it is enough
that either of two ranks takes the other's site for its own.
"""

import contextlib
import functools
import ipaddress
import socket
from typing import Any

from graywire import _native


class Site:
    """The machine called ``host``. With ``None``, every site matches."""

    def __init__(self, host: str | None) -> None:
        found = socket.getaddrinfo(host, 1, type=socket.SOCK_DGRAM) if host else []
        addresses = {str(it[4][0]) for it in found}
        self._is_own = functools.cache(_is_own)
        self._is_here = any(map(self._is_own, addresses))
        # To others, a loopback address says nothing.
        self._words = {it for it in addresses if not _is_private_to_a_host(it)}
        if self._is_here:
            self._words.add(str(_native.neighbourhood()))
        self.name = ",".join(sorted(self._words))
        #: The last site that did not match.
        self.other = ""

    def matches(self, name: str) -> bool:
        words = set(name.split(","))
        if (
            not self.name
            or words & self._words
            or (self._is_here and any(map(self._is_own, words)))
        ):
            return True
        self.other = name
        return False

    def echo(self, name: str) -> str:
        """What to tell a rank at the site ``name``: that, if it is known to be this one."""
        return name if self.matches(name) else self.name


def _is_private_to_a_host(address: str) -> bool:
    parsed = ipaddress.ip_address(address)
    return parsed.is_loopback or parsed.is_unspecified


def _is_own(address: str) -> bool:
    try:
        if _is_private_to_a_host(address):
            return True
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        with socket.socket(family, socket.SOCK_DGRAM) as probe:
            probe.bind((address, 0))
    except (OSError, ValueError):
        return False
    return True


def address_towards(names: list[str | None]) -> str:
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
