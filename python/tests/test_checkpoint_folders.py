"""A checkpoint's folder, when two saves meet in it, when it is restored, and when its disk is full."""

import contextlib
import ctypes
import itertools
import json
import os
import shutil
import subprocess
import sys
import threading
import traceback
from functools import partial
from hashlib import sha256

import pytest
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from conftest import PATIENCE_S
from test_checkpoints import BOTH, MEMORY, NEW_MOUNTS, Site, by_one, error_of, state_at
from test_run_scripts import until
from torch.distributed.checkpoint import CheckpointException

from graywire import GraywireError
from graywire.torch.checkpoint import Writer, _disk

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)


def save(folder, name, disk):
    """The first rank's part of a save."""
    claim = _disk.claim(folder, name := name * 32)
    file = _disk.prefix(0, name) + "0.distcp"
    if disk or not claim.before.files:
        _disk.write(folder / file, b"tensors")
        _disk.check_files(folder, {file: 7})
        contents = _disk.Contents(file.encode(), None, {file: []})
    else:
        contents = _disk.Contents(claim.before.on_disk, file.encode(), {file: []})
    _disk.commit(claim, contents)


def latest(folder):
    found = _disk.look(folder)
    assert (folder / found.on_disk.decode()).exists()
    return (found.later or found.on_disk).decode()[4]


def has_returned(folder, name, disk, lines=-1, meanwhile=None):
    counter = itertools.count()

    def trace(frame, event, _):
        if frame.f_code.co_filename == _disk.__file__:
            if event == "line" and next(counter) == lines:
                meanwhile()
            return trace

    old = sys.gettrace()
    sys.settrace(trace if meanwhile else old)
    try:
        save(folder, name, disk)
    except GraywireError:
        return False
    finally:
        sys.settrace(old)
    return True


@pytest.mark.parametrize("disks", [*itertools.product([False, True], repeat=2)], ids=str)
def test_a_save_that_is_paused_at_any_line_harms_no_other(tmp_path, monkeypatch, disks):
    def other_job():
        has_begun.append("claim" not in (it.name for it in traceback.extract_stack()))
        save(folder, "c", disks[1])

    monkeypatch.setattr(os, "fsync", lambda _: None)
    for lines in itertools.count():
        folder, has_begun = tmp_path / str(lines), []
        folder.mkdir(), save(folder, "a", True)
        returned = has_returned(folder, "b", disks[0], lines, other_job)
        if not has_begun:
            break
        assert latest(folder) == ("b" if returned and has_begun == [False] else "c")
    assert returned and lines > 50


@pytest.mark.parametrize("disk", [False, True])
@pytest.mark.parametrize("stage", ["write", "sync"])
def test_a_job_that_is_paused_in_its_commit_cannot_take_the_folder_back(site, stage, disk):
    def stale():
        site.save(1)
        commit, act = _disk.commit, getattr(_disk, stage)

        def pause(*arguments):
            setattr(_disk, stage, act)
            (site.path / "paused").touch()
            until((site.path / "go on").exists)
            return act(*arguments)

        _disk.commit = lambda *it: (setattr(_disk, stage, pause), commit(*it))
        with contextlib.suppress(CheckpointException):
            site.save(2, disk)
        (site.path / "paused").touch()

    old = site.start("AB", stale)
    try:
        until((site.path / "paused").exists)
        assert site.run("CD", lambda: [site.save(3, True), site.save(4)]) == [BOTH, MEMORY]
        (site.path / "go on").touch()
        old.results()
    finally:
        old.end()
    assert (site.run("CD", site.load), site.on_disk()) == ((4, "memory"), 3)


@pytest.mark.parametrize("folder", ["latest", "other"])
def test_nor_can_it_give_up_the_copies_that_a_later_job_has_left(site, folder):
    def stale():
        site.save(1), site.save(2, folder=site.path / folder)
        order = Writer._order

        def order_and_pause(*arguments):
            found = order(*arguments)
            (site.path / "paused").touch(), until((site.path / "go on").exists)
            return found

        Writer._order = order_and_pause
        with contextlib.suppress(CheckpointException):
            site.save(3, folder=site.path / folder)

    old = site.start("AB", stale)
    try:
        until((site.path / "paused").exists)
        assert site.run("AB", lambda: site.load() and site.save(4)) == MEMORY
        (site.path / "go on").touch()
        old.results()
    finally:
        old.end()
    assert site.run("AB", site.load) == (4, "memory")


def test_a_backup_that_is_copied_over_the_folder_is_what_is_loaded(site):
    site.run("AB", lambda: dcp.save(state_at(1), checkpoint_id=site.folder) and None)
    shutil.copytree(site.folder, site.path / "backup")
    site.run("AB", site.saves(2, 3))
    shutil.copytree(site.path / "backup", site.folder, dirs_exist_ok=True)
    assert site.run("AB", site.load) == (1, "disk")


@pytest.mark.parametrize("left_out", [_disk.INDEX, _disk.METADATA])
def test_so_is_a_backup_of_the_same_checkpoint_that_lacks_one_file(site, left_out):
    def script():
        site.save(1), by_one(shutil.copytree, site.folder, backup := site.path / "backup")
        by_one((backup / left_out).unlink)
        found = []
        for steps in [2], [3, 4, 5]:
            (
                site.saves(*steps)(),
                by_one(partial(shutil.copytree, dirs_exist_ok=True), backup, site.folder),
            )
            found.append(site.load()[0])
        return found

    assert site.run("AB", script) == [1, 3 if left_out == _disk.METADATA else 1]


def test_a_look_that_two_saves_overtake_finds_the_last(tmp_path, monkeypatch):
    def read_and_pause(path):
        monkeypatch.setattr(_disk, "_read", read)
        found = read(path)
        save(tmp_path, "c", False), save(tmp_path, "d", False)
        return found

    read = _disk._read
    save(tmp_path, "a", True), save(tmp_path, "b", False)
    monkeypatch.setattr(_disk, "_read", read_and_pause)
    assert latest(tmp_path) == "d"


def test_an_index_of_version_1_opens_and_is_saved_over(tmp_path):
    (tmp_path / (file := _disk.prefix(0, "a" * 32) + "0.distcp")).touch()
    (tmp_path / _disk.METADATA).write_text(file)
    head = {"version": 1, "beside": sha256(file.encode()).hexdigest(), "files": {"f": ["0-1"]}}
    body = json.dumps(head) + "\n__0_b\n"
    (tmp_path / _disk.INDEX).write_text(f"{sha256(body.encode()).hexdigest()}\n{body}")
    assert _disk.look(tmp_path)[1:3] == (b"__0_b\n", {"f": ["0-1"]})
    save(tmp_path, "c", False)
    assert latest(tmp_path) == "c"


def test_a_folder_that_a_shells_star_has_emptied_gets_a_checkpoint_again(site):
    site.run("AB", site.saves(1))
    subprocess.run("rm *", shell=True, cwd=site.folder, check=True)
    assert site.run("AB", site.saves(2, 3)) == [BOTH, MEMORY] and site.on_disk() == 2


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to mount a file system")
def test_room_for_two_saves_is_enough_after_one_has_failed(site):
    def script():
        assert not ctypes.CDLL(None).unshare(NEW_MOUNTS)
        site.folder.mkdir()
        mount = "mount --make-rprivate / && mount -t tmpfs -o size=16m tmpfs $0"
        subprocess.run(["sh", "-c", mount, site.folder], check=True)
        site.save(1), (log := site.folder / "log").write_bytes(bytes(2**22))
        assert "No space left" in error_of(lambda: site.save(2))
        log.unlink()
        return site.on_disk(), site.save(3), site.on_disk()

    assert site.run("A", script) == (1, (False, True), 3)


def test_two_saves_at_once_with_one_writer_do_not_mix(site):
    def script():
        site.save(1)
        writer, finish = Writer(site.folder, memory=site.memory), Writer.finish
        reached, go_on = threading.Event(), threading.Event()

        def late(*arguments, **named):
            Writer.finish = finish
            reached.set(), go_on.wait(PATIENCE_S)
            finish(*arguments, **named)

        def after_the_first(*arguments, **named):
            go_on.set(), first.exception(PATIENCE_S)
            found.append(site.on_disk())
            finish(*arguments, **named)

        Writer.finish, found = late, []
        first = dcp.async_save(state_at(2), storage_writer=writer, process_group=dist.new_group())
        assert reached.wait(PATIENCE_S)
        Writer.finish = after_the_first
        dcp.save(state_at(3), storage_writer=writer)
        return found, "another save or load" in error_of(first.result), site.load()

    assert site.run("A", script) == ([1], True, (3, "memory"))
