"""The racetrack: hosts that are network namespaces, each with cores of its own."""

import argparse
import itertools
import os
import secrets
import signal
import sys
import tempfile
import uuid
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python" / "checks"))

from namespaces import Network

#: The host and NIC that `Hosts.harm` strikes.
_VICTIM = 1, 1
_ports = itertools.count(20_000, 10)


def track_options(description: str) -> argparse.ArgumentParser:
    """Those of the links, and of the builds that race on them."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--nics", type=int, default=2)
    add("--mtu", type=int, default=9000)
    add("--mbits", type=int, nargs="+", default=[], help="each rail's rate; by default no limit")
    add("--baseline", metavar="VENV", type=Path, action="append", default=[], help="another build")
    return parser


def run_as_root(
    parser: argparse.ArgumentParser, main: Callable[[argparse.Namespace], None]
) -> None:
    """Any `ValueError` is taken for a mistake in the arguments."""
    args = parser.parse_args()
    if os.geteuid():
        parser.error("network namespaces need root")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    try:
        main(args)
    except ValueError as error:
        parser.error(str(error))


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

    def launch(self, shape: list[int]) -> list[tuple[list[str], dict[str, str]]]:
        """For each rank of a new job, what to put before its command, and its variables."""
        interfaces = ",".join(self.interfaces)
        shared = {
            "MASTER_ADDR": self.master,
            "MASTER_PORT": str(next(_ports)),
            "WORLD_SIZE": str(sum(shape)),
            # A machine keeps its verdicts there, and no job should inherit another's.
            "TMPDIR": tempfile.mkdtemp(dir=self.folder),
            "GRAYWIRE_KEY": secrets.token_hex(16),
            "GRAYWIRE_LAUNCH": secrets.token_hex(8),
            "GRAYWIRE_INTERFACES": interfaces,
            "GLOO_SOCKET_IFNAME": interfaces,
            "OMP_NUM_THREADS": "1",
            "TORCH_CPP_LOG_LEVEL": "ERROR",
            "PYTHONWARNINGS": "ignore",
        }
        ranks: list[tuple[list[str], dict[str, str]]] = []
        for host, count in enumerate(shape):
            for local in range(count):
                own = {"RANK": len(ranks), "LOCAL_RANK": local, "LOCAL_WORLD_SIZE": count}
                ranks.append((self.on(host), shared | {key: str(it) for key, it in own.items()}))
        return ranks
