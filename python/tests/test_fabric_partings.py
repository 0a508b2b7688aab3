"""Agents beside FRR never part two leaves that routing alone would join.

`crates/agent/src/uplinks/tests` has the same rule on drawn fabrics.
"""

import contextlib
import secrets
import subprocess

import namespaces
import pytest
from fabric import routers
from fabric.agents import GRAYWIRE, Agents
from fabric.network import Fabric
from fabric.shape import Shape
from fabric.waiting import happens, wait_for
from fabric.wire import Loss

GRAY = Loss(0.02)

pytestmark = pytest.mark.skipif(
    not (namespaces.available() and routers.DAEMONS.exists()), reason=f"{namespaces.NEEDS} and FRR"
)


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


def watched(stack, leaves):
    fabric = Fabric(stack, Shape(servers=leaves, nics=1, per_leaf=1))
    return fabric, Agents(stack, fabric.nodes, fabric.shape.uplinks)


def is_parted(fabric):
    leaves = fabric.shape.leaf_names
    return not all(fabric.next_hops(a, b) for a in leaves for b in leaves if a != b)


def stays_joined_through(fabric, agents, *links):
    fabric.wire.set_loss([f"u_{it}" for it in links], GRAY)

    def is_settled():
        assert not is_parted(fabric)
        return {link for _, link in agents.verdicts()} >= set(links)

    wait_for("they are named", is_settled)
    assert not happens(lambda: is_parted(fabric), 2)


def announce(monkeypatch, prefixes):
    """Has some switches announce one more prefix, for as long as they have a route to it."""
    usual = routers._configuration

    def configuration(shape, switch):
        more = f"  network {prefixes[switch]}\n" if switch in prefixes else ""
        return f"{usual(shape, switch)}{more} exit\n bgp bestpath as-path multipath-relax\n"

    monkeypatch.setattr(routers, "_configuration", configuration)


def test_a_gray_leaf_keeps_its_links_where_two_leaves_share_an_address(stack, monkeypatch):
    announce(monkeypatch, dict.fromkeys(["l0", "l1"], "10.200.0.1/32"))
    fabric, agents = watched(stack, 3)
    for leaf in ("l0", "l1"):
        fabric.nodes[leaf].ip("address add 10.200.0.1/32 dev lo")
    for spine in (fabric.nodes["p0"], fabric.nodes["p1"]):
        wait_for("it is shared", lambda it=spine: "nexthop" in it.run("ip", "route"))
    stays_joined_through(fabric, agents, "l0p0", "l0p1")


def test_two_crossed_uplinks_that_turn_gray_together_stay(stack):
    stays_joined_through(*watched(stack, 2), "l0p0", "l1p1")


def test_a_restarted_agent_keeps_the_last_way_to_a_leaf(stack):
    fabric, agents = watched(stack, 3)
    fabric.nodes["l1"].ip("link set swu1 down")
    wait_for("one way is left", lambda: fabric.next_hops("l0", "l1") == {"swu0"})
    agents.processes["l0"].terminate()
    agents.processes["l0"].wait()
    agents.start("l0")
    stays_joined_through(fabric, agents, "l0p0")


def test_a_gray_uplink_stays_out_when_a_host_goes_and_serves_a_leaf_that_starts_behind_it(stack):
    fabric, _ = watched(stack, 3)
    fabric.nodes["l1"].ip("link set swu0 down", "link set swu1 down")
    wait_for("the leaf has gone", lambda: not fabric.next_hops("l0", "l1"))
    fabric.wire.set_loss(["u_l0p0"], GRAY)
    wait_for("it is out", lambda: fabric.next_hops("l2", "l0") == {"swu1"})
    fabric.nodes["l2"].ip("link set swp2 down")
    wait_for("the host has gone", lambda: not fabric.next_hops("l0", "l2"))
    assert not happens(lambda: fabric.next_hops("l2", "l0") != {"swu1"}, 3)
    fabric.nodes["l1"].ip("link set swu0 up")
    wait_for("the leaf is reached", lambda: fabric.next_hops("l0", "l1") == {"swu0"})


def test_an_uplink_to_a_spine_with_no_agent_is_left_but_never_hidden_from_frr(stack, tmp_path):
    fabric = Fabric(stack, Shape(servers=8, nics=1, per_leaf=4, spines=3))
    leaf, key = fabric.nodes["l0"], tmp_path / "key"
    key.write_text(secrets.token_hex(16))
    words = [GRAYWIRE, "agent", "swu*", "--key-file", key, "--state", tmp_path / "state"]
    agent = leaf.start(*words, "--uplinks=withdraw", stderr=subprocess.PIPE, text=True)
    stack.callback(agent.kill)
    assert any("no agent answers" in line for line in agent.stderr)
    leaf.run(GRAYWIRE, "agent", "submit", "swu0", "--loss=0.01", "--seconds=600", "--key-file", key)
    wait_for("the leaf has left it", lambda: fabric.next_hops("l0", "l1") == {"swu1", "swu2"})
    assert not happens(lambda: "swu0" not in fabric.next_hops("l1", "l0"), 3)
    fabric.nodes["l1"].ip("link set swu1 down", "link set swu2 down")
    wait_for("it is used again", lambda: fabric.next_hops("l0", "l1") == {"swu0"})


def test_by_default_an_agent_changes_no_route(stack, tmp_path):
    fabric = Fabric(stack, Shape(servers=2, nics=1, per_leaf=1))
    leaf, key = fabric.nodes["l0"], tmp_path / "key"
    key.write_text(secrets.token_hex(16))
    words = [GRAYWIRE, "agent", "swu*", "--key-file", key, "--state", tmp_path / "state"]
    agent = leaf.start(*words, stderr=subprocess.PIPE, text=True)
    stack.callback(agent.kill)
    assert any("no agent answers" in line for line in agent.stderr)
    leaf.run(GRAYWIRE, "agent", "submit", "swu0", "--loss=0.01", "--seconds=600", "--key-file", key)
    assert any("verdict=sick" in line for line in agent.stderr)
    assert not happens(lambda: fabric.next_hops("l0", "l1") != {"swu0", "swu1"}, 2)
