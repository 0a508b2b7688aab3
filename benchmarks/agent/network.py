"""Hosts with two NICs each around a Linux bridge, in network namespaces or on separate machines.

Machine 0 is the switch. Host H's NIC N is `nN`, with the address 10.9.N.H, and ends on the port `pHnN`.
Loss is by nftables, on the wire between the two agents, and for each frame after segmentation.
"""

import contextlib
import json
import os
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python" / "checks"))

from namespaces import Namespace, chance

NICS = 2
VXLAN_PORT = 8400


class Machine(Namespace):
    """It answers ARP only on the NIC that has the address, and its programs print into pipes."""

    def __init__(self, stack: contextlib.ExitStack) -> None:
        super().__init__(stack)
        self.shell("echo 1 >/proc/sys/net/ipv4/conf/all/arp_ignore")

    def start(self, command: list[str], **options) -> subprocess.Popen:
        return super().start(*command, **{"stdout": subprocess.PIPE, "text": True} | options)


def shell(script: str) -> str:
    return subprocess.check_output(["sh", "-ec", script], text=True)


@dataclass(frozen=True)
class Way:
    """One direction of one link. `up` is from the host to the switch."""

    host: int
    nic: int
    up: bool

    def __str__(self) -> str:
        return f"{'up' if self.up else 'down'}{self.host}n{self.nic}"


class Network(contextlib.ExitStack):
    """`here` holds the machines that this program runs, by number."""

    here: dict[int, Machine]

    def __init__(self, hosts: int):
        super().__init__()
        self.hosts = hosts
        self.links = [(host, nic) for host in range(1, hosts + 1) for nic in range(NICS)]

    def configure(self, offloads: bool, rate: str | None) -> None:
        state = "on" if offloads else "off"
        for number, machine in self.here.items():
            script = [] if number else ["ip link add br0 up type bridge"]
            for host, nic in self.links:
                if number not in (0, host):
                    continue
                name = f"n{nic}" if number else f"p{host}n{nic}"
                role = (
                    "ip address add 10.9.{1}.{0}/24 dev {2}"
                    if number
                    else "ip link set {2} master br0"
                )
                script += [role.format(host, nic, name), f"ip link set {name} up"]
                features = ("tso", "gso", "gro", "tx-udp-segmentation")
                script += [f"ethtool -K {name} " + " ".join(f"{it} {state}" for it in features)]
                if rate:
                    script += [
                        f"tc qdisc add dev {name} root tbf rate {rate} burst 128k limit 256k"
                    ]
            machine.shell("\n".join(script))

    def nft(self, way: Way) -> subprocess.Popen | None:
        """An `nft` that waits for commands, if `way` is injected here. Its chain is `netdev wire WAY`."""
        raise NotImplementedError


class Namespaces(Network):
    """All on this machine. Without `wire`, the links are plain veth pairs and can lose nothing."""

    def __init__(self, hosts: int, wire: bool = True):
        super().__init__(hosts)
        self.here = {number: Machine(self) for number in range(hosts + 1)}
        self.wire, switch = Machine(self), self.here[0]
        script, rules = [], ["add table netdev wire"]
        for host, nic in self.links:
            link = f"{host}n{nic}"
            if not wire:
                switch.connect(f"p{link}", self.here[host], f"n{nic}")
                continue
            self.wire.connect(f"host{link}", self.here[host], f"n{nic}")
            self.wire.connect(f"switch{link}", switch, f"p{link}")
            # The pair in the middle takes one segment at a time, so the kernel segments on the way in.
            self.wire.connect(f"up{link}", self.wire, f"down{link}")
            hops = {"host": "down", "up": "switch", "switch": "up", "down": "host"}
            for here, there in hops.items():
                name = here + link
                script += [f"ip link set {name} addrgenmode none", f"ip link set {name} up"]
                script += [f"ethtool -K {name} tso off tx-udp-segmentation off"]
                if here in ("host", "switch"):
                    # A veth whose peer has GRO drops what its ring cannot hold, unless it has a queue.
                    script += [f"tc qdisc add dev {name} root pfifo limit 100000"]
                hook = f"{{ type filter hook ingress device {name} priority 0; }}"
                rules += [
                    f"add chain netdev wire {name}",
                    f"add chain netdev wire at_{name} {hook}",
                ]
                rules += [f"add rule netdev wire at_{name} jump {name}"]
                rules += [f"add rule netdev wire at_{name} fwd to {there}{link}"]
        self.wire.shell("\n".join([*script, "nft -f - <<EOF", *rules, "EOF"]))

    def wire_drops(self) -> dict[str, int]:
        """Frames that the kernel found no room for in the wire. The agents rightly take them for loss."""
        devices = json.loads(self.wire.shell("ip -s -j link"))
        drops = {
            f"{it['ifname']} {way}": it["stats64"][way]["dropped"]
            for it in devices
            for way in ("rx", "tx")
        }
        return {name: count for name, count in drops.items() if count}

    def nft(self, way: Way) -> subprocess.Popen:
        return self.wire.start(["nft", "-f", "-"], stdin=-1)


class Tunnels(Network):
    """One of several machines. Each link is a VXLAN tunnel, whose datagrams are dropped as they arrive."""

    def __init__(self, addresses: list[str], own: int):
        super().__init__(len(addresses) - 1)
        self.here, self.own = {own: Machine(self)}, own
        route = shell(f"ip -o route get {addresses[0 if own else 1]}").split()
        device = route[route.index("dev") + 1]
        hook = f"{{ type filter hook ingress device {device} priority 0; }}"
        script, rules = [], ["add table netdev wire", "delete table netdev wire"]
        rules += ["add table netdev wire", f"add chain netdev wire arrivals {hook}"]
        for host, nic in self.links:
            if own in (0, host):
                name, far = (f"n{nic}", 0) if own else (f"p{host}n{nic}", host)
                port, way = VXLAN_PORT + host * NICS + nic, Way(host, nic, up=not own)
                tunnel = f"vxlan id {port} remote {addresses[far]} dstport {port} nolearning"
                script += [f"ip link add {name} mtu 1500 type {tunnel}"]
                script += [f"ip link set {name} netns {self.here[own].pid}"]
                rules += [f"add chain netdev wire {way}"]
                rules += [f"add rule netdev wire arrivals udp dport {port} jump {way}"]
        shell("\n".join([*script, "nft -f - <<EOF", *rules, "EOF"]))

    def nft(self, way: Way) -> subprocess.Popen | None:
        if self.own != (0 if way.up else way.host):
            return None
        return subprocess.Popen(["nft", "-f", "-"], stdin=-1, text=True)


def loss_rule(way: Way, share: float) -> str:
    flush = f"flush chain netdev wire {way}\n"
    return flush + (f"add rule netdev wire {way} {chance(share)} drop\n" if share else "")


def need_root() -> None:
    if os.geteuid() != 0:
        raise SystemExit("This needs root, for network namespaces and eBPF.")
