"""The rig on which tests and benchmarks make hosts, cables and switches out of network namespaces.

`Namespace` is one host or switch, from which any topology can be cabled. `Network` is the usual
one: hosts with several NICs each, on rails. Loss is injected by nftables.
"""

import contextlib
import ctypes
import json
import os
import shutil
import signal
import socket
import subprocess
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")

NEEDS = "needs the privilege to make network namespaces (root), and the ip and nft commands"

# A new /sys would hide the control groups, so they are mounted on it again.
_NEW_SYSFS = "cd /sys/fs/cgroup; mount -t sysfs sysfs /sys; mount -c --rbind . /sys/fs/cgroup"
#: Goes before a command in a namespace, so that /sys/class/net shows it that one's interfaces.
OWN_SYSFS = ["unshare", "--mount", "sh", "-ec", f'({_NEW_SYSFS}); exec "$@"', "-"]


def available() -> bool:
    if not all(map(shutil.which, ("unshare", "nsenter", "ip", "nft"))):
        return False
    trial = subprocess.run(["unshare", "--net", "nft", "list", "tables"], capture_output=True)
    return trial.returncode == 0


def chance(share: float) -> str:
    """What an nftables rule says to match this share of the frames, at random."""
    return f"numgen random mod 1000000 < {round(share * 1e6)}" if share < 1 else ""


class Place:
    """The network namespace of the process `pid`. Any program that knows the id can reach it."""

    def __init__(self, pid: int) -> None:
        self.pid = pid

    def command(self, *command: object) -> list[str]:
        """The words that run `command` here."""
        return ["nsenter", f"--target={self.pid}", "--net", *map(str, command)]

    def run(self, *command: object, input: str = "") -> str:
        return subprocess.check_output(self.command(*command), input=input, text=True)

    def shell(self, script: str) -> str:
        return self.run("sh", "-ec", script)

    def ip(self, *lines: str) -> None:
        self.run("ip", "-batch", "-", input="\n".join(lines))

    def nft(self, *lines: str) -> None:
        self.run("nft", "-f", "-", input="\n".join(lines))

    def call(self, function: Callable[..., T], *arguments: object) -> T:
        """Calls it on a thread of this process that is here."""

        def enter() -> T:
            with open(f"/proc/{self.pid}/ns/net") as there:
                if ctypes.CDLL(None, use_errno=True).setns(there.fileno(), 0):
                    raise OSError(ctypes.get_errno(), "setns")
            return function(*arguments)

        with ThreadPoolExecutor(1) as thread:
            return thread.submit(enter).result()

    def socket(self, family: int, kind: int, protocol: int = 0) -> socket.socket:
        """A new socket here, for this process to use."""
        return self.call(socket.socket, family, kind, protocol)

    def connect(self, own: str, other: "Place", theirs: str, mtu: int = 1500) -> None:
        """Joins a new interface, `own`, to `other`'s new interface `theirs`. Both are left down."""
        peer = f"peer name {theirs} mtu {mtu} netns {other.pid}"
        self.ip(f"link add name {own} mtu {mtu} type veth {peer}")

    def limit(self, interface: str, mbits: float, queue: str = "burst 128k latency 10ms") -> None:
        """Holds what the interface sends to this rate. `queue` is in the words of `tc tbf`."""
        self.shell(f"tc qdisc replace dev {interface} root tbf rate {mbits}mbit {queue}")

    def sent(self) -> dict[str, int]:
        """How many bytes each interface has sent."""
        lines = Path(f"/proc/{self.pid}/net/dev").read_text().splitlines()[2:]
        return {row[0]: int(row[9]) for row in (it.replace(":", " ").split() for it in lines)}

    def drop(
        self,
        ports: Iterable[str],
        share: float,
        ways: Iterable[str] = ("iifname", "oifname"),
        replaces: bool = False,
    ) -> None:
        """Has a bridge here silently drop this share of the frames from and to each of its `ports`.

        The loss adds to any earlier one, unless it `replaces` that. A port's name may end in `*`.
        """
        ends = (f'{way} "{port}"' for port in ports for way in ways)
        self.nft(
            "flush ruleset" if replaces else "",
            "table bridge faults { chain wire { type filter hook forward priority 0; }; }",
            *(f"add rule bridge faults wire {it} {chance(share)} counter drop" for it in ends),
        )

    def mend(self) -> None:
        """Ends all loss here, and forgets its count."""
        self.nft("flush ruleset")

    def dropped(self) -> int:
        """How many frames the rules here have counted."""
        items = json.loads(self.run("nft", "--json", "list", "ruleset"))["nftables"]
        terms = (term for item in items for term in item.get("rule", {}).get("expr", []))
        return sum(term["counter"]["packets"] for term in terms if "counter" in term)


class Namespace(Place):
    """A new namespace, which ends with `stack`, and so does all that runs in it.

    It has no name, and so can neither clash with another nor be left behind.
    """

    def __init__(self, stack: contextlib.ExitStack) -> None:
        script = "ip link set lo up && echo && exec cat"
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        stack.enter_context(holder)
        # A forked child may hold the pipe open.
        stack.callback(holder.kill)
        if not (holder.stdout and holder.stdout.readline()):
            raise PermissionError(f"this {NEEDS}")
        super().__init__(holder.pid)
        self._identity = os.stat(f"/proc/{self.pid}/ns/net")
        self._holder = holder
        self._started: list[subprocess.Popen[Any]] = []
        stack.callback(self.kill)

    def start(self, *command: object, **options: Any) -> "subprocess.Popen[Any]":
        """Starts `command` here, with `Popen`'s options. It dies if the calling thread does."""
        words = self.command("setpriv", "--pdeathsig", "KILL", *command)
        self._started.append(subprocess.Popen(words, **options))
        return self._started[-1]

    def kill(self) -> None:
        """Ends all that runs here, including the stores and ranks that have left their parents."""
        for process in self._started:
            process.kill()
        # Once its holder has died, the kernel may give the namespace's number to another.
        if self._holder.poll() is None:
            for pid in self._residents():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
        while self._started:
            self._started.pop().wait()

    def _residents(self) -> list[int]:
        found = []
        for pid in {int(it) for it in os.listdir("/proc") if it.isdecimal()}:
            with contextlib.suppress(OSError):
                if os.path.samestat(os.stat(f"/proc/{pid}/ns/net"), self._identity):
                    found.append(pid)
        return [it for it in found if it not in (self.pid, os.getpid())]


class Network(contextlib.ExitStack):
    """Hosts around one switch, which has a bridge for each rail.

    Host `h`'s NIC `nic{n}` has the address 10.(n+1).0.(h+1), and is plugged into the port
    `h{h}-nic{n}` of the bridge `nic{n}-rail`. Its interface `manage`, at 10.0.0.(h+1), is on one
    more bridge, which is never harmed, for the launcher and the stores.
    """

    def __init__(self, hosts: int, nics: int, mtu: int = 1500, offload: bool = False) -> None:
        """With `offload`, a burst of frames crosses a link as one, and is lost only as a whole."""
        super().__init__()
        self.interfaces = [f"nic{nic}" for nic in range(nics)]
        self.master = "10.0.0.1"
        self.switch = Namespace(self)
        self.hosts = [Namespace(self) for _ in range(hosts)]
        for subnet, name in enumerate(["manage", *self.interfaces]):
            self.switch.ip(f"link add name {name}-rail up type bridge")
            for index, host in enumerate(self.hosts):
                self.switch.connect(f"h{index}-{name}", host, name, mtu if subnet else 1500)
                self.switch.ip(f"link set dev h{index}-{name} master {name}-rail up")
                host.ip(
                    f"address add 10.{subnet}.0.{index + 1}/24 dev {name}",
                    f"link set dev {name} gso_max_segs {65535 if offload and subnet else 1} up",
                )

    def lose(self, host: int, nic: int, rate: float) -> None:
        """Has the switch silently drop this fraction of the frames to and from one NIC."""
        self.switch.drop([f"h{host}-nic{nic}"], rate)

    def dropped(self) -> int:
        return self.switch.dropped()
