"""What a folder must have to count as empty, and which of its files a save may remove."""

import contextlib
import ctypes
import itertools
import os
import random
import shutil
import subprocess
import sys

import pytest
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from test_checkpoint_folders import latest, save
from test_checkpoints import BOTH, MEMORY, NEW_MOUNTS, Site, by_one, error_of, state_at

from graywire import GraywireError
from graywire.torch.checkpoint import Reader, _disk, _rescue
from graywire.torch.checkpoint._paths import current

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


class Killed(BaseException):
    pass


def is_killed(lines, action, *arguments):
    counter, old = itertools.count(), sys.gettrace()

    def trace(frame, event, _):
        if frame.f_code.co_filename == _disk.__file__:
            if event == "line" and next(counter) == lines:
                raise Killed
            return trace

    sys.settrace(trace)
    try:
        action(*arguments)
    except Killed:
        return True
    finally:
        sys.settrace(old)
    return False


def data_in(folder):
    return {it.name for it in folder.glob("*.distcp")}


@pytest.mark.parametrize(
    "lost", [[".metadata"], [".metadata", "graywire.index"], [".metadata", "*.distcp"], []], ids=str
)
def test_ms4_what_is_left_of_a_checkpoint_is_neither_empty_nor_saved_over(site, lost):
    def script():
        with pytest.raises(GraywireError, match=r"\.metadata"):
            site.load()
        return error_of(lambda: site.save(3))

    site.run("AB", site.saves(1, 2))
    # Another save had begun when that job was killed.
    _disk.claim(site.folder, "a" * 32)
    metadata = (site.folder / ".metadata").read_bytes()
    (site.folder / ".metadata").write_bytes(b"")
    for it in [x for pattern in lost for x in site.folder.glob(pattern)]:
        it.unlink()
    before = data_in(site.folder)
    assert ".metadata" in site.run("AB", script) and data_in(site.folder) == before
    (site.folder / ".metadata").write_bytes(metadata)
    assert "graywire.index" in lost or site.run("AB", site.load) == (2, "memory")


def test_ms4_pytorchs_own_files_are_not_an_empty_folder_either(site):
    def script():
        dcp.save(state_at(1), checkpoint_id=site.folder)
        by_one((site.folder / ".metadata").unlink)
        with pytest.raises(GraywireError, match=r"but no \.metadata"):
            site.load()
        return site.save(2), site.load(), (site.folder / "__0_0.distcp").exists()

    assert site.run("AB", script) == (BOTH, (2, "memory"), True)


@pytest.mark.parametrize("seed", range(40))
def test_ms4_killed_saves_leave_nothing_behind_and_take_nothing_else(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(os, "fsync", lambda _: None)
    chance, folder, last = random.Random(seed), tmp_path / "latest", None
    folder.mkdir()
    for name in "01234567":
        killed = is_killed(chance.randrange(400), save, folder, name, chance.random() < 0.6)
        found = latest(folder) if _disk.look(folder, is_to_load=True).on_disk else None
        assert found == name or (killed and found == last)
        last = found
        shutil.rmtree(moved := tmp_path / "moved", ignore_errors=True)
        shutil.copytree(folder, moved, ignore=shutil.ignore_patterns(".*"))
        with pytest.raises(GraywireError) if last else contextlib.nullcontext():
            save(moved, "e", True)
        assert not last or data_in(moved) == data_in(folder)
    save(folder, "d", True)
    # A restore has brought this file, and not yet its `.metadata`.
    (restored := folder / f"{_disk.prefix(0, 'e' * 32)}0.distcp").touch()
    save(folder, "f", True)
    assert restored.exists() and len(os.listdir(folder)) == 4


def test_a_rank_that_writes_after_its_save_has_been_cleared_away_leaves_no_file(tmp_path):
    _disk.claim(tmp_path, late := "a" * 32), save(tmp_path, "b", True)
    with pytest.raises(GraywireError, match="another job"):
        _disk.put(tmp_path, late, {f"{_disk.prefix(1, late)}0.distcp": b"tensors"})
    assert len(os.listdir(tmp_path)) == 3


def test_files_that_were_joined_in_vain_go_with_the_next_save(site, monkeypatch):
    site.run("AB", site.saves(1, 2))
    for root in site.path.glob("[AB]/*"):
        _rescue.main(str(root))
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(_disk, "check_files", lambda *_: 1 / 0)
        _rescue.join(site.folder, "run", may_interrupt=True)
    assert len(data_in(site.folder)) == 4
    site.run("AB", lambda: site.save(3, disk=True))
    assert len(data_in(site.folder)) == 2


@pytest.mark.parametrize("how", ["rename", "link"])
def test_xs9_a_checkpoint_that_turns_up_after_the_job_has_asked_is_not_saved_over(site, how):
    def script():
        site.save(500, folder=(old := site.path / "old"))
        assert site.load() is None
        by_one(os.rename if how == "rename" else os.symlink, old, site.folder)
        assert "had none when this job asked" in error_of(lambda: site.save(1))
        return site.load()[0], site.save(501), site.on_disk()

    assert site.run("AB", script) == (500, MEMORY, 500)


def test_a_save_goes_to_disk_if_a_file_of_the_checkpoint_there_has_been_purged(site):
    def script():
        site.save(1), by_one(lambda: max(site.folder.glob("*.distcp")).unlink())
        return site.saves(2, 3)()

    assert site.run("AB", script) == [BOTH, MEMORY] and site.on_disk() == 2


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to mount a file system")
def test_xs7_each_host_may_have_its_own_path_to_the_folders(site):
    def on_own_path(script):
        def main():
            if site.memory.name == "B":
                assert not ctypes.CDLL(None).unshare(NEW_MOUNTS)
                mount = "mount --make-rprivate / && mount --bind $0 $1 && mount -t tmpfs none $0"
                subprocess.run(["sh", "-c", mount, shared, mounted], check=True)
                site.folder = mounted / "latest"
            return script()

        return main

    def saves():
        best = site.folder.with_name("best")
        return [site.save(it, folder=best) for it in (1, 2)], site.saves(3, 4, 5, 6)()

    def loads():
        with pytest.raises(ValueError, match="same folder"):
            reader = Reader(site.folder.with_name(["best", "latest"][dist.get_rank()]))
            reader.read_metadata()
        return site.load(), site.load(site.folder.with_name("best"))

    shared, mounted = site.path / "shared", site.path / "mounted"
    shared.mkdir(), mounted.mkdir()
    site.folder = shared / "latest"
    assert site.run("AB", on_own_path(saves)) == ([BOTH, MEMORY], [BOTH, *[MEMORY] * 3])
    assert site.run("BC", on_own_path(loads)) == ((6, "memory"), (2, "memory"))


@pytest.mark.parametrize("seed", range(10))
def test_a_path_is_resolved_as_pathlib_resolves_it(tmp_path, monkeypatch, seed):
    monkeypatch.chdir(tmp_path)
    chance = random.Random(seed)
    (tmp_path / "a" / "b").mkdir(parents=True)
    words = ["a", "b", "..", "none"]
    for link in "x", "a/y", "a/b/z":
        target = os.path.join(*chance.choices(words, k=chance.randrange(1, 3)))
        (tmp_path / link).symlink_to(chance.choice([target, tmp_path / target]))
        words.append(link[-1]) if link == "x" else None
    for _ in range(50):
        path = tmp_path.joinpath(*chance.choices([*words, "y", "z"], k=chance.randrange(5)))
        assert current(path) == current(path.relative_to(tmp_path)) == path.resolve()
    (tmp_path / "loop").symlink_to("loop")
    with pytest.raises(OSError, match="symbolic links"):
        _disk.look(tmp_path / "loop")
