"""The fabric's names and addresses.

A link is `s3n1`, from server 3's NIC 1 to its leaf, or `l2p0`, from leaf 2 to spine 0. A way is one
direction of a link: `u_s3n1` leads up, towards the spines, and `d_s3n1` down.
"""

import math
from dataclasses import dataclass
from functools import cached_property


@dataclass(frozen=True)
class Link:
    name: str
    #: The node and the interface at each end.
    lower: tuple[str, str]
    upper: tuple[str, str]
    #: The first three bytes of both ends' addresses. The upper end's last is 1, and the lower's 2.
    subnet: str
    mbit: float

    @property
    def up(self) -> str:
        return f"u_{self.name}"

    @property
    def down(self) -> str:
        return f"d_{self.name}"

    @property
    def ways(self) -> list[str]:
        return [self.up, self.down]


def link_of(way: str) -> str:
    return way[2:]


@dataclass(frozen=True)
class Shape:
    servers: int = 4
    nics: int = 2
    #: The servers under one leaf.
    per_leaf: int = 2
    spines: int = 2
    #: An access link's rate. A leaf's uplinks together carry what its access links do.
    mbit: float = 40
    mtu: int = 1500
    queue_ms: float = 10

    @cached_property
    def server_names(self) -> list[str]:
        return [f"s{it}" for it in range(self.servers)]

    @cached_property
    def leaf_names(self) -> list[str]:
        return [f"l{it}" for it in range(math.ceil(self.servers / self.per_leaf) * self.nics)]

    @cached_property
    def spine_names(self) -> list[str]:
        return [f"p{it}" for it in range(self.spines)]

    @cached_property
    def access(self) -> list[Link]:
        return [
            Link(
                f"s{server}n{nic}",
                (f"s{server}", f"n{nic}"),
                (f"l{server // self.per_leaf * self.nics + nic}", f"swp{server}"),
                f"10.{nic + 1}.{server}",
                self.mbit,
            )
            for server in range(self.servers)
            for nic in range(self.nics)
        ]

    @cached_property
    def uplinks(self) -> list[Link]:
        return [
            Link(
                f"l{leaf}p{spine}",
                (f"l{leaf}", f"swu{spine}"),
                (f"p{spine}", f"swd{leaf}"),
                f"10.{100 + spine}.{leaf}",
                self.mbit * self.per_leaf / self.spines,
            )
            for leaf in range(len(self.leaf_names))
            for spine in range(self.spines)
        ]

    @cached_property
    def links(self) -> list[Link]:
        return self.access + self.uplinks

    def under(self, switch: str) -> list[Link]:
        """The links that lead down from a leaf or a spine."""
        return [it for it in self.links if it.upper[0] == switch]

    def link_at(self, node: str, interface: str) -> Link:
        return next(it for it in self.links if (node, interface) in (it.lower, it.upper))

    def __str__(self) -> str:
        hosts = f"{self.servers} servers x {self.nics} NICs"
        switches = f"{len(self.leaf_names)} leaves, {self.spines} spines"
        return f"{hosts}, {switches}, {self.mbit:g} Mbit/s, MTU {self.mtu}"
