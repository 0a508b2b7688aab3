"""Stores that have gone back or moved, and ranks that have come to the wrong one."""

import contextlib
import os
import secrets
import shutil
import signal
import sys
from pathlib import Path

import pytest
from launchers import Site
from test_errors import until
from test_identity_names import known
from test_rendezvous import free_port
from test_starts import PLAIN, STAYING, assert_right, launch_of, network, pytestmark, start

__all__ = ["network", "pytestmark", "start"]

YAMA = Path("/proc/sys/kernel/yama/ptrace_scope")


class Store:
    """A standing store, and its job of two ranks."""

    def __init__(self, site):
        self.site, self.address, self.log = site, f"127.0.0.1:{free_port()}", site.folder / "log"

    def serve(self):
        options = "--listen", self.address, "--log", self.log
        return self.site.spawn(sys.executable, "-m", "graywire", "store", *options)

    def rank(self, rank, name, **variables):
        place = dict(RANK=rank, WORLD_SIZE=2, GRAYWIRE_LAUNCH="one", GRAYWIRE_STORE=self.address)
        return self.site.spawn(sys.executable, "script.py", name, **place, **variables)


def kill(*processes):
    for it in processes:
        it.kill(), it.wait()


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path, "init") as site:
        yield site


def test_a_replacement_that_comes_first_to_a_restored_store_joins(site):
    site.program(
        "script.py",
        """
        import contextlib, graywire
        try:
            comm = graywire.init()
        except graywire.Superseded as error:
            sys.exit(say(f"life-{sys.argv[1]}", repr(error)))
        while True:
            with contextlib.suppress(graywire.StepFailed, graywire.Fenced, graywire.ResyncNeeded):
                (comm.failure or comm.must_resync) and comm.resync(0)
                comm.barrier(), say(f"life-{sys.argv[1]}", "steps"), time.sleep(0.05)
        """,
    )
    store = Store(site)
    server, survivor, first = store.serve(), store.rank(0, "kept"), store.rank(1, "first")
    site.hear("life-kept", "life-first")
    shutil.copy(store.log, backup := site.folder / "backup")
    kill(first)
    second = store.rank(1, "second")
    site.hear("life-second")
    survivor.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, survivor.pid, os.WSTOPPED)
    kill(server, second), shutil.copy(backup, store.log)
    store.serve(), store.rank(1, "third")
    until(lambda: b"arrival/1/1" in store.log.read_bytes())
    survivor.send_signal(signal.SIGCONT)
    assert site.hear("life-third") == ["steps"]


def test_survivors_find_a_store_that_has_come_back_at_its_other_port(start):
    shared = {"GRAYWIRE_LAUNCH": "one", "GRAYWIRE_DEADLINE": "10"}
    lost, kept = (start(STAYING, it, **shared) for it in range(2))
    launch_of(lost, kept)
    lost.kill(), lost.communicate()
    squat = """
import contextlib, socket
while "taken" not in dir():
    with contextlib.suppress(OSError):
        taken = socket.create_server(("", 29501))
"""
    assert_right(start(squat + STAYING, 0, **shared), kept)


def test_a_wrong_launch_is_explained_on_one_machine_too(start):
    shared = {"host": 0, "MASTER_ADDR": "127.0.0.1"}
    launch_of(*[start(STAYING, it, GRAYWIRE_LAUNCH="right", **shared) for it in range(2)])
    # Each failure has only a moment in which to look.
    shared["GRAYWIRE_JOIN_TIMEOUT"] = "2"
    errors = (start(PLAIN, 1, **shared).communicate()[1] for _ in range(10))
    assert any("GRAYWIRE_LAUNCH=right" in it for it in errors)


@pytest.mark.skipif(
    [*map(int, os.uname().release.split(".")[:2])] < [6, 5]
    or (YAMA.exists() and YAMA.read_text() != "0\n"),
    reason="needs Linux 6.5, without Yama's limits",
)
def test_nobody_knows_itself_in_another_container_of_its_pod(site):
    site.program("script.py", 'job("sum", 1)')
    box = "unshare --pid --fork --kill-child setpriv --ambient-caps=-all --inh-caps=-all"
    pod = f"for it in 0 1; do RANK=$it {box} $PYTHON script.py & done; wait"
    nobody = ["unshare", "--map-user=65534", "--map-group=65534", "--keep-caps", "sh", "-c"]
    site.spawn(*nobody, pod, WORLD_SIZE=2, GRAYWIRE_LAUNCH=secrets.token_hex(8))
    assert site.hear("sum-0", "sum-1") == ["2", "2"]


LATER_JOB = known("Z4201: a newcomer goes to the latest part that is listed, whichever run's it is")


@pytest.mark.parametrize(
    "earlier",
    ["", pytest.param("ab", marks=LATER_JOB)],
    ids=["plain", "known issue in a later job"],
)
def test_a_backup_of_a_launchs_first_run_keeps_no_replacement_from_its_second(site, earlier):
    site.program(
        "script.py",
        f"""
        import graywire
        sys.argv[1] in "{earlier}" and job("earlier", 1)
        try:
            comm = graywire.init()
        except graywire.GraywireError as error:
            sys.exit(say(sys.argv[1], repr(error)))
        say(sys.argv[1], "joined"), wait("restored"), comm.resync(0), signal.pause()
        """,
    )
    store, backup = Store(site), site.folder / "backup"
    first = [store.serve(), store.rank(0, "a"), store.rank(1, "b")]
    site.hear("a", "b")
    kill(*first), store.log.rename(backup)
    server, _, lost = store.serve(), store.rank(0, "c"), store.rank(1, "d")
    site.hear("c", "d")
    kill(server, lost), backup.rename(store.log)
    store.serve(), site.say("restored"), store.rank(1, "e", GRAYWIRE_JOIN_TIMEOUT=4)
    assert site.hear("e") == ["joined"]


STEPPING = """
    import contextlib, graywire
    comm = graywire.init()
    while True:
        with contextlib.suppress(graywire.StepFailed, graywire.Fenced, graywire.ResyncNeeded):
            (comm.failure or comm.must_resync) and comm.resync(0)
            comm.barrier(), say(sys.argv[1]), time.sleep(0.05)
"""


@pytest.mark.parametrize("replaced", [[1], [0, 1]], ids=["one rank", "both"])
def test_a_backup_of_a_dropped_history_evicts_nobody_and_keeps_nobody_out(site, replaced):
    site.program("script.py", STEPPING)
    store = Store(site)
    server, *ranks = store.serve(), store.rank(0, "a0"), store.rank(1, "a1")
    site.hear("a0", "a1")
    older = store.log.read_bytes()
    for rank in replaced:
        kill(ranks[rank])
        ranks[rank] = store.rank(rank, f"b{rank}")
        site.hear(f"b{rank}")
    kill(server, *ranks)
    dropped, _ = store.log.read_bytes(), store.log.write_bytes(older)
    server, *ranks = store.serve(), store.rank(0, "c0"), store.rank(1, "c1")
    site.hear("c0", "c1")
    for turn, disk in enumerate([dropped, None, dropped, b""]):
        kill(server), disk is None or store.log.write_bytes(disk)
        server = store.serve()
        kill(ranks[1])
        ranks[1] = store.rank(1, f"d{turn}")
        site.hear(f"d{turn}")
        assert ranks[0].poll() is None


@known("SE8: runs are compared by when they began, and not by their latest processes")
def test_known_issue_a_later_runs_backup_keeps_no_replacement_from_a_restored_one(site):
    site.program("script.py", STEPPING)
    store, disks = Store(site), []
    for run in "ab":
        processes = store.serve(), store.rank(0, f"{run}0"), store.rank(1, f"{run}1")
        site.hear(f"{run}0", f"{run}1")
        kill(*processes), disks.append(store.log.read_bytes()), store.log.unlink()
    store.log.write_bytes(disks[0])
    server, _, lost = store.serve(), store.rank(0, "c0"), store.rank(1, "c1")
    site.hear("c0", "c1")
    kill(server, lost), store.log.write_bytes(disks[1])
    store.serve()
    replacement = store.rank(1, "d1", GRAYWIRE_JOIN_TIMEOUT=4)
    until(lambda: replacement.poll() is not None or (site.folder / "said/d1").exists())
    assert replacement.poll() is None


def test_a_replacement_that_has_entered_a_backups_run_follows_the_job_from_there(site):
    site.program("script.py", STEPPING)
    store = Store(site)
    first = store.serve(), store.rank(0, "a0"), store.rank(1, "a1")
    site.hear("a0", "a1")
    kill(*first), store.log.rename(backup := site.folder / "backup")
    server, survivor, lost = store.serve(), store.rank(0, "b0"), store.rank(1, "b1")
    site.hear("b0", "b1")
    survivor.send_signal(signal.SIGSTOP)
    kill(server, lost), backup.rename(store.log)
    store.serve(), store.rank(1, "c1")
    until(lambda: b"arrival/1/1" in store.log.read_bytes())
    survivor.send_signal(signal.SIGCONT)
    site.hear("c1")


def test_a_rank_that_lingers_from_a_launchs_first_run_does_not_take_the_store_from_its_second(site):
    site.program("script.py", STEPPING)
    store = Store(site)
    server, old, lost = store.serve(), store.rank(0, "a0"), store.rank(1, "a1")
    site.hear("a0", "a1")
    old.send_signal(signal.SIGSTOP)
    kill(server, lost), store.log.unlink()
    _, _, lost = store.serve(), store.rank(0, "b0"), store.rank(1, "b1")
    site.hear("b0", "b1")
    old.send_signal(signal.SIGCONT), kill(lost), store.rank(1, "c1")
    site.hear("c1")
    assert b"set-aside" not in store.log.read_bytes()


@pytest.mark.parametrize(
    "container",
    [
        "",
        pytest.param(
            "unshare --pid --fork --kill-child --mount-proc",
            marks=known("LD22: it cannot see the paused rank's process"),
        ),
    ],
    ids=["beside it", "known issue in a container"],
)
def test_a_paused_ranks_replacement_starts_their_store_again(site, container):
    site.program(
        "script.py",
        """
        import graywire
        try:
            comm = graywire.init()
        except graywire.GraywireError as error:
            sys.exit(say(sys.argv[1], error))
        say(sys.argv[1], comm.is_replacement), signal.pause()
        """,
    )
    place = dict(RANK=0, WORLD_SIZE=1, GRAYWIRE_LAUNCH="one", GRAYWIRE_PREDECESSORS_STOPPED="true")
    first = site.spawn(sys.executable, "script.py", "first", **place)
    site.hear("first"), first.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, first.pid, os.WSTOPPED)
    (daemon,) = holders_of_log(first.pid) - {first.pid}
    os.kill(daemon, signal.SIGKILL)
    place["GRAYWIRE_JOIN_TIMEOUT"] = 2 if container else 60
    site.spawn(*container.split(), sys.executable, "script.py", "second", **place)
    assert site.hear("second") == ["True"]


def test_a_rank_keeps_no_descriptor_in_flight(site):
    """Linux limits a user's, over all jobs."""
    site.program(
        "script.py",
        """
        import graywire
        (comm := graywire.init()).barrier()
        waiting = set()
        for file in pathlib.Path("/proc/self/fdinfo").iterdir():
            try:
                waiting |= {it for it in file.read_text().splitlines() if it.startswith("scm_fds")}
            except OSError:
                pass
        say("waiting", sum(int(it.split()[1]) for it in waiting))
        """,
    )
    site.spawn(sys.executable, "script.py", RANK=0, WORLD_SIZE=1, GRAYWIRE_LAUNCH="one")
    assert site.hear("waiting") == ["0"]


def holders_of_log(rank):
    """The processes that have the log of this process's store open."""
    holders = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            for file in (process / "fd").iterdir():
                with contextlib.suppress(OSError):
                    if "graywire-store.log" in os.readlink(file):
                        holders.setdefault(file.stat().st_ino, set()).add(int(process.name))
    return next(it for it in holders.values() if rank in it)
