"""What a job leaves in the kernel once all of its processes have gone."""

import ctypes
import errno
import signal
import socket
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pytest
from conftest import Job, fork

import graywire

CLONE_NEWNET = 0x40000000
TCP_MD5SIG = 14
#: Sockets that are repeating their FIN.
CLOSING = "state fin-wait-1 state last-ack"


def shell(command):
    return subprocess.run(command, shell=True, capture_output=True, text=True, check=False)


pytestmark = pytest.mark.skipif(
    shell(
        "unshare -n sh -c 'ip link set lo up && ss && echo 1 >/proc/sys/net/ipv4/tcp_fin_timeout'"
    ).returncode
    != 0,
    reason="needs to make namespaces",
)


def orphans_after_a_pause(fin_timeout_s, wakes=False):
    """One server is killed while the other is paused, and that one 4 s later, or once it has woken."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise OSError("cannot make a namespace")
    shell("ip link set lo up").check_returncode()
    Path("/proc/sys/net/ipv4/tcp_fin_timeout").write_text(str(fin_timeout_s))
    job, kept = Job(), []
    try:
        job.run(lambda: kept.append(graywire.init()))
        time.sleep(1)
        for rank in range(job.size):
            job.signal(rank, signal.SIGSTOP)
        time.sleep(0.5)
        for rank in (0, 1):
            job.signal(rank, signal.SIGKILL)
        time.sleep(4)
        if wakes:
            for rank in (2, 3):
                job.signal(rank, signal.SIGCONT)
            until = time.monotonic() + 30
            while shell(f"ss -Htn state close-wait {CLOSING}").stdout and time.monotonic() < until:
                time.sleep(0.1)
    finally:
        job.end()
    time.sleep(2)
    orphans = shell(f"ss -Htn {CLOSING}").stdout
    # They would keep the namespace too.
    shell(f"ss -Kt {CLOSING}")
    return orphans


def test_a_rank_that_wakes_long_after_its_peer_died_leaves_no_socket():
    with ProcessPoolExecutor(1, fork) as pool:
        assert pool.submit(orphans_after_a_pause, 1, wakes=True).result() == ""


def can_sign():
    """A kernel that knows the option refuses only its empty value."""
    try:
        with socket.socket() as probe:
            probe.setsockopt(socket.IPPROTO_TCP, TCP_MD5SIG, b"")
    except OSError as refusal:
        return refusal.errno == errno.EINVAL
    return False


@pytest.mark.xfail(
    can_sign(), strict=True, raises=AssertionError, reason="X8601: it tries for an hour"
)
def test_a_rank_that_was_paused_as_its_peer_died_leaves_no_socket():
    with ProcessPoolExecutor(1, fork) as pool:
        assert pool.submit(orphans_after_a_pause, 1).result() == ""
