"""Checkpoints in the hosts' memory: no save that has returned is lost, and no other is loaded."""

import atexit
import ctypes
import itertools
import logging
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
import torch.distributed.checkpoint as dcp
from conftest import PATIENCE_S, Job
from hosts import _instrument
from test_run_scripts import until
from torch.distributed.checkpoint import CheckpointException
from torch.distributed.tensor import DTensor, Shard
from training import init

from graywire.torch.checkpoint import Reader, Writer, _disk, _memory, kept

ROWS = 1200
NEW_MOUNTS = 0x20000


def whole(step):
    table = torch.rand(ROWS, 1000, generator=torch.Generator().manual_seed(step))
    return {"table": table, "shared": table[0] * 2, "frozen": torch.arange(6e5), "step": step}


def state_at(step):
    state, mesh = whole(step), dist.DeviceMesh("cpu", range(dist.get_world_size()))
    own = state["table"].chunk(dist.get_world_size())[dist.get_rank()].clone()
    return state | {"table": DTensor.from_local(own, mesh, [Shard(0)])}


def step_of(state, make):
    """It must have all the bits of one save."""
    local = lambda it: torch.as_tensor(it.to_local() if isinstance(it, DTensor) else it)  # noqa: E731
    assert all(torch.equal(local(it), local(state[k])) for k, it in make(state["step"]).items())
    return state["step"]


class Site:
    """A host is a letter, with a memory of its own. A job is a string of them, one for each rank."""

    def __init__(self, path):
        self.path, self.folder, self.job = path, path / "latest", None
        self.memory, self.log, self.name = None, [], "run"

    def start(self, hosts, script, backend="graywire"):
        def main():
            host = hosts[rank := int(os.environ["RANK"])]
            os.environ |= {"GRAYWIRE_SERVER": str(hosts.index(host)), "GLOO_SOCKET_IFNAME": "lo"}
            os.environ["LOCAL_RANK"] = str(hosts[:rank].count(host))
            gloo = dict(init_method=f"file://{meeting}", rank=rank, world_size=len(hosts))
            init() if backend == "graywire" else dist.init_process_group(backend, **gloo)
            self.memory, handler = self.path / host, logging.Handler()
            _instrument(self.path, self.memory)
            handler.emit = lambda it: self.log.append(it.getMessage())
            logging.getLogger("graywire").addHandler(handler)
            return script()

        self.job, meeting = Job(), self.path / os.urandom(8).hex()
        self.job.size, self.job.variables["GRAYWIRE_RUN"] = len(hosts), self.name
        self.job.start(main)
        return self.job

    def run(self, hosts, script, backend="graywire"):
        """All ranks must give the same, and are then killed."""
        try:
            first, *others = self.start(hosts, script, backend).results()
        finally:
            self.job.end()
        assert others == [first] * len(others)
        return first

    def save(self, step, disk=False, folder=None):
        writer = Writer(folder or self.folder, disk=disk, memory=self.memory)
        return tuple(kept(dcp.save(state_at(step), storage_writer=writer)))

    def saves(self, *steps):
        return lambda: [self.save(it) for it in steps]

    def load(self, folder=None):
        if not (reader := Reader(folder or self.folder, memory=self.memory)).exists():
            return None
        dcp.load(state := state_at(999), storage_reader=reader)
        return step_of(state, state_at), reader.source

    def on_disk(self):
        """By PyTorch alone, into one process."""
        dcp.load(state := whole(999), checkpoint_id=self.folder, no_dist=True)
        return step_of(state, whole)

    def pieces(self, host="?"):
        return [it for it in self.path.glob(f"{host}/*/*/*-*") if "." not in it.name]

    def warnings(self, words):
        dist.all_gather_object(rows := [None] * dist.get_world_size(), self.log)
        return sum(words in it for row in rows for it in row)


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


def by_one(action, *arguments):
    dist.barrier(), dist.get_rank() or action(*arguments), dist.barrier()


def error_of(action):
    with pytest.raises(CheckpointException) as caught:
        action()
    return " ".join(str(it[0]) for it in caught.value.failures.values())


BOTH, MEMORY, DISK = (True, True), (True, False), (False, True)
pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


@pytest.mark.parametrize("backend", ["graywire", "gloo"])
def test_a_save_outlives_one_host_after_another_and_is_resharded(site, backend):
    assert site.run("AABB", site.saves(1, 2, 3), backend) == [BOTH, MEMORY, MEMORY]
    assert site.on_disk() == 1
    for it in site.folder.glob("*.distcp"):
        it.unlink()
    for hosts in "CCBB", "CDE", "DE":
        assert site.run(hosts, site.load, backend) == (3, "memory")


def test_without_some_piece_the_folders_own_is_loaded_with_a_warning(site):
    site.run("ABCD", lambda: [site.save(1), site.save(2, disk=True), site.save(3)])
    assert site.on_disk() == 2 and len(list(site.folder.glob("*.distcp"))) == 4
    found = site.run("EFCD", lambda: (site.load(), site.warnings("only in memory")))
    assert found == ((2, "disk"), 1)
    assert site.run("AFCD", site.load) == (3, "memory")


def test_hosts_that_return_with_an_older_save_do_not_load_it(site):
    site.run("AB", site.saves(1, 2))
    site.run("CD", lambda: [site.load(), site.save(3, disk=True), site.save(4)])
    assert [site.run(it, site.load) for it in ("AB", "AC")] == [(3, "disk"), (4, "memory")]


def test_whatever_else_changes_the_folder_takes_precedence(site):
    def script():
        site.save(1), by_one(shutil.copytree, site.folder, backup := site.path / "backup")
        site.save(2), site.save(3), by_one(shutil.rmtree, site.folder)
        found = [site.load(), by_one(backup.rename, site.folder) or site.load()]
        site.save(4), dcp.save(state_at(5), checkpoint_id=site.folder)
        found += [site.load(), site.saves(6, 7)(), site.load()]
        by_one((site.folder / _disk.INDEX).write_bytes, b"\n")
        return [*found, site.load(), site.warnings("is damaged") > 0]

    found = site.run("AB", script)
    assert found[:3] == [None, (1, "disk"), (5, "disk")]
    assert found[3:] == [[BOTH, MEMORY], (7, "memory"), (6, "disk"), True]


def test_damaged_copies_are_made_again_and_never_loaded(site):
    def damage(host):
        for it in site.pieces(host):
            it.write_bytes(it.read_bytes()[:-1] + b"?")

    site.run("AB", site.saves(1, 2))
    for hosts, found in ("A", (2, "memory")), ("B", (2, "memory")), ("?", (1, "disk")):
        damage(hosts)
        assert site.run("AB", site.load) == found


@pytest.mark.parametrize("disk", [False, True])
def test_damage_during_a_load_is_an_error_unless_the_disk_has_that_save(site, disk):
    def script():
        site.save(1), site.save(2, disk)
        fetch = _memory.Memory.fetch

        def fetch_from_nothing(*arguments):
            for it in site.pieces(site.memory.name):
                it.unlink()
            return fetch(*arguments)

        _memory.Memory.fetch = fetch_from_nothing
        return site.load() if disk else "damaged during this load" in error_of(site.load)

    assert site.run("AB", script) == ((2, "disk") if disk else True)


def test_a_save_that_two_hosts_cannot_hold_goes_to_disk(site):
    def script():
        found = []
        for step, full in enumerate(["", "A", "AB", "ABC", ""]):
            flag = site.path / f"{site.memory.name} is full"
            flag.touch() if site.memory.name in full else flag.unlink(missing_ok=True)
            # A full host could still use the room of its own earlier saves.
            shutil.rmtree(site.memory, ignore_errors=True) if flag.exists() else None
            found.append((site.save(step), site.load()[0]))
        return found, site.warnings("is full")

    assert site.run("ABC", script) == (
        [(BOTH, 0), (MEMORY, 1), (DISK, 2), (DISK, 3), (MEMORY, 4)],
        1,
    )
    assert site.on_disk() == 3


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to mount a file system")
@pytest.mark.parametrize(
    ("limit", "places"),
    [("size=40m", [BOTH, MEMORY, MEMORY]), ("size=5m", [DISK] * 3), ("nr_inodes=8", [DISK] * 3)],
)
def test_a_small_file_system_is_not_filled(site, limit, places):
    def script():
        assert not ctypes.CDLL(None).unshare(NEW_MOUNTS)
        site.memory.mkdir()
        mount = "mount --make-rprivate / && mount -t tmpfs -o $0 tmpfs $1"
        subprocess.run(["sh", "-c", mount, limit, site.memory], check=True)
        found = site.saves(1, 2, 3)(), site.load()[0]
        return *found, bool(site.pieces(site.memory.name))

    assert site.run("AB", script) == (places, 3, places[0] == BOTH)


def test_so_does_a_save_on_one_host(site):
    found = site.run("AA", lambda: (site.saves(1, 2, 3)(), site.load(), site.warnings("one host")))
    assert found == ([DISK] * 3, (3, "memory"), 1) and site.on_disk() == 3


def test_memory_has_two_saves_at_most_and_any_that_is_nowhere_else(site):
    def script():
        for step in range(6):
            site.save(10 + step, True, site.path / f"step{step}")
        return [site.load(it) for it in (site.path / "step5", site.path / "step3", site.folder)]

    site.run("AB", site.saves(*range(5)))
    one = sum(it.stat().st_size for it in site.folder.glob("*.distcp"))
    assert sum(it.stat().st_size for it in site.pieces()) <= 2 * 2 * one
    assert site.run("AB", script) == [(15, "memory"), (13, "disk"), (4, "memory")]
    assert len({it.parent.name.split(".")[1] for it in site.pieces()}) == 3


@pytest.mark.parametrize("disk", [False, True])
def test_a_named_run_that_ends_well_leaves_only_what_is_not_on_disk(site, disk):
    def script():
        atexit._clear()
        site.save(1), site.save(2, disk), atexit._run_exitfuncs()
        return site.log if dist.is_initialized() and dist.get_rank() == 0 else None

    log, _ = site.start("AB", script, "gloo").results()
    site.job.end()
    assert bool(site.pieces()) == ("only in memory" in str(log)) == (not disk)


def test_a_save_that_fails_on_one_rank_leaves_the_last(site):
    def script():
        site.save(1), site.save(2)
        state = state_at(3) | ({"odd": lambda: 0} if dist.get_rank() else {})
        writer, write = Writer(site.folder, disk=False, memory=site.memory), _disk.write
        assert "rank 1: " in error_of(lambda: dcp.save(state, storage_writer=writer))
        for fault in lambda *_: 1 / 0, lambda *_: None:
            _disk.write = fault if dist.get_rank() else write
            error_of(lambda: site.save(4, disk=True))
        _disk.write = write
        return site.load(), site.save(5, disk=True), len(os.listdir(site.folder))

    assert site.run("AB", script) == ((2, "memory"), BOTH, 4)


def test_a_paused_job_cannot_take_the_folder_back(site):
    def stale():
        site.save(1), site.save(2)
        finish = Writer.finish

        def pause_and_finish(*arguments, **named):
            (site.path / "paused").touch(), os.kill(os.getpid(), signal.SIGSTOP)
            finish(*arguments, **named)

        Writer.finish = pause_and_finish
        return error_of(lambda: site.save(3))

    old = site.start("AB", stale)
    try:
        until((site.path / "paused").exists)
        assert site.run("AC", lambda: (site.load(), site.save(4))) == ((2, "memory"), MEMORY)
        old.signal(0, signal.SIGCONT)
        assert all("another job has saved" in it for it in old.results())
    finally:
        old.end()
    assert site.run("AD", site.load) == (4, "memory")


def test_a_save_in_the_background_and_one_in_a_subgroup(site):
    def script():
        group = dist.new_group()
        for step in 1, 2:
            writer = Writer(site.folder, disk=False, memory=site.memory, process_group=group)
            future = dcp.async_save(
                state := state_at(step), storage_writer=writer, process_group=group
            )
            state["shared"].zero_(), dist.barrier()
            where = kept(future.result(PATIENCE_S))
        pair, found = dist.new_group([1, 2]), {"rank": 0}
        if dist.get_rank():
            own = dict(memory=site.memory, process_group=pair)
            writer, reader = Writer(site.path / "pair", **own), Reader(site.path / "pair", **own)
            dcp.save({"rank": 7}, storage_writer=writer, process_group=pair)
            dcp.load(found, storage_reader=reader, process_group=pair)
            assert (found, reader.source) == ({"rank": 7}, "memory")
        return where, site.load()

    assert site.run("ABC", script) == (MEMORY, (2, "memory"))


def test_a_planner_that_caches_its_plans_gives_each_save_its_own_files(site):
    def script():
        writer, names = Writer(site.folder, memory=site.memory), set()
        for step in range(4):
            planner, writer.disk = dcp.DefaultSavePlanner(enable_plan_caching=True), step < 3
            dcp.save(state_at(step), storage_writer=writer, planner=planner)
            names.update(site.folder.glob("*.distcp"))
        return len(names), site.load()

    assert site.run("AB", script) == (6, (3, "memory"))
    assert site.on_disk() == 2 and b"graywire" not in (site.folder / ".metadata").read_bytes()


def test_bad_input_is_named_and_loses_nothing(site):
    def script():
        site.save(1), site.save(2)
        rank, state = dist.get_rank(), state_at(3)
        save = partial(dcp.save, state, storage_writer=Writer(site.folder, memory=site.memory))
        cases = [
            ("same folder", lambda: site.save(3, folder=site.path / str(rank))),
            ("same folder and `disk`", lambda: site.save(3, disk=rank)),
            ("same `process_group`", lambda: save(no_dist=True)),
            ("no checkpoint in", lambda: dcp.load(state, storage_reader=Reader(site.path / "no"))),
        ]
        if torch.__version__ >= "2.9":
            cases.append(("use_collectives", lambda: save(use_collectives=False)))
        for words, action in cases:
            with pytest.raises((CheckpointException, ValueError), match=words):
                action()
        return site.load()

    assert site.run("AB", script) == (2, "memory")
    with pytest.raises(ValueError, match="file system"):
        Writer("s3://bucket/latest")


def die_after(lines):
    """Kills this process once it has run so many lines of the package, or of the store beneath."""
    counter = itertools.count()

    def trace(frame, event, _):
        if "graywire/torch/checkpoint" in (it := frame.f_code.co_filename) or it.endswith(
            "folder.py"
        ):
            if event == "line" and next(counter) == lines:
                os.kill(os.getpid(), signal.SIGKILL)
            return trace

    sys.settrace(trace)


@pytest.mark.parametrize("seed", range(int(os.environ.get("CHECKPOINT_SEEDS", 2))))
def test_a_host_may_be_lost_at_any_line(site, seed):
    """Each job loads, and saves until a host is lost. That one may come back later, as it was."""

    def script(victim, lines, disks):
        found, source = site.load()
        (site.path / f"loaded {round_} {found} {source}").touch()
        if dist.get_rank() == victim:
            die_after(lines)
        for step in itertools.count(100 * round_):
            where = site.save(step, disk=disks[step % len(disks)])
            (site.path / f"saved {step} {where[1]}").touch()
            site.load() if step % 2 else None

    chance, hosts, spares = random.Random(seed), list("ABC"), list("DE")
    site.run(hosts, site.saves(0))
    saved = on_disk = 0
    for round_ in range(1, 7):
        victim, disks = chance.choice([0, 0, 1, 2]), chance.choices([False, True], k=3)
        job = site.start(hosts, partial(script, victim, chance.randrange(4000), disks))
        try:
            job.await_death(victim)
        finally:
            job.end()
        ((*_, found, source),) = (it.name.split() for it in site.path.glob(f"loaded {round_} *"))
        # A save during which a job ended may have taken effect, and only on disk.
        has_returned = found == "0" or list(site.path.glob(f"saved {found} *"))
        was_in_memory = has_returned or list(site.path.glob(f"loaded * {found} memory"))
        assert source == "memory" or not was_in_memory
        assert int(found) in (saved, saved + 1, 100 * round_ - 100) and int(found) >= saved
        returned = [it.name.split()[1:] for it in site.path.glob("saved *")]
        saved = max([int(found), *(int(step) for step, _ in returned)])
        on_disk = max([on_disk, *(int(step) for step, it in returned if it == "True")])
        assert site.on_disk() >= on_disk
        spares.append(hosts[victim])
        hosts[victim] = spares.pop(chance.randrange(2))
