"""`python -m graywire.run` on real processes. A host is a launcher, forked from the test's process."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
import torch._dynamo  # noqa: F401
from conftest import PATIENCE_S, fork

from graywire.run import __main__ as launcher
from graywire.run import peers

#: It trains until a file says how far, so that no fault can come too late.
SCRIPT = """
import os, sys, time, torch, torch.distributed as dist, graywire.torch
from torch.distributed.fsdp import fully_shard
from torch.distributed.device_mesh import init_device_mesh

folder, rank = sys.argv[1], int(os.environ["RANK"])
def note(*words):
    with open(f"{folder}/events", "a") as file:
        host = os.environ["GRAYWIRE_SUPERVISOR"].split()[0]
        file.write(" ".join(map(str, [host, rank, os.getpid(), *words])) + "\\n")

dist.init_process_group("graywire")
mesh = init_device_mesh("cpu", (dist.get_world_size(),))

def make():
    torch.manual_seed(0)
    model = fully_shard(torch.nn.Linear(8, 8), mesh=mesh)
    optimizer = torch.optim.Adam(model.parameters())
    torch.manual_seed(rank)
    def learn():
        model(torch.randn(8)).square().sum().backward()
        optimizer.step(), optimizer.zero_grad()
    return learn, dict(model=model, optimizer=optimizer)

def build():
    learn, state = make()
    def step(n):
        note("step", n)
        learn()
        if os.path.exists(f"{folder}/end"):
            return
        time.sleep(0.1)
        while n == 150 and not os.path.exists(f"{folder}/end"):
            time.sleep(0.01)
    return graywire.torch.Run(step, state, start=lambda: note("start") or 0, latest=lambda: 0)

trained = graywire.torch.train(build, 152, every=2, memory=f"{folder}/memory").state["model"]
learn, state = make()
for _ in range(152):
    learn()
note("same", torch.equal(trained.weight.to_local(), state["model"].weight.to_local()))
"""


def free_udp_port():
    """It is below those that the kernel gives out, and other tests find TCP's of that number held."""
    for port in range(12_000, 13_000):
        with contextlib.suppress(OSError), socket.socket() as holder:
            holder.bind(("127.0.0.1", port))
            with socket.socket(type=socket.SOCK_DGRAM) as probe:
                probe.bind(("127.0.0.1", port))
            holder.detach()
            return port
    raise OSError("no port is free")


class Cluster:
    def __init__(self, folder, script, *flags):
        self.folder, self.launchers = folder, {}
        (folder / "script.py").write_text(script)
        (folder / "events").touch()
        self.command = [
            "",
            f"--rdzv-endpoint=127.0.0.1:{free_udp_port()}",
            f"--rdzv-id={folder}",
            *flags,
            f"{folder}/script.py",
            str(folder),
        ]

    def start(self, count=1):
        for _ in range(count):
            (process := fork.Process(target=self._launch)).start()
            self.launchers[process.pid] = process

    def _launch(self):
        cut, handle, send = (
            self.folder / f"cut{os.getpid()}",
            peers.Peers._handle,
            peers.Peers._send,
        )
        # Each stands for a machine.
        os.environ["GRAYWIRE_SERVER"] = f"host{os.getpid()}"
        peers.Peers._handle = lambda *args: cut.exists() or handle(*args)
        peers.Peers._send = lambda *args, **fields: cut.exists() or send(*args, **fields)
        sys.argv, sys.stdout, sys.stderr = self.command, sys.__stdout__, sys.__stderr__
        sys.exit(launcher.main())

    def events(self):
        return [it.split() for it in (self.folder / "events").read_text().split("\n")[:-1]]

    def await_steps(self, size):
        """Until all ranks are a few steps beyond any so far. Gives each one's launcher and process."""
        steps = [int(it[4]) for it in self.events() if it[3] == "step"]
        goal, give_up = str(max(steps, default=1) + 4), time.monotonic() + PATIENCE_S
        while len(ranks := {it[1]: it for it in self.events() if it[3:] == ["step", goal]}) < size:
            assert time.monotonic() < give_up, "the job does not go on"
            time.sleep(0.02)
        return [[int(ranks[str(rank)][it]) for rank in range(size)] for it in (0, 2)]

    def statuses(self):
        (self.folder / "end").touch()
        for process in self.launchers.values():
            process.join(PATIENCE_S)
        return [it.exitcode for it in self.launchers.values()]

    def assert_same_bits(self, size):
        events = self.events()
        assert {(it[1], it[4]) for it in events if it[3] == "same"} == {
            (str(rank), "True") for rank in range(size)
        }
        last_start = max(at for at, it in enumerate(events) if it[3] == "start")
        assert ["step", "3"] not in [it[3:] for it in events[:last_start]], (
            "it went back to `start`"
        )
        give_up = time.monotonic() + PATIENCE_S
        while list((self.folder / "memory").iterdir()):
            assert time.monotonic() < give_up, "snapshots have outlived their run"
            time.sleep(0.02)


@pytest.fixture
def cluster(tmp_path):
    made = []
    yield lambda *arguments: made.append(Cluster(tmp_path, *arguments)) or made[0]
    for process in made[0].launchers.values():
        process.kill()
        process.join()


@pytest.fixture
def patient_launchers(monkeypatch):
    """For a test in which no host is lost, however long its launcher waits for a core."""
    for module in "agreement", "launcher", "peers":
        monkeypatch.setattr(f"graywire.run.{module}.LEASE", 15)
        monkeypatch.setattr(f"graywire.run.{module}.SILENCE", 18)


def test_a_lost_rank_is_forked_again_and_two_at_once_are_a_new_job(cluster):
    (run := cluster(SCRIPT, "--standalone", "--nproc-per-node=3")).start()
    _, pids = run.await_steps(3)
    for victim in 0, 2:
        os.kill(pids[victim], signal.SIGKILL)
        before, (_, pids) = pids, run.await_steps(3)
        assert [a != b for a, b in zip(before, pids, strict=True)] == [
            it == victim for it in range(3)
        ]
    os.kill(pids[0], signal.SIGKILL), os.kill(pids[1], signal.SIGKILL)
    assert not set(pids) & set(run.await_steps(3)[1])
    assert run.statuses() == [0]
    run.assert_same_bits(3)


def test_z4002_a_spare_replaces_a_host_that_is_lost_before_any_rank_has_reached_train(cluster):
    stall = """
if rank == 1 and os.environ["TORCHELASTIC_RESTART_COUNT"] == "0":
    note("stalls"), time.sleep(1000)
dist.init_process_group"""
    script = SCRIPT.replace("dist.init_process_group", stall)
    (run := cluster(script, "--nnodes=2", "--spares=1")).start(3)
    give_up = time.monotonic() + PATIENCE_S
    while not run.events():
        assert time.monotonic() < give_up, "the job does not start"
        time.sleep(0.02)
    os.kill(host := int(run.events()[0][0]), signal.SIGKILL)
    run.launchers.pop(host).join()
    run.start()
    run.await_steps(2)
    assert run.statuses() == [0, 0, 0]
    run.assert_same_bits(2)


def test_spares_take_the_places_of_killed_paused_cut_off_and_drained_hosts(cluster):
    (run := cluster(SCRIPT, "--nnodes=2", "--spares=1", "--nproc-per-node=2")).start(3)
    hosts, pids = run.await_steps(4)

    os.kill(hosts[0], signal.SIGKILL)
    run.launchers.pop(hosts[0]).join()
    hosts, pids = run.await_steps(4)
    run.start()

    for rank, is_cut in (0, False), (2, True), (0, True):
        old, stale = hosts[rank], pids[rank]
        cut = run.folder / f"cut{old}"
        cut.touch() if is_cut else os.kill(old, signal.SIGSTOP)
        while old in hosts:
            hosts, pids = run.await_steps(4)
        # Its ranks are still there, and have begun no step since the new job's first.
        events = run.events()
        first = next(at for at, it in enumerate(events) if int(it[2]) in pids)
        assert str(old) not in [it[0] for it in events[first:]]
        cut.unlink() if is_cut else os.kill(old, signal.SIGCONT)
        give_up = time.monotonic() + PATIENCE_S
        while os.path.exists(f"/proc/{stale}"):
            assert time.monotonic() < give_up, "a launcher that is back keeps its old ranks"
            time.sleep(0.02)

    hosts, pids = run.await_steps(4)
    os.kill(old := hosts[2], signal.SIGUSR1)
    while old in hosts:
        hosts, _ = run.await_steps(4)
    # Only the step whose bits are compared is run again.
    steps = [(int(it[2]) in pids, int(it[4])) for it in run.events() if it[1:4:2] == ["0", "step"]]
    last = max(at for at, it in enumerate(steps) if it[0])
    assert steps[last][1] == steps[last + 1][1]
    assert run.statuses() == [0] * 3
    run.assert_same_bits(4)


def test_kn26_a_rank_that_is_paused_alone_costs_only_the_deadline(cluster, monkeypatch):
    monkeypatch.setenv("GRAYWIRE_DEADLINE", "5")
    monkeypatch.setenv("GRAYWIRE_JOIN_TIMEOUT", str(10 * PATIENCE_S))
    script = SCRIPT.replace(
        "        learn()\n        if", f"        {PAUSE}\n        learn()\n        if"
    )
    (run := cluster(script, "--nproc-per-node=2")).start()
    run.await_steps(2)
    assert run.statuses() == [0]
    run.assert_same_bits(2)
    assert len({it[2] for it in run.events()}) == 4


PAUSE = '(n, rank, os.environ["TORCHELASTIC_RESTART_COUNT"]) == (3, 1, "0") and os.kill(0, 19)'

REFUSED = """
import sys, graywire.torch
print(file=open(f"{sys.argv[1]}/events", "a"), flush=True)
graywire.torch.init_process_group()
hidden = []
graywire.torch.train(lambda: graywire.torch.Run(hidden.append, {}), 9, memory=f"{sys.argv[1]}/memory")
"""


def test_a_refusal_is_not_restarted(cluster):
    (run := cluster(REFUSED, "--nnodes=2", "--max-restarts=3")).start(2)
    assert run.statuses() == [1, 1] and len(run.events()) == 2


PLAIN = """
import os, sys, torch, torch.distributed as dist
dist.init_process_group("gloo")
dist.all_reduce(total := torch.tensor(int(os.environ["LOCAL_RANK"]) + 1))
with open(f"{sys.argv[1]}/events", "a") as file:
    file.write(f"{os.environ['TORCHELASTIC_RESTART_COUNT']} {total} {torch.initial_seed()}\\n")
dist.barrier()
sys.exit(os.environ["TORCHELASTIC_RESTART_COUNT"] == "0" and dist.get_rank() == 3)
"""


@pytest.mark.parametrize("restarts", [0, 1])
def test_any_script_is_restarted_as_by_torchrun(cluster, restarts):
    flags = ["--nnodes=2", "--nproc-per-node=2", *["--max-restarts=1"] * restarts]
    (run := cluster(PLAIN, *flags)).start(2)
    assert run.statuses() == [1 - restarts] * 2
    assert [it[:2] for it in run.events()] == [["0", "6"]] * 4 + [["1", "6"]] * 4 * restarts
    assert len({it[2] for it in run.events()}) == len(run.events())


def test_a_launcher_that_is_left_alone_or_told_to_end_leaves_nothing(cluster):
    (run := cluster(SCRIPT, "--nnodes=2", "--rdzv-conf=join_timeout=10")).start(2)
    hosts, pids = run.await_steps(2)
    os.kill(hosts[0], signal.SIGTERM)
    for process in run.launchers.values():
        process.join(PATIENCE_S)
    assert sorted(run.statuses()) == [1, 128 + signal.SIGTERM]
    assert not any(os.path.exists(f"/proc/{it}") for it in pids)
    assert not list((run.folder / "memory").iterdir())


@pytest.mark.parametrize(
    "flags", ["--nnodes=1:4", "--spares=1", "--nproc-per-node=0", "--nnodes=2 --rdzv-backend=etcd"]
)
def test_flags_that_cannot_be_honoured_are_refused(flags, capsys):
    with pytest.raises(SystemExit, match="2"):
        launcher.parse([*flags.split(), __file__])
    assert "error: " in capsys.readouterr().err


def test_the_example_from_the_command_line():
    script = Path(__file__).parents[2] / "examples/resilient.py"
    command = [sys.executable, "-m", "graywire.run", "--standalone", "--nproc-per-node=2", script]
    done = subprocess.run(
        [*command, "--steps=4"], capture_output=True, text=True, timeout=PATIENCE_S
    )
    assert done.returncode == 0 and done.stdout.count("weights") == 2, done.stderr
    assert "leaked" not in done.stderr
