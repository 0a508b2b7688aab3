"""Real launchers take a save that is only in memory to its folder. Each host has a memory of its own."""

import itertools
import os
import shutil
import signal
import subprocess
import sys
import time

import pytest
import torch
import torch.distributed.checkpoint as dcp
from conftest import PATIENCE_S
from test_run import patient_launchers  # noqa: F401
from test_run_scripts import until
from test_run_spares import Hosts

from graywire import _lease
from graywire.run import __main__ as launcher
from graywire.torch._train import watcher
from graywire.torch.checkpoint import _disk, _rescue

pytestmark = [
    pytest.mark.usefixtures("patient_launchers"),
    pytest.mark.filterwarnings("ignore:torch.distributed is disabled"),
]

#: A job saves twice, and once more if it gets SIGTERM. Only its last save has its ranks' own pieces.
SCRIPT = """
import os, signal, sys, time, torch, torch.distributed as dist, torch.distributed.checkpoint as dcp
from graywire.torch.checkpoint import Reader, Writer, kept

folder, host = sys.argv[1], os.environ.get("HOST", "")
place, told = dict(folder=f"{folder}/latest", memory=f"{folder}/{host}/memory"), []
signal.signal(signal.SIGTERM, lambda *_: told.append(1))
dist.init_process_group("gloo")
rank, size = dist.get_rank(), dist.get_world_size()
def note(*words):
    with open(f"{folder}/events", "a") as file:
        file.write(" ".join(map(str, (host, os.getpid(), rank, *words))) + "\\n")
def state(done, ranks):
    return {"done": done} | {f"row{it}": torch.full((99,), 10.0 * done + it) for it in ranks}
def save(done, disk=False):
    writer = Writer(**place, disk=disk)
    where = kept(dcp.save(state(done, range(rank, 6, size)), storage_writer=writer))
    note("saved", done, where.on_disk)
    return done

done = 0
if (reader := Reader(**place)).exists():
    dcp.load(found := state(0, range(6)), storage_reader=reader)
    wanted = state(done := found.pop("done"), range(6))
    note("loaded", done, all(torch.equal(it, wanted[key]) for key, it in found.items()))
else:
    done = save(save(1) + 1, disk=os.path.exists(f"{folder}/on disk"))
while True:
    dist.all_reduce(ends := torch.tensor([len(told), os.path.exists(f"{folder}/end")]))
    if ends.any():
        sys.exit(ends[0].item() and save(done + 1) and 143)
    time.sleep(0.05)
"""


class Run(Hosts):
    def of(self, what, count):
        """The events of this kind, once there are so many."""
        found = lambda: [it for it in self.events() if it[3 : 3 + len(what)] == what]  # noqa: E731
        return sorted(until(lambda: len(found()) >= count and found()), key=lambda it: it[2])

    def saving(self, names, size):
        """Gives each place's host."""
        self.boot(names)
        return [it[0] for it in self.of(["saved", "2"], size)]

    def signal(self, names, number):
        for it in names:
            os.kill(vars(self)[it].pid, number)

    def join(self, names):
        for it in names:
            vars(self)[it].join(PATIENCE_S)
        return [vars(self)[it].exitcode for it in names]

    def empty(self, names):
        for it in names:
            shutil.rmtree(self.folder / it / "memory", ignore_errors=True)

    def loads(self, size):
        return {tuple(it[4:]) for it in self.of(["loaded"], size)}

    def on_disk(self):
        state = {"done": 0} | {f"row{it}": torch.zeros(99) for it in range(6)}
        dcp.load(state, checkpoint_id=self.folder / "latest", no_dist=True)
        assert all(state[f"row{it}"].eq(10 * state["done"] + it).all() for it in range(6))
        return state["done"]


@pytest.fixture
def start(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    made = []
    yield lambda *flags: made.append(Run(tmp_path, SCRIPT, *flags)) or made[-1]
    for process in (it for run in made for it in run.launchers.values()):
        process.kill(), process.join()


@pytest.mark.parametrize("status", [0, 1])
def test_ur2_ms16_a_run_that_is_over_leaves_its_last_save_as_the_folders_checkpoint(start, status):
    (run := start("--nnodes=2", "--spares=1")).saving("ABC", 2)
    assert run.on_disk() == 1
    victim = int(run.of(["saved", "2"], 2)[1][1])
    os.kill(victim, signal.SIGKILL) if status else (run.folder / "end").touch()
    assert run.join("ABC") == [status] * 3 and run.on_disk() == 2
    assert len(list(run.folder.glob("latest/*.distcp"))) == 2
    until(lambda: not list(run.folder.glob("?/memory/*")))


def test_kb6_a_save_on_sigterm_is_loaded_by_other_hosts(start):
    (run := start("--nnodes=3", "--spares=2")).saving("ABCDE", 3)
    run.signal("ABCDE", signal.SIGTERM)
    assert run.join("ABCDE") == [143] * 5 and run.of(["saved", "3", "False"], 3)
    run.empty("ABCDE"), start("--nnodes=2").boot("FG")
    assert run.loads(2) == {("3", "True")}


def test_kb6_ms13_a_first_save_to_memory_on_sigterm_outlives_a_drain_and_an_emptied_host(start):
    ((run := start("--nnodes=3", "--spares=2", "--max-restarts=9")).folder / "on disk").touch()
    drained, emptied, _ = run.saving("ABCDE", 3)
    run.signal(drained, signal.SIGUSR1), run.of(["saved", "3", "False"], 3)
    run.empty(emptied)
    assert run.join(drained) == [0]
    run.empty(drained), run.kill(emptied), run.empty(emptied), run.forget()
    assert run.loads(3) == {("3", "True")}


def test_kn14_the_other_hosts_write_at_once_when_ones_memory_is_emptied(start):
    first, *others = (run := start("--nnodes=3")).saving("ABC", 3)
    latest = run.folder / "latest"
    run.empty(first), until(lambda: _rescue.has_all(latest, _disk.look(latest).pieces()))
    run.kill([first, *others]), run.empty(others), start("--nnodes=2").boot("FG")
    assert run.loads(2) == {("2", "True")}


def test_ms3_a_named_run_waits_for_the_late_hosts_that_have_the_rest(start, monkeypatch):
    monkeypatch.setenv("GRAYWIRE_RUN", "named")
    places = (run := start("--nnodes=3", "--spares=2")).saving("ABCDE", 3)
    # No launcher sees another end, so none writes.
    run.signal("ABCDE", signal.SIGSTOP), run.kill("ABCDE")
    assert not (run.folder / "latest" / "graywire.pieces").exists()
    run.boot(set("ABCDE") - set(places[1:]))
    until(lambda: len(list(run.folder.glob("?/memory/*/call.*"))) >= 5)
    run.boot(places[1:])
    assert run.loads(3) == {("2", "True")}


def test_a_launcher_whose_folder_takes_nothing_erases_nothing_and_says_so(start, capfd):
    (run := start("--nnodes=2")).saving("AB", 2)
    (run.folder / "latest" / "graywire.pieces").touch(), (run.folder / "end").touch()
    assert run.join("AB") == [1, 1] and "latest is only in" in capfd.readouterr().err
    assert len({it.parts[-5] for it in run.folder.glob("?/memory/*/call.*/*-*")}) == 2


def test_fc2_the_next_run_waits_for_the_copies_that_were_kept_for_it(start, monkeypatch):
    (run := start("--nnodes=2")).saving("AB", 2)
    (blocker := run.folder / "latest" / "graywire.pieces").touch(), (run.folder / "end").touch()
    assert run.join("AB") == [1, 1]
    for root in [*run.folder.glob("?/memory/graywire-run-*")]:
        # Its watcher loses sight of it, and the next launcher finds it.
        root = root.rename(root.parent.parent / root.name)
        [it.unlink() for it in sorted(root.glob("user.*"))], (root / "user.1.0.0").touch()
    (run.folder / "end").unlink(), blocker.unlink()
    write = _rescue._write

    def write_if_room(*it):
        if not (run.folder / "room").exists():
            raise OSError("No space left on device")
        return write(*it)

    monkeypatch.setattr(_rescue, "_write", write_if_room)
    may_come, looks = _lease.may_pieces_come, itertools.count()
    look = lambda: (run.folder / f"look{next(looks)}").touch() or may_come()  # noqa: E731
    monkeypatch.setattr(_lease, "may_pieces_come", look)
    start("--nnodes=2").boot("AB")
    until(lambda: (run.folder / "look15").exists() or any(it[3] == "loaded" for it in run.events()))
    (run.folder / "room").touch()
    assert run.loads(2) == {("2", "True")}


def test_fc3_a_run_that_its_script_names_is_written_out_too(start):
    run = start("--nnodes=2")
    (run.folder / "script.py").write_text('import os; os.environ["GRAYWIRE_RUN"] = "a"' + SCRIPT)
    run.saving("AB", 2), (run.folder / "end").touch()
    assert run.join("AB") == [0, 0] and run.on_disk() == 2


def test_fc5_a_job_does_not_wait_for_ever_for_the_pieces_that_it_has(start, monkeypatch):
    def full(*_):
        raise OSError("No space left on device")

    monkeypatch.setattr(_rescue, "_write", full)
    monkeypatch.setattr(launcher, "Saves", lambda _, saves=launcher.Saves: saves(1))
    places = (run := start("--nnodes=3", "--max-restarts=3")).saving("ABC", 3)
    run.empty(places[:2]), os.kill(int(run.of(["saved", "2"], 3)[0][1]), signal.SIGKILL)
    assert run.loads(3) == {("1", "True")}


def test_fc6_a_run_that_fails_for_want_of_a_host_leaves_its_last_save(start, monkeypatch):
    # Only once all have come do they lose patience.
    turn = launcher.Launcher.turn

    def impatient(self, now):
        if (run.folder / "lost").exists():
            self.rules = self.rules._replace(join_timeout=1)
        return turn(self, now)

    monkeypatch.setattr(launcher.Launcher, "turn", impatient)
    run = start("--nnodes=3")
    run.saving("ABC", 3), run.kill("C"), run.empty("C"), (run.folder / "lost").touch()
    assert run.join("AB") == [1, 1] and run.on_disk() == 2


def test_fc10_so_does_one_whose_launchers_are_all_told_to_end(start):
    (run := start("--nnodes=2")).saving("AB", 2)
    run.signal("AB", signal.SIGTERM)
    assert run.join("AB") == [143] * 2 and run.on_disk() == 3


def test_fc10_and_one_whose_launchers_are_killed_once_its_watchers_give_them_up(start):
    (run := start("--nnodes=2")).saving("AB", 2)
    run.signal("AB", signal.SIGSTOP), run.kill("AB")
    # They wait a minute for their launchers.
    time.sleep(watcher._GRACE_S), until(lambda: not list(run.folder.glob("[AB]/memory/*")))
    assert run.on_disk() == 2


@pytest.mark.xfail(strict=True, reason="FC10: no process is left to join the pieces")
def test_known_issue_fc10_and_one_that_is_killed_with_them_once_it_has_written(start):
    (run := start("--nnodes=2")).saving("AB", 2)
    latest = run.folder / "latest"
    run.empty("A"), until(lambda: _rescue.has_all(latest, _disk.look(latest).pieces()))
    run.signal("AB", signal.SIGSTOP), run.empty("B"), run.kill("AB")
    assert run.on_disk() == 2


def test_no7_a_drain_onto_a_spare_with_no_room_leaves_the_save_in_the_folder(start):
    drained, other = (run := start("--nnodes=2", "--spares=1")).saving("AB", 2)
    (run.folder / "C").mkdir(), (run.folder / "C" / "memory").touch()
    run.boot("C"), run.signal(drained, signal.SIGUSR1)
    assert run.join(drained) == [0] and run.loads(2) == {("3", "True")}
    run.signal([other, "C"], signal.SIGSTOP), run.kill([other, "C"]), run.empty("AB"), run.forget()
    start("--nnodes=2").boot("FG")
    assert run.loads(2) == {("3", "True")}


def test_no8_a_spare_with_fewer_ranks_takes_a_place(start, monkeypatch):
    count = lambda _: 1 if os.environ["HOST"] == "C" else 2  # noqa: E731
    monkeypatch.setattr(launcher, "determine_local_world_size", count)
    lost = (run := start("--nnodes=2", "--spares=1", "--nproc-per-node=auto")).saving("AB", 4)[0]
    run.boot("C"), run.kill(lost), run.empty(lost)
    assert run.loads(3) == {("2", "True")}
    assert [it[2] for it in run.of(["loaded"], 3)] == [*"012"]


def test_ms11_with_no_spare_a_save_needs_no_lease(start):
    first, second = (run := start("--nnodes=2")).saving("AB", 2)
    run.signal(second, signal.SIGSTOP)
    # The first host's lease lapses, and its launcher says so by writing its pieces out.
    until((run.folder / "latest" / "graywire.pieces").exists)
    os.kill(int(run.of(["saved", "2"], 2)[0][1]), signal.SIGTERM)
    assert run.of(["saved", "3"], 2)[0][0] == first


def test_ur4_launchers_of_one_machine_save_to_disk(start, monkeypatch):
    main = launcher.main
    monkeypatch.setattr(launcher, "main", lambda: os.environ.pop("GRAYWIRE_SERVER") and main())
    (run := start("--nnodes=2")).saving("AB", 2)
    assert run.on_disk() == 2


def test_under_torchrun_the_watcher_writes_before_it_erases(start):
    ((run := start()).folder / "end").touch()
    wrapper = f"GRAYWIRE_SERVER=$RANK exec {sys.executable} {run.folder}/script.py {run.folder}"
    torchrun = sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node=2"
    command = [*torchrun, "--local-addr=127.0.0.1", "--no-python", "sh", "-c", wrapper]
    subprocess.run(command, check=True, timeout=PATIENCE_S)
    until(lambda: not list(run.folder.glob("memory/*")))
    assert run.on_disk() == 2
    start("--nnodes=2").boot("AB")
    assert run.loads(2) == {("2", "True")}
