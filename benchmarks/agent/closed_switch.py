"""Hosts with agents around a switch that has none, and serves gNMI instead.

A management network joins the switch (10.8.0.100), each host H (10.8.0.H), and the machine from
which an agent watches the switch. Offloads are off, so that a veth counts frames as a NIC would.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

from network import Machine, Namespaces, Way, loss_rule, shell
from programs import follow, stop

ADDRESS = "10.8.0.100:9339"
PASSWORD = "correct-horse"
TARGET = [sys.executable, str(Path(__file__).resolve().with_name("gnmi_target.py"))]


def make_credentials(folder: Path) -> None:
    """An authority, the certificates that it signs, one that signs itself, a login and a key."""
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes 2>/dev/null"
    signed = "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE"
    extras = {
        "ca": "",
        "factory": "",
        "switch": f"{signed} -addext subjectAltName=IP:10.8.0.100,IP:127.0.0.1",
        "agent": signed,
    }
    for name, extra in extras.items():
        shell(f"cd {folder}; {new} -subj /CN={name} -keyout {name}.key -out {name}.pem {extra}")
    (folder / "login").write_text(f"reader:{PASSWORD}\n")
    (folder / "key").write_text(os.urandom(16).hex())


class ClosedSwitch:
    def __init__(self, folder: Path, graywire: str, hosts: int, rate: str | None):
        self.folder, self.graywire = folder, graywire
        self.network = Namespaces(hosts)
        self.manager = Machine(self.network)
        #: When which agent logged what. An agent is named by its host's number, or is the "watcher".
        self.log: list[tuple[float, int | str, str]] = []
        self.agents: dict[int | str, subprocess.Popen] = {}
        self.network.configure(offloads=False, rate=rate)
        self.connect_management()
        self.connect_bad_frames()
        make_credentials(folder)
        (folder / "switches").write_text(f"{ADDRESS} leaf1\n")
        (folder / "lldp.json").write_text(json.dumps(self.lldp()))
        self.start_target()

    def connect_management(self) -> None:
        self.manager.shell("ip link add br0 up type bridge; ip address add 10.8.0.200/24 dev br0")
        for number, machine in self.network.here.items():
            self.manager.connect(f"m{number}", machine, "mgmt")
            self.manager.ip(f"link set m{number} master br0 up")
            machine.shell(f"ip link set mgmt up; ip address add 10.8.0.{number or 100}/24 dev mgmt")

    def connect_bad_frames(self) -> None:
        switch = self.network.here[0]
        for host, nic in self.network.links:
            name = f"bad-p{host}n{nic}"
            self.network.wire.connect(name, switch, name)
            for machine in self.network.wire, switch:
                machine.shell(f"ip link set {name} addrgenmode none arp off; ip link set {name} up")

    def lldp(self) -> dict:
        """What `lldpd` on each host would have announced: a NIC goes by its MAC address."""
        ports = []
        for host, nic in self.network.links:
            [device] = json.loads(self.network.here[host].shell(f"ip -j link show n{nic}"))
            state = {
                "system-name": f"node{host}",
                "port-id": device["address"],
                "management-address": f"10.8.0.{host}",
            }
            neighbours = {"neighbor": [{"id": "1", "state": state}]}
            ports.append({"name": f"p{host}n{nic}", "neighbors": neighbours})
        return {"openconfig-lldp:interfaces": {"interface": ports}}

    def start_target(self, *options: str) -> None:
        self.target = self.network.here[0].start([*TARGET, ADDRESS, *options], cwd=self.folder)
        assert self.target.stdout.readline(), "the target did not start"

    def start_agent(self, who: int | str, watch: list[str] | None = None) -> None:
        """It also watches the switch if it is given options for that, even none."""
        stop([self.agents.pop(who)] if who in self.agents else [])
        command = [self.graywire, "agent", "n*", "--key-file", "key", "--state", f"state-{who}"]
        command += ["--counting", "counters", "--metrics", "127.0.0.1:9465"]
        if watch is not None:
            command += ["--gnmi-switches", "switches", "--gnmi-ca", "ca.pem"]
            command += ["--gnmi-login-file", "login", *watch]
        machine = self.network.here.get(who, self.manager)
        self.agents[who] = machine.start(command, cwd=self.folder, stderr=subprocess.PIPE)
        follow(self.agents[who].stderr, lambda it: self.log.append((time.monotonic(), who, it)))

    def said(self, who: int | str, text: str, since: float = 0) -> list[float]:
        """When that agent logged a line with this text."""
        return [at for at, by, line in self.log if by == who and text in line and at >= since]

    def spoil(self, way: Way, share: float, corrupts: bool) -> None:
        """Has the wire lose frames. If it `corrupts` them on the way up, the switch counts them."""
        rule = loss_rule(way, share)
        if corrupts:
            rule = rule.replace(" drop", f' fwd to "bad-p{way.host}n{way.nic}"')
        self.network.nft(way).communicate(rule)

    def metrics(self) -> str:
        return self.manager.shell(f"{sys.executable} {Path(__file__).parent}/measure.py metrics")

    def close(self) -> None:
        stop([*self.agents.values(), self.target])
        self.network.close()
