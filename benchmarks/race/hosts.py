"""The racetrack: hosts that are network namespaces, each with cores of its own."""

import os
import sys
import tempfile
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python" / "checks"))

from namespaces import Network

#: The host and NIC that `Hosts.harm` strikes.
_VICTIM = 1, 1


class Hosts(Network):
    """Links keep their segmentation offload, and have no limit unless `mbits` gives one a rail."""

    def __init__(self, count: int, cores: int, nics: int, mtu: int, mbits: list[int]) -> None:
        allowed = sorted(os.sched_getaffinity(0))
        if len(allowed) < count * cores:
            raise ValueError(f"{count} hosts of {cores} cores need more than {len(allowed)} cores")
        if len(mbits) not in (0, nics):
            raise ValueError(f"{len(mbits)} rates were given for {nics} NICs")
        super().__init__(count, nics, mtu, offload=True)
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="race")))
        self.cores = [allowed[host * cores : (host + 1) * cores] for host in range(count)]
        # A switch's work should cost the hosts as little as it can.
        self.switch.run("sysctl", "-qew", "net.bridge.bridge-nf-call-iptables=0")
        # BBR paces by timers, which halves TCP's speed on these links and would flatter Graywire.
        choices = Path("/proc/sys/net/ipv4/tcp_allowed_congestion_control").read_text().split()
        self.congestion_control = "cubic" if "cubic" in choices else "reno"
        for index, host in enumerate(self.hosts):
            for nic, rate in zip(self.interfaces, mbits, strict=False):
                host.limit(nic, rate)
            # Otherwise TCP would forget its windows between calls.
            host.run("sysctl", "-qw", "net.ipv4.tcp_slow_start_after_idle=0")
            host.run("sysctl", "-qw", f"net.ipv4.tcp_congestion_control={self.congestion_control}")
            (self.folder / f"boot{index}").write_text(f"{uuid.uuid4()}\n")

    def split_frames(self) -> None:
        """Turns segmentation offload off on the victim's rail, so that frames are lost singly."""
        for each in self.hosts:
            each.ip(f"link set dev nic{_VICTIM[1]} gso_max_segs 1")

    def harm(self, percent: float) -> None:
        """One NIC loses this share of its packets both ways."""
        self.lose(*_VICTIM, percent / 100)

    def on(self, host: int) -> list[str]:
        """What to put before a command. Each host has a name and a boot id, as a machine has."""
        prepare = (
            f"hostname host{host} && mount -t sysfs sysfs /sys"
            f' && mount --bind {self.folder}/boot{host} /proc/sys/kernel/random/boot_id && exec "$@"'
        )
        cores = ",".join(map(str, self.cores[host]))
        inside = ["unshare", "--mount", "--uts", "sh", "-c", prepare, "sh", "taskset", "-c", cores]
        return self.hosts[host].command(*inside)
