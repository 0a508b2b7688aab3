"""Times Graywire, Gloo and Open MPI on four hosts with two NICs each, with one NIC gray or dead.

Each host is a network namespace with one rank, and each library is given both NICs. The fault strikes
during the calls that warm up, and stays. It needs root, and no packet leaves the namespaces.
"""

import json
import os
import secrets
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).parent
sys.path.insert(0, str(HERE.parents[1] / "python" / "checks"))

import namespaces  # noqa: E402

HOSTS, RATE, SIZE_BYTES, WARMUP, TIMED = 4, "1gbit", 8 << 20, 4, 6
#: A job that has not ended this long after the fault has stopped. With none it takes a few seconds,
#: but on a gray link TCP takes as long for each call.
DEAD_PATIENCE_S, GRAY_PATIENCE_S = 30, 120


def commands(network: namespaces.Network, library: str, program: str) -> list[list]:
    """What to run in the first so many hosts."""
    work = [str(SIZE_BYTES), str(WARMUP), str(TIMED)]
    if library == "gloo":
        return [[sys.executable, HERE / "gloo.py", *work]] * HOSTS
    if library == "graywire":
        perf = "perf all-reduce -b {0} -e {0} -w {1} -n {2} --sum ordered --json".format(*work)
        return [[program, *perf.split()]] * HOSTS
    # Open MPI starts its daemons by this script as by ssh, and tells them apart by their hosts' names.
    agent = Path(network.enter_context(tempfile.TemporaryDirectory())) / "agent"
    cases = "".join(f"10.0.0.{at + 1}) pid={it.pid};; " for at, it in enumerate(network.hosts))
    enter = 'nsenter --target=$pid --net unshare --uts sh -c "hostname host$pid; $*"'
    agent.write_text(f"#!/bin/sh\ncase $1 in {cases}esac\nshift\nexec {enter}\n")
    agent.chmod(0o700)
    hosts = ",".join(f"10.0.0.{at + 1}" for at in range(HOSTS))
    mpirun = ["mpirun", "--allow-run-as-root", "--bind-to", "none", "--host", hosts]
    settings = {"plm_rsh_agent": agent, "plm_rsh_no_tree_spawn": "1", "pml": "ob1"}
    settings |= {"oob_tcp_if_include": "manage", "btl": "self,tcp", "rtc": "^hwloc"}
    for setting in (settings | {"btl_tcp_if_include": "nic0,nic1"}).items():
        mpirun += ["--mca", *setting]
    return [[*mpirun, program, *work]]


def received_bytes(host: namespaces.Namespace) -> int:
    return json.loads(host.run("ip", "-s", "-j", "link", "show", "nic0"))[0]["stats64"]["rx"][
        "bytes"
    ]


def call_ms(library: str, program: str, loss: float) -> float | None:
    """The mean time of a call while one NIC loses this fraction, or `None` if the job stops."""
    with namespaces.Network(HOSTS, 2) as network, tempfile.TemporaryFile("w+") as output:
        for host in network.hosts:
            for name in network.interfaces:
                shaper = f"qdisc add dev {name} root tbf rate {RATE} burst 64k limit 4m"
                host.run("tc", *shaper.split())
                # To lose single frames the namespaces do without this offload, which slows TCP most.
                host.ip(f"link set dev {name} gso_max_segs {1 if loss else 64}")
        shared = os.environ | {
            "MASTER_ADDR": network.master,
            "MASTER_PORT": "29500",
            "WORLD_SIZE": str(HOSTS),
            "LOCAL_RANK": "0",
            "GRAYWIRE_KEY": secrets.token_hex(16),
            "GRAYWIRE_INTERFACES": "nic0,nic1",
            "GRAYWIRE_LOG": "off",
            "GLOO_SOCKET_IFNAME": "nic0,nic1",
            "OMP_NUM_THREADS": "1",
            "TORCH_CPP_LOG_LEVEL": "ERROR",
        }
        ranks = []
        for rank, command in enumerate(commands(network, library, program)):
            command, env = network.hosts[rank].command(*command), shared | {"RANK": str(rank)}
            ranks.append(subprocess.Popen(command, env=env, stdout=output))
            network.callback(ranks[-1].wait)
            network.callback(ranks[-1].send_signal, signal.SIGTERM)
        while received_bytes(network.hosts[1]) < SIZE_BYTES:
            assert ranks[0].poll() is None, f"{library} did not use the link"
        if loss:
            network.lose(1, 0, loss)
        until = time.monotonic() + (GRAY_PATIENCE_S if loss < 1 else DEAD_PATIENCE_S)
        try:
            if any(rank.wait(until - time.monotonic()) for rank in ranks):
                # Graywire's own check of the sums also ends it so.
                return sys.exit("graywire failed") if library == "graywire" else None
        except subprocess.TimeoutExpired:
            return None
        output.seek(0)
        timing = next(json.loads(line)["in_place"] for line in output if "in_place" in line)
    if timing["wrong"]:
        sys.exit(f"{library} gave {timing['wrong']} wrong elements")
    return statistics.mean(timing["samples_us"]) / 1e3
