"""FRR on every switch, with eBGP as in RFC 7938: each leaf is its own AS, and the spines share one."""

import shutil
import subprocess
from pathlib import Path

from namespaces import Namespace

from .shape import Shape
from .waiting import wait_for

DAEMONS = Path("/usr/lib/frr")


def _configuration(shape: Shape, switch: str) -> str:
    number, is_leaf = int(switch[1:]), switch in shape.leaf_names
    ups = [f"{it.subnet}.1" for it in shape.uplinks if it.lower[0] == switch]
    peers = ups if is_leaf else [f"{it.subnet}.2" for it in shape.under(switch)]
    lines = [
        "frr defaults datacenter",
        f"router bgp {65100 + number if is_leaf else 65000}",
        f" bgp router-id 10.255.{int(is_leaf)}.{number + 1}",
        *(f" neighbor {it} remote-as external" for it in peers),
        " address-family ipv4 unicast",
        # Every real switch announces an address of its own, which for a spine has only one path.
        f"  network {loopback(switch)}",
        *(f"  network {it.subnet}.0/24" for it in shape.under(switch) if is_leaf),
    ]
    return "\n".join(lines) + "\n"


def loopback(switch: str) -> str:
    return f"10.255.{int(switch[0] == 'l')}.{int(switch[1:]) + 1}/32"


def start(shape: Shape, switch: str, node: Namespace, folder: Path) -> None:
    """`folder` is made for this switch, in a place that FRR's user can reach."""
    folder.mkdir()
    shutil.chown(folder, "frr", "frr")
    node.ip(f"address add {loopback(switch)} dev lo")
    for daemon, text in (("zebra", ""), ("bgpd", _configuration(shape, switch))):
        (folder / f"{daemon}.conf").write_text(text)
        # A daemon that changes its own user no longer dies with its parent, so the namespace's first
        # process stays root. A switch's routing does not compete with the job for a core.
        shelter = [
            "nice",
            "-n",
            "-10",
            "unshare",
            "--pid",
            "--kill-child",
            "sh",
            "-c",
            '"$@"; :',
            "-",
        ]
        files = ["-f", f"{daemon}.conf", "-i", f"{daemon}.pid", "-z", "zserv", "--vty_socket", "."]
        words = [it if it.startswith("-") else folder / it for it in files]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        node.start(*shelter, DAEMONS / daemon, *words, "--vty_port", 0, **quiet)
        wait_for(f"{switch}'s zebra listens", (folder / "zserv").exists)
