"""`python -m graywire.qualify`, with the released NCCL on a stand-in for CUDA in place of PyTorch's."""

import shlex
import subprocess
import sys

import namespaces
import pytest
from real_nccl import PATIENCE_S, Servers, rank_command
from test_rendezvous import free_port

needs_hosts = pytest.mark.skipif(not namespaces.available(), reason=namespaces.NEEDS)


def qualify(servers, *options, variables={}):  # noqa: B006
    """Starts it on both servers, with no plugin named in the environment."""
    command = [sys.executable, "-m", "graywire.qualify", servers.master, "--gpus=1", "--seconds=1"]
    command += ["--bytes", "4096", "4000000", f"--output={servers.folder / 'out'}", *options]
    command += ["--rank-command", shlex.join(rank_command())]
    variables = {"NCCL_NET": None, "NCCL_SOCKET_IFNAME": "manage", **variables}
    servers.ranks = [
        servers.launch(it, [*command, f"--server={it}"], servers.folder / f"said{it}", variables)
        for it in (0, 1)
    ]
    return servers.ranks


@needs_hosts
def test_it_asks_for_the_busiest_cable_and_reports_on_its_loss_and_its_return():
    with Servers(plugin=None) as servers:
        first, second = qualify(servers)
        servers.until("it asks", lambda: ">>> Pull the cable of" in first.log())
        nic = first.log().split(">>> Pull the cable of ")[1].split()[0]
        servers.switch.ip(f"link set h0-{nic} down")
        servers.until("it asks again", lambda: f">>> Put back the cable of {nic} " in first.log())
        servers.switch.ip(f"link set h0-{nic} up")
        status = first.process.wait(PATIENCE_S)
        report = (servers.folder / "out/report0.txt").read_text()
        assert second.process.wait(PATIENCE_S) == 0, second.log()
    for line in (
        "        NCCL's own transport: 4,096 bytes in ",
        "ok      every sum was right with NCCL's own transport",
        f"ok      {nic} was named as ",
        f"ok      payload left {nic}, and went by nic",
        f"ok      {nic} was taken back",
        "ok      every sum was right with the plugin",
    ):
        assert line in report, report
    # How long a step is delayed depends on what else this machine runs.
    failures = [it for it in report.splitlines() if it.startswith("FAILED")]
    assert all("was delayed by" in it for it in failures), report
    assert (status, report.splitlines()[-1]) == (
        (1, "NOT QUALIFIED") if failures else (0, "QUALIFIED")
    )


@needs_hosts
@pytest.mark.parametrize(
    ("options", "variables", "cause"),
    [
        (["--cut=exit 7", "--mend=true"], {}, "`exit 7` ended with status 7"),
        ([], {"GRAYWIRE_INTERFACES": "nic0"}, "the plugin has one NIC"),
    ],
)
def test_servers_that_cannot_be_tried_are_not_qualified(options, variables, cause):
    with Servers(plugin=None) as servers:
        first, _ = qualify(servers, *options, variables=variables)
        assert servers.ends() == [1, 1]
        assert cause in first.log() and first.log().endswith("NOT QUALIFIED\n"), first.log()


def test_the_second_server_gives_up_on_a_first_that_never_starts(tmp_path):
    command = [sys.executable, "-m", "graywire.qualify", "127.0.0.1", "--server=1", "--gpus=1"]
    command += ["--patience=0.1", f"--output={tmp_path}", "--rank-command=sh -c 'exec sleep 600'"]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    assert ended.returncode == 1 and "in vain for the first server" in ended.stdout, ended


def test_its_ranks_check_their_sums_under_pytorch_and_stop_together(tmp_path):
    (tmp_path / "stop").touch()
    command = [sys.executable, "-m", "graywire.qualify.rank", f"--folder={tmp_path}", "--size=2"]
    command = [
        "env",
        "MASTER_ADDR=127.0.0.1",
        f"MASTER_PORT={free_port()}",
        *command,
        "--backend=gloo",
    ]
    ranks = [
        subprocess.Popen(
            [*command, "--bytes=40000", "--gpu=0", f"--rank={it}"], stdout=subprocess.PIPE
        )
        for it in (0, 1)
    ]
    for rank in ranks:
        said = rank.communicate(timeout=PATIENCE_S)[0].decode()
        assert rank.returncode == 0 and "step 0 " in said and said.endswith("every sum was right\n")
