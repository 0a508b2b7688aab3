"""A run that has enough sound hosts goes on, and one that gets no further ends."""

import contextlib
from functools import partial

import pytest
import torch.distributed as dist
from test_checkpoints import Site
from test_run_plans import planned, spare_of
from test_run_saves import saving
from test_run_silence import strike
from test_snapshot_calls import attempt  # noqa: F401
from virtual_run import Network, started

from graywire import _lease
from graywire.torch import Run, train


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("drained", range(2))
def test_ms8_a_drain_beside_a_blamed_host_is_one_restart(drained, seed):
    network = saving(2, 0, 1, seed, max_restarts=5)
    places = network.places()
    for _ in range(2):
        job = network.plan.job
        network.machines[places[2]].end_rank(-9)
        while network.plan.job in ("", job) or network.plan.job not in network.jobs:
            network.run(0.05)
        # It never gets as far as a save.
        network.jobs[network.plan.job] = float("inf")
    assert network.plan.benched
    network.drain(places[drained]), network.run(10)
    assert network.statuses == {places[drained]: 0} and network.plan.restarts == 3


@pytest.mark.parametrize("max_restarts", [2, 3, 6])
@pytest.mark.parametrize(("hosts", "leeway"), [(2, 1), (3, 2)])
def test_ms9_a_job_that_has_grown_by_a_bad_host_goes_on_without_it(hosts, leeway, max_restarts):
    network = Network(max_restarts, hosts, 0, leeway=leeway, max_restarts=max_restarts)
    network.is_training, network.is_saving, network.broken = False, True, {hosts}
    network.start(*range(hosts)), network.run(6)
    network.start(hosts), network.run(30)
    assert sorted(network.places()) == [*range(hosts)] and network.plan.restarts <= 4
    del network.machines[hosts]
    network.broken = set()
    network.start(hosts), network.run(10)
    assert len(network.places()) == hosts + 1


@pytest.mark.parametrize(("step", "goes_on"), [(0, False), (10, False), (11, True)])
def test_tr4_after_a_miss_only_a_further_snapshot_begins_the_count_again(step, goes_on):
    news = {"is_training": True, "progress": (1, step), "has_missed": True}
    plan = planned({"failure": "x"}, news, limit=2, failures=2, progress=(1, 10))
    assert (not plan.end) == goes_on


@pytest.mark.parametrize("last", [1, 8])
def test_tr4_ranks_say_when_they_pass_a_snapshot_over(attempt, tmp_path, last):  # noqa: F811
    def script(log):
        words = []
        _lease.tell = lambda what, *_: words.append(what)

        def step(n):
            dist.barrier()
            if n == last:
                raise KeyboardInterrupt(log)

        with contextlib.suppress(KeyboardInterrupt):
            train(lambda: Run(step, {}, ignore=[words]), 12, every=3, memory=tmp_path)
        return "missed" in words

    run = {"GRAYWIRE_SUPERVISOR": f"{attempt.launcher.pid} run"}
    assert [attempt(partial(script, it), **run) for it in "aab"] == [False, False, True]


@pytest.mark.parametrize(("size", "first"), [(3, 2), (4, 3), (2, 4), (3, 4)])
def test_tr5_a_requeue_has_the_size_of_its_snapshot(size, first):
    network = Network(size, 2, 0, leeway=2)
    network.tie_breaker, network.kept_ranks = 0, size
    network.kept_at = network.kept_steps = dict.fromkeys(range(size), 1000)
    network.start(*range(first)), network.run(20)
    network.start(*range(4)), network.run(10)
    assert set(network.sizes.values()) == {size} and len(network.places()) == size


def test_but_it_waits_for_that_many_hosts_only_until_the_join_timeout():
    network = Network(0, 2, 0, leeway=1, join_timeout=20)
    network.kept_ranks, network.kept_at = 3, {0: 1000, 1: 1000}
    network.kept_steps = network.kept_at
    network.start(0, 1), network.run(30)
    assert len(network.places()) == 2


def test_no8_under_train_a_spare_of_another_size_takes_no_place():
    network = started(0, 3, 1)
    network.machines[spare_of(network)].host.note(size=2)
    places, network.endpoints = network.places(), network.indexes
    strike(network, "kill", places[1]), network.run(10)
    assert not network.plan.job and not network.plan.spares and not network.ended
    network.start(places[1]), network.run(5)
    assert network.places() == places and not network.returns_to_start


@pytest.mark.parametrize("spares", [0, 2])
@pytest.mark.parametrize("are_all_told", [False, True])
def test_no2_copies_are_kept_only_while_some_launcher_remembers_the_run(spares, are_all_told):
    network = started(0, 3, spares)
    for it in network.indexes if are_all_told else network.places()[:1]:
        network.signal(it)
    network.run(5)
    assert {it.exit.is_over for it in network.ended} == {are_all_told}


@pytest.mark.parametrize("max_restarts", [1, 2, 6])
def test_a_script_that_fails_on_every_host_ends_at_any_size(max_restarts):
    network = saving(2, 0, 3, max_restarts=max_restarts)
    network.broken = set(network.indexes)
    network.run(20)
    assert list(network.statuses.values()) == [1] * 5
    assert network.ended[0].agreement.plan.restarts == max_restarts


@pytest.mark.parametrize(
    ("folders", "is_progress"),
    [
        (["step-10", "step-11"], True),
        (["step-10"], False),
        (["step-1", "step-2"], False),
        (["monday-1", "monday-2"], False),
    ],
    ids=["the next steps", "only one", "steps that an earlier job has saved", "another series"],
)
def test_ms7_new_folders_that_follow_the_loaded_one_are_progress(tmp_path, folders, is_progress):
    def script():
        for it in 1, 2, 9:
            site.save(it, folder=tmp_path / f"step-{it}")
        _lease.tell = lambda what, *_: words.append(what)
        site.load(tmp_path / "step-9")
        for it in folders:
            site.save(0, folder=tmp_path / it)
        return "advanced" in words

    site, words = Site(tmp_path), []
    assert site.run("AB", script) == is_progress
