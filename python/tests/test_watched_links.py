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

#: In a second, a link's heartbeats and echoes are about 50 frames each way at most. A rank that has
#: no core to spare sends 160 probes of its own.
FEW = 120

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

    def probes_a_second(self, leaf):
        """The probes and echoes that the first server sends to this leaf."""
        kind, began = f"@th,{8 * (8 + KIND_OFFSET)},8", time.monotonic()
        self.forwards(leaf, f"iifname swp0 ip protocol udp {kind} {HOST_PROBE} counter")
        time.sleep(1)
        return self.nodes[leaf].dropped() / (time.monotonic() - began)


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


def test_hosts_probe_only_the_links_that_agents_are_not_judging(stack):
    rig = Watched(stack)

    def comes_to_probe(*expected):
        def probed():
            return tuple(rig.probes_a_second(it) > FEW for it in ("l0", "l1"))

        wait_for(f"the two rails are probed: {expected}", lambda: probed() == expected)

    comes_to_probe(False, False)
    rig.agents.processes["l1"].kill()
    comes_to_probe(False, True)
    rig.agents.processes["s0"].send_signal(signal.SIGSTOP)
    try:
        comes_to_probe(True, True)
    finally:
        rig.agents.processes["s0"].send_signal(signal.SIGCONT)
    comes_to_probe(False, True)
    assert rig.job.is_sound()


def test_hosts_leave_a_leaf_that_drops_frames_between_its_ports(stack):
    rig = Watched(stack)
    wait_for("nothing is probed", lambda: rig.probes_a_second("l1") <= FEW)
    rig.forwards("l1", f"{chance(0.02)} drop")
    rail = {it.name for it in rig.shape.under("l1")}
    # The last link of a rail has nobody left to lose frames with.
    wait_for("its links are left", lambda: len({it for _, it in rig.job.verdicts()} & rail) >= 3)
    assert rig.job.is_sound()
