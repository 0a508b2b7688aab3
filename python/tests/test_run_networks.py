"""Who may join `graywire.run`'s launchers, and at which addresses. Each test has its own network."""

import ctypes
import os
import select
import subprocess
import sys
import time

import pytest
from conftest import PATIENCE_S, fork

from graywire.run import __main__ as launcher
from graywire.run.link import Link
from graywire.run.peers import Datagram

CLONE_NEWNET, NOBODY, KEY = 0x40000000, 65534, "0123456789abcdef" * 2

pytestmark = pytest.mark.skipif(
    subprocess.run("unshare -n ip link set lo up", shell=True, capture_output=True).returncode != 0,
    reason="needs to make namespaces",
)


def in_a_network(test):
    def enter():
        assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
        subprocess.run(
            "ip link set lo up; ip address add 10.77.0.1/32 dev lo", shell=True, check=True
        )
        os.environ.pop("GRAYWIRE_KEY", None)
        test()

    def run():
        (process := fork.Process(target=enter)).start()
        process.join(2 * PATIENCE_S)
        process.kill()
        assert process.exitcode == 0

    return run


def link(endpoint):
    return Link(launcher.parse(["--nnodes=2", f"--rdzv-endpoint={endpoint}", __file__]))


def is_heard(sender, receiver):
    sender.send(Datagram(receiver.contact, 0, {"id": str(id(sender)), "serial": 1}))
    assert select.select([receiver.socket], [], [], PATIENCE_S)[0]
    return bool(list(receiver.messages()))


@in_a_network
def test_launchers_that_span_machines_need_a_key():
    with pytest.raises(ValueError, match=r"export GRAYWIRE_KEY=\$\(openssl rand -hex 16\)"):
        link("10.77.0.2")
    os.environ["GRAYWIRE_KEY"] = "secret"
    with pytest.raises(ValueError, match="too easy to guess"):
        link("10.77.0.1")


@in_a_network
def test_without_a_key_only_the_same_user_on_the_same_machine_is_heard():
    first, second = link("10.77.0.1"), link("10.77.0.1")
    assert first.socket.getsockname() == ("127.0.0.1", 29400)
    os.seteuid(NOBODY)
    stranger = Link(first._options)
    os.seteuid(0)
    assert is_heard(second, first) and not is_heard(stranger, first)


@in_a_network
def test_a_closed_port_is_believed_only_of_a_datagram_that_was_sent():
    first, refusals = link("127.0.0.1"), []
    first.socket.sendto(bytes(64), ("127.0.0.1", 7))
    first.send(Datagram([9, "127.0.0.1"], 0, {}))
    while not refusals:
        refusals += first.refusals()
    assert refusals == [("127.0.0.1", 9)]


@in_a_network
def test_a_head_whose_name_leads_to_its_loopback_gives_an_address_that_others_reach():
    os.environ["GRAYWIRE_KEY"] = KEY

    def launch(place, endpoint):
        flags = f"--nnodes=2 --node-rank={place} --rdzv-endpoint={endpoint} --no-python"
        program = "sh", "-c", "test $MASTER_ADDR = 10.77.0.1"
        sys.argv = ["", *flags.split(), f"--rdzv-conf=join_timeout={PATIENCE_S}", *program]
        sys.exit(launcher.main())

    (head := fork.Process(target=launch, args=(0, "127.0.1.1"))).start()
    with open("/proc/net/udp") as table:
        while head.is_alive() and ":72D8 " not in table.read():
            table.seek(0), time.sleep(0.02)
    (other := fork.Process(target=launch, args=(1, "10.77.0.1"))).start()
    head.join(), other.join()
    assert head.exitcode == other.exitcode == 0
