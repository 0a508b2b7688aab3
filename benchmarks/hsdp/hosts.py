"""Four hosts that are network namespaces, each with a name and two NICs."""

import os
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
        super().__init__(COUNT, NICS, MTU, has_offloads)
        self._names = Path(self.enter_context(tempfile.TemporaryDirectory()), "hosts")
        lines = [f"10.0.0.{index + 1} h{index}" for index in range(COUNT)]
        self._names.write_text("\n".join(["127.0.0.1 localhost", "10.0.0.254 switch", *lines, ""]))
        self.switch.ip("address add 10.0.0.254/24 dev manage-rail")
        for index, host in enumerate(self.hosts):
            for nic in self.interfaces if rate else []:
                for end, device in [(host, nic), (self.switch, f"h{index}-{nic}")]:
                    limit = f"qdisc add dev {device} root tbf rate {rate} burst 256k latency 20ms"
                    end.run("tc", *limit.split())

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
            return place.start(
                *inside, env={**os.environ, **variables}, stdout=output, stderr=output
            )

    def power_off(self, host: int) -> None:
        """Its cables go silent first, so that nobody hears its processes end."""
        for nic in [*self.interfaces, "manage"]:
            self.switch.ip(f"link set dev h{host}-{nic} nomaster")
        self.hosts[host].kill()

    def mend(self) -> None:
        self.switch.mend()
        for host in range(COUNT):
            for nic in [*self.interfaces, "manage"]:
                self.switch.ip(f"link set dev h{host}-{nic} master {nic}-rail")
