"""Agents on Linux leaves and spines that run FRR, and the rig that measures them.

Nothing here depends on speed, which `benchmarks/fabric/measure.py` measures.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import namespaces
import pytest
from fabric import routers
from fabric.agents import Agents
from fabric.network import Fabric
from fabric.shape import Shape
from fabric.waiting import happens, wait_for
from fabric.wire import Loss

MEASURE = Path(__file__).parents[2] / "benchmarks" / "fabric" / "measure.py"
GRAY, BOTH = Loss(0.02), {"swu0", "swu1"}

pytestmark = pytest.mark.skipif(
    not (namespaces.available() and routers.DAEMONS.exists() and Path("/usr/include/bpf").exists()),
    reason=f"{namespaces.NEEDS}, FRR, Clang and libbpf's headers",
)


class Pair(Fabric):
    """Two leaves under two spines, with agents on the uplinks."""

    def __init__(self, stack, options=()):
        super().__init__(stack, Shape(servers=2, nics=1, per_leaf=1))
        self.agents = Agents(stack, self.nodes, self.shape.uplinks, options)

    def hops(self):
        return self.next_hops("l0", "l1"), self.next_hops("l1", "l0")

    def comes_to_use(self, ports):
        wait_for(f"both leaves use {ports}", lambda: self.hops() == (ports, ports))

    def detours(self, leaf):
        """The ports of each of the agent's own routes."""
        routes = json.loads(
            self.nodes[leaf].run("ip", "-json", "route", "show", "proto", "redirect")
        )
        return {it["dst"]: {hop["dev"] for hop in it.get("nexthops", [it])} for it in routes}

    def pause_routing(self):
        for node in self.nodes.values():
            for pid in node._residents():
                with contextlib.suppress(OSError):
                    if Path(f"/proc/{pid}/comm").read_text().strip() in ("zebra", "bgpd"):
                        os.kill(pid, signal.SIGSTOP)


@pytest.fixture
def pair():
    with contextlib.ExitStack() as stack:
        yield Pair(stack)


@pytest.mark.parametrize("ways", [["u_l0p1"], ["d_l0p1"]])
def test_both_leaves_route_around_a_gray_uplink_until_it_is_mended(pair, ways):
    pair.wire.set_loss(ways, GRAY)
    pair.comes_to_use({"swu0"})
    assert not happens(lambda: pair.hops() != ({"swu0"}, {"swu0"}), 3)
    pair.wire.set_loss(ways, None)
    pair.comes_to_use(BOTH)


@pytest.mark.parametrize("end", ["mended", signal.SIGKILL, signal.SIGSTOP])
def test_both_leaves_make_detours_before_their_daemons_act_and_leave_none_behind(pair, end):
    pair.pause_routing()
    pair.wire.set_loss(["d_l0p1"], GRAY)
    for leaf, far_host in (("l0", "10.1.1.0/24"), ("l1", "10.1.0.0/24")):
        wait_for("it has a detour", lambda a=leaf, b=far_host: pair.detours(a).get(b) == {"swu0"})
    if end == "mended":
        pair.wire.set_loss(["d_l0p1"], None)
    else:
        pair.agents.processes["l0"].send_signal(end)
    try:
        wait_for("they are gone", lambda: not pair.detours("l0") and not pair.detours("l1"))
        assert pair.hops() == (BOTH, BOTH)
    finally:
        pair.agents.processes["l0"].send_signal(signal.SIGCONT)


def test_both_leaves_leave_a_dead_uplink_without_waiting_for_their_daemons(pair):
    pair.pause_routing()
    pair.wire.set_loss(["u_l0p1", "d_l0p1"], Loss(1))
    pair.comes_to_use({"swu0"})
    pair.wire.set_loss(["u_l0p1", "d_l0p1"], None)
    pair.comes_to_use(BOTH)


@pytest.mark.parametrize("second", ["l0p0", "l1p0"])
def test_the_last_path_between_two_leaves_stays_though_it_is_gray(pair, second):
    pair.wire.set_loss(["u_l0p1"], GRAY)
    pair.comes_to_use({"swu0"})
    pair.wire.set_loss([f"u_{second}"], GRAY)
    wait_for("it is named", lambda: second in {link for _, link in pair.agents.verdicts()})
    assert not happens(lambda: not all(pair.hops()), 2)


def test_a_gray_uplink_goes_back_when_the_other_path_is_cut(pair):
    pair.wire.set_loss(["u_l0p1"], GRAY)
    pair.comes_to_use({"swu0"})
    pair.nodes["l1"].ip("link set swu0 down")
    pair.comes_to_use({"swu1"})


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_an_uplink_goes_back_when_its_agent_ends_and_out_when_that_restarts(pair, how):
    pair.wire.set_loss(["u_l0p1"], GRAY)
    pair.comes_to_use({"swu0"})
    pair.agents.processes["l0"].send_signal(how)
    pair.agents.processes["l0"].wait()
    pair.comes_to_use(BOTH)
    pair.agents.start("l0")
    pair.comes_to_use({"swu0"})


def test_a_new_agent_puts_back_what_one_that_was_killed_with_its_children_has_left_out(pair):
    pair.wire.set_loss(["u_l0p1"], GRAY)

    def dies_with_its_children():
        if pair.agents.processes["l0"].poll() is not None:
            pair.agents.start("l0")
        pair.comes_to_use({"swu0"})
        agent = pair.agents.processes["l0"]
        children = subprocess.run(["ps", "-o", "pid=", "--ppid", str(agent.pid)], stdout=-1)
        for pid in [*children.stdout.split(), agent.pid]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), signal.SIGKILL)
        agent.wait()
        # It replaces its shell each second, so one may have escaped.
        return not happens(lambda: not pair.detours("l0"), 3)

    wait_for("its detours have outlived it", dies_with_its_children)
    pair.wire.set_loss(["u_l0p1"], None)
    pair.nodes["l0"].ip("link set swu1 state testing")
    pair.comes_to_use({"swu0"})
    pair.agents.start("l0")
    pair.comes_to_use(BOTH)


def test_an_agent_that_only_reports_leaves_the_routes_alone():
    with contextlib.ExitStack() as stack:
        pair = Pair(stack, ["--uplinks", "report"])
        pair.wire.set_loss(["u_l0p1"], GRAY)
        wait_for("it is named", pair.agents.verdicts)
        assert not happens(lambda: pair.hops() != (BOTH, BOTH), 1)


def measure(*words):
    small = ["--servers", "2", "--kib", "256", "--onsets", "1", "--seconds", "1"]
    return subprocess.run([sys.executable, MEASURE, *small, *words], capture_output=True, text=True)


def test_the_rig_measures_a_job():
    run = measure("--per-leaf", "1", "--loss", "0.05", "--fault-s", "3", "gray", "uplink", "incast")
    assert run.returncode in (0, 1) and "Traceback" not in run.stderr, run.stderr
    cases = [line.split()[0] for line in run.stdout.splitlines()[1:-1]]
    assert cases == ["gray", "uplink", "incast"]
    assert "sums" not in run.stdout and "first loss inf" not in run.stderr, run


def test_the_rig_refuses_to_strike_an_uplink_that_carries_no_payload():
    run = measure("--per-leaf", "2", "uplink")
    assert run.returncode == 2 and "no payload has entered" in run.stderr, run
