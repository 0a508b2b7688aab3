"""Four hosts that are network namespaces, each with a name and two NICs."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Mapping, Sequence
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python" / "checks"))

from namespaces import Namespace, Network

COUNT, NICS, MTU = 4, 2, 9000


class Hosts(Network):
    """Host `h` is called `h{h}`, and the switch `switch`, on the management network."""

    def __init__(self, rate: str, has_offloads: bool) -> None:
        """An empty `rate` is no limit. With offloads, a loss is of a whole burst of frames."""
        super().__init__(COUNT, NICS)
        self._names = Path(self.enter_context(tempfile.TemporaryDirectory()), "hosts")
        self._started: dict[Namespace, list[subprocess.Popen[bytes]]] = {}
        lines = [f"10.0.0.{index + 1} h{index}" for index in range(COUNT)]
        self._names.write_text("\n".join(["127.0.0.1 localhost", "10.0.0.254 switch", *lines, ""]))
        self.switch.ip("address add 10.0.0.254/24 dev manage-rail")
        for index, host in enumerate(self.hosts):
            for nic in self.interfaces:
                for end, device in [(host, nic), (self.switch, f"h{index}-{nic}")]:
                    end.ip(f"link set dev {device} mtu {MTU}")
                    if has_offloads:
                        end.ip(f"link set dev {device} gso_max_segs 65535")
                    if rate:
                        limit = (
                            f"qdisc add dev {device} root tbf rate {rate} burst 256k latency 20ms"
                        )
                        end.run("tc", *limit.split())
        for place in [self.switch, *self.hosts]:
            self.callback(self.kill, place)

    def start(
        self, place: Namespace, command: Sequence[object], variables: Mapping[str, str], log: Path
    ) -> subprocess.Popen[bytes]:
        name = "switch" if place is self.switch else f"h{self.hosts.index(place)}"
        prepare = (
            f"hostname {name} && mount -t sysfs sysfs /sys"
            f' && mount --bind {self._names} /etc/hosts && exec "$@"'
        )
        inside = ["unshare", "--mount", "--uts", "sh", "-c", prepare, "sh", *map(str, command)]
        with log.open("a") as output:
            process = subprocess.Popen(
                place.command(*inside),
                env={**os.environ, **variables},
                stdout=output,
                stderr=output,
            )
        self._started.setdefault(place, []).append(process)
        return process

    def kill(self, place: Namespace) -> None:
        """Ends all that runs there. Ranks and stores leave their launcher's process group."""
        network = os.readlink(f"/proc/{place.pid}/ns/net")
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if os.readlink(process / "ns/net") == network and int(process.name) != place.pid:
                    os.kill(int(process.name), signal.SIGKILL)
        for started in self._started.pop(place, []):
            started.wait()

    def power_off(self, host: int) -> None:
        """Its cables go silent first, so that nobody hears its processes end."""
        for nic in [*self.interfaces, "manage"]:
            self.switch.ip(f"link set dev h{host}-{nic} nomaster")
        self.kill(self.hosts[host])

    def mend(self) -> None:
        self.switch.run("nft", "flush", "ruleset")
        for host in range(COUNT):
            for nic in [*self.interfaces, "manage"]:
                self.switch.ip(f"link set dev h{host}-{nic} master {nic}-rail")
