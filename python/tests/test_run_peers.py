"""The launchers' protocol in virtual time, through faults that are drawn from a seed."""

import os

import pytest
from virtual_run import started

from graywire.run.launcher import HOST_FAILED

SHAPES = (2, 1), (3, 1), (2, 2), (4, 2), (3, 0), (2, 3), (2, 0), (6, 3)
KINDS = "kill", "pause", "cut", "cut one way", "outage", "loss", "replay", "drain", "end", "rank"


def strike(network, kind, most):
    chance, indexes = network.chance, network.indexes
    side = chance.sample(indexes, chance.randint(1, min(len(indexes) - 1, most)))
    match kind:
        case "kill":
            del network.machines[side[0]]
        case "pause":
            network.paused |= set(side)
        case "loss":
            network.loss = chance.uniform(0.1, 0.8)
        case "replay":
            network.replays_a_tick = 20
        case "drain":
            network.drain(*side[: 3 * bool(network.rules.spares)])
        case "end":
            network.machines[side[0]].saving_s = chance.choice([0, 2])
            network.signal(side[0])
        case "rank":
            network.machines[side[0]].end_rank(-9)
        case "outage":
            network.isolate(*indexes)
            network.run(chance.uniform(0, 5))
            while side:
                network.cut = set()
                network.isolate(*(side := side[1:]))
                network.run(chance.choice([0.3, 1, 3]))
        case _:
            network.cut = {(a, b) for a in side for b in indexes if b not in side}
            network.cut |= {it[::-1] for it in network.cut if kind == "cut"}


def go_through_faults(network, kinds, most=99):
    for kind in kinds:
        network.start(*network.indexes)
        strike(network, kind, most)
        network.run(network.chance.uniform(0, 5))
        if network.chance.random() < 0.75:
            mend(network)
            network.run(network.chance.choice([0, 0.3, 4]))
    mend(network)
    # Drained hosts are mended, and come back.
    for _ in range(15 * network.rules.size):
        launchers = [it.launcher for it in network.machines.values()]
        if not any(it.wants_drain or it.ending for it in launchers):
            break
        network.run(1)
        mend(network)
    else:
        pytest.fail("a drain never ends")
    network.run(6)
    assert network.places(), "the run stands still"
    job, snapshot = network.plan.job, network.snapshot
    network.run(5)
    assert network.places() and network.plan.job == job and network.snapshot > snapshot
    assert all(it.launcher.ending or it.launcher.wants_drain for it in network.ended)


def mend(network):
    network.cut, network.paused, network.loss, network.replays_a_tick = set(), set(), 0.02, 0
    network.start(*network.indexes)


@pytest.mark.parametrize("seed", sorted({*range(int(os.getenv("LAUNCHER_SEEDS", 64))), 343}))
def test_one_job_at_most_goes_on_and_one_does_once_the_faults_are_over(seed):
    network = started(seed, *SHAPES[seed % len(SHAPES)], ways=[1, 1, 3][seed % 3])
    go_through_faults(network, network.chance.choices(KINDS, k=12))


def test_66_launchers_with_eight_rails_go_through_every_fault():
    go_through_faults(started(0, 64, 2, ways=9), KINDS, most=3)


def test_514_launchers_keep_a_healthy_job_and_replace_their_leader():
    network = started(0, 512, 2, ways=9)
    sent, leader, places = network.sent, network.leader, network.places()
    network.run(3)
    assert network.plan.restarts == 0 and (network.sent - sent) / 3 < 7000
    network.isolate(leader)
    network.run(8)
    assert [a for a, b in zip(places, network.places(), strict=True) if a != b] == [leader]


@pytest.mark.parametrize("victim", range(4))
@pytest.mark.parametrize(
    ("kind", "seconds"), [("kill", 1.5), ("pause", 3), ("cut", 3), ("deaf", 5)]
)
def test_any_one_host_is_replaced_and_the_others_keep_their_places(victim, kind, seconds):
    network = started(victim, 3, 1)
    lost, job, places = network.machines[victim], network.plan.job, network.places()
    if kind == "kill":
        del network.machines[victim]
    network.paused = {victim} if kind == "pause" else set()
    network.cut = {(it, victim) for it in network.indexes if kind in ("cut", "deaf")}
    network.cut |= {it[::-1] for it in network.cut if kind == "cut"}
    network.run(seconds)
    assert network.places() and (network.plan.job == job) == (victim not in places)
    assert all((a == b) == (a != victim) for a, b in zip(places, network.places(), strict=True))
    assert kind == "kill" or lost.agreement.lease[1] < network.now


@pytest.mark.parametrize("seed", range(6))
def test_an_outage_moves_no_host(seed):
    network = started(seed, 4, 2)
    places, order = network.places(), network.chance.sample(network.indexes, 6)
    for count in range(7):
        network.cut = set()
        network.isolate(*order[count:])
        network.run(0.3 if count else 6)
    network.run(5)
    assert network.places() == places and network.plan.restarts == 0


def test_a_suspension_longer_than_the_join_timeout_is_no_fault():
    network = started(0, 2, 1, join_timeout=10)
    network.paused = set(network.indexes)
    network.run(12)
    network.paused = set()
    network.run(2)
    assert network.places() and network.plan.restarts == 0 and not network.ended


def test_recorded_messages_change_nothing():
    network = started(0, 2, 1)
    del network.machines[network.leader]
    network.run(3)
    mend(network)
    network.run(3)
    plan, sent, network.replays_a_tick = network.plan, network.sent, 300
    for _ in range(100):
        network.run(0.1)
        assert network.places() and network.plan == plan
    assert network.sent - sent < 1000, "recordings are answered again and again"


@pytest.mark.parametrize("seed", range(8))
def test_a_returning_host_resets_neither_places_nor_counts(seed):
    network = started(seed, 2, 0)
    places, run = network.places(), network.plan.run
    for losses in 1, 2, 3:
        del network.machines[places[1]]
        network.run(3)
        mend(network)
        network.run(5)
        assert (network.places(), network.plan.restarts, network.plan.run) == (places, losses, run)


@pytest.mark.parametrize("seed", range(8))
def test_a_woken_spare_does_not_lead_by_its_old_plan(seed):
    network = started(seed, 2, 3)
    leader, places = network.leader, network.places()
    network.paused = {max(set(network.indexes) - {leader, *places})}
    network.isolate(min(set(places) - {leader}))
    network.run(5)
    network.cut = set()
    network.run(5)
    places, restarts = network.places(), network.plan.restarts
    network.isolate(leader)
    network.run(1.55)
    network.paused = set()
    network.run(6)
    assert all(a in (b, leader) for a, b in zip(places, network.places(), strict=True))
    assert network.plan.restarts == restarts + (leader in places)


def test_hosts_that_stay_off_are_called_seldom_and_sent_no_plan():
    network = started(0, 16, 2, ways=9)
    network.isolate(*(off := network.places()[1:4:2]))
    network.run(10)
    peers, calls = network.machines[network.leader].agreement.peers, []
    send = peers._send
    peers._send = lambda *terms, **named: (send(*terms, **named), calls.extend(peers.outbox))
    network.run(10)
    calls = {id(it): it for it in calls if int(it.address[0].split(".")[2]) in off}.values()
    assert 0 < len(calls) <= 200 and all(it.is_call and not it.plan for it in calls)


def test_a_launcher_that_is_cut_off_does_not_say_that_the_run_has_failed():
    network = started(0, 2, 1, join_timeout=10)
    network.isolate(spare := min(set(network.indexes) - set(network.places())))
    network.run(15)
    assert network.statuses == {spare: HOST_FAILED} and network.places()


def test_a_new_host_joins_by_any_address_of_the_endpoint():
    network = started(0, 2, 1)
    del network.machines[0]
    network.endpoints = [0, 1]
    network.start(3)
    network.run(5)
    del network.machines[2]
    network.run(5)
    assert sorted(network.places()) == [1, 3]


def test_more_launchers_than_were_counted_on_come_to_one_job():
    network = started(0, 2, 1)
    network.endpoints, network.places = [3], lambda: None
    network.is_training = False
    network.start(3, 4)
    network.run(5)
    assert len(network.jobs) == 2
    for it in network.machines.values():
        it.agreement.endpoints = [[1, "10.0.0"]]
    network.run(8)
    del network.places
    assert network.places() and len({it.agreement.leader for it in network.machines.values()}) == 1
