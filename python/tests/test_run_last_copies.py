"""No launcher erases, drains or leaves behind the last copy of a save. In virtual time.

virtual_saves.py checks that at every load and exit. Here no save may be lost at all.
"""

import itertools
import os
import random
import signal

import pytest
from test_run_plans import plain, spare_of
from test_run_saves import saving
from test_run_silence import run_alone, strike
from test_run_sizes import elastic
from virtual_run import Network

#: Hosts, spares, and how many more hosts a job may have.
SHAPES = [(2, 1, 0), (3, 2, 0), (4, 3, 0), (2, 0, 2), (3, 0, 2), (3, 1, 2), (3, 0, 0), (2, 1, 1)]


def drawn(seed):
    chance, (hosts, spares, leeway) = random.Random(seed), SHAPES[seed % len(SHAPES)]
    network = Network(seed, hosts, spares, leeway=leeway)
    network.is_training, network.is_saving, network.endpoints = False, True, network.indexes
    if leeway and network.rules.size % 2 == 0:
        network.tie_breaker = chance.choice([None, 0, 0])
    folders = network.folders
    folders.names = ["teacher", "best", "latest"][-chance.choice([1, 2, 3]) :]
    folders.between_loads_s, folders.is_named = chance.choice([0, 1]), chance.random() < 0.5
    folders.write_s |= {it: chance.choice([0.1, 1, 6]) for it in network.indexes}
    return network, chance


def settle(network):
    """All hosts come back, until a job of them has saved to every folder."""
    network.cut, network.paused, network.broken = set(), set(), set()
    for it in network.machines.values():
        # A drain that has to wait is taken back by starting the launcher again.
        if it.launcher.wants_drain:
            it.launcher.ending = signal.SIGTERM
    since = job = None
    for _ in range(400):
        network.start(*network.indexes)
        run_alone(network, 0.25)
        for it in network.machines.values() if not network.rules.may_swap else ():
            if it.rank and it.rank[1] in network.jobs.keys() - network._full_jobs().keys():
                # With no spare, a rank's own deadline ends a job that has lost a host.
                it.end_rank(1)
        is_calm = not any(it.launcher.ending for it in network.machines.values())
        if not (is_calm and network.places()):
            job = None
        elif job != network.plan.job:
            since, job = network.snapshot, network.plan.job
        elif network.snapshot > since + len(network.folders.names):
            return
    raise AssertionError("the run does not go on")


@pytest.mark.parametrize("seed", range(int(os.environ.get("LAST_COPY_SEEDS", 24))))
def test_no_save_is_lost_while_only_one_host_at_a_time_loses_its_memory(seed):
    network, chance = drawn(seed)
    for _ in range(4):
        settle(network)
        loss = chance.choice(["power", "emptied", None])
        faults = [loss, *chance.choices(["drain", "drain", "end", "cut", "pause", "rank"], k=3)]
        faults += chance.choice([[], [], ["all end"], ["all killed"] * network.folders.is_named])
        for fault in chance.sample(faults, len(faults)):
            if not network.machines:
                break
            host = chance.choice(sorted(network.machines))
            match fault:
                case "emptied":
                    network.folders.empty(host)
                case "drain":
                    network.drain(host)
                case "end":
                    network.machines[host].saving_s = chance.choice([0, 3])
                    network.signal(host)
                case "rank":
                    network.machines[host].end_rank(-9)
                case "all end":
                    for it in network.machines:
                        network.signal(it)
                case "all killed":
                    # The run is started again, and some hosts come late.
                    network.machines.clear()
                    network.start(*chance.sample(network.indexes, network.rules.quorum))
                    run_alone(network, 8)
                    network.start(*network.indexes)
                case _:
                    strike(network, fault, host)
            run_alone(network, chance.choice([0, 0.3, 2.2, 5]))
    settle(network)
    assert not network.returns_to_start


@pytest.mark.parametrize("end", ["well", "failed", "signal", "no quorum"])
@pytest.mark.parametrize(("hosts", "spares", "leeway"), [(2, 1, 0), (3, 0, 0), (2, 0, 2)])
def test_however_a_run_ends_its_last_save_is_in_the_folder(end, hosts, spares, leeway):
    """UR2 and MS16."""
    network = saving(hosts, spares, leeway, max_restarts=None, join_timeout=10)
    places = network.places()
    assert not network.folders.are_whole()
    match end:
        case "well":
            for it in places:
                network.machines[it].end_rank(0)
        case "failed":
            network.machines[places[1]].end_rank(-9)
        case "signal":
            for it in network.indexes:
                network.signal(it)
        case "no quorum":
            network.cut = set(itertools.permutations(network.indexes, 2))
            for it in places:
                network.machines[it].end_rank(1)
    network.run(20)
    assert not network.machines and network.folders.are_whole()


@pytest.mark.parametrize("saves_again", [False, True])
def test_a_save_is_written_out_before_ranks_that_are_slow_to_end_have_done_so(saves_again):
    network = saving(2, 1)
    network.jobs[network.plan.job] = float("inf")
    for it in network.indexes:
        network.machines[it].saving_s = 29
        network.signal(it)
    network.run(2)
    saves_again and network.save_to_memory()
    network.run(2)
    assert network.folders.are_whole()


def test_ms1_two_drains_lose_no_second_folders_save():
    network = saving(3, 2)
    network.folders.names, network.folders.between_loads_s = ["teacher", "latest"], 1
    network.folders.write_s |= dict.fromkeys(network.indexes, 5)
    network.run(2)
    network.drain(*(pair := network.places()[:2]))
    network.run(20)
    assert network.statuses == dict.fromkeys(pair, 0)
    assert network.places() and not network.returns_to_start


def test_ms13_a_drained_host_stays_until_the_folder_has_its_last_copies():
    network = saving(3, 1)
    network.jobs[network.plan.job], (leaving, emptied, _) = float("inf"), network.places()
    network.folders.empty(emptied), network.folders.failing.add(leaving), network.drain(leaving)
    network.run(30)
    assert not network.ended and not network.places()
    network.folders.failing.clear(), network.run(5)
    assert network.statuses == {leaving: 0} and network.places() and not network.returns_to_start


@pytest.mark.parametrize("seed", range(2))
def test_ms3_a_new_start_waits_for_the_hosts_that_have_the_rest_of_its_save(seed):
    network = saving(3, 0, 2, seed)
    late, network.endpoints = network.places()[1:3], network.indexes
    network.machines.clear(), network.start(*set(network.indexes) - set(late)), network.run(20)
    assert not network.places()
    network.start(*late), network.run(10)
    assert len(network.places()) == 5 and not network.returns_to_start


@pytest.mark.parametrize("spares", [0, 1])
def test_kn14_a_save_outlives_a_second_host_before_the_next_job(spares):
    network = saving(3, spares)
    network.paused, network.endpoints = set(network.indexes) - {*network.places()}, network.indexes
    for it in (pair := network.places()[:2]):
        strike(network, "power", it), network.run(5)
    network.cut, network.paused = set(), set()
    for it in network.machines.values():
        # Its deadline has passed.
        it.end_rank(1)
    network.start(*pair), network.run(10)
    assert network.places() and not network.returns_to_start


@pytest.mark.parametrize("fault", ["emptied", "power"])
def test_kn14_lone_copies_are_written_though_their_job_goes_on(fault):
    network = saving(3, 1, max_restarts=0)
    network.jobs[job := network.plan.job], lost = float("inf"), network.places()[1]
    network.folders.empty(lost) if fault == "emptied" else strike(network, fault, lost)
    network.run(4)
    assert network.plan.job == job and network.folders.are_whole()


def test_a_save_that_is_lost_is_waited_for_no_longer_than_the_join_timeout():
    network = saving(4, 2, join_timeout=20)
    for it in network.places()[1:3]:
        strike(network, "power", it)
    network.run(25)
    assert network.places() and network.returns_to_start == 1


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("drained", [0, 1])
def test_ms14_a_drain_leaves_a_quorum_for_those_that_stay(drained, seed):
    network = elastic(2, 4, 4, seed=seed, tie_breaker=0)
    network.drain(3), network.run(5), network.drain(drained), network.run(15)
    assert set(network.statuses) == {3, drained} - {0}
    assert set(network.places()) == {0, 1, 2} - set(network.statuses)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("delay", [-1, 0, 0.5, 5])
@pytest.mark.parametrize("fault", ["cut", "pause"])
def test_tr6_ranks_that_are_ending_never_run_beside_the_next_job(fault, delay, seed):
    network = plain(2, 1, seed, max_restarts=3)
    (victim, other), spare = network.places(), spare_of(network)
    network.machines[victim].saving_s = 12
    steps = [lambda: network.signal(victim), lambda: strike(network, fault, victim)]
    for step in steps[:: -1 if delay < 0 else 1]:
        step(), run_alone(network, abs(delay))
    run_alone(network, 8)
    assert network.places() == [spare, other]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("hosts", "spares"), [(2, 0), (2, 2), (4, 1)])
def test_a_quorum_that_is_told_to_end_stays_while_any_rank_saves(hosts, spares, seed):
    network = plain(hosts, spares, seed, max_restarts=3)
    (saver := network.machines[network.places()[1]]).saving_s = 20
    for it in network.indexes:
        network.signal(it)
    for _ in range(39):
        network.run(0.5)
        assert saver.holds_lease
    network.run(5)
    assert list(network.statuses.values()) == [143] * (hosts + spares)


@pytest.mark.parametrize("spares", [0, 1])
def test_ms11_a_save_waits_for_a_lease_only_where_the_launcher_would_give_up(spares):
    network = saving(2, spares, join_timeout=10)
    machine = network.machines[network.places()[0]]
    network.paused = set(network.indexes) - {machine.index}
    network.run(5)
    is_needed = machine.granted[4]
    network.run(10)
    assert is_needed == bool(machine.exit) == bool(spares)
