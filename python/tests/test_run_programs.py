"""`graywire.run` recovers programs that are wrapped, or that use another backend too."""

import os
import signal
import sys

import pytest
from test_run import SCRIPT, cluster  # noqa: F401
from test_run_scripts import until


def test_a_wrapper_that_closes_descriptors_is_recovered_and_drained(cluster):  # noqa: F811
    run = cluster(SCRIPT, "--nnodes=2", "--spares=1", "--no-python")
    wrapper = "import subprocess, sys; sys.exit(bool(subprocess.call(sys.argv[1:])))"
    run.command[-2:-2] = sys.executable, "-c", wrapper, sys.executable
    run.start(3)
    _, pids = run.await_steps(2)
    os.kill(pids[1], signal.SIGKILL)
    hosts, _ = run.await_steps(2)
    os.kill(hosts[0], signal.SIGUSR1)
    until(lambda: run.launchers[hosts[0]].exitcode is not None)
    assert hosts[0] not in run.await_steps(2)[0]
    assert run.statuses() == [0] * 3
    run.assert_same_bits(2)


def test_a_rank_in_a_gloo_group_is_not_forked_again_by_itself(cluster):  # noqa: F811
    script = SCRIPT.replace("mesh = ", "side = dist.new_group(backend='gloo')\nmesh = ", 1)
    (run := cluster(script, "--standalone", "--nproc-per-node=3")).start()
    _, pids = run.await_steps(3)
    os.kill(pids[1], signal.SIGKILL)
    assert not set(pids) & set(run.await_steps(3)[1])
    assert run.statuses() == [0]
    run.assert_same_bits(3)


GLOO = """
import os, sys, time, torch.distributed as dist
def note(what):
    with open(f"{sys.argv[1]}/events", "a") as file:
        file.write(f"{os.environ['GRAYWIRE_SUPERVISOR'].split()[0]} {what}\\n")
if os.environ["RANK"] == "1" and os.environ["TORCHELASTIC_RESTART_COUNT"] == "0":
    note("stalls"), time.sleep(1000)
dist.init_process_group("gloo")
dist.barrier()
note("ends")
dist.destroy_process_group()
"""


@pytest.mark.parametrize("flags", [(), ("--no-python", sys.executable)])
def test_a_spare_replaces_a_host_that_is_lost_while_gloo_ranks_join(cluster, flags):  # noqa: F811
    (run := cluster(GLOO, "--nnodes=2", "--spares=1", *flags)).start(3)
    os.kill(host := int(until(run.events)[0][0]), signal.SIGKILL)
    run.launchers.pop(host).join()
    assert run.statuses() == [0, 0]
    assert [it[1] for it in run.events()] == ["stalls", "ends", "ends"]
