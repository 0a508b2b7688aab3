"""Launchers keep the hosts that have the last copies of a checkpoint in memory. In virtual time."""

import pytest
from test_run_silence import strike
from virtual_run import Network


def saving(hosts, spares, leeway=0, seed=0, is_on_disk=False, **options):
    network = Network(seed, hosts, spares, leeway=leeway, **options)
    network.is_training, network.is_saving, network.is_on_disk = False, True, is_on_disk
    network.start(*network.indexes)
    network.run(6)
    assert network.places() and network.snapshot
    return network


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(("spares", "leeway"), [(2, 0), (1, 1), (0, 2)])
def test_two_drains_at_once_lose_no_save(spares, leeway, seed):
    network = saving(4, spares, leeway, seed)
    network.drain(*(pair := network.places()[:2]))
    network.run(12)
    assert network.statuses == dict.fromkeys(pair, 0) and network.plan.restarts == 2
    assert len(network.places()) == 4 and not network.returns_to_start


@pytest.mark.parametrize(("spares", "leeway"), [(2, 0), (0, 2)])
@pytest.mark.parametrize("delay", [0, 1.9, 2.2])
def test_nor_does_a_drain_beside_a_lost_host(spares, leeway, delay):
    network = saving(4, spares, leeway)
    lost, drained = network.places()[1:3]
    strike(network, "power", lost)
    network.run(delay)
    network.drain(drained)
    network.run(12)
    assert network.statuses == {drained: 0} and network.places() and not network.returns_to_start


@pytest.mark.parametrize(("spares", "leeway"), [(3, 0), (0, 3)])
def test_silent_hosts_are_waited_for_only_if_they_have_both_copies(spares, leeway):
    network = saving(6, spares, leeway)
    network.isolate(*network.places()[1:3])
    network.run(10)
    assert not network.places() and not network.ended
    network.cut = set()
    network.run(8)
    network.isolate(*network.places()[1:5:3])
    network.run(6)
    assert network.places() and not network.returns_to_start


def goes_on_with_its_save_once_all_answer(network):
    network.run(10)
    assert not network.places() and not network.ended
    network.paused, network.cut = set(), set()
    network.run(8)
    assert network.places() and not network.returns_to_start


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("spares", "leeway"), [(3, 0), (0, 3)])
@pytest.mark.parametrize("fault", ["kill", "power", "pause"])
@pytest.mark.parametrize("has_too_many_partners", [False, True])
def test_a_launcher_that_has_not_heard_of_the_first_save_to_memory_is_waited_for(
    spares, leeway, fault, seed, has_too_many_partners, monkeypatch
):
    """CK9. Its ranks go on until their lease lapses."""
    if has_too_many_partners:
        monkeypatch.setattr("graywire.run.host._MOST_PARTNERS", 1)
    network = saving(6, spares, leeway, seed, is_on_disk=True)
    paused, neighbour = network.places()[1:3]
    strike(network, "pause", paused)
    network.save_to_memory()
    strike(network, fault, neighbour)
    goes_on_with_its_save_once_all_answer(network)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fault", ["pause", "power"])
def test_a_first_save_to_memory_is_kept_though_the_job_was_already_ending(fault, seed):
    """CK9. A script saves as it gets SIGTERM, which the leader has no report of."""
    network = saving(6, 3, seed=seed, is_on_disk=True)
    places = network.places()
    for it in places:
        network.machines[it].saving_s = 3
    network.drain(places[1])
    network.run(2)
    network.save_to_memory()
    network.run(0.5)
    if fault == "pause":
        strike(network, "pause", places[3]), strike(network, "pause", places[4])
        goes_on_with_its_save_once_all_answer(network)
    else:
        strike(network, "power", places[2])
        network.run(15)
        assert network.statuses == {places[1]: 0} and not network.returns_to_start


def test_silent_hosts_are_not_waited_for_while_every_save_is_on_disk():
    network = saving(6, 3, is_on_disk=True)
    network.isolate(*network.places()[1:3])
    network.run(6)
    assert network.places()


def test_restarts_count_only_since_the_job_last_got_further():
    network = saving(2, 1, max_restarts=1)
    network.endpoints = network.indexes
    for _ in range(3):
        strike(network, "kill", network.places()[1])
        network.run(4)
        network.start(*network.indexes)
        network.run(3)
    assert network.places() and network.plan.restarts == 3
    network.broken = set(network.indexes)
    network.run(10)
    assert set(network.statuses.values()) == {1}
