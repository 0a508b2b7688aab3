"""The launcher gives a spare the place of the host that is at fault, and not of its victims."""

import pytest
from test_run import cluster, patient_launchers  # noqa: F401
from virtual_run import started

#: The first host to have rank 2 is sick, whichever rank it has later.
HANGS = """
import datetime, os, sys, time, torch, torch.distributed as dist, graywire.torch

folder, host = sys.argv[1], os.environ["GRAYWIRE_SUPERVISOR"].split()[0]
restarts = os.environ["TORCHELASTIC_RESTART_COUNT"]
if (restarts, os.environ["RANK"]) == ("0", "2"):
    open(f"{folder}/sick{host}", "w").close()
dist.init_process_group("graywire", timeout=datetime.timedelta(seconds=600))
dist.barrier()
is_sick = os.path.exists(f"{folder}/sick{host}")
with open(f"{folder}/events", "a") as file:
    file.write(f"{restarts} {host} {is_sick}\\n")
dist.barrier()
if int(restarts) < 2:
    time.sleep(1000 * is_sick)
    graywire.torch.communicator().start.within(3).barrier().wait()
"""


def test_a_host_that_hangs_gives_way_and_no_other_does(cluster, patient_launchers):  # noqa: F811
    flags = "--nnodes=3", "--spares=1", "--max-restarts=2", "--shutdown-timeout=1"
    (run := cluster(HANGS, *flags)).start(4)
    assert run.statuses() == [0] * 4
    healthy = [{it[1] for it in run.events() if it[::2] == [job, "False"]} for job in "012"]
    assert [*map(len, healthy)] == [2, 2, 3]
    assert healthy[0] == healthy[1] < healthy[2]


def fail_twice(network, words):
    """In each job the first place's rank exits, after each place's rank has named these in turn."""
    for _ in range(2):
        machines = [network.machines[it] for it in network.places()]
        for machine, suspects in zip(machines, words, strict=True):
            for suspect in suspects:
                machine.tell("suspects", suspect)
        network.run(0.5)
        machines[0].end_rank(1)
        network.run(3)


@pytest.mark.parametrize(
    ("words", "culprit"),
    [
        ([[2], [2], []], 2),
        ([[1], [2], []], 2),
        ([[1], [0], [1]], 1),
        ([[2, None], [2, None], []], 0),
    ],
    ids=["named by all", "the end of a chain", "cut off, and naming another", "recovered from"],
)
def test_which_host_is_blamed(words, culprit):
    network = started(0, 3, 1)
    network.is_training = False
    network.jobs = dict.fromkeys(network.jobs, float("inf"))
    places = network.places()
    fail_twice(network, words)
    (spare,) = set(network.indexes) - set(places)
    places[culprit] = spare
    assert network.places() == places
