"""The wheel's plugin under the released NCCL, on a stand-in for CUDA. Every rank checks every sum."""

import os
import re
import signal
import subprocess
import sys

import namespaces
import pytest
from real_nccl import GPUS, Servers

import graywire

pytestmark = pytest.mark.skipif(not namespaces.available(), reason=namespaces.NEEDS)

#: Whole slices and ragged ones, and calls that leave most channels or ranks with nothing.
SIZES = "--bytes=4000004,4096,8,300000"
LARGE = "--bytes=8000000"
REMOTE_ERROR = "error 6 from NCCL"


@pytest.fixture
def servers():
    with Servers(graywire.nccl_plugin()) as servers:
        yield servers


def await_share(servers, nic, is_right, steps=4):
    """Waits until the part of server 1's traffic that one of its NICs sends is right."""
    servers.until(f"{nic}'s share", lambda: is_right(servers.shares(1, steps)[nic]))


def status(servers):
    command = servers.hosts[1].command(sys.executable, "-m", "graywire", "status")
    variables = os.environ | {"TMPDIR": str(servers.folder)}
    return subprocess.run(command, env=variables, capture_output=True, text=True).stdout


def test_two_servers_of_eight_sum_rightly_through_loss_a_dead_nic_and_its_repair(servers):
    servers.unplug(1, 3)
    servers.start(GPUS, SIZES)
    servers.step(4)
    planned = {ring[0].replace("net", "nic") for ring in servers.rings()[1]}
    assert {"nic3", "nic4"} <= planned
    servers.switch.ip("link set h1-nic3 up")
    await_share(servers, "nic3", lambda it: it > 0.5 / len(planned))
    assert servers.shares(1, 4)["manage"] < 0.01

    for loss in (0.005, 0.05, 1):
        servers.switch.mend()
        servers.lose(1, 4, loss)
        servers.until("frames are lost", lambda: servers.dropped() > 5)
        servers.step(4)
    await_share(servers, "nic4", lambda it: it < 0.01)
    servers.until("it is named", lambda: "link s0.n4 carries nothing" in status(servers))

    servers.switch.mend()
    await_share(servers, "nic4", lambda it: it > 0.5 / len(planned))
    servers.finish()


def test_nccl_plans_as_for_its_own_transport_even_with_a_nic_down(servers):
    with Servers(plugin=None) as own:
        speed, rings = expected = own.rings_with_gpu_direct()
    assert (len(rings), speed) == (8, 48)
    assert sorted(ring[:2] for ring in rings) == [[f"net{at}", f"gpu{at}"] for at in range(GPUS)]
    servers.unplug(0, 5)
    assert servers.rings_with_gpu_direct() == expected


def test_payload_keeps_to_nccls_nic_unless_that_is_dead_or_slow(servers):
    servers.start(1, LARGE)
    [near] = {int(ring[0].removeprefix("net")) for ring in servers.rings()[1]}
    await_share(servers, f"nic{near}", lambda it: it > 0.95)

    servers.lose(1, near, 1)
    standbys = [f"nic{at}" for at in range(GPUS) if at != near]
    servers.until("all share", lambda: min(map(servers.shares(1, 4).get, standbys)) > 0.07)
    servers.switch.mend()
    await_share(servers, f"nic{near}", lambda it: it > 0.95)

    servers.hosts[1].limit(f"nic{near}", 20, "burst 64k limit 10m")
    await_share(servers, f"nic{near}", lambda it: it < 0.5)
    servers.hosts[1].shell(f"tc qdisc delete dev nic{near} root")
    await_share(servers, f"nic{near}", lambda it: it > 0.95)
    servers.finish()


def test_a_gray_link_is_named_and_left_with_no_agent_and_is_taken_back(servers):
    servers.start(1, LARGE)
    [near] = {ring[0].replace("net", "nic") for ring in servers.rings()[1]}
    servers.step()
    servers.switch.drop([f"h1-{near}"], 0.005)
    said = f"link={near} judge=host state="
    servers.until("it is named", lambda: f"{said}lossy" in servers.ranks[1].log())
    assert f"({near}" in status(servers) or f":{near}" in status(servers)
    # The link's own bytes are now probes, which go by the clock and not by the step.
    standbys, before = set(servers.interfaces) - {near}, servers.hosts[1].sent()
    servers.step(5)
    assert sum(servers.hosts[1].sent()[it] - before[it] for it in standbys) >= 3 * 8_000_000
    servers.switch.mend()
    servers.until("it is fit", lambda: f"{said}fit" in servers.ranks[1].log())
    await_share(servers, near, lambda it: it > 0.95)
    servers.finish()


def test_with_every_nic_cut_each_rank_has_an_error_and_can_abort(servers):
    servers.start(1, SIZES, variables={"GRAYWIRE_DEADLINE": "15"})
    servers.step()
    servers.switch.drop(["h1-nic*"], 1)
    assert servers.ends() == [3, 3]
    for rank in servers.ranks:
        assert REMOTE_ERROR in rank.log() and "has not answered by any NIC" in rank.log()


def test_a_killed_rank_is_an_error_long_before_the_deadline(servers):
    servers.start(1, SIZES, variables={"GRAYWIRE_DEADLINE": "3600"})
    servers.step()
    servers.ranks[1].process.kill()
    assert servers.ends() == [3, -signal.SIGKILL]
    assert REMOTE_ERROR in servers.ranks[0].log() and "has been killed" in servers.ranks[0].log()


@pytest.mark.parametrize(
    ("variables", "used", "warns"),
    [
        ({"NCCL_IB_HCA": "=mlx5_5:1,mlx5_2:1"}, "nic2, nic5", False),
        ({"NCCL_IB_HCA": "mlx5", "GRAYWIRE_INTERFACES": "nic7,nic6"}, "nic7, nic6", False),
        ({"NCCL_IB_HCA": "mlx5", "NCCL_IB_DISABLE": "1"}, "manage", False),
        ({"NCCL_IB_HCA": "bnxt_re"}, "manage", True),
    ],
)
def test_nics_are_chosen_by_nccls_own_variables(servers, variables, used, warns):
    servers.start(1, LARGE, variables=variables | {"NCCL_DEBUG": "INFO"})
    servers.step()
    shares = servers.shares(1)
    servers.finish()
    assert sum(shares[name] for name in used.split(", ")) > 0.99
    assert f"NET/Graywire : Using {used}\n" in servers.ranks[0].log()
    assert ("so the plugin sends by manage" in servers.ranks[0].log()) == warns


def test_nccl_never_chooses_ll128_through_host_memory(servers):
    sizes = ",".join(str(1 << power) for power in range(10, 27, 2))
    tuning = {"NCCL_DEBUG": "INFO", "NCCL_DEBUG_SUBSYS": "TUNING"}
    free = {"NCCL_PROTO": None, "NCCL_ALGO": None}
    servers.start(2, f"--bytes={sizes}", "--only-plan", variables=tuning | free)
    servers.until("it has planned", lambda: "planned" in servers.ranks[0].log())
    chosen = re.findall(r"Bytes -> Algo \w+ proto (\w+)", servers.ranks[0].log())
    assert len(chosen) == 9 and set(chosen) == {"LL", "SIMPLE"}, servers.ranks[0].log()


def test_gpu_direct_is_refused_while_nccl_may_choose_ll128(servers):
    trusted = {"GRAYWIRE_CARRIER": "verbs", "GRAYWIRE_AUTHENTICATE_DATA": "false"}
    servers.start(1, SIZES, variables=trusted | {"GRAYWIRE_GPU_DIRECT": "true", "NCCL_PROTO": None})
    assert servers.ends() == [3, 3]
    assert "needs NCCL_PROTO=^LL128" in servers.ranks[0].log()
