"""A rank that holds up a call says where it is, though it never makes another."""

import json
import os
import threading
import time

import pytest
from test_run_scripts import until

import graywire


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
