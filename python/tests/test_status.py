"""`graywire status`, `metrics` and `drain` find the one culprit, and cover several jobs at once."""

import contextlib
import json
import os
import re
import subprocess
import sys
import time

import pytest
from network import Machine
from programs import stop
from test_gnmi import GRAYWIRE, eventually

#: Three hosts, of which the first two make up the job "outer", and the last two the job "inner".
TWO_JOBS = """
import graywire, numpy, os, socket, sys, time
host = int(sys.argv[1])
socket.sethostname(f"node{host}.example")
def join(name, port, rank):
    os.environ.update(GRAYWIRE_JOB=name, GRAYWIRE_LAUNCH=name, MASTER_PORT=port)
    os.environ.update(WORLD_SIZE="2", RANK=str(rank), GRAYWIRE_SERVER=str(rank))
    return graywire.init()
inner = [join("inner", "9100", host - 1)] if host > 0 else []
outer = [join("outer", "9200", host)] if host < 2 else []
if host == 2:
    time.sleep(600)
for job in inner + outer:
    job.all_reduce(numpy.ones(1))
"""

#: Rank 0 waits in a collective for rank 1, which waits for a message from 2, which waits for 3's.
PIPELINE = """
import graywire, numpy, os, sys, time
os.environ.update(GRAYWIRE_LAUNCH="one", MASTER_PORT="9100", WORLD_SIZE="4", RANK=sys.argv[1])
world = graywire.init()
pair = world.rank < 2 and world.subgroup("pair", [0, 1])
if world.rank == 3:
    time.sleep(600)
if world.rank > 0:
    world.receive(numpy.ones(1), world.rank + 1)
pair.all_reduce(numpy.ones(1))
"""

STARTED = """
import graywire, numpy, os, sys, time
os.environ.update(GRAYWIRE_LAUNCH="one", MASTER_PORT="9100", WORLD_SIZE="3", RANK=sys.argv[1])
world = graywire.init()
"""
JOINED = f"{STARTED}world.barrier()"

#: Rank 0 hangs after a step. The others wait for a message, or else in a join.
HANG = f"""{JOINED}
if world.rank == 0:
    time.sleep(600)
"""


@pytest.fixture
def start(tmp_path):
    """Starts a script's processes where they see no other test's, and gives a way to ask them."""
    if os.geteuid() != 0:
        pytest.skip("it needs root")
    machine, processes = Machine(stack := contextlib.ExitStack()), []
    for name, subnet in ("a", 1), ("b", 2):
        machine.connect(name, machine, f"{name}-far")
        machine.ip(f"link set dev {name} up")
        machine.shell(f"ip link set {name}-far up; ip address add 10.7.{subnet}.1/24 dev {name}")
    variables = os.environ | {
        "TMPDIR": str(tmp_path),
        "MASTER_ADDR": "10.7.1.1",
        "GRAYWIRE_KEY": os.urandom(16).hex(),
        "GRAYWIRE_INTERFACES": "a,b",
        "GRAYWIRE_DETECTION": "off",
        "GRAYWIRE_DEADLINE": "600",
    }

    def ask(*words):
        command = machine.start([GRAYWIRE, *words], env=variables, stderr=subprocess.STDOUT)
        return command.communicate()[0]

    def start(script, count):
        for number in range(count):
            command = ["unshare", "--uts", sys.executable, "-c", script, str(number)]
            processes.append(machine.start(command, env=variables))
        return ask

    yield start
    stop(processes)
    stack.close()


def late_ranks(ask):
    said = ask("status", "--all", "--json")
    jobs = json.loads(said)["jobs"] if said.startswith("{") else []
    return [(job["job"], it["rank"]) for job in jobs for it in job["late"]]


def test_a_wait_is_followed_into_another_job_and_a_drain_reaches_both(start):
    ask = start(TWO_JOBS, 3)
    eventually(lambda: ask("status").count("waiting for") == 2)
    eventually(lambda: late_ranks(ask) == [("inner", 1)])
    headline = "2 jobs on this machine, 1 BLOCKED\n\n! job inner: rank 1: late"
    eventually(lambda: ask("status").startswith(headline))
    sample = 'rank_trouble{rank="1",server="1",host="node2.example",state="late",job_name="inner"}'
    eventually(lambda: sample in ask("metrics"))

    assert "several jobs are running" in ask("drain", "s0.n1")
    assert "none of this job's access links" in ask("drain", "node1:c")
    drained = [
        "job inner: s0.n1 (node1.example:b) is drained; its traffic moved to s0.n0",
        "job outer: s1.n1 (node1.example:b) is drained; its traffic moved to s1.n0",
    ]
    eventually(lambda: ask("drain", "node1:b").splitlines() == drained)
    eventually(lambda: "no clean link" in ask("drain", "node1:a"))


def test_a_wait_is_followed_through_receives(start):
    ask = start(PIPELINE, 4)
    eventually(lambda: [rank for _, rank in late_ranks(ask)] == [3])


@pytest.mark.parametrize(
    "wait", ["receive(numpy.ones(1), world.rank - 1)", "resync(1)", "subgroup('all', [0, 1, 2])"]
)
def test_a_rank_is_named_though_no_collective_is_open(start, wait):
    ask = start(f"{HANG}world.{wait}", 3)
    eventually(lambda: [rank for _, rank in late_ranks(ask)] == [0])
    assert json.loads(ask("status", "--json"))["waiting_ms"] >= 250


def test_a_recovery_continues_the_wait_of_the_step_that_failed(start, tmp_path):
    failed = tmp_path / "failed"
    recovery = f"""
try:
    world.barrier()
except graywire.GraywireError:
    open("{failed}", "w").close()
    world.resync(1)
"""
    ask = start('import os; os.environ["GRAYWIRE_DEADLINE"] = "8"' + HANG + recovery, 3)
    eventually(failed.exists)
    waits = []
    eventually(lambda: waits.append(json.loads(ask("status", "--json"))["waiting_ms"]) or waits[-1])
    assert waits[-1] > 1000 * (time.time() - failed.stat().st_mtime + 1)


def status_once(ask, holds):
    """The first status in which all is as `holds` says."""

    def look():
        said = ask("status", "--json")
        return said.startswith("{") and holds(status := json.loads(said)) and status

    return eventually(look)


def test_a_receive_is_a_wait_only_from_when_its_caller_waits(start, tmp_path):
    posted, go = tmp_path / "posted", tmp_path / "go"
    early = f"""
if world.rank == 1:
    handle = world.start.receive(numpy.ones(1), 0)
    open("{posted}", "w").close()
    while not os.path.exists("{go}"):
        time.sleep(0.01)
    while not handle.done():
        time.sleep(0.01)
time.sleep(600)
"""
    ask = start(HANG + early, 3)
    eventually(posted.exists)
    time.sleep(5.5)
    status = status_once(ask, lambda it: it["answering"] == 3)
    assert (status["late"], status["waiting_ms"]) == ([], None)
    began = time.monotonic()
    go.touch()
    status = status_once(ask, lambda it: [who["rank"] for who in it["late"]] == [0])
    assert status["waiting_ms"] <= 1000 * (time.monotonic() - began)


@pytest.mark.xfail(strict=True, reason="VF4: a receive from anyone needs no rank in particular")
def test_known_issue_a_crash_inside_with_is_no_orderly_end(start):
    crash = f"""
{JOINED}
with world:
    assert world.rank != 2 or time.sleep(1)
    world.rank or world.receive(numpy.ones(1), None)
    time.sleep(600)
"""
    ask, end = start(crash, 3), time.monotonic() + 30
    status = status_once(
        ask, lambda it: it["answering"] == 2 and (it["closed"] or time.monotonic() > end)
    )
    assert status["health"] != "healthy"


def test_a_close_is_no_failure_until_a_call_needs_that_rank(start, tmp_path):
    go = tmp_path / "go"
    ending = f"""
{JOINED}
if world.rank > 0:
    world.close()
    sys.exit()
while not os.path.exists("{go}"):
    time.sleep(0.01)
try:
    world.barrier()
except graywire.GraywireError:
    time.sleep(600)
"""
    ask = start(ending, 3)
    status = status_once(ask, lambda it: len(it["closed"]) == 2)
    assert (status["health"], status["failures"], status["exited"]) == ("healthy", 0, [])
    go.touch()
    status = status_once(ask, lambda it: len(it["exited"]) == 2 and it["failures"] > 0)
    assert (status["health"], status["closed"]) == ("blocked", [])


def test_a_replacement_that_has_yet_to_resync_is_starting(start, tmp_path):
    died = tmp_path / "died"
    replaced = f"""
{STARTED}
if world.rank > 0:
    open(f"{tmp_path}/{{world.rank}}", "w").close()
    try:
        world.barrier()
    except graywire.GraywireError:
        open("{died}", "w").close()
        world.resync(1)
elif not os.path.exists("{died}"):
    while not all(os.path.exists(f"{tmp_path}/{{rank}}") for rank in (1, 2)):
        time.sleep(0.01)
    os._exit(1)
time.sleep(600)
"""
    ask = start(replaced, 3)
    eventually(died.exists)
    start(replaced, 1)
    eventually(lambda: re.search(r'rank_trouble{rank="0".*state="starting"', ask("metrics")))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="OF7: only a whole job is seen to end"
)
def test_known_issue_the_end_of_a_shrunk_job_is_no_failure(start):
    ending = f"""
import os, sys
os.environ["GRAYWIRE_SERVER"] = str(int(sys.argv[1]) // 2)
{JOINED}
if world.rank == 2:
    world.receive(numpy.ones(1), 0)
    world.receive(numpy.ones(1), 1)
    os._exit(1)
try:
    world.send(numpy.ones(1), 2)
    world.barrier()
except graywire.GraywireError:
    rest = world.shrink([1])
rest.resync(1)
rest.barrier()
if world.rank == 0:
    time.sleep(600)
world.close()
"""
    ask = start(ending, 3)
    status_once(ask, lambda it: it["left_out"] and it["exited"] + it["closed"])
    # The log has a close within a fraction of a second.
    time.sleep(1)
    assert status_once(ask, lambda it: it["left_out"] and it["exited"] + it["closed"])["closed"]
