"""One leaf of an emulated fabric gets next to no processor for 2 s of a run that has no fault.

The report must not blame the product for false reroutes. In the control the leaf is left alone.
It needs two processors.
"""

import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from rig import CONTROL, GRAYWIRE, main

SCENARIO = """
fabric = { servers = 3, nics = 2, servers_per_leaf = 8, spines = 2, nic_rate = "100Mbit" }
job = { steps = 60, compute = "100ms", deadline = "10s", buckets = ["f32[65536]"] }
"""


def descendants(process):
    for thread in Path(f"/proc/{process}/task").iterdir():
        for child in (thread / "children").read_text().split():
            yield int(child)
            yield from descendants(child)


def starve(process):
    core = {max(os.sched_getaffinity(0))}
    spinner = subprocess.Popen(["sh", "-c", "while :; do :; done"])
    try:
        os.sched_setaffinity(spinner.pid, core)
        os.sched_setaffinity(process, core)
        os.sched_setscheduler(process, os.SCHED_IDLE, os.sched_param(0))
        time.sleep(2)
    finally:
        spinner.kill()
        spinner.wait()


def trial():
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "s.toml").write_text(SCENARIO)
        command = [GRAYWIRE, "run", "s.toml", "--report", "r.json"]
        with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True) as run:
            time.sleep(2.5)
            names = {it: Path(f"/proc/{it}/comm").read_text() for it in descendants(run.pid)}
            if not CONTROL:
                starve(next(it for it, name in names.items() if name == "graywire-switch\n"))
            said = next(it for it in run.communicate()[0].splitlines() if it.startswith("P4"))
        assert json.loads(Path(folder, "r.json").read_text())["finished"]
        return "BROKEN" in said, said


main(trial)
