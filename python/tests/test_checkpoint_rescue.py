"""A save's pieces in its folder, which machines have its copies, and which run the folder is of."""

import itertools
import os
import random
import shutil
import subprocess
import sys

import pytest
import torch.distributed as dist
from conftest import PATIENCE_S, fork
from test_checkpoints import BOTH, DISK, MEMORY, Site, by_one, error_of

from graywire.torch._train import runs, watcher
from graywire.torch._train.placement import Placement
from graywire.torch.checkpoint import Reader, Writer, _disk, _rescue

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


def leave(site, hosts):
    """As their launchers do, before the hosts go."""
    for host in hosts:
        for root in (site.path / host).iterdir():
            _rescue.main(str(root))
        shutil.rmtree(site.path / host)


def test_a_load_takes_from_the_folder_what_memory_lacks_and_the_next_save_removes_it(site):
    site.run("ABCD", site.saves(1, 2)), leave(site, "BC")
    assert site.run("ADE", lambda: site.load()[0]) == 2
    leave(site, "ADE")
    assert site.run("FG", lambda: (site.load(), site.save(3))) == ((2, "disk"), MEMORY)
    assert {it.name for it in _rescue.listed(site.folder)} <= _disk.look(site.folder).pieces()
    site.run("FG", lambda: site.save(4, disk=True)), leave(site, "FG")
    assert len(os.listdir(site.folder)) == 4


def test_a_save_that_takes_effect_after_a_host_has_left_is_whole(site):
    def script():
        site.save(1), site.save(2)
        finish = Writer.finish
        Writer.finish = lambda *it, **named: (leave(site, "BC"), finish(*it, **named))
        return site.save(3)

    assert site.run("ABC", script) == MEMORY
    assert site.run("AD", lambda: site.load()[0]) == 3


UNMOUNTED = """
import shutil, subprocess, sys, pytest
from pathlib import Path
from test_checkpoints import Site
from graywire.torch.checkpoint import _rescue

site = Site(Path(sys.argv[1]))
site.folder, server = site.path / "a mount" / sys.argv[2], site.path / "server"
(mount := site.path / "a mount").mkdir(), server.mkdir()
attach = lambda: subprocess.check_call(["mount", "--bind", server, mount])
write = lambda: [_rescue.main(str(it)) for it in site.path.glob("[AB]/graywire-*")]
attach(), site.run("AB", site.saves(1, 2)), subprocess.check_call(["umount", mount])
site.run("AB", lambda: site.save(9, folder=site.path / "other"))
with pytest.raises(OSError, match="is not mounted"):
    write()
attach(), write()
assert site.run("CD", site.load) == (2, "disk")
# The copies of a folder that the user has removed are not kept.
shutil.rmtree(site.folder, ignore_errors=True), write()
"""


@pytest.mark.skipif(os.getuid() != 0, reason="it needs root")
@pytest.mark.parametrize("folder", ["latest", "."])
def test_fc4_a_folder_that_is_not_mounted_has_not_been_removed(tmp_path, folder):
    command = "unshare", "--mount", sys.executable, "-c", UNMOUNTED, tmp_path, folder
    subprocess.run(command, check=True, cwd=os.path.dirname(__file__), timeout=PATIENCE_S)


def test_a_damaged_piece_is_neither_loaded_nor_joined(site):
    site.run("AB", site.saves(1, 2)), leave(site, "AB")
    piece = min(_rescue.listed(site.folder))
    damage = lambda: piece.write_bytes(bytes(int(piece.name.split("-")[1])))  # noqa: E731
    damage()
    with pytest.raises(Exception, match="is damaged"):
        _rescue.join(site.folder, "run", may_interrupt=True)
    damage()
    found = site.run("C", lambda: ("damaged during this load" in error_of(site.load), site.load()))
    assert found == (True, (1, "disk"))


def test_pieces_that_are_being_joined_may_be_left_at_any_line(site, monkeypatch):
    class Killed(BaseException):
        pass

    def trace(frame, event, _):
        if frame.f_code.co_filename in (_rescue.__file__, _disk.__file__):
            if event == "line" and next(counter) == lines:
                raise Killed
            return trace

    site.run("AB", site.saves(1, 2)), leave(site, "AB")
    monkeypatch.setattr(os, "fsync", lambda _: None)
    before, backup = _disk.look(site.folder), site.folder.rename(site.path / "backup")
    for lines in itertools.count(0, 3):  # noqa: B007
        shutil.rmtree(site.folder, ignore_errors=True), shutil.copytree(backup, site.folder)
        counter, old = itertools.count(), sys.gettrace()
        sys.settrace(trace)
        try:
            assert _rescue.join(site.folder, "run", may_interrupt=True)
            break
        except Killed:
            pass
        finally:
            sys.settrace(old)
        if _disk.look(site.folder) == before:
            assert _rescue.has_all(site.folder, before.pieces()) and site.on_disk() == 1
        else:
            assert site.on_disk() == 2
    assert lines > 50 and site.on_disk() == 2 and site.run("C", site.load) == (2, "disk")


def test_fc10_a_watchers_join_fails_neither_a_load_nor_a_save(site, monkeypatch):
    def script():
        read = Reader.read_data

        def late(*arguments):
            assert _rescue.join(site.folder, "watcher", may_interrupt=False, may_be_read=True)
            return read(*arguments)

        Reader.read_data = late
        return site.load()

    site.run("AB", site.saves(1, 2)), leave(site, "AB")
    has_all, claims = _rescue.has_all, []
    with monkeypatch.context() as patch:
        # A save begins just after the watcher has seen that none is under way.
        begin = lambda: claims.append(_disk.claim(site.folder, "a" * 32))  # noqa: E731
        patch.setattr(_rescue, "has_all", lambda *it: begin() or has_all(*it))
        assert not _rescue.join(site.folder, "watcher", may_interrupt=False)
    assert _disk.under_way(site.folder) == {"a" * 32}
    [it.unlink() for it in claims[0].drafts.values()]
    assert site.run("C", script) == (2, "disk") and site.on_disk() == 2
    site.run("CD", lambda: site.save(3))
    assert not _rescue.listed(site.folder)


def test_ga17_a_save_whose_process_has_died_stops_no_join_on_its_host(site, monkeypatch):
    site.run("AB", site.saves(1, 2)), leave(site, "AB")
    (saver := fork.Process(target=_disk.claim, args=(site.folder, "a" * 32))).start(), saver.join()
    for module, name, other in (_disk, "_boot", b"other\n"), (watcher, "_namespace", 1):
        with monkeypatch.context() as patch:
            patch.setattr(module, name, lambda other=other: other)
            assert not _rescue.join(site.folder, "watcher", may_interrupt=False)
    assert _disk.under_way(site.folder) == {"a" * 32}
    assert _rescue.join(site.folder, "watcher", may_interrupt=False) and site.on_disk() == 2


def test_a_live_save_with_a_damaged_signature_is_not_made_void(tmp_path):
    draft, chance = _disk.claim(tmp_path, "a" * 32).drafts[_disk.INDEX], random.Random(0)
    signature = draft.read_bytes()
    for end in range(len(signature) + 1):
        for tail in b"", b"\0" + chance.randbytes(chance.randrange(80)):
            draft.write_bytes(signature[:end] + tail), _disk.void_orphans(tmp_path)
            assert _disk.under_way(tmp_path) == {"a" * 32}


def test_a_run_that_has_only_read_a_folder_stops_no_save_there(site):
    site.run("AB", site.saves(1, 2)), leave(site, "AB")
    claim = _disk.claim(site.folder, "a" * 32)
    assert not _rescue.join(site.folder, "run", may_interrupt=False)
    assert all(it.exists() for it in claim.drafts.values())


@pytest.mark.parametrize("loads", ["nothing", "another folder", "this one, and then another"])
def test_ur9_the_checkpoint_on_disk_is_never_an_abandoned_runs(site, loads):
    def roll_back():
        loads.startswith("this") and site.load()
        loads.endswith(("folder", "another")) and site.load(site.path / "older")
        return site.saves(30, 40)()

    site.run("AB", lambda: [site.save(25, folder=site.path / "older"), site.save(55)])
    assert site.run("AB", roll_back) == [BOTH, MEMORY]
    assert site.run("CD", site.load) == (30, "disk")


def test_ur9_nor_is_it_one_that_another_job_has_put_there_since(site):
    def script():
        site.save(55, folder=site.path / "other"), site.save(1), by_one(shutil.rmtree, site.folder)
        by_one((site.path / "other").rename, site.folder)
        return site.save(2)

    assert site.run("AB", script) == BOTH


@pytest.mark.parametrize(
    ("machines", "where"), [("0011", MEMORY), ("0101", MEMORY), ("0000", DISK)]
)
def test_ur4_a_save_outlives_all_the_pods_of_a_machine(site, monkeypatch, machines, where):
    monkeypatch.setattr(runs, "machine", lambda: machines[dist.get_rank()])
    assert site.run("ABCD", site.saves(1, 2))[1] == where
    pods = "".join("WXYZ"[at] if it == "0" else "ABCD"[at] for at, it in enumerate(machines))
    assert site.run(pods, lambda: site.load()[0]) == 2


@pytest.mark.parametrize("seed", range(20))
def test_ur4_two_copies_are_on_two_machines_however_pods_are_placed(seed):
    chance = random.Random(seed)
    pods = [0, 1, *chance.choices(range(3), k=chance.randrange(5))]
    chance.shuffle(pods)
    servers = [at for at in range(len(pods)) for _ in range(1 + seed % 3)]
    machines, ranks = [pods[it] for it in servers], range(len(servers))
    owners = {f"{it}-9": chance.sample(ranks, chance.choice([1, 2])) for it in range(30)}
    keepers = Placement(servers, machines).keepers(owners, {}, dict.fromkeys(servers, 1e9))
    assert all(len({machines[it] for it in row}) == 2 for row in keepers.values())
