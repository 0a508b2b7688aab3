"""Each script must still show its bug. See README.md."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
PATIENCE_S = 420


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the bug is open")
@pytest.mark.parametrize("script", sorted(HERE.rglob("[A-Z]*-*.py")), ids=lambda it: it.stem)
def test_the_promise_holds(script, tmp_path):
    with open(tmp_path / "log", "w") as log:
        process = subprocess.Popen(
            [*OWN_NETWORK, sys.executable, script],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            cwd=HERE.parents[1],
            env={"PYTHON": sys.executable} | os.environ,
            start_new_session=True,
        )
    try:
        status = process.wait(PATIENCE_S)
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        raise
    last = (tmp_path / "log").read_text(errors="replace").strip().rpartition("\n")[2]
    # An uncaught exception also exits with 1, and shows nothing about the bug.
    if status not in (0, 1) or re.match(r"[\w.]+(Error|Exception|Expired)\b", last):
        raise RuntimeError(f"the script could not run: {last}")
    assert status == 0, last
