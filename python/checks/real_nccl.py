"""Jobs of the released NCCL on servers that have no GPUs. `lab/nccl-rank` is each rank.

A server is a network namespace, whose ranks see a `/sys/class` of its own. It has two processors,
and a PCIe switch for each of its eight H100s, which also holds that GPU's NIC.
"""

import functools
import importlib.metadata
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self
from xml.etree import ElementTree

from namespaces import Network

GPUS = 8
#: Only a hang takes this long.
PATIENCE_S = 240
#: Each ring's GB/s, and the NICs and GPUs that each passes.
Rings = tuple[float, list[list[str]]]
#: The program of a rank, whose first argument is `rank_library()`.
RANK = "import ctypes, sys; sys.exit(ctypes.CDLL(sys.argv[1]).run_rank())"
_LINK = 'link_speed="32.0 GT/s PCIe" link_width="16"'


def library() -> Path:
    """NVIDIA's own build, from its wheel. The rank refuses any release but the one that it knows."""
    wheel = importlib.metadata.distribution("nvidia-nccl-cu13")
    return Path(str(wheel.locate_file("nvidia/nccl/lib/libnccl.so.2")))


@functools.cache
def rank_library() -> Path:
    """Builds the rank in a folder of its own, where no other build holds the lock or replaces it."""
    root = Path(__file__).parents[2]
    target = root / os.environ.get("CARGO_TARGET_DIR", "target") / "nccl-rank"
    command = ["cargo", "build", "--locked", "--quiet", "-p", "graywire-nccl-rank"]
    subprocess.run([*command, "--target-dir", target], cwd=root, check=True)
    return target / "debug/libgraywire_nccl_rank.so"


def rank_command() -> list[str]:
    """All but a rank's options."""
    return [sys.executable, "-Su", "-c", RANK, str(rank_library()), "--", f"--library={library()}"]


def topology() -> str:
    """The GPUs and the places of the NICs. NCCL finds a NIC's by the path that it is given."""

    def switch(at: int) -> str:
        return f"""<pci busid="0000:{at + 1}1:00.0" class="0x060400" {_LINK}>
            <pci busid="0000:{at + 1}3:00.0" class="0x030200" {_LINK}><gpu dev="{at}" sm="90">
                <nvlink target="fffffff:ffff:ff" count="18" tclass="0x068000"/></gpu></pci>
            <pci busid="0000:{at + 1}4:00.0" class="0x020700" {_LINK}/></pci>"""

    def processor(at: int) -> str:
        model = 'arch="x86_64" vendor="GenuineIntel" familyid="6" modelid="143"'
        switches = "".join(map(switch, range(4 * at, 4 * at + 4)))
        return f'<cpu numaid="{at}" affinity="0" {model}>{switches}</cpu>'

    return f'<system version="1">{processor(0)}{processor(1)}</system>'


def _write_sysfs(root: Path, nics: int) -> None:
    """What Linux shows of ConnectX-7s under RoCE. The NIC `nic{n}` is the device `mlx5_{n}`."""
    for at in range(nics):
        bridges = f"pci0000:{at + 1}0/0000:{at + 1}0:01.0/0000:{at + 1}1:00.0/0000:{at + 1}2:01.0"
        device = root / f"devices/{bridges}/0000:{at + 1}4:00.0"
        files = {
            device / "device": "0x1021",
            device / "numa_node": at // 4,
            device / f"net/nic{at}/dev_port": 0,
            root / f"class/net/nic{at}/speed": 400_000,
            root / f"class/infiniband/mlx5_{at}/ports/1/gid_attrs/ndevs/0": f"nic{at}",
        }
        for path, value in files.items():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(f"{value}\n")
        (root / "bus/pci").mkdir(parents=True, exist_ok=True)
        (device / "subsystem").symlink_to(root / "bus/pci")
        for name in (f"net/nic{at}", f"infiniband/mlx5_{at}"):
            (root / "class" / name / "device").symlink_to(device)


@dataclass
class Rank:
    process: "subprocess.Popen[bytes]"
    path: Path

    def log(self) -> str:
        return self.path.read_text(errors="replace")

    def steps(self) -> list[tuple[float, float]]:
        """When each all-reduce ended, by `time.time`, and how long it took."""
        rows = (it.split() for it in self.log().split("\n")[:-1] if it.startswith("step "))
        return [(float(row[2]), float(row[3])) for row in rows]


class Servers(Network):
    """Servers for one job at a time. It uses the `plugin` at this path, or else NCCL's sockets."""

    def __init__(
        self, plugin: str | None, hosts: int = 2, nics: int = GPUS, offload: bool = False
    ) -> None:
        super().__init__(hosts, nics, mtu=9000, offload=offload)
        # NCCL leaves files in /dev/shm if it is killed, so the ranks get another. That would hide
        # a TMPDIR there.
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(dir="/tmp")))
        self._shm = self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        self.callback(self._kill)
        self.topology = self.folder / "topology.xml"
        self.topology.write_text(topology())
        for host in range(hosts):
            _write_sysfs(self.folder / f"sys{host}", nics)
        self.ranks: list[Rank] = []
        self.variables = {
            "NCCL_NET": "graywire" if plugin else "Socket",
            "NCCL_NET_PLUGIN": plugin or "none",
            "NCCL_SOCKET_IFNAME": "manage" if plugin else "nic",
            "NCCL_DEBUG": "WARN",
            "NCCL_TOPO_FILE": str(self.topology),
            "NCCL_GRAPH_DUMP_FILE": str(self.folder / "plan.xml"),
            # What the stand-in has: plain allocations, and one kernel.
            "NCCL_CUMEM_ENABLE": "0",
            "NCCL_CUMEM_HOST_ENABLE": "0",
            "NCCL_NVLS_ENABLE": "0",
            "NCCL_ALGO": "Ring",
            "NCCL_PROTO": "Simple",
            "TMPDIR": str(self.folder),
        }

    def __enter__(self) -> Self:
        return self

    def limit(self, mbits: int) -> None:
        """Makes every NIC one of this speed, both in what it sends and in what Linux says of it."""
        for at, host in enumerate(self.hosts):
            for nic in self.interfaces:
                host.limit(nic, mbits)
                (self.folder / f"sys{at}/class/net/{nic}/speed").write_text(f"{mbits}\n")

    def unplug(self, host: int, nic: int) -> None:
        """Takes a NIC's carrier away, after which Linux does not know its speed."""
        self.switch.ip(f"link set h{host}-nic{nic} down")
        (self.folder / f"sys{host}/class/net/nic{nic}/speed").write_text("-1\n")

    def start(self, each: int, *options: str, variables: Mapping[str, str | None] = {}) -> None:
        """Starts a job of `each` ranks on every server. A variable that is `None` is unset."""
        self._kill()
        (self.folder / "plan.xml").unlink(missing_ok=True)
        self._job = Path(tempfile.mkdtemp(dir=self.folder))
        size, self.ranks = each * len(self.hosts), []
        for rank in range(size):
            host, gpu = divmod(rank, each)
            place = (f"--folder={self._job}", f"--rank={rank}", f"--size={size}", f"--gpu={gpu}")
            command = (*rank_command(), *options, *place)
            self.ranks.append(self.launch(host, command, self._job / f"log{rank}", variables))

    def launch(
        self, host: int, command: Sequence[object], path: Path, variables: Mapping[str, str | None]
    ) -> Rank:
        """Starts a program that sees this server's `/sys/class` and NCCL's variables."""
        given = {**os.environ, **self.variables, "NCCL_HOSTID": f"server{host}", **variables}
        mounts = f'mount --bind "$0" /sys/class && mount --bind {self._shm} /dev/shm && exec "$@"'
        with path.open("w") as log:
            process = self.hosts[host].start(
                *("unshare", "--mount", "sh", "-c", mounts, self.folder / f"sys{host}/class"),
                *command,
                env={name: value for name, value in given.items() if value is not None},
                stdout=log,
                stderr=log,
            )
        return Rank(process, path)

    def until(self, what: str, is_so: Callable[[], object]) -> None:
        """Waits for it, while every rank must go on running."""
        limit = time.monotonic() + PATIENCE_S
        while not is_so():
            ended = [it.log() for it in self.ranks if it.process.poll() is not None]
            assert not ended, f"a rank ended before {what}:\n{ended[0][-3000:]}"
            assert time.monotonic() < limit, f"never: {what}\n{self.ranks[0].log()[-3000:]}"
            time.sleep(0.02)

    def step(self, count: int = 1) -> None:
        """Waits until so many more all-reduces have ended."""
        last = len(self.ranks[0].steps()) + count
        self.until("the next steps", lambda: len(self.ranks[0].steps()) >= last)

    def shares(self, host: int, steps: int = 2) -> dict[str, float]:
        """Each interface's part of what a server sends in the next few steps."""
        before = self.hosts[host].sent()
        self.step(steps)
        sent = {name: it - before[name] for name, it in self.hosts[host].sent().items()}
        del sent["lo"]
        return {name: it / sum(sent.values()) for name, it in sent.items()}

    def ends(self) -> list[int]:
        """Waits for each rank's exit status."""
        return [it.process.wait(PATIENCE_S) for it in self.ranks]

    def finish(self) -> None:
        """Stops the job, every sum of which must have been right."""
        (self._job / "stop").touch()
        for status, rank in zip(self.ends(), self.ranks, strict=True):
            assert status == 0 and "every sum was right" in rank.log(), rank.log()[-3000:]

    def rings(self) -> Rings:
        """The plan of rank 0's server in the last job, as soon as that has one."""
        graph = ElementTree.fromstring(self._await_dump("plan.xml", "</graphs>"))[0]
        rings = [[f"{it.tag}{int(it.attrib['dev'], 16)}" for it in ring] for ring in graph]
        return float(graph.attrib["speedinter"]), rings

    def rings_with_gpu_direct(self) -> Rings:
        """What NCCL would plan for eight GPUs if the transport could write to their memory.

        None can here. So NCCL writes down the machine as the transport has shown it, and is given
        that back with each NIC's `gdr` set. The job fails when it connects, after its plan.
        """
        found = self.folder / "found.xml"
        self.start(GPUS, "--bytes=4", variables={"NCCL_TOPO_DUMP_FILE": str(found)})
        found.write_text(self._await_dump(found.name, "</system>").replace('gdr="0"', 'gdr="1"'))
        self.start(GPUS, "--bytes=4", variables={"NCCL_TOPO_FILE": str(found)})
        rings = self.rings()
        self._kill()
        found.unlink()
        return rings

    def _await_dump(self, name: str, end: str) -> str:
        path, limit = self.folder / name, time.monotonic() + PATIENCE_S
        while True:
            is_hopeless = self.ranks[0].process.poll() is not None or time.monotonic() > limit
            if path.exists() and end in (text := path.read_text()):
                return text
            assert not is_hopeless, self.ranks[0].log()[-3000:]
            time.sleep(0.02)

    def _kill(self) -> None:
        for host in self.hosts:
            host.kill()
