"""A job of real ranks on hosts that have two rails, whose links can be made to lose frames."""

import contextlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from network import NICS, Namespaces, Way, loss_rule
from programs import stop

GRAYWIRE = str(Path(sys.executable).with_name("graywire"))
PATIENCE_S = 30
JUMBO, PLAIN = 9000, 1500

#: Checks every sum. After a failure it goes on without the servers in its arguments, but only once.
RANK = """
import graywire, numpy, sys, time
comm, lost = graywire.init(), list(map(int, sys.argv[1:]))
base = numpy.arange(1 << 16, dtype=numpy.int32)
while True:
    data = base + comm.rank
    try:
        comm.all_reduce(data)
    except graywire.StepFailed:
        if not lost:
            raise
        comm, lost = comm.shrink(lost), []
        continue
    assert (data == base * comm.size + sum(range(comm.size))).all()
    print("summed", comm.size, flush=True)
    time.sleep(0.05)
"""


@dataclass(frozen=True)
class Shape:
    hosts: int
    ipv6: bool = False
    #: Each rank's `GRAYWIRE_INTERFACES` on a host.
    ranks: tuple[str, ...] = ("n0,n1",)
    #: How many more hosts the job begins with. They lose their power, and it shrinks.
    lost: int = 0
    #: What has no jumbo frames: "all", all of the switch's "ports", "one host" or "its ports".
    plain: str = "all"

    def __str__(self) -> str:
        family, ranks = 6 if self.ipv6 else 4, "+".join(self.ranks).replace(",", "")
        plain = self.plain.replace(" ", "_")
        return f"hosts{self.hosts}-ipv{family}-{ranks}-lost{self.lost}-plain_{plain}"


class Rails(contextlib.ExitStack):
    """Each rail is a subnet on a bridge of its own, and so is the management network."""

    def __init__(self, shape: Shape, folder: Path):
        super().__init__()
        self.shape, self.folder = shape, folder
        self.network = self.enter_context(Namespaces(shape.hosts + shape.lost))
        self.switch, *self.hosts = self.network.here.values()
        self.ranks: list[subprocess.Popen[str]] = []

    def start(self) -> None:
        """Returns once the job steps on the hosts that it is to keep."""
        for rail in ["m", *range(NICS)]:
            self.switch.shell(f"ip link add rail{rail} up type bridge mcast_snooping 0")
        for number in range(1, len(self.hosts) + 1):
            self._cable(number)
        self._launch()
        self.await_step()
        if self.shape.lost:
            self._cut_power()
            self.await_step()

    def _cable(self, number: int) -> None:
        host, plain = self.hosts[number - 1], self.shape.plain
        own = PLAIN if plain == "all" or (plain, number) == ("one host", 2) else JUMBO
        port = PLAIN if plain == "ports" or (plain, number) == ("its ports", 2) else own
        self.switch.connect(f"m{number}", host, "mg")
        self.switch.ip(f"link set m{number} master railm up")
        host.shell(
            f"ip link set mg up; ip address add 10.8.0.{number}/24 dev mg\n"
            "echo 0 >/proc/sys/net/ipv4/conf/all/arp_ignore"
        )
        for nic in range(NICS):
            link, hops = f"{number}n{nic}", ["host", "up", "down", "switch"]
            self.network.wire.shell(";".join(f"ip link set {it}{link} mtu {JUMBO}" for it in hops))
            self.switch.shell(f"ip link set p{link} mtu {port} master rail{nic} up")
            v4, v6 = f"10.9.{nic}.{number}/24", f"fd00:{nic}::{number}/64 nodad"
            host.shell(
                f"ip link set n{nic} mtu {own} up\n"
                f"ip address add {v6 if self.shape.ipv6 else v4} dev n{nic}"
            )

    def _launch(self) -> None:
        each = len(self.shape.ranks)
        lost = [str(it) for it in range(self.shape.hosts, len(self.hosts))]
        job = {
            "WORLD_SIZE": str(each * len(self.hosts)),
            "MASTER_ADDR": "10.8.0.1",
            "GRAYWIRE_KEY": os.urandom(16).hex(),
            "GRAYWIRE_LAUNCH": "rails",
            "GRAYWIRE_DEADLINE": "10",
            "GRAYWIRE_STORE": "10.8.0.1:7000",
        }
        store = [GRAYWIRE, "store", "--listen", job["GRAYWIRE_STORE"], "--log", "store.log"]
        self._spawn(0, store, "store", job)
        for rank in range(each * len(self.hosts)):
            own = {"RANK": str(rank), "GRAYWIRE_INTERFACES": self.shape.ranks[rank % each]}
            command = [sys.executable, "-c", RANK, *lost]
            self.ranks.append(self._spawn(rank // each, command, f"rank{rank}", job | own))

    def _spawn(
        self, host: int, command: list[str], name: str, variables: dict[str, str]
    ) -> subprocess.Popen[str]:
        with open(self.folder / name, "w") as log:
            variables = self._variables(host) | variables
            process = self.hosts[host].start(
                command, env=variables, cwd=self.folder, stdout=log, stderr=log
            )
        self.callback(stop, [process])
        return process

    def _variables(self, host: int) -> dict[str, str]:
        folder = self.folder / f"host{host}"
        folder.mkdir(exist_ok=True)
        others = {name: it for name, it in os.environ.items() if not name.startswith("GRAYWIRE")}
        return others | {"TMPDIR": str(folder)}

    def _cut_power(self) -> None:
        for number in range(self.shape.hosts + 1, len(self.hosts) + 1):
            ports = [f"m{number}", *(f"p{number}n{nic}" for nic in range(NICS))]
            self.switch.shell(";".join(f"ip link set {it} nomaster" for it in ports))
        while len(self.ranks) > self.shape.hosts * len(self.shape.ranks):
            self.ranks.pop().kill()

    def lose(self, host: int, nic: int, is_up: bool, share: float) -> None:
        way = Way(host + 1, nic, is_up)
        nft = self.network.nft(way)
        nft.communicate(loss_rule(way, share))
        assert nft.returncode == 0

    def sick_links(self, host: int) -> dict[str, bool] | None:
        """Whether each link that has a verdict is in use, as `status` says on this host."""
        command = self.hosts[host].start([GRAYWIRE, "status", "--json"], env=self._variables(host))
        said = command.communicate()[0]
        return {it["link"]: it["in_use"] for it in json.loads(said)["sick_links"]} if said else None

    def await_step(self) -> None:
        def count() -> int:
            return (self.folder / "rank0").read_text().count(f"summed {len(self.ranks)}\n")

        before = count()
        self.eventually("the job steps", lambda: count() > before + 1)

    def eventually(self, what: str, is_so: Callable[[], bool]) -> None:
        until = time.monotonic() + PATIENCE_S
        while not is_so():
            are_running = all(it.poll() is None for it in self.ranks)
            assert are_running and time.monotonic() < until, f"never: {what}\n{self.remarks()}"
            time.sleep(0.1)

    def remarks(self) -> str:
        logs = "".join(it.read_text() for it in sorted(self.folder.glob("rank*")))
        return "\n".join(it for it in logs.splitlines() if not it.startswith("summed"))
