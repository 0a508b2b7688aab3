"""A spare takes a silent host's place at once under any script, and two jobs never run."""

import os
import signal
import time

import pytest
from test_run import cluster  # noqa: F401
from test_run_plans import plain, spare_of
from test_run_scripts import until
from virtual_run import TICK


def strike(network, fault, host):
    match fault:
        case "cut":
            network.isolate(host)
        case "pause":
            network.paused.add(host)
        case "kill":
            del network.machines[host]
        case "power":
            network.isolate(host), network.machines.pop(host), network.folders.empty(host)


def run_alone(network, seconds):
    """Checks at each tick that the ranks which can run are of one job."""
    for _ in range(round(seconds / TICK)):
        network.run(TICK)
        assert len({it.rank[1] for it in network.machines.values() if it.is_running}) <= 1


@pytest.mark.parametrize("place", range(3))
@pytest.mark.parametrize("fault", ["cut", "pause", "kill", "power"])
def test_the_new_job_starts_within_5_s(fault, place):
    network = plain(3, 1)
    places, spare = network.places(), spare_of(network)
    for it in places:
        # Its handler of SIGTERM waits for a collective.
        network.machines[it].saving_s = 1000
    strike(network, fault, places[place])
    run_alone(network, 5)
    places[place] = spare
    assert network.places() == places and network.plan.restarts == 1


@pytest.mark.parametrize("fault", ["cut", "pause", "kill"])
def test_ranks_are_shown_the_spares_and_the_restarts(fault):
    network = plain(3, 2)

    def shown():
        network.run(6)
        return {network.machines[it].shown for it in network.places()}

    assert shown() == {(2, 2, 0)}
    strike(network, fault, spare_of(network))
    assert shown() == {(1, 2, 0)}
    strike(network, fault, network.places()[0])
    assert shown() == {(0, 2, 1)}


@pytest.mark.parametrize("seed", range(12))
def test_two_jobs_never_run_whatever_comes_and_goes(seed):
    network = plain(2 + seed % 2, 1 + seed % 3, seed=seed, max_restarts=10**6)
    for _ in range(12):
        fault = network.chance.choice(["cut", "pause", "kill"])
        count = network.chance.choice([1, 1, 2])
        for host in network.chance.sample(sorted(network.machines), count):
            strike(network, fault, host)
        run_alone(network, network.chance.choice([0.5, 1.6, 1.9, 2.2, 5]))
        network.cut, network.paused = set(), set()
        network.endpoints = network.indexes
        network.start(*network.indexes)
        run_alone(network, network.chance.choice([0.2, 6]))
    run_alone(network, 8)
    assert network.places()


def test_ranks_that_fail_before_the_silence_shows_do_not_end_the_run():
    network = plain(2, 1)
    (other, victim), spare = network.places(), spare_of(network)
    strike(network, "power", victim)
    network.machines[other].end_rank(1)
    run_alone(network, 5)
    assert network.places() == [other, spare]


def test_a_short_silence_only_stops_the_ranks_for_a_while():
    network = plain(2, 1)
    places = network.places()
    victim = network.machines[next(it for it in places if it != network.leader)]
    strike(network, "pause", victim.index)
    while victim.is_running:
        network.run(TICK)
    network.paused = set()
    network.run(1)
    assert network.places() == places and network.plan.restarts == 0


@pytest.mark.parametrize("why", ["no spares", "no restarts", "a host is done"])
def test_otherwise_the_ranks_own_deadline_decides_and_none_is_stopped(why):
    network = plain(2, int(why != "no spares"), max_restarts=0 if why == "no restarts" else 3)
    other, victim = (network.machines[it] for it in network.places())
    if why == "a host is done":
        other.end_rank(0)
        network.run(1)
    strike(network, "cut", victim.index)
    network.run(60)
    assert victim.is_running and network.plan.restarts == 0 and not network.ended


#: It traps SIGTERM, has PyTorch's timeout of 30 minutes, and writes on whatever befalls its calls.
WRITER = """
import os, signal, sys, threading, time, torch, torch.distributed as dist

folder, job = sys.argv[1], os.environ["TORCHELASTIC_RESTART_COUNT"]
def note(what):
    with open(f"{folder}/events", "a") as file:
        file.write(f"{job} {os.environ['GRAYWIRE_SUPERVISOR'].split()[0]} {os.getpid()} {what}\\n")
def write():
    while True:
        note("writes"), time.sleep(0.02)

signal.signal(signal.SIGTERM, lambda *_: None)
dist.init_process_group("graywire")
threading.Thread(target=write, daemon=True).start()
try:
    while not dist.all_reduce(end := torch.tensor(int(os.path.exists(f"{folder}/end")))) and not end:
        note("steps"), time.sleep(0.02)
except RuntimeError:
    time.sleep(1000)
"""


def test_real_ranks_write_nothing_once_a_spare_has_their_place(cluster):  # noqa: F811
    flags = "--nnodes=2", "--spares=1", "--shutdown-timeout=1000", "--max-restarts=100"
    (run := cluster(WRITER, *flags)).start(3)

    def next_job(after):
        """The number of a later job whose ranks both step, and their launchers and processes."""
        steps = [it for it in run.events() if it[3] == "steps" and int(it[0]) > after]
        ranks = {(int(it[1]), int(it[2])) for it in steps if it[0] == steps[-1][0]}
        return len(ranks) == 2 and (int(steps[-1][0]), sorted(ranks))

    job, ranks = until(lambda: next_job(-1))
    for fault, place in ("pause", 0), ("cut", 1), ("kill", 0):
        host, rank = ranks[place]
        cut = run.folder / f"cut{host}"
        number = {"pause": signal.SIGSTOP, "kill": signal.SIGKILL}.get(fault)
        os.kill(host, number) if number else cut.touch()
        job, ranks = until(lambda job=job: next_job(job))
        time.sleep(0.5)
        if fault == "kill":
            run.launchers.pop(host).join()
        else:
            os.kill(host, signal.SIGCONT) if number else cut.unlink()
        until(lambda rank=rank: not os.path.exists(f"/proc/{rank}"))
    assert run.statuses() == [0, 0]
    jobs = [int(it[0]) for it in run.events()]
    assert jobs == sorted(jobs)
