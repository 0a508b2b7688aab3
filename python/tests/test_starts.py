"""Ordinary set-ups of two ranks, in each of which Gloo starts. Machines are network namespaces."""

import os
import secrets
import subprocess
import sys

import namespaces
import pytest
from conftest import PATIENCE_S

pytestmark = pytest.mark.skipif(not namespaces.available(), reason=namespaces.NEEDS)

PLAIN = """
import graywire, numpy
comm = graywire.init()
comm.all_reduce(array := numpy.array([comm.rank + 1]))
print(array[0])
"""
BACKEND = """
import datetime, torch, torch.distributed as dist
dist.init_process_group("graywire", timeout=datetime.timedelta(seconds=60))
dist.all_reduce(tensor := torch.tensor(dist.get_rank() + 1))
print(int(tensor))
"""
both = pytest.mark.parametrize("script", [PLAIN, BACKEND], ids=["plain", "backend"])
NAMES = "10.0.0.1 node0\n10.0.0.2 node1\n"


@pytest.fixture
def network():
    with namespaces.Network(hosts=2, nics=1) as network:
        yield network


@pytest.fixture
def start(network, tmp_path):
    """Starts a rank in a container of its own, which has only its host's network."""
    named = {"GRAYWIRE_KEY": secrets.token_hex(16), "GRAYWIRE_LAUNCH": "test"}

    def start(script, rank, host=None, names=NAMES, before=":", **variables):
        host = rank if host is None else host
        (hosts := tmp_path / f"hosts{rank}").write_text(f"127.0.0.1 localhost\n{names}")
        (own := tmp_path / f"tmp{rank}").mkdir(exist_ok=True)
        env = {"RANK": str(rank), "WORLD_SIZE": "2", "MASTER_ADDR": "node0", "MASTER_PORT": "29500"}
        env |= {"TMPDIR": str(own), "GRAYWIRE_JOIN_TIMEOUT": "60"} | (
            named if script is PLAIN else {"GRAYWIRE_KEY": named["GRAYWIRE_KEY"]}
        )
        enter = f'hostname node{host}; mount --bind {hosts} /etc/hosts; {before}; "$@"'
        contain = ["unshare", "--uts", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc"]
        command = [*contain, "sh", "-ec", enter, "-", sys.executable, "-c", script]
        process = subprocess.Popen(
            network.hosts[host].command(*command),
            env=os.environ | env | variables,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        network.enter_context(process)
        network.callback(process.kill)
        return process

    return start


def assert_right(*ranks):
    outputs = [it.communicate(timeout=PATIENCE_S) for it in ranks]
    assert [it[0] for it in outputs] == ["3\n"] * 2, "\n".join(it[1] for it in outputs)


@both
@pytest.mark.parametrize("master", ["10.0.0.1", "127.0.0.1"])
def test_containers_that_share_a_network_need_share_no_files(start, script, master):
    assert_right(*(start(script, rank, host=0, MASTER_ADDR=master) for rank in range(2)))


@pytest.mark.parametrize("kind", ["read-only", "missing", "empty", "long"])
@pytest.mark.parametrize("hosts", [1, 2])
def test_any_temporary_directory_will_do(start, tmp_path, kind, hosts):
    path = {"empty": "", "missing": "/proc/none", "long": str(tmp_path) + "/folder" * 500}
    variables = {"TMPDIR": path[kind]} if kind in path else {}
    variables |= {"MASTER_ADDR": "node0" if hosts == 2 else "127.0.0.1"}
    before = 'mount -t tmpfs -o ro none "$TMPDIR"' if kind == "read-only" else ":"
    assert_right(*(start(PLAIN, it, it % hosts, before=before, **variables) for it in range(2)))


@pytest.mark.parametrize(
    ("script", "nic"),
    [(PLAIN, "nic0"), (BACKEND, "nic0"), (BACKEND, "")],
    ids=["plain", "backend", "no NIC"],
)
def test_a_machines_own_name_may_lead_to_its_loopback(start, script, nic):
    names = ["127.0.1.1 node0\n10.0.0.2 node1\n", "127.0.1.1 node1\n10.0.0.1 node0\n"]
    assert_right(*(start(script, it, names=names[it], GRAYWIRE_INTERFACES=nic) for it in range(2)))


@both
def test_a_master_with_a_key_may_call_itself_localhost(start, script):
    shared = {
        "GRAYWIRE_KEY": secrets.token_hex(16),
        "GRAYWIRE_INTERFACES": "nic0" if script is PLAIN else "",
    }
    assert_right(start(script, 0, MASTER_ADDR="localhost", **shared), start(script, 1, **shared))


def test_a_group_may_span_launchers_that_each_have_as_many_ranks_on_one_machine(start):
    """torchft's groups between replicas do."""
    variables = {"LOCAL_WORLD_SIZE": "2", "GRAYWIRE_KEY": secrets.token_hex(16)}
    assert_right(*(start(BACKEND, rank, **variables) for rank in range(2)))


@pytest.mark.parametrize("master", ["localhost", "node0"])
def test_one_with_no_key_is_told_of_that(start, master):
    ranks = [
        start(BACKEND, 0, MASTER_ADDR=master, GRAYWIRE_KEY=""),
        start(BACKEND, 1, GRAYWIRE_KEY=""),
    ]
    for rank in ranks:
        said, error = rank.communicate(timeout=PATIENCE_S)
        assert not said and "export GRAYWIRE_KEY=" in error


def test_one_machine_needs_no_key_whatever_the_masters_address(start):
    assert_right(*(start(BACKEND, rank, host=0, GRAYWIRE_KEY="") for rank in range(2)))


def test_a_neighbour_may_have_the_port_after_the_masters(start, network):
    hold = "import socket, sys; it = socket.create_server(('', 29501)); print(flush=True); sys.stdin.read()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(
        network.hosts[0].command(sys.executable, "-c", hold), **pipes
    ) as neighbour:
        neighbour.stdout.readline()
        assert_right(start(PLAIN, 0), start(PLAIN, 1))


@pytest.mark.parametrize(
    ("script", "master"),
    [(PLAIN, "[fd00::1]"), (PLAIN, "node0"), (BACKEND, "node0")],
    ids=["brackets", "plain", "backend"],
)
def test_a_network_may_have_only_ipv6(start, network, script, master):
    for index, host in enumerate(network.hosts):
        flush = [f"address flush dev {it}" for it in ("manage", "nic0")]
        host.ip(*flush, f"address add fd00::{index + 1}/64 dev manage nodad")
    names = "fd00::1 node0\nfd00::2 node1\n"
    assert_right(*(start(script, rank, names=names, MASTER_ADDR=master) for rank in range(2)))


#: Has each rank try the store as soon as it is told the port.
EAGER = """
import socket, graywire._rendezvous as it
accept = it.Rendezvous._accept
def connect(self, name, host, port, *rest):
    with socket.socket() as probe:
        assert probe.connect_ex((host, port)) == 0, "nothing has the port yet"
    return accept(self, name, host, port, *rest)
it.Rendezvous._accept = connect
"""


def test_the_stores_port_is_bound_before_any_rank_is_told_it(start):
    assert_right(*(start(EAGER + BACKEND, rank) for rank in range(2)))


#: The job stays until a rank is killed, and then until it has summed with the replacement.
STAYING = """
import graywire, numpy, time
comm = graywire.init()
if not comm.is_replacement:
    comm.barrier()
    print("joined", comm.launch, flush=True)
    try:
        while True:
            comm.barrier(), time.sleep(0.05)
    except graywire.GraywireError:
        pass
comm.resync(0)
comm.all_reduce(array := numpy.array([comm.rank + 1]))
print(array[0])
"""


def launch_of(*ranks):
    return [it.stdout.readline() for it in ranks].pop().split()[1]


@pytest.mark.parametrize(
    ("master", "port"), [(1, "29500"), (0, "29501")], ids=["another master", "the next port"]
)
def test_a_second_job_with_the_same_key_and_folder_has_a_store_of_its_own(
    start, tmp_path, master, port
):
    shared = {"TMPDIR": str(tmp_path)}
    launch_of(*[start(STAYING, it, GRAYWIRE_LAUNCH="first", **shared) for it in range(2)])
    shared |= {"MASTER_ADDR": f"node{master}", "MASTER_PORT": port}
    early = start(PLAIN, 1, 1 - master, **shared)
    assert_right(start(PLAIN, 0, master, before="sleep 2", **shared), early)


def test_a_replacement_finds_a_job_that_its_launcher_has_kept_on_the_loopback(start):
    def task(rank):
        place = dict(RANK=rank, SIZE=2, LOCAL_SIZE=2)
        variables = {f"OMPI_COMM_WORLD_{name}": str(it) for name, it in place.items()}
        return start(STAYING, rank, 0, PMIX_NAMESPACE="1", **variables)

    launch = launch_of(kept := task(0), lost := task(1))
    lost.kill()
    assert_right(kept, start(STAYING, 1, 0, GRAYWIRE_LAUNCH=launch))


def test_a_master_may_come_back_at_another_address(start, network, tmp_path):
    shared = {"GRAYWIRE_LAUNCH": "one", "GRAYWIRE_DEADLINE": "10"}
    lost, kept = (start(STAYING, it, **shared) for it in range(2))
    launch_of(lost, kept)
    lost.kill(), lost.communicate()
    network.hosts[0].ip("address flush dev manage", "address add 10.0.0.11/24 dev manage")
    (tmp_path / "hosts1").write_text(names := NAMES.replace("10.0.0.1 ", "10.0.0.11 "))
    assert_right(start(STAYING, 0, names=names, **shared), kept)


def test_a_short_job_does_not_end_the_store_of_one_that_has_no_rank_on_the_master(
    network, tmp_path
):
    shared = {
        "GRAYWIRE_KEY": secrets.token_hex(16),
        "MASTER_ADDR": "10.0.0.1",
        "TMPDIR": str(tmp_path),
    }

    def start(host, script, **variables):
        command = network.hosts[host].command(sys.executable, "-c", script)
        env = os.environ | shared | {"RANK": str(host), "WORLD_SIZE": "2"} | variables
        process = subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True)
        network.enter_context(process)
        network.callback(process.kill)
        return process

    lost, kept = (start(it, STAYING, GRAYWIRE_LAUNCH="long") for it in range(2))
    launch_of(lost, kept)
    lost.kill(), lost.wait()
    assert start(0, PLAIN, GRAYWIRE_LAUNCH="short", WORLD_SIZE="1").wait(PATIENCE_S) == 0
    dial = "import socket, time; time.sleep(1); socket.create_connection(('10.0.0.1', 29501))"
    assert start(1, dial).wait(PATIENCE_S) == 0
