"""An exit is seen long before the deadline, whatever the hosts' networks have been through."""

import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
import test_second_jobs
from conftest import PATIENCE_S, fork
from test_errors import until
from test_second_jobs import ask, kill

import graywire

hosts = test_second_jobs.hosts
needs_hosts = test_second_jobs.pytestmark

FIREWALL = """table inet filter { chain input { type filter hook input priority 0;
    ct state established,related accept
    ct state invalid drop
}; }
"""


def start(hosts):
    hosts.store()
    return [hosts.rank(rank, 3, rank + 1) for rank in range(3)]


def assert_the_last_is_seen_to_exit(ranks):
    kill(ranks[2])
    assert all("rank 2 (server 2) exited" in it for it in ask(ranks[:2], "total(comm, 1)"))


@needs_hosts
@pytest.mark.skipif(not shutil.which("nft"), reason="needs nft")
def test_behind_a_firewall_that_forgets_idle_connections(hosts):
    ranks = start(hosts)
    forget = "echo 5 >/proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established"
    for host in (1, 2, 3):
        command = hosts.places[host].command("sh", "-c", f"nft -f - && {forget}")
        if subprocess.run(command, input=FIREWALL.encode(), check=False).returncode:
            pytest.skip("needs connection tracking")
    assert ask(ranks, "total(comm := graywire.init(), 1)") == ["3"] * 3
    time.sleep(9)
    assert_the_last_is_seen_to_exit(ranks)


NO_REFUSALS = """table ip filter { chain output { type filter hook output priority 0;
    tcp flags & rst == rst tcp sequence 0 drop
}; }
"""


@needs_hosts
@pytest.mark.skipif(not shutil.which("nft"), reason="needs nft")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="VB10: a reset alone proves no exit")
def test_known_issue_of_a_paused_rank_whose_host_answers_no_dial(hosts):
    ranks, host = start(hosts), hosts.places[3].command()
    if subprocess.run([*host, "nft", "-f", "-"], input=NO_REFUSALS.encode()).returncode:
        pytest.skip("needs nftables")
    ask(ranks, "total(comm := graywire.init(), 1)")
    await_connections(hosts, have_shaken_hands)
    paused = Path(f"/proc/{ranks[2].pid}/task/{ranks[2].pid}/children").read_text()
    os.kill(int(paused), signal.SIGSTOP)
    until(lambda: ") T " in Path(f"/proc/{int(paused)}/stat").read_text())
    ask(ranks[:2], "(shrunk := comm.shrink([2])).size")
    # With their votes unread, its kernel will reset the connections.
    await_connections(hosts, lambda found: not re.search(r"(?m)^0 ", found), among=[3])
    kill(ranks[2]), time.sleep(2)
    assert ask(ranks[:1], "comm.status()['exited']") == ["[2]"]


def move(hosts, ranks, moved):
    for host in moved:
        hosts.places[host].ip(f"address del 10.91.0.{host}/24 dev eth0")
        hosts.places[host].ip(f"address add 10.91.0.{host + 10}/24 dev eth0")
    assert ask(ranks, "total(comm, 1)") == ["3"] * 3


@needs_hosts
@pytest.mark.parametrize("moved", [[3], [1, 2, 3]])
def test_after_new_addresses(hosts, moved):
    ranks = start(hosts)
    assert ask(ranks, "total(comm := graywire.init(), 1)") == ["3"] * 3
    move(hosts, ranks, moved)
    time.sleep(4)
    assert_the_last_is_seen_to_exit(ranks)


def await_connections(hosts, condition, among=(1, 2, 3)):
    """Waits until each host's listing of those with the third's first address meets it."""
    listing = "ss -Htni state established ( src 10.91.0.3 or dst 10.91.0.3 ) not dst 10.91.0.100"
    latest = time.monotonic() + PATIENCE_S / 4
    for host in among:
        command = hosts.places[host].command(*listing.split())
        while not condition(found := subprocess.check_output(command, text=True)):
            assert time.monotonic() < latest, found
            time.sleep(0.1)


def have_shaken_hands(found):
    """Each end has then had more than the dialler's hello."""
    whole = [it for it in re.findall(r"bytes_received:(\d+)", found) if int(it) > 32]
    return len(whole) == found.count(" cwnd:") >= 2


@needs_hosts
def test_once_the_connections_of_an_old_address_have_gone(hosts):
    ranks = start(hosts)
    assert ask(ranks, "total(comm := graywire.init(), 1)") == ["3"] * 3
    await_connections(hosts, have_shaken_hands)
    move(hosts, ranks, [3])
    await_connections(hosts, lambda found: not found)
    assert_the_last_is_seen_to_exit(ranks)


@pytest.mark.parametrize(("size", "survivors"), [(8, 1), (12, 6)])
def test_of_a_row_of_servers_that_exit_together(job, size, survivors):
    job.size, ready, killed = size, fork.Semaphore(0), fork.Event()
    lost = list(range(survivors, size))

    def main():
        comm = graywire.init(variables={"GRAYWIRE_SERVER": os.environ["RANK"]})
        ready.release()
        if comm.rank:
            time.sleep(PATIENCE_S)
        assert killed.wait(PATIENCE_S)
        latest = time.monotonic() + PATIENCE_S / 8
        while comm.status()["exited"] != lost and time.monotonic() < latest:
            time.sleep(0.1)
        return comm.status()["exited"]

    job.start(main)
    assert all(ready.acquire(timeout=PATIENCE_S) for _ in range(size))
    # `init` waits for the handshakes only as far as each dialler sees them.
    time.sleep(3)
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for rank in lost:
            job.signal(rank, number)
    killed.set()
    assert job.results(0) == [lost]
