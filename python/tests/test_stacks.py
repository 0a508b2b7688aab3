"""A rank that holds up a call says where it is, though it never makes another."""

import contextlib
import json
import os
import pickle
import re
import threading
import time
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from test_errors import needs_backends
from test_run_scripts import until

import graywire.torch


@pytest.mark.parametrize("style", ["text", "json"])
def test_the_late_rank_logs_its_stack_and_no_other_does(job, tmp_path, style):
    def read_batch():
        until(lambda: "read_batch" in log.read_text())
        time.sleep(0.2)

    def main():
        os.dup2(os.open(log, os.O_WRONLY | os.O_APPEND), 2)
        comm = graywire.init()
        comm.barrier()
        threads = threading.enumerate()
        if comm.rank == 2:
            read_batch()
            return threading.enumerate() == threads
        with pytest.raises(graywire.StepFailed, match="rank 2"):
            comm.start.within(3).barrier().wait()
        return True

    (log := tmp_path / "log").touch()
    job.variables["GRAYWIRE_LOG"] = style
    assert all(job.run(main))
    lines = log.read_text().splitlines()
    if style == "json":
        events = [it for it in map(json.loads, lines) if it["event"] == "late"]
        assert {it["rank"] for it in events} == {2}
        assert f"read_batch ({__file__}:" in events[0]["stack"]
    else:
        assert {it.split()[4] for it in lines if "event=late" in it} == {"rank=2"}


@needs_backends
def test_a_timeout_names_its_group_and_every_rank_writes_pytorchs_flight_record(job, tmp_path):
    def calls(rank):
        with contextlib.suppress(OSError, EOFError, pickle.UnpicklingError):
            record = pickle.loads((tmp_path / f"trace{rank}").read_bytes())
            return [it["profiling_name"] for it in record["entries"]]

    def main():
        os.dup2(os.open(log, os.O_WRONLY | os.O_APPEND), 2)
        graywire.torch.init_process_group()
        dist.all_reduce(torch.ones(1), group=(group := dist.new_group(group_desc="dp")))
        if (rank := dist.get_rank()) == 2:
            return until(lambda: calls(rank))
        group.set_timeout(timedelta(seconds=3))
        with pytest.raises(graywire.StepFailed):
            dist.barrier(group)
        return calls(rank)

    (log := tmp_path / "log").touch()
    job.size = 3
    job.variables |= dict(TORCH_FR_DUMP_ON_TIMEOUT="1", TORCH_FR_DUMP_TEMP_FILE=f"{tmp_path}/trace")
    both = ["graywire:all_reduce", "graywire:barrier"]
    assert job.run(main) == [both, both, both[:1]]
    until(lambda: re.search("event=failure .* group_name=dp", log.read_text()))
