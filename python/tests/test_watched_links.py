"""Ranks leave a link to the agents that watch it, and still find what those cannot see."""

import contextlib
import signal
import time
from pathlib import Path

import namespaces
import pytest
from fabric import routers
from fabric.agents import Agents
from fabric.job import Job, Work
from fabric.network import Fabric
from fabric.shape import Shape
from fabric.waiting import wait_for
from fabric.wire import HOST_PROBE, KIND_OFFSET
from namespaces import chance

#: The bytes of a frame that say that it is a probe and no echo, and that another went before it.
SIGNAL, FLAGS, FOLLOWS = 14, 23, 2

pytestmark = pytest.mark.skipif(
    not (namespaces.available() and routers.DAEMONS.exists() and Path("/usr/include/bpf").exists()),
    reason=f"{namespaces.NEEDS}, FRR, Clang and libbpf's headers",
)


class Watched(Fabric):
    """Four servers under two leaves, one for each rail, with agents on every cable between them."""

    def __init__(self, stack):
        super().__init__(stack, Shape(servers=4, nics=2, per_leaf=4, spines=1, mbit=200))
        self.agents = Agents(stack, self.nodes, self.shape.access, ["--uplinks=report"])
        self.job = Job(stack, self, Work(ranks_per_server=1, gap_s=0.1, detection="host"))

    def forwards(self, leaf, rule):
        """Replaces the rule that a leaf applies to what it forwards."""
        self.nodes[leaf].nft(
            "flush ruleset",
            "table ip leaf { chain inside { type filter hook forward priority 0; }; }",
            f"add rule ip leaf inside {rule}",
        )

    def comes_to(self, leaf, sends_trains):
        """Waits for a second in which the first server sends trains to this leaf, or none."""
        kind, what, flags = (f"@th,{8 * (8 + KIND_OFFSET + it)},8" for it in (0, SIGNAL, FLAGS))
        train = f"{kind} {HOST_PROBE} {what} 0 {flags} & {FOLLOWS} != 0"

        def has_sent():
            self.forwards(leaf, f"iifname swp0 ip protocol udp {train} counter")
            time.sleep(1)
            return self.nodes[leaf].dropped() > 0

        wait_for(f"trains go to {leaf}: {sends_trains}", lambda: has_sent() == sends_trains)


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


def test_hosts_probe_only_the_links_that_agents_are_not_judging(stack):
    rig = Watched(stack)
    rig.comes_to("l1", sends_trains=False)
    rig.agents.processes["l1"].kill()
    rig.comes_to("l1", sends_trains=True)
    rig.comes_to("l0", sends_trains=False)
    rig.agents.processes["s0"].send_signal(signal.SIGSTOP)
    try:
        rig.comes_to("l0", sends_trains=True)
    finally:
        rig.agents.processes["s0"].send_signal(signal.SIGCONT)
    rig.comes_to("l0", sends_trains=False)
    assert rig.job.is_sound()


def test_hosts_leave_a_leaf_that_drops_frames_between_its_ports(stack):
    rig = Watched(stack)
    rig.comes_to("l1", sends_trains=False)
    rig.forwards("l1", f"{chance(0.02)} drop")
    rail = {it.name for it in rig.shape.under("l1")}
    # The last link of a rail has nobody left to lose frames with.
    wait_for("its links are left", lambda: len({it for _, it in rig.job.verdicts()} & rail) >= 3)
    assert rig.job.is_sound()
