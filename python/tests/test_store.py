"""The store of a job that was given none is `python -m graywire store`, and no part of a rank."""

import contextlib
import os
import signal
import time
from pathlib import Path

import numpy as np
from conftest import PATIENCE_S

import graywire


def await_store(job: str, but: int = 0) -> int:
    began = time.monotonic()
    while time.monotonic() - began < PATIENCE_S:
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):  # It ended as we looked.
                is_store = (process / "comm").read_text() == "graywire-store\n"
                is_ours = is_store and job.encode() in (process / "environ").read_bytes()
                if is_ours and int(process.name) != but:
                    return int(process.name)
    raise TimeoutError


def test_the_store_is_a_process_that_comes_back(job):
    name = os.urandom(8).hex()
    job.variables = {"GRAYWIRE_LAUNCH": name, "PATH": ""}

    def main():
        comm = graywire.init()
        comm.barrier()
        if comm.rank == 0:
            os.kill(first := await_store(name), signal.SIGKILL)
            await_store(name, but=first)
        comm.all_reduce(ones := np.ones(1))
        return ones[0]

    assert job.run(main) == [4] * 4
