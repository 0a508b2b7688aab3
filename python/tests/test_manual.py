"""The manual's programs, run by the manual's commands."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
MANUAL = (ROOT / "docs/manual.md").read_text()
PROGRAMS = dict(re.findall(r"```python\n# (\w+\.py)\n(.*?)```", MANUAL, re.DOTALL))


def run(*words):
    command = [sys.executable, "-m", *words]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=600)
    assert ended.returncode == 0, ended.stdout + ended.stderr
    return set(re.findall(r"weights (\S+)", ended.stdout)), ended.stdout + ended.stderr


@pytest.mark.parametrize(
    ("name", "launcher", "is_killed"),
    [
        ("first.py", "torch.distributed.run", False),
        ("sharded.py", "graywire.run", True),
        ("loop.py", "torch.distributed.run", True),
    ],
)
def test_faults_change_no_weight(tmp_path, name, launcher, is_killed):
    (script := tmp_path / name).write_text(PROGRAMS[name])
    calm, _ = run(launcher, "--standalone", "--nproc-per-node=4", script)
    faults = ROOT / "examples/faults.toml"
    struck, output = run("graywire", "launch", faults, "--", sys.executable, script)
    assert len(calm) == 1 and struck == calm, output
    assert ("event=failure" in output) == is_killed, output
