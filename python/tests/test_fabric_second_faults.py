"""With `--uplinks withdraw`, a gray uplink meets a second event."""

import contextlib
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from fabric import routers
from fabric.waiting import happens, wait_for
from fabric.wire import Loss
from test_fabric import BOTH, GRAY, Pair, pytestmark  # noqa: F401


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


def with_a_detour(stack):
    pair = Pair(stack)
    pair.wire.set_loss(["u_l0p0"], GRAY)
    pair.comes_to_use({"swu1"})
    return pair


def test_a_zebra_that_starts_gracefully_sees_no_detour(stack):
    leaf = with_a_detour(stack).nodes["l0"]
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="frr", dir="/tmp")))
    shutil.chown(folder, "frr", "frr")
    files = ["-f", "/dev/null", "-i", folder / "pid", "-z", folder / "zserv"]
    zebra = [routers.DAEMONS / "zebra", *files, "--vty_socket", folder, "--vty_port", 0]
    shelter = ["unshare", "--pid", "--kill-child", "sh", "-c", '"$@"; :', "-"]
    leaf.start(*shelter, *zebra, "--retain", "-K", 600, stderr=subprocess.DEVNULL)

    def metrics():
        ask = ["vtysh", "--vty_socket", folder, "-c", "show ip route json"]
        answer = subprocess.run(ask, capture_output=True, text=True)
        routes = json.loads(answer.stdout) if answer.returncode == 0 else {}
        return {it["metric"] for it in routes.get("10.1.1.0/24", [])}

    wait_for("it has read the table", metrics)
    assert not happens(lambda: 19 in metrics(), 1)


@pytest.mark.parametrize("link", ["l0p1", "l1p1"])
def test_a_gray_uplink_serves_again_when_the_other_way_falls_silent(stack, link):
    pair = with_a_detour(stack)
    pair.pause_routing()
    for node in pair.nodes.values():
        node.ip("link set m0 down")
    pair.wire.set_loss([f"u_{link}", f"d_{link}"], Loss(1))
    wait_for("both leaves use it", lambda: all("swu0" in it for it in pair.hops()))
    assert not happens(lambda: not all("swu0" in it for it in pair.hops()), 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="FB1")
def test_known_issue_a_gray_uplink_serves_again_when_a_spine_with_no_agent_dies(stack):
    pair = Pair(stack)
    for node in ("p1", "l0"):
        pair.agents.processes[node].terminate()
        pair.agents.processes[node].wait()
    pair.agents.start("l0")
    pair.wire.set_loss(["u_l0p0"], GRAY)
    wait_for("it is left", lambda: pair.next_hops("l0", "l1") == {"swu1"})
    pair.pause_routing()
    pair.wire.set_loss(["u_l0p1", "d_l0p1"], Loss(1))
    assert happens(lambda: "swu0" in pair.next_hops("l0", "l1"), 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="FB8")
def test_known_issue_behind_an_aggregate_a_gray_uplink_serves_when_it_is_the_last_way(
    stack, monkeypatch
):
    usual, aggregate = routers._configuration, "  aggregate-address 10.1.0.0/16 summary-only\n"

    def configuration(shape, switch):
        return usual(shape, switch) + aggregate * (switch in shape.spine_names)

    monkeypatch.setattr(routers, "_configuration", configuration)
    monkeypatch.setattr(Pair, "wait_for_routes", lambda _: None)
    pair = Pair(stack)

    def is_using(ports):
        routes = json.loads(pair.nodes["l0"].run("ip", "-json", "route", "show", "10.1.0.0/16"))
        return {hop["dev"] for it in routes[:1] for hop in it.get("nexthops", [it])} == ports

    wait_for("both spines announce it", lambda: is_using(BOTH))
    pair.wire.set_loss(["u_l0p0"], GRAY)
    wait_for("it is left", lambda: is_using({"swu1"}))
    pair.wire.ip("link set u_l1p1 down", "link set d_l1p1 down")
    assert happens(lambda: not is_using({"swu1"}), 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="FB9")
def test_known_issue_a_gray_uplink_is_left_though_the_kernel_lacks_a_way_that_frr_has(stack):
    """The route is changed by hand, to what FRR 8.4 leaves in the kernel after a cable has bounced."""
    pair = Pair(stack)
    leaf = pair.nodes["l1"]
    pair.pause_routing()
    hops = json.loads(leaf.run("ip", "-json", "route", "show", "10.1.0.0/24"))[0]["nexthops"]
    gateway = next(it["gateway"] for it in hops if it["dev"] == "swu0")
    leaf.ip(f"route replace 10.1.0.0/24 proto bgp metric 20 via {gateway}")
    pair.wire.set_loss(["u_l0p0"], GRAY)
    wait_for("the near leaf has left it", lambda: pair.next_hops("l0", "l1") == {"swu1"})
    assert happens(lambda: pair.next_hops("l1", "l0") == {"swu1"}, 3)
