"""`graywire status` and a metric name a slow host, and `graywire drain` hands its place to a spare."""

import json
import subprocess

from test_gnmi import GRAYWIRE
from test_run import cluster, patient_launchers  # noqa: F401
from test_run_scripts import until
from test_status import JOINED, start  # noqa: F401

#: The first host to have rank 1 is slow, and each host has a name of its own.
SLOW = """
import ctypes, os, socket, sys, time, torch, torch.distributed as dist

folder, host = sys.argv[1], os.environ["GRAYWIRE_SUPERVISOR"].split()[0]
if (os.environ["TORCHELASTIC_RESTART_COUNT"], os.environ["RANK"]) == ("0", "1"):
    open(f"{folder}/slow{host}", "w").close()
is_slow = os.path.exists(f"{folder}/slow{host}")
assert ctypes.CDLL(None).unshare(0x04000000) == 0
socket.sethostname("slow.example" if is_slow else f"node{host}")
dist.init_process_group("graywire")
while not dist.all_reduce(end := torch.tensor(int(os.path.exists(f"{folder}/end")))) and not end:
    with open(f"{folder}/events", "a") as file:
        file.write(f"{host} {os.getpid()} {is_slow}\\n")
    time.sleep(0.2 if is_slow else 0.05)
"""


def test_a_slow_host_is_named_and_drained(cluster, patient_launchers):  # noqa: F811
    (run := cluster(SLOW, "--nnodes=2", "--spares=1")).start(3)
    host, pid, _ = until(lambda: next((it for it in run.events() if it[2] == "True"), None))

    def ask(*words):
        return subprocess.run(
            [GRAYWIRE, *words, "--job", pid], capture_output=True, text=True
        ).stdout

    def named():
        status = json.loads(ask("status", "--json") or "{}")
        return status.get("stragglers") and status

    status = until(named)
    (slow,) = status["stragglers"]
    assert (slow["host"], slow["ranks"]) == ("slow.example", [1]) and slow["cost"] > 0.1
    assert status["health"] != "healthy"
    assert any("(slow.example) is a straggler" in it for it in status["problems"])
    until(lambda: 'straggler_cost_ratio{server="1",host="slow.example"}' in ask("metrics"))

    until(lambda: "has been told" in ask("drain", "slow"))
    drained = run.launchers[int(host)]
    until(lambda: not drained.is_alive())
    until(lambda: len({it[0] for it in run.events()}) == 3)
    assert run.statuses() == [0] * 3


def test_a_host_with_no_launcher_is_not_drained(start):  # noqa: F811
    named = "import socket, sys\nsocket.sethostname(f'node{sys.argv[1]}')\n"
    servers = "import os\nos.environ['GRAYWIRE_SERVER'] = sys.argv[1]\n"
    ask = start(f"{named}{servers}{JOINED}\ntime.sleep(600)", 3)
    until(lambda: "node1 is not under `python -m graywire.run`" in ask("drain", "node1"))
