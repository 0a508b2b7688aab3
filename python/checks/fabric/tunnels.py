"""Servers whose NICs all share one tunnel that is limited in packets, as rented machines' do.

Each server's cables end at a bridge of its own, its leaf. That leaf's one uplink is the tunnel: it
sends so many packets a second, whatever their size, and queues for up to a second.
"""

import contextlib
import json
import random
from functools import cached_property

from .network import Fabric
from .shape import Link, Shape
from .wire import Wire

#: Each packet is charged so many bytes more, beside which its own hardly count.
_PRICE = 1_000_000
_SETTINGS = ["ipv6.conf.default.disable_ipv6=1", "bridge.bridge-nf-call-iptables=0"]
_SETTINGS += ["ipv4.conf.all.arp_ignore=1", "ipv4.conf.all.arp_announce=2"]


class LeafEach(Shape):
    """A rail is one subnet, in which server `s` has the address that ends in `s.2`."""

    @cached_property
    def leaf_names(self) -> list[str]:
        return [f"l{it}" for it in range(self.servers)]

    @cached_property
    def access(self) -> list[Link]:
        return [
            Link(f"s{at}n{nic}", (f"s{at}", f"n{nic}"), (f"l{at}", f"swp{nic}"), subnet, self.mbit)
            for at in range(self.servers)
            for nic in range(self.nics)
            for subnet in [f"10.{nic + 1}.{at}"]
        ]


class Tunnels(Fabric):
    """It has no spines and no routing, and only its tunnels are limited."""

    def __init__(self, stack: contextlib.ExitStack, servers: int, nics: int, seed: int = 0) -> None:
        self.shape = shape = LeafEach(servers, nics, per_leaf=1, spines=0, mtu=9000)
        self.draws = random.Random(seed)
        self._make_nodes(stack, _SETTINGS, [], Wire(stack, 0, self.draws))
        self.wire.ip(f"link add core up mtu {shape.mtu} type bridge")
        for name in shape.leaf_names:
            self.wire.connect(f"t_{name}", self.nodes[name], "tunnel", shape.mtu)
            self.wire.ip(f"link set t_{name} master core up")
            self.nodes[name].ip(
                f"link add br0 up mtu {shape.mtu} type bridge",
                "link set tunnel master br0 gso_max_segs 1 up",
            )
        for link in shape.access:
            self._cable(link)
        self.wire.open([way for link in shape.access for way in link.ways])

    def _cable(self, link: Link) -> None:
        for way, (name, port) in ((link.up, link.lower), (link.down, link.upper)):
            self.wire.connect(way, self.nodes[name], port, self.shape.mtu)
            self.wire.ip(f"link set {way} up")
            self.nodes[name].ip(f"link set {port} gso_max_segs 1 up")
        (server, nic), (leaf, port) = link.lower, link.upper
        self.nodes[leaf].ip(f"link set {port} master br0")
        # With neighbours that never lapse, ARP has no part in a run.
        rail = [it for it in self.shape.access if it.lower[1] == nic and it != link]
        self.nodes[server].ip(
            f"link set {nic} address {_mac(link)}",
            f"address add {link.subnet}.2/16 dev {nic}",
            *(f"neighbour add {it.subnet}.2 lladdr {_mac(it)} dev {nic}" for it in rail),
        )

    def limit(self, packets_per_s: int) -> None:
        """Replaces each tunnel's queue, and so its counts."""
        rate, burst = 8 * _PRICE * packets_per_s, _PRICE * max(16, packets_per_s // 500)
        for name in self.shape.leaf_names:
            self.nodes[name].shell(
                "tc qdisc delete dev tunnel root 2>/dev/null || true\n"
                f"tc qdisc add dev tunnel root handle 1: stab overhead {_PRICE}"
                f" tbf rate {rate} burst {burst} limit 1\n"
                f"tc qdisc add dev tunnel parent 1:1 pfifo limit {packets_per_s}"
            )

    def packets(self) -> float:
        """How many the mean tunnel has sent."""
        show = ["tc", "-s", "-j", "qdisc", "show", "dev", "tunnel"]
        queues = [json.loads(self.nodes[it].run(*show))[0] for it in self.shape.leaf_names]
        return float(sum(it["packets"] for it in queues)) / len(queues)


def _mac(link: Link) -> str:
    return ":".join(f"{int(it):02x}" for it in ["2", "0", *link.subnet.split("."), "2"])
