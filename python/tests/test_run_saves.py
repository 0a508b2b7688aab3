"""Launchers keep the hosts that have the last copies of a checkpoint in memory. In virtual time."""

import pytest
from test_run_silence import strike
from virtual_run import Network


def saving(hosts, spares, leeway=0, seed=0, **options):
    network = Network(seed, hosts, spares, leeway=leeway, **options)
    network.is_training, network.is_saving = False, True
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
