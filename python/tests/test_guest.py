"""Checkpoints on real NFS, and under real limits on memory. The trials are in `guest_trials.py`."""

import os
import shutil

import guest
import guest_trials
import pytest

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("linux.uml"), reason="needs root and user-mode-linux"
)


@pytest.fixture(scope="module")
def results(tmp_path_factory):
    errors, console = guest.boot(guest_trials.__file__, tmp_path_factory.mktemp("guest"))
    print(console)
    return errors


@pytest.mark.parametrize("name", [it.__name__ for it in guest_trials.TRIALS])
def test_in_a_guest(results, name):
    assert name in results, "the guest ended before this trial did"
    assert not results[name], results[name]
