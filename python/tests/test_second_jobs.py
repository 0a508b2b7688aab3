"""No step commits twice unsaid, on hosts that are cut off, lost unseen, or given an old store."""

import contextlib
import os
import secrets
import select
import shutil
import subprocess
import sys

import pytest
from conftest import PATIENCE_S
from namespaces import OWN_SYSFS, Namespace

STORE = "10.91.0.100:7000"

# A rank evaluates each line that it is sent, and prints the value or the error.
RANK = """
import sys, graywire, numpy
def total(comm, value, **label):
    array = numpy.array([value])
    comm.all_reduce(array, **label)
    return int(array[0])
def refusal(**options):
    while True:
        try:
            return graywire.init(variables={"GRAYWIRE_JOIN_TIMEOUT": "2"}, **options)
        except graywire.GraywireError as error:
            # On a busy machine, a start may time out before it has read of the job.
            if "may not join" in str(error) or "running member" in str(error):
                raise
for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except graywire.GraywireError as error:
        print(type(error).__name__, error, flush=True)
"""


def can_make_hosts():
    command = "unshare -npfm --mount-proc ip link add probe type bridge"
    return subprocess.run(command, shell=True, capture_output=True).returncode == 0


pytestmark = pytest.mark.skipif(not can_make_hosts(), reason="needs to make namespaces")


def kill(*processes):
    for process in processes:
        process.kill()
        process.communicate()


def tell(ranks, line):
    for rank in ranks:
        print(line, file=rank.stdin, flush=True)


def hear(ranks):
    assert all(select.select([rank.stdout], [], [], PATIENCE_S)[0] for rank in ranks)
    return [rank.stdout.readline().strip() for rank in ranks]


def ask(ranks, line):
    tell(ranks, line)
    return hear(ranks)


class Hosts:
    """Each has a network and process ids of its own, and is on one of two bridges."""

    def __init__(self, stack, folder):
        self.stack, self.folder, self.places = stack, folder, {}
        self.key = secrets.token_hex(16)
        self.switch = Namespace(stack)
        self.switch.ip("link add main up type bridge", "link add apart up type bridge")

    def spawn(self, host, arguments, **variables):
        if host not in self.places:
            self.places[host] = place = Namespace(self.stack)
            self.switch.connect(f"p{host}", place, "eth0")
            self.switch.ip(f"link set p{host} master main up")
            place.ip(f"address add 10.91.0.{host}/24 dev eth0", "link set eth0 up")
        own_ids = "unshare", "-pf", "--mount-proc", "--kill-child"
        prefix = self.places[host].command(*OWN_SYSFS, *own_ids)
        variables |= {"TMPDIR": self.folder, "GRAYWIRE_KEY": self.key, "GRAYWIRE_FLIGHTS": "off"}
        process = subprocess.Popen(
            [*prefix, sys.executable, *arguments],
            env=os.environ | {name: str(value) for name, value in variables.items()},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.stack.callback(lambda: process.poll() is None and kill(process))
        return process

    def cut_off(self, *hosts):
        for host in hosts:
            self.switch.ip(f"link set p{host} master apart")

    def store(self):
        log = self.folder / "disk"
        return self.spawn(100, ["-m", "graywire", "store", "--listen", STORE, "--log", log])

    def rank(self, rank, size, host, server=None, has_word=False):
        return self.spawn(
            host,
            ["-c", RANK],
            RANK=rank,
            WORLD_SIZE=size,
            GRAYWIRE_STORE=STORE,
            GRAYWIRE_INTERFACES="eth0",
            GRAYWIRE_LAUNCH="one",
            GRAYWIRE_SERVER=f"s{rank if server is None else server}",
            GRAYWIRE_DEADLINE=PATIENCE_S / 4,
            GRAYWIRE_JOIN_TIMEOUT=PATIENCE_S / 2,
            GRAYWIRE_PREDECESSORS_STOPPED=str(has_word).lower(),
        )


@pytest.fixture
def hosts(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Hosts(stack, tmp_path)


def test_one_host_that_is_cut_off_is_replaced_only_on_the_word_of_the_launcher(hosts):
    hosts.store()
    old = [hosts.rank(rank, 2, 1, server=0) for rank in range(2)]
    assert ask(old, "total(comm := graywire.init(), 1)") == ["2", "2"]
    hosts.cut_off(1)
    new = [hosts.rank(rank, 2, 2, server=0) for rank in range(2)]
    assert all("GRAYWIRE_PREDECESSORS_STOPPED=true" in it for it in ask(new, "refusal()"))
    assert ask(old, "total(comm, 1, step=7)") == ["2", "2"]

    # Nothing else was in the way: given a false word, they commit that step again.
    kill(*new)
    new = [hosts.rank(rank, 2, 2, server=0, has_word=True) for rank in range(2)]
    assert ask(new, "total(graywire.init(), 1000, step=7)") == ["2000", "2000"]


def test_an_old_disk_lets_nobody_into_a_shrunk_job(hosts):
    store = hosts.store()
    first, second = hosts.rank(0, 2, 1), hosts.rank(1, 2, 2)
    assert ask([first, second], "(comm := graywire.init()).size") == ["2", "2"]
    kill(second)
    assert ask([first], "total(comm.shrink([1]), 1)") == ["1"]
    shutil.copy(hosts.folder / "disk", hosts.folder / "backup")

    second = hosts.rank(1, 2, 2)
    tell([first], "comm.recover()")
    assert ask([second], "(comm := graywire.init()).size") == ["2"]
    hear([first])
    ask([first, second], "comm.resync(0)")
    assert ask([first, second], "total(comm, 1)") == ["2", "2"]
    kill(first)
    assert ask([second], "total(rest := comm.shrink([0]), 1000)") == ["1000"]

    hosts.cut_off(2)
    kill(store)
    shutil.copy(hosts.folder / "backup", hosts.folder / "disk")
    hosts.store()
    (answer,) = ask([hosts.rank(0, 2, 1)], "total(refusal(without_servers=[1]), 1, step=7)")
    assert "only a running member" in answer
    assert ask([second], "total(rest, 1000, step=7)") == ["1000"]


@pytest.mark.parametrize("size", [3, 4], ids=["whole", "shrunk"])
def test_a_rank_that_outlives_the_winners_unawares_is_told(hosts, size):
    hosts.store()
    ranks = [hosts.rank(rank, size, rank + 1) for rank in range(size)]
    assert ask(ranks, "(comm := graywire.init()).size") == [str(size)] * size
    out = list(range(3, size))
    if out:
        kill(ranks.pop())
        assert ask(ranks, "total(comm := comm.shrink([3]), 1)") == ["3"] * 3
    hosts.cut_off(1, 2)
    assert ask(ranks[:2], "total(comm.shrink([2]), 10, step=7)") == ["20", "20"]
    kill(*ranks[:2])

    ranks[:2] = [hosts.rank(rank, size, rank + 5, has_word=True) for rank in range(2)]
    tell(ranks[:2], f"(comm := graywire.init(without_servers={out})).size")
    (answer,) = ask(ranks[2:], "comm.resync(0)")
    assert answer.startswith("LeftOut") and "from its last checkpoint" in answer

    # Nothing else was in the way: a caller that asks again goes back, and repeats that step.
    ask(ranks[2:], "comm.recover()")
    assert hear(ranks[:2]) == ["3", "3"]
    ask(ranks, "comm.resync(0)")
    assert ask(ranks, "total(comm, 100, step=7)") == ["300"] * 3


LOST = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="KN5: it looks like a first start"
)


@pytest.mark.parametrize("disk", ["kept", pytest.param("known issue: lost", marks=LOST)])
def test_a_second_set_of_processes_does_not_commit_a_step_again(hosts, disk):
    store = hosts.store()
    old = [hosts.rank(rank, 2, rank + 1) for rank in range(2)]
    assert ask(old, "total(comm := graywire.init(), 1)") == ["2", "2"]
    hosts.cut_off(1, 2)
    kill(store)
    if disk != "kept":
        (hosts.folder / "disk").unlink()
    hosts.store()
    assert ask(old, "total(comm, 1, step=7)") == ["2", "2"]
    new = [hosts.rank(rank, 2, rank + 3) for rank in range(2)]
    answers = ask(new, "total(refusal(), 1000, step=7)")
    assert all("may not join" in it for it in answers), answers
