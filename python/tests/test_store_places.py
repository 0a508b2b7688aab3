"""Stores that have gone back or moved, and ranks that have come to the wrong one."""

import os
import secrets
import shutil
import signal
import sys

import pytest
from launchers import Site
from test_errors import until
from test_rendezvous import free_port
from test_starts import PLAIN, STAYING, assert_right, launch_of, network, pytestmark, start

__all__ = ["network", "pytestmark", "start"]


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
    address, log = f"127.0.0.1:{free_port()}", site.folder / "log"

    def serve():
        return site.spawn(
            sys.executable, "-m", "graywire", "store", "--listen", address, "--log", log
        )

    def run(rank, life):
        place = dict(RANK=rank, WORLD_SIZE=2, GRAYWIRE_LAUNCH="one", GRAYWIRE_STORE=address)
        return site.spawn(sys.executable, "script.py", life, **place)

    store, survivor, first = serve(), run(0, "kept"), run(1, "first")
    site.hear("life-kept", "life-first")
    shutil.copy(log, backup := site.folder / "backup")
    first.kill(), first.wait()
    second = run(1, "second")
    site.hear("life-second")
    survivor.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, survivor.pid, os.WSTOPPED)
    for it in (store, second):
        it.kill(), it.wait()
    shutil.copy(backup, log)
    serve(), run(1, "third")
    until(lambda: b"arrival/1/1" in log.read_bytes())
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
    [*map(int, os.uname().release.split(".")[:2])] < [6, 11], reason="needs Linux 6.11"
)
def test_nobody_knows_itself_in_another_container_of_its_pod(site):
    site.program("script.py", 'job("sum", 1)')
    box = "unshare --pid --fork --kill-child setpriv --ambient-caps=-all --inh-caps=-all"
    pod = f"for it in 0 1; do RANK=$it {box} $PYTHON script.py & sleep 0.2; done; wait"
    nobody = ["unshare", "--map-user=65534", "--map-group=65534", "--keep-caps", "sh", "-c"]
    site.spawn(*nobody, pod, WORLD_SIZE=2, GRAYWIRE_LAUNCH=secrets.token_hex(8))
    assert site.hear("sum-0", "sum-1") == ["2", "2"]
