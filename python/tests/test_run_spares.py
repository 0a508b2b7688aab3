"""A snapshot that is on a spare is found. Each host has a memory of its own, outside /dev/shm."""

import os
import shutil
import signal
import time

import pytest
from conftest import PATIENCE_S
from test_run import Cluster
from test_run_plans import planned
from virtual_run import started

from graywire.run import copies

SCRIPT = """
import os, sys, time, torch, torch.distributed as dist, graywire.torch
folder, host = sys.argv[1], os.environ["HOST"]
dist.init_process_group("graywire")

def build():
    total = torch.full((8,), float(dist.get_rank()))
    def step(n):
        with open(f"{folder}/events", "a") as file:
            file.write(f"{host} {os.getpid()} {n}\\n")
        dist.barrier(), total.add_(1)
        while os.path.exists(f"{folder}/wait{n}"):
            time.sleep(0.01)
    return graywire.torch.Run(step, {"total": total}, ignore=["host"])

graywire.torch.train(build, 50, every=4, memory=f"{folder}/{host}/memory")
"""


class Hosts(Cluster):
    def boot(self, names):
        for name in names:
            (self.folder / name).mkdir(exist_ok=True)
            with pytest.MonkeyPatch.context() as patch:
                patch.setenv("HOST", name), patch.setattr(copies, "_USUAL", self.folder / name)
                self.start()
            vars(self)[name] = list(self.launchers.values())[-1]

    def kill(self, names):
        for name in names:
            vars(self)[name].kill(), vars(self)[name].join()
        pids = [it[1] for it in self.events() if it[0] in names]
        self.until(lambda: not any(copies.watcher.user(int(it)) for it in pids))

    def until(self, condition):
        give_up = time.monotonic() + PATIENCE_S
        while not condition():
            assert time.monotonic() < give_up, self.events()
            time.sleep(0.02)

    def reach(self, step):
        """Gives the steps that have begun, once both ranks are in this one."""
        self.until(lambda: [it[2] for it in self.events()].count(str(step)) >= 2)
        return {int(it[2]) for it in self.events()}

    def forget(self):
        (self.folder / "events").write_text("")


@pytest.fixture
def hosts(tmp_path):
    made = []
    yield lambda *flags: made.append(Hosts(tmp_path, SCRIPT, "--nnodes=2", *flags)) or made[0]
    for process in made[0].launchers.values():
        process.kill(), process.join()


def test_qa4_old_hosts_that_come_after_the_empty_ones_bring_their_snapshot(hosts, monkeypatch):
    monkeypatch.setenv("GRAYWIRE_RUN", "named")
    ((run := hosts("--spares=1")).folder / "wait42").touch()
    run.boot("AB"), run.reach(42), run.kill("AB"), run.forget()
    (run.folder / "wait6").touch()
    run.boot("CD"), run.reach(6), run.boot("A")
    assert run.reach(42) == {*range(7), 40, 41, 42}


def test_kn14_a_spare_that_has_the_last_copies_gets_a_place(hosts):
    ((run := hosts("--spares=3")).folder / "wait42").touch()
    run.boot("ABCDE"), run.reach(42)
    lost, restarted = sorted({it[0] for it in run.events()})
    spares = [vars(run)[it].pid for it in "ABCDE" if it not in (lost, restarted)]
    # With no quorum, the next job waits until the restarted launcher is there.
    for it in spares:
        os.kill(it, signal.SIGSTOP)
    run.kill(lost + restarted), shutil.rmtree(run.folder / lost), run.forget()
    for it in spares[:2]:
        os.kill(it, signal.SIGCONT)
    time.sleep(3)
    run.boot(restarted)
    assert run.reach(42) == {40, 41, 42}


@pytest.mark.xfail(strict=True, reason="KN14: each piece has two copies")
def test_known_issue_kn14_a_snapshot_outlives_two_hosts_that_are_lost_at_once():
    network = started(0, 3, 0)
    for it in (pair := network.places()[:2]):
        del network.machines[it]
    network.run(30)
    network.start(*pair), network.run(10)
    assert network.places() and not network.returns_to_start


def test_kn26_a_job_that_waits_for_a_paused_rank_is_ended():
    network = started(0, 2, 0)
    network.jobs[network.plan.job] = float("inf")
    network.machines[1].tell("paused", True), network.run(5)
    assert not network.plan.restarts
    network.machines[0].tell("recovering"), network.run(30)
    assert network.plan.restarts


def test_kn26_but_not_if_no_restart_is_left():
    plan = planned({"is_recovering": True}, {"is_paused": True}, limit=0)
    assert plan.job and not plan.end


def test_tb4_a_resumed_call_that_goes_on_is_progress_whatever_its_number():
    spent = dict(limit=1, failures=1, progress=(3, 20), has_returned=True)
    assert not planned({"failure": "x"}, {"progress": (1, 40), "has_advanced": True}, **spent).end


def test_tb4_the_next_job_is_not_held_to_a_call_that_has_returned():
    between = {"is_between_calls": True, "call": 3}
    stopped = planned(between | {"failure": "x"}, between, limit=1)
    assert planned({"call": 1}, {"call": 1}, call=stopped.call).keepers.keys() == {"a", "b"}
