"""A run loads only what it descends from, whichever hosts were away when a call or a run ended."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
from functools import partial

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S
from test_run import patient_launchers  # noqa: F401
from test_run_scripts import until
from test_run_spares import Hosts, hosts  # noqa: F401
from test_snapshot_calls import SAVER, attempt  # noqa: F401

from graywire.run.copies import Copies
from graywire.torch import Run, train
from graywire.torch._train import descent, runs
from graywire.torch._train.folder import mark

# ruff: noqa: F811

SEEDS = range(int(os.environ.get("DESCENT_SEEDS", 4)))
STEPS, EVERY = 24, 3


def trial(folder, places, lasts, base="base", saves=(), end=KeyboardInterrupt, handles=()):
    """Only `start` reads the base. Gives each step that has begun, and the base of its state.

    Ranks are on those hosts, and are stopped by ``end`` in the step after ``lasts`` whole ones.
    With half a step more, that one has saved. The last rank ``handles`` some signals.
    """
    seen, checkpoints = [], folder / "checkpoints"

    def latest():
        return max((int(it.name) for it in checkpoints.glob("*")), default=0)

    def build():
        origin, total = torch.zeros(()), torch.zeros(())

        def start():
            origin.fill_(int((folder / base).read_text()))
            return int(total.fill_(latest()))

        def step(n):
            seen.append((int(total), int(origin)))
            dist.barrier()
            if len(seen) >= lasts + 1:
                raise end
            if int(total.add_(1)) in saves:
                (checkpoints / str(n + 1)).touch()
            if len(seen) > lasts:
                dist.barrier()
                raise end

        return Run(step, dict(origin=origin, total=total), start, [seen, "lasts", "end"], latest)

    checkpoints.mkdir(exist_ok=True)
    for it in handles * dist.get_rank():
        signal.signal(it, print)
    with contextlib.suppress(end):
        train(build, STEPS, every=EVERY, memory=folder / places[dist.get_rank()])
        seen.append("returned")
    return seen


def end_well(folder, places, is_heard):
    """As the launchers do. One that is cut off just then never hears of the good end."""
    for host, has_heard in zip(places, is_heard, strict=True):
        copies = Copies()
        for root in (folder / host).glob("graywire-named-*"):
            copies.note(str(root))
        copies.note_exits()
        copies.end(is_over=True, is_well=has_heard)


class Story:
    """Jobs of one run's name, and what their state must have come from."""

    def __init__(self, attempt, folder, name="nightly", saves=()):
        self.attempt, self.folder, self.name, self.saves = attempt, folder, name, saves
        self.launch = self.number = self.origin = self.reached = 0
        self.begin_anew()

    def begin_anew(self):
        self.origin, self.reached = self.origin + 1, 0
        (self.folder / f"base{self.number}").write_text(str(self.origin))

    def job(self, places, lasts=STEPS, **options):
        base = f"base{self.number}"
        script = partial(trial, self.folder, places, lasts, base, self.saves, **options)
        supervisor = f"{self.attempt.launcher.pid} launch{self.launch}"
        return self.attempt(script, GRAYWIRE_RUN=self.name, GRAYWIRE_SUPERVISOR=supervisor)

    def check(self, places, lasts=STEPS, **options):
        """Runs a job, which must go on from about where the last one was. Gives its steps."""
        seen = self.job(places, lasts, **options)
        assert isinstance(seen, list), seen
        first, origin = seen[0]
        assert origin == self.origin, f"{places} went on from step {first} of an earlier run"
        assert first >= self.reached - EVERY - 1, f"{places} went back to step {first}"
        self.reached = max(self.reached, STEPS - 1 if "returned" in seen else seen[-1][0])
        return seen

    def checkpoints(self):
        return sorted(self.folder.glob("checkpoints/*"), key=lambda it: int(it.name))

    def next_trial(self):
        self.number += 1
        self.begin_anew(), [it.unlink() for it in self.checkpoints()]

    def next_run(self, places, is_heard=(True, True)):
        end_well(self.folder, places, is_heard)
        self.launch, self.number = self.launch + 1, -1
        self.next_trial()

    def go_back(self, count=1):
        self.begin_anew(), [it.unlink() for it in self.checkpoints()[-count:]]


@pytest.mark.parametrize("seed", SEEDS)
def test_drawn_runs_trials_absent_hosts_and_rollbacks(attempt, tmp_path, seed):
    """Each job keeps one host of the last. Any other comes as it left, with junk, or empty."""
    chance, is_named = random.Random(seed), seed % 4 != 3
    saves = tuple(range(4, STEPS, 4)) * (seed % 2)
    story, places = Story(attempt, tmp_path, "nightly" * is_named, saves), ["A", "B"]
    for _ in range(16):
        seen = story.check("".join(places), chance.choice([1, 5, 9, 14, STEPS]))
        print(places, story.launch, story.number, story.origin, seen[0], seen[-1])
        if "returned" in seen and is_named and chance.random() < 0.6:
            story.next_run(places, [chance.random() < 0.7 for _ in places])
        elif "returned" in seen:
            story.next_trial()
        elif len(story.checkpoints()) > 1 and chance.random() < 0.5:
            story.go_back(chance.randrange(1, len(story.checkpoints())))
        story.launch += is_named and chance.random() < 0.3
        places[chance.randrange(2)] = host = chance.choice(
            [it for it in "ABCD" if it not in places]
        )
        if chance.random() < 0.15:
            shutil.rmtree(tmp_path / host, ignore_errors=True)
        for it in (tmp_path / host).glob("*/call.*"):
            mark(it, ["note.", "note.a.b.c", "turn.².x", "turn..", "checkpoint.-1", "checkpoint."])


@pytest.mark.parametrize("last", ["AB", "BC", "BD"])
def test_tr3_a_host_that_was_away_at_the_end_gives_the_next_run_nothing(attempt, tmp_path, last):
    story = Story(attempt, tmp_path)
    story.check("AB", 9), story.check("AC")
    story.next_run("AC")
    assert not list(tmp_path.glob("[AC]/graywire-named-*"))
    # This host never had a part in the first run, and hears of its end from one that had.
    story.check("AD", 0) if "D" in last else None
    assert story.check(last)[0] == (0, 2)


@pytest.mark.parametrize("end", [None, FloatingPointError])
def test_tr11_nor_the_next_trial(attempt, tmp_path, end):
    story = Story(attempt, tmp_path, name="")
    story.check("AB", 14)
    if end:
        story.check("AC", 1, end=end)
    else:
        # A second trial erases the first one's folders, and their marks.
        story.check("AC"), story.next_trial(), story.check("AC")
    story.next_trial()
    story.check("AC", 9 * (not end))
    story.check("AB")


@pytest.mark.parametrize("end", [SystemExit, KeyboardInterrupt])
def test_fc8_nor_a_wrappers_next_program_if_its_trials_stop_early(
    attempt, tmp_path, monkeypatch, end
):
    story, wrapper = Story(attempt, tmp_path, name=""), os.getpid()
    story.check("AB", 14)
    with monkeypatch.context() as patch:
        patch.setattr(runs, "_first_with", lambda _: wrapper)
        for lasts in 5, 22:
            story.check("AC", lasts, end=end), story.next_trial()
        story.check("AC", 5)
    story.check("AB")


def test_nor_does_a_host_that_was_cut_off_as_all_exited(attempt, tmp_path):
    story = Story(attempt, tmp_path)
    story.check("AB")
    story.next_run("AB", is_heard=(True, False))
    assert story.check("CB")[0] == (0, 2)


def test_a_call_that_has_returned_is_resumed_by_a_new_start_if_its_script_failed(attempt, tmp_path):
    story = Story(attempt, tmp_path)
    for places, lasts in ("AB", 9), ("AC", STEPS), ("DC", 1), ("DB", STEPS):
        story.check(places, lasts)
        story.launch += 1


def test_a_run_that_keeps_its_hosts_leaves_no_note(attempt, tmp_path):
    story = Story(attempt, tmp_path)
    story.check("AB", 9), story.check("BA")
    story.next_trial(), story.check("AB")
    story.next_run("AB")
    assert not list(tmp_path.glob("[AB]/*"))


@pytest.mark.skipif(os.getuid() != 0, reason="it needs root")
def test_another_users_note_counts_for_nothing_and_keeps_out_none(attempt, tmp_path):
    story = Story(attempt, tmp_path)
    story.check("AB", 9)
    (folder,) = tmp_path.glob("A/*/call.*")
    run, lineage = folder.parent.name.rpartition("-")[2], folder.name.split(".")[1]
    (note := tmp_path / "A" / f"{descent.NOTES}{run}.note.{lineage}.over").touch()
    os.chown(note, 65534, 65534)
    story.check("AC", 9)


@pytest.mark.parametrize("is_new_launch", [False, True])
def test_ur10_a_run_that_has_gone_back_never_meets_its_snapshot_again(
    attempt, tmp_path, is_new_launch
):
    """The last job has a checkpoint of step 16 again, and a host with the snapshot of step 18."""
    story = Story(attempt, tmp_path, saves=(8, 16))
    story.check("AB", 20)
    story.go_back()
    story.launch += is_new_launch
    assert story.check("AC", 9)[0] == (8, 2)
    story.check("BC")


@pytest.mark.parametrize(("lasts", "between"), [(9, ""), (9, "DE"), (12, "")])
def test_fc1_nor_if_it_went_back_on_other_hosts(attempt, tmp_path, lasts, between):
    """C has seen the run go back, and may since have left that lineage for yet another."""
    story = Story(attempt, tmp_path, saves=(8, 16))
    story.check("AB", 23), story.go_back()
    story.launch += 1
    story.check("CD", lasts)
    if between:
        [it.unlink() for it in tmp_path.glob("[CD]/*/call.*/*-*") if "record" not in it.name]
        story.reached = 0
        assert story.check(between, 2)[0] == (16, 2)
    story.launch += 1
    story.check(f"{between[-1:] or 'C'}A")


def test_a_start_on_other_hosts_from_the_latest_checkpoint_is_no_rollback(attempt, tmp_path):
    story = Story(attempt, tmp_path, saves=(8,))
    story.check("AB", 20)
    story.launch += 1
    assert story.job("CD", 3)[0] == (8, 1)
    story.launch += 1
    story.check("CA")


def test_with_no_checkpoint_left_a_new_start_is_refused_and_erases_nothing(attempt, tmp_path):
    story = Story(attempt, tmp_path, saves=(8,))
    story.check("AB", 14)
    (checkpoint,) = story.checkpoints()
    checkpoint.unlink()
    # Within a launch, the fault may have struck as the script replaced that checkpoint.
    story.check("AC", 1)
    story.launch += 1
    assert "after a checkpoint of step 8, and `latest` now finds none" in story.job("AC")
    checkpoint.touch()
    assert story.check("AC")[0] == (12, 1)


def test_a_checkpoint_that_is_lost_with_its_host_is_no_rollback(attempt, tmp_path):
    def script(places, lasts):
        own, seen = tmp_path / places[dist.get_rank()], []

        def step(n):
            seen.append(n), dist.barrier()
            if len(seen) > lasts:
                raise KeyboardInterrupt
            if n == 7 and dist.get_rank() == 0:
                (own / "checkpoint").touch()

        def latest():
            return 8 * (own / "checkpoint").exists()

        with contextlib.suppress(KeyboardInterrupt):
            run = partial(Run, step, {}, latest, [seen, "lasts", "own"], latest)
            train(run, STEPS, every=EVERY, memory=own)
        return seen[0]

    for launch, (places, first) in enumerate([("AB", 0), ("CB", 12)]):
        variables = {"GRAYWIRE_RUN": "a", "GRAYWIRE_SUPERVISOR": f"{os.getpid()} {launch}"}
        assert attempt(partial(script, places, 14), **variables) == first


@pytest.mark.parametrize(
    ("is_new_launch", "end"), [(True, KeyboardInterrupt), (True, SystemExit), (False, SystemExit)]
)
def test_tr10_no_step_is_replayed_behind_a_checkpoint_but_after_a_fault(
    attempt, tmp_path, is_new_launch, end
):
    """The step that has saved does not end, so it brings on no snapshot."""
    story = Story(attempt, tmp_path, saves=(11,))
    story.check("AB", 10.5, end=end)
    story.launch += is_new_launch
    assert story.check("AB")[0] == (11, 1)


@pytest.mark.parametrize("then", ["AB", "CB"])
@pytest.mark.parametrize("is_new_launch", [False, True])
def test_tr10_nor_after_a_fault_in_the_next_step(attempt, tmp_path, then, is_new_launch):
    """The checkpoint's snapshot is taken, and not the checkpoint, which would give another base."""
    story = Story(attempt, tmp_path, saves=(11,))
    story.check("AB", 11)
    (tmp_path / "base0").write_text("7")
    story.launch += is_new_launch
    assert story.check(then, 0)[0] == story.check("AB")[0] == (11, 1)


@pytest.mark.parametrize(
    ("number", "first"), [(signal.SIGTERM, 11), (signal.SIGUSR2, 11), (signal.SIGCHLD, 9)]
)
def test_tr10_nor_in_the_step_that_saves_if_a_signal_could_bring_on_a_save(
    attempt, tmp_path, number, first
):
    story = Story(attempt, tmp_path, saves=(11,))
    story.check("AB", 10.5, handles=(number,))
    assert story.check("AB", handles=(number,))[0] == (first, 1)


ON_SIGNAL = """
import os, signal, sys, time, torch, torch.distributed as dist, graywire.torch
from pathlib import Path
graywire.torch.init_process_group()
folder, told = Path(sys.argv[1]), []
signal.signal(signal.SIGTERM, lambda *_: told.append(True))

def latest():
    return max((int(it.suffix[1:]) for it in folder.glob("saved.*")), default=0)

def step(n):
    dist.all_reduce(ends := torch.tensor([len(told)]))
    with open(folder / "events", "a") as file:
        print(os.environ["HOST"], os.environ["TORCHELASTIC_RESTART_COUNT"], n, file=file)
    if ends:
        (folder / f"saved.{n + 1}").touch(), dist.barrier(), os._exit(143)
    time.sleep(0.05)

run = lambda: graywire.torch.Run(step, {}, latest, [told, "HOST", "TORCHELASTIC_RESTART_COUNT"], latest)
graywire.torch.train(run, 10**6, every=10**5, memory=folder / os.environ["HOST"] / "memory")
"""


@pytest.mark.usefixtures("patient_launchers")
def test_fc7_nor_after_a_signal_however_the_script_exits(tmp_path):
    run = Hosts(tmp_path, ON_SIGNAL, "--nnodes=2", "--spares=1")
    try:
        run.boot("ABC"), until(lambda: len(run.events()) > 20)
        os.kill(vars(run)[run.events()[0][0]].pid, signal.SIGTERM)
        first = until(lambda: [it[2] for it in run.events() if it[1] != "0"])[0]
        assert [it.name for it in tmp_path.glob("saved.*")] == [f"saved.{first}"]
    finally:
        [(it.kill(), it.join()) for it in run.launchers.values()]


@pytest.mark.xfail(strict=True, reason="TR10: a replay after a fault could still save by a clock")
def test_known_issue_tr10_nor_after_any_fault_in_the_step_that_saves(attempt, tmp_path):
    story = Story(attempt, tmp_path, saves=(11,))
    story.check("AB", 10.5)
    assert story.check("AB")[0] == (11, 1)


@pytest.mark.xfail(strict=True, reason="TR3: it has just what a requeue that must resume has")
def test_known_issue_tr3_a_host_whose_launcher_was_killed_meets_only_strangers(attempt, tmp_path):
    story = Story(attempt, tmp_path)
    story.check("AB", 9), story.check("AC")
    story.next_run("AC")
    story.check("BD")


def leave(folder, places):
    """As a launcher does once the run has gone on without it."""
    for root in folder.glob(f"[{places}]/graywire-named-*"):
        (copies := Copies()).note(str(root))
        copies.note_leaving()


def test_tr3_a_host_that_has_left_gives_strangers_nothing(attempt, tmp_path):
    story = Story(attempt, tmp_path)
    story.check("AB", 9), leave(tmp_path, "B"), story.check("AC")
    story.next_run("AC")
    assert story.check("BD")[0] == (0, 2)


@pytest.mark.parametrize(
    ("left", "launches", "places"),
    [("B", 0, "BC"), ("B", 1, "AB"), ("B", 1, "AC"), ("AB", 1, "AB")],
)
def test_but_its_launch_resumes_and_so_does_a_host_that_stayed_or_most_of_the_job(
    attempt, tmp_path, left, launches, places
):
    story = Story(attempt, tmp_path)
    story.check("AB", 14), leave(tmp_path, left)
    story.launch += launches
    story.check(places, 5)
    story.launch += 1
    story.check(f"{places[1]}D")


@pytest.mark.usefixtures("patient_launchers")
def test_tr3_a_launcher_knows_that_its_host_has_left(hosts, tmp_path, monkeypatch):
    monkeypatch.setenv("GRAYWIRE_RUN", "nightly")
    run = hosts("--spares=1")
    (tmp_path / "wait10").touch()
    run.boot("ABC"), run.reach(10)
    away = vars(run)[name := run.events()[-1][0]]
    (cut := tmp_path / f"cut{away.pid}").touch()
    until(lambda: len({it[0] for it in run.events()}) == 3)
    cut.unlink(), until(lambda: list(tmp_path.glob(f"{name}/memory/*/*/mark.left")))
    run.kill(name), (tmp_path / "wait10").unlink()
    assert run.statuses().count(0) >= 2 and list(tmp_path.glob(f"{name}/memory/*/*/record-*"))
    run.forget(), run.boot(name + "D")
    assert run.reach(49) == {*range(50)}


@pytest.mark.usefixtures("patient_launchers")
@pytest.mark.parametrize("spares", [0, 1])
def test_ga11_a_host_that_is_told_to_end_brings_its_snapshot_to_a_requeue(
    hosts, tmp_path, monkeypatch, spares
):
    """With a spare it has lost the other host. With none it is the first to be told."""
    monkeypatch.setenv("GRAYWIRE_RUN", "nightly")
    run = hosts(f"--spares={spares}")
    (tmp_path / "wait10").touch()
    run.boot("AB"), run.reach(10)
    run.kill("B" * spares), run.A.terminate(), run.A.join(PATIENCE_S)
    assert run.A.exitcode == 128 + signal.SIGTERM
    run.kill("AB"), run.forget(), run.boot("AD")
    assert run.reach(10) == {8, 9, 10}


def test_tr3_a_spare_erases_its_copy_when_the_run_ends_well(hosts, tmp_path, monkeypatch):
    monkeypatch.setenv("GRAYWIRE_RUN", "nightly")
    run = hosts("--spares=1")
    (tmp_path / "wait10").touch(), (tmp_path / "wait30").touch()
    run.boot("ABC"), run.reach(10)
    away = run.events()[-1][0]
    (cut := tmp_path / f"cut{vars(run)[away].pid}").touch()
    run.until(lambda: len({it[0] for it in run.events()}) == 3)
    cut.unlink(), (tmp_path / "wait10").unlink(), run.reach(30)
    pids = [int(it[1]) for it in run.events() if it[0] == away]
    run.until(lambda: not any(os.path.exists(f"/proc/{it}") for it in pids))
    assert list(tmp_path.glob(f"{away}/memory/*/*/record-*"))
    (tmp_path / "wait30").unlink()
    assert run.statuses() == [0] * 3
    assert not list(tmp_path.glob("*/memory/graywire-named-*"))


def test_tr13_no5_torchrun_erases_a_named_run_with_no_help_from_exit_handlers_or_watchers(tmp_path):
    unwatched = "import sys; sys.executable = '/bin/true'"
    (tmp_path / "program.py").write_text(unwatched + SAVER.partition("if os")[0] + "os._exit(0)")
    command = "-m torch.distributed.run --standalone --nproc-per-node=2 program.py"
    options = dict(cwd=tmp_path, env=os.environ | {"GRAYWIRE_RUN": "a"}, timeout=PATIENCE_S)
    subprocess.run([sys.executable, *command.split()], check=True, **options)
    assert not list((tmp_path / "memory").iterdir())


FILLED = """
import contextlib, os, torch, torch.distributed as dist, graywire.torch
dist.init_process_group("graywire", store=dist.HashStore(), rank=0, world_size=1)

def build():
    total = torch.zeros(1)
    def step(n):
        total.add_(1 + (n == 380 and os.path.exists("killed")))
        if n == 10:
            with contextlib.suppress(OSError), open("memory/batches", "ab", 0) as file:
                while file.write(bytes(4096)):
                    pass
        if n == 390 and not os.path.exists("killed"):
            open("killed", "w").close(), os._exit(1)
    return graywire.torch.Run(step, {"total": total})

graywire.torch.train(build, 400, every=100, memory="memory")
"""


@pytest.mark.skipif(os.getuid() != 0, reason="it needs root")
def test_tr15_a_full_memory_keeps_the_steps_digests(tmp_path):
    (tmp_path / "script.py").write_text(FILLED)
    shell = 'mount -t tmpfs -o size=1m none memory && "$0" script.py || "$0" script.py'
    command = "unshare", "--mount", "sh", "-c", f"mkdir memory; {shell}", sys.executable
    options = dict(cwd=tmp_path, env=os.environ | {"GRAYWIRE_RUN": "a"}, timeout=PATIENCE_S)
    done = subprocess.run(command, capture_output=True, text=True, **options)
    assert "step 380 gave other bits" in done.stderr, done.stderr
