"""A launch runs on disk A, and anew on an empty disk B. It is then started again from backup A.

While that runs, the store comes back with backup B, whose processes ended before these began. A
replacement must still get in. With --control the store comes back empty.
Run it in a network namespace.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

RANK = """
import contextlib, graywire, pathlib, sys, time
comm = graywire.init()
while True:
    with contextlib.suppress(graywire.StepFailed, graywire.Fenced, graywire.ResyncNeeded):
        (comm.failure or comm.must_resync) and comm.resync(0)
        comm.barrier(), pathlib.Path(sys.argv[1]).touch(), time.sleep(0.05)
"""
STORE = "127.0.0.1:7000"
ENV = dict(os.environ, GRAYWIRE_KEY=os.urandom(16).hex(), GRAYWIRE_STORE=STORE, WORLD_SIZE="2")
ENV |= {"GRAYWIRE_LAUNCH": "one", "GRAYWIRE_FLIGHTS": "off"}
started = []


def spawn(*command, **variables):
    env = ENV | variables | {"TMPDIR": folder}
    started.append(subprocess.Popen(command, cwd=folder, env=env, stderr=subprocess.DEVNULL))
    return started[-1]


def serve(contents):
    disk.write_bytes(contents)
    return spawn(os.environ["GRAYWIRE"], "store", "--listen", STORE, "--log", disk)


def rank(number, name):
    return spawn(os.environ["PYTHON"], "-c", RANK, name, RANK=str(number))


def steps(name):
    until = time.monotonic() + 20
    while not Path(folder, name).exists() and time.monotonic() < until:
        time.sleep(0.1)
    time.sleep(1)
    return Path(folder, name).exists()


def kill(*processes):
    for it in processes:
        it.kill()
    for it in processes:
        it.wait()
    return disk.read_bytes()


def run(contents, name):
    processes = serve(contents), rank(0, name), rank(1, name)
    return processes if steps(name) else sys.exit(2)


with tempfile.TemporaryDirectory() as folder:
    disk = Path(folder, "disk")
    try:
        first, second = kill(*run(b"", "a")), kill(*run(b"", "b"))
        store, _, lost = run(first, "c")
        kill(store)
        serve(b"" if "--control" in sys.argv else second)
        time.sleep(3)
        kill(lost)
        rank(1, "d")
        has_joined = steps("d")
    finally:
        kill(*started)
print("the replacement has joined:", has_joined)
sys.exit(0 if has_joined else 1)
