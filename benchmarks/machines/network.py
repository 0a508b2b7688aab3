"""Each machine's NICs, `n0`, `n1` and so on, and their faults. `NICS=8` gives eight, in place of two.

Each rail is a VXLAN segment with a subnet of its own. Its tables are static, so nothing is flooded.
For agents, a NIC is instead cabled to a port of a bridge on the segment: a leaf of its own, in
another namespace of the same machine.
"""

import itertools
import json
import os
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from droppers import Dropper

NICS = tuple(f"n{rail}" for rail in range(int(os.environ.get("NICS", 2))))
VXLAN_PORT = 4790
#: The byte of a datagram that gives its first frame's kind, and those kinds.
KIND_OFFSET, KINDS = 18, {"data": 1, "acks": 2, "probes": 3, "checks": 10, "trains": 11}
IP, NFT = ["ip", "-batch", "-"], ["nft", "-f", "-"]


def run(command: list[str], lines: list[str], check: bool = True) -> None:
    errors = None if check else subprocess.DEVNULL
    subprocess.run(command, input="\n".join(lines) + "\n", text=True, check=check, stderr=errors)


def address(machine: int, rail: int) -> str:
    return f"172.{20 + rail}.{(machine + 1) >> 8}.{(machine + 1) & 255}"


def mac(machine: int, rail: int) -> str:
    return f"02:00:00:{rail:02x}:{machine >> 8:02x}:{machine & 255:02x}"


class Network:
    def __init__(self, hosts: list[str], index: int, mtu: int, with_leaf: bool):
        self.namespace = f"graywire-leaf-{hosts[index]}"
        self.leaf = ["ip", "netns", "exec", self.namespace] if with_leaf else []
        self.droppers: dict[str, Dropper] = {}
        self.remove()
        others = [other for other in range(len(hosts)) if other != index]
        if with_leaf:
            run(["ip", "netns", "add", self.namespace], [])
        for rail, nic in enumerate(NICS):
            tunnel = f"v{rail}" if with_leaf else nic
            ends = f"local {hosts[index]} dstport {VXLAN_PORT + rail}"
            run(IP, [f"link add {tunnel} mtu {mtu} type vxlan id {rail + 1} {ends} nolearning"])
            if with_leaf:
                self.add_cable(rail, mtu)
            lines = [f"link set {nic} address {mac(index, rail)} addrgenmode none"]
            lines += [f"link set {nic} up", f"address add {address(index, rail)}/16 dev {nic}"]
            for other in others:
                lines += [
                    f"neigh replace {address(other, rail)} lladdr {mac(other, rail)} dev {nic}"
                ]
            run(IP, lines)
            lines = [f"fdb add {mac(it, rail)} dev {tunnel} dst {hosts[it]} self" for it in others]
            run([*self.leaf, "bridge", "-batch", "-"], lines)
        self.add_chains()

    def add_cable(self, rail: int, mtu: int) -> None:
        """The NIC's far end is the leaf's port `pN`, which is bridged to the tunnel `vN`."""
        there = f"netns {self.namespace}"
        lines = [f"link set v{rail} {there}"]
        lines += [f"link add n{rail} mtu {mtu} type veth peer p{rail} mtu {mtu} {there}"]
        run(IP, lines)
        lines = [f"link add b{rail} type bridge mcast_snooping 0"]
        lines += [f"link set {it}{rail} addrgenmode none" for it in "bpv"]
        lines += [f"link set {it}{rail} master b{rail} up" for it in "pv"]
        run([*self.leaf, *IP], [*lines, f"link set b{rail} up"])

    def add_chains(self) -> None:
        """With no leaf, each way of a link has a chain beyond the NIC, so a sender sees no error."""
        lines = ["add table ip wire"]
        for rail in range(0 if self.leaf else len(NICS)):
            for way, hook in (("up", "postrouting"), ("down", "prerouting")):
                chain = f"ip wire at_{way}{rail}"
                lines += [f"add chain {chain} {{ type filter hook {hook} priority 0; }}"]
                lines += [f"add chain ip wire {way}{rail}"]
                lines += [f"add rule {chain} udp dport {VXLAN_PORT + rail} jump {way}{rail}"]
        lines += ["add table ip store"]
        lines += [
            f"add chain ip store {name} {{ type filter hook {hook} priority 0; }}"
            for name, hook in (("up", "output"), ("down", "input"))
        ]
        run(NFT, lines)

    def remove(self) -> None:
        lines = [f"link delete {it}{rail}" for it in "nv" for rail in range(len(NICS))]
        for prefix in ([], ["ip", "netns", "exec", self.namespace]):
            run([*prefix, "ip", "-force", "-batch", "-"], lines, check=False)
        run(["ip", "netns", "delete", self.namespace], [], check=False)
        for table in ("wire", "store", "count", "peers"):
            run(NFT, [f"delete table ip {table}"], check=False)

    def segment_early(self, is_early: bool, rails: Sequence[int] = range(len(NICS))) -> None:
        """Makes every frame cross these links by itself, so that it is lost by itself."""
        most = f"gso_max_segs {1 if is_early else 65535}"
        run(IP, [f"link set n{rail} {most}" for rail in rails])
        if self.leaf:
            run([*self.leaf, *IP], [f"link set p{rail} {most}" for rail in rails])

    def prepare_loss(self, chains: list[str], share: float) -> Callable[[], None]:
        """Does the slow part ahead of time, and returns what sets the loss."""
        if self.leaf:
            return self.prepare_loss_on_cables(chains, share)
        nft = subprocess.Popen(NFT, stdin=subprocess.PIPE, text=True)
        chance = f"numgen random mod 1000000 lt {round(share * 1e6)}" if share < 1 else ""
        lines = [f"flush chain ip wire {chain}" for chain in chains]
        lines += [f"add rule ip wire {chain} {chance} drop" for chain in chains if share]
        return lambda: nft.communicate("\n".join(lines) + "\n")

    def prepare_loss_on_cables(self, ways: list[str], share: float) -> Callable[[], None]:
        ends = {f"up{it}": (f"p{it}", self.namespace) for it in range(len(NICS))}
        ends |= {f"down{it}": (f"n{it}", None) for it in range(len(NICS))}
        new = {way: Dropper(*ends[way]) for way in ways if share}

        def set_loss() -> None:
            old = [self.droppers.pop(way) for way in ways if way in self.droppers]
            self.droppers |= new
            for it in new.values():
                it.lose(share)
            # To close one takes a while.
            for it in old:
                it.lose(0)
            for it in old:
                it.close()

        return set_loss

    def cut_store(self, port: int, ways: list[str]) -> None:
        ends = itertools.product(ways, ("sport", "dport"))
        lines = [f"add rule ip store {way} tcp {end} {port} drop" for way, end in ends]
        run(NFT, ["flush table ip store", *lines])

    def counts(self) -> dict[str, int]:
        """What all NICs have sent."""
        return sent_by(NICS, Path("/proc/net/dev").read_text())

    def packets_tunnelled(self) -> int:
        """Those of them that have gone beyond the server's cables, as no agent's frame does."""
        if not self.leaf:
            return self.counts()["packets"]
        devices = subprocess.check_output([*self.leaf, "cat", "/proc/net/dev"], text=True)
        return sent_by([f"v{rail}" for rail in range(len(NICS))], devices)["packets"]


def sent_by(names: Sequence[str], devices: str) -> dict[str, int]:
    """`devices` is what `/proc/net/dev` holds."""
    rows = [row for row in map(str.split, devices.splitlines()) if row[0].rstrip(":") in names]
    return {name: sum(int(row[at]) for row in rows) for name, at in (("bytes", 9), ("packets", 10))}


def count_traffic() -> None:
    """Begins to count this server's packets by kind, and to note the NICs that they go to.

    On a real subnet each of those would take an entry of the table of neighbours.
    """
    lines = ["add table ip peers", "add set ip peers seen { type ipv4_addr; flags dynamic; }"]
    lines += ["add chain ip peers out { type filter hook output priority 1; }"]
    rule = "add rule ip peers out"
    lines += [f"{rule} ip daddr != 172.20.0.0-172.{19 + len(NICS)}.255.255 accept"]
    lines += [f"{rule} oif lo accept", f"{rule} add @seen {{ ip daddr }}"]
    kind = f"meta l4proto udp @th,{8 * (8 + KIND_OFFSET)},8"
    matches = {name: f"{kind} {number}" for name, number in KINDS.items()}
    for name, match in (matches | {"streams": "meta l4proto tcp"}).items():
        lines += [f"add counter ip peers {name}", f"{rule} {match} counter name {name} accept"]
    run(NFT, lines)


def take_traffic() -> tuple[int, dict[str, int]]:
    """Since the last call: how many NICs, and the packets of each kind."""
    table = json.loads(subprocess.check_output(["nft", "-j", "list", "table", "ip", "peers"]))
    subprocess.check_output(["nft", "flush set ip peers seen; reset counters table ip peers"])
    (seen,) = (it["set"].get("elem", []) for it in table["nftables"] if "set" in it)
    counters = (it["counter"] for it in table["nftables"] if "counter" in it)
    return len(seen), {it["name"]: it["packets"] for it in counters}


def count_store(port: int) -> None:
    """Begins to count what the store on this machine sends and receives."""
    lines = ["add table ip count", "delete table ip count", "add table ip count"]
    for hook, end in (("output", "sport"), ("input", "dport")):
        lines += [f"add chain ip count {hook} {{ type filter hook {hook} priority 1; }}"]
        lines += [f"add rule ip count {hook} tcp {end} {port} counter"]
    run(NFT, [*lines, f"add rule ip count input tcp dport {port} tcp flags syn counter"])


def store_counts() -> dict[str, int]:
    table = json.loads(subprocess.check_output(["nft", "-j", "list", "table", "ip", "count"]))
    sent, received, dials = (
        it["rule"]["expr"][-1]["counter"] for it in table["nftables"] if "rule" in it
    )
    counts = {f"store_{name}": sent[name] + received[name] for name in ("bytes", "packets")}
    return counts | {"store_dials": dials["packets"]}


def packets_arrived() -> int:
    """How many have come to this machine, whether or not a fault then dropped them."""
    rows = (line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return sum(int(row[2]) for row in rows if row[0].rstrip(":") not in ("lo", *NICS))


def keep_paths_open(hosts: list[str], index: int, period_s: float) -> None:
    """Keeps in use the paths that only verdicts take: those to machines 1, 2, 4... places away.

    Some virtual networks set up a path only when it is used, and forget an idle one.
    """
    distances = [way << bit for bit in range((len(hosts) - 1).bit_length()) for way in (1, -1)]

    def send() -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.bind((hosts[index], VXLAN_PORT - 1))
            for distance in itertools.cycle(distances):
                sender.sendto(b"", (hosts[(index + distance) % len(hosts)], VXLAN_PORT - 1))
                time.sleep(period_s / len(distances))

    threading.Thread(target=send, daemon=True).start()
