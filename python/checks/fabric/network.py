"""Builds the namespaces, cables, queues and routes of a `Shape`."""

import contextlib
import json
import random
import tempfile
from pathlib import Path

from namespaces import Namespace

from . import routers
from .shape import Link, Shape
from .waiting import wait_for
from .wire import Wire

_EVERYWHERE = ["ipv6.conf.default.disable_ipv6=1", "ipv4.conf.all.arp_ignore=1"]
_EVERYWHERE += [f"ipv4.conf.{it}.rp_filter=0" for it in ("all", "default")]
# The kernel would otherwise reuse the sending socket's hash, which no cable carries.
_SWITCHES = ["ipv4.fib_multipath_hash_policy=3", "ipv4.fib_multipath_hash_fields=55"]
_SWITCHES += ["ipv4.ip_forward=1"]


class Fabric:
    """It ends with `stack`. Every node is also on a management network, where `s0` is `MASTER`."""

    MASTER = "10.0.0.1"

    def __init__(
        self, stack: contextlib.ExitStack, shape: Shape, background: float = 0, seed: int = 0
    ) -> None:
        self.shape, self.draws = shape, random.Random(seed)
        # FRR's user must reach it, and its sockets' paths must be short.
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="frr", dir="/tmp")))
        folder.chmod(0o755)
        switches = shape.leaf_names + shape.spine_names
        self._make_nodes(stack, _EVERYWHERE, _SWITCHES, Wire(stack, background, self.draws))
        for link in shape.links:
            self._cable(link)
        self.wire.open([way for link in shape.links for way in link.ways])
        for link in shape.access:
            server, table = self.nodes[link.lower[0]], 100 + int(link.lower[1][1:])
            server.ip(
                f"route add {link.subnet.rpartition('.')[0]}.0.0/16 via {link.subnet}.1",
                f"route add 10.0.0.0/8 via {link.subnet}.1 table {table}",
                f"rule add from {link.subnet}.2 table {table}",
            )
        for name in switches:
            routers.start(shape, name, self.nodes[name], folder / name)
        self.wait_for_routes()

    def _make_nodes(
        self, stack: contextlib.ExitStack, everywhere: list[str], switching: list[str], wire: Wire
    ) -> None:
        """Makes the namespaces, with these settings of the kernel, and the management network."""
        shape, self.wire = self.shape, wire
        switches = shape.leaf_names + shape.spine_names
        self.nodes = {name: Namespace(stack) for name in shape.server_names + switches}
        for name, node in [*self.nodes.items(), ("wire", self.wire)]:
            settings = everywhere + (switching if name in switches else [])
            node.run("sysctl", "-qew", *(f"net.{it}" for it in settings))
        self.wire.ip("link add manage up type bridge")
        for number, (name, node) in enumerate(self.nodes.items()):
            self.wire.connect(f"m_{name}", node, "m0")
            self.wire.ip(f"link set m_{name} master manage up")
            node.ip(f"address add 10.0.0.{number + 1}/24 dev m0", "link set m0 up")

    def _cable(self, link: Link) -> None:
        mtu, bytes_per_ms = self.shape.mtu, link.mbit * 125
        burst, limit = max(2.5 * mtu, bytes_per_ms), bytes_per_ms * self.shape.queue_ms
        for way, (name, port), host in ((link.up, link.lower, 2), (link.down, link.upper, 1)):
            node = self.nodes[name]
            self.wire.connect(way, node, port, mtu)
            self.wire.ip(f"link set {way} up")
            # One frame at a time, so that the wire loses single frames.
            node.ip(
                f"address add {link.subnet}.{host}/24 dev {port}",
                f"link set {port} gso_max_segs 1 up",
            )
            node.limit(port, link.mbit, f"burst {burst:.0f} limit {limit:.0f}")

    def next_hops(self, leaf: str, far_leaf: str) -> set[str]:
        """The ports by which one leaf's kernel now reaches the hosts of another."""
        prefix = f"{self.shape.under(far_leaf)[0].subnet}.0/24"
        routes = json.loads(self.nodes[leaf].run("ip", "-json", "route", "show", prefix))
        # It uses the first, which is an agent's detour if there is one.
        return {hop["dev"] for route in routes[:1] for hop in route.get("nexthops", [route])}

    def wait_for_routes(self) -> None:
        """Until every leaf reaches every other by all the spines."""
        shape = self.shape

        def is_whole(leaf: str) -> bool:
            routes = json.loads(
                self.nodes[leaf].run("ip", "-json", "route", "show", "proto", "bgp")
            )
            hops = sum(len(it.get("nexthops", [it])) for it in routes if it["dst"].endswith("/24"))
            has_detours = self.nodes[leaf].run("ip", "route", "show", "proto", "redirect").strip()
            expected = (len(shape.access) - len(shape.under(leaf))) * shape.spines
            return hops == expected and not has_detours

        wait_for("BGP has converged", lambda: all(map(is_whole, shape.leaf_names)))

    def queue_drops(self) -> int:
        listings = (self.nodes[it].run("tc", "-s", "-j", "qdisc") for it in self.shape.leaf_names)
        queues = (it for text in listings for it in json.loads(text) if it["kind"] == "tbf")
        return sum(it["drops"] for it in queues)
