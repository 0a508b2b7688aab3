"""What the leading launcher decides: restarts, drains, and hosts that give way. In virtual time."""

import pytest
from virtual_run import Network, started

from graywire.run.decisions import decide
from graywire.run.plan import Plan, Report, Rules, View


def plain(hosts, spares, seed=0, max_restarts=None):
    network = Network(seed, hosts, spares, max_restarts=max_restarts)
    network.is_training = False
    network.start(*network.indexes)
    network.run(4)
    return network


def spare_of(network):
    return min(set(network.machines) - set(network.places()))


def test_silent_hosts_are_waited_for_only_if_their_copies_are_the_last():
    network = started(0, 6, 3)
    places = network.places()
    network.isolate(*places[1:3])
    network.run(60)
    assert not network.places() and not network.ended
    network.cut = set()
    network.run(4)
    assert network.places()
    network.isolate(*network.places()[1:5:3])
    network.run(5)
    assert network.places() and not network.returns_to_start


def test_the_last_copies_are_waited_for_no_longer_than_the_join_timeout():
    network = started(0, 4, 2, join_timeout=20)
    network.isolate(*network.places()[1:3])
    network.run(25)
    assert network.places() and network.returns_to_start == 1


@pytest.mark.parametrize(("hosts", "spares", "drained"), [(4, 2, 2), (4, 1, 1), (2, 2, 1)])
def test_drains_go_one_at_a_time_keep_the_quorum_and_are_no_failures(hosts, spares, drained):
    network = started(0, hosts, spares, max_restarts=0)
    network.drain(*(pair := network.places()[:2]))
    for _ in range(300):
        network.run(0.05)
        for piece in range(hosts):
            copies = [it.copies for it in network.machines.values()]
            assert sum(it[0] == network.snapshot and piece in it[1] for it in copies) >= 2
    assert list(network.statuses.values()) == [0] * drained and set(network.statuses) <= set(pair)
    assert network.places() and network.plan.restarts == drained


def test_parked_ranks_get_a_new_job_though_the_spare_has_gone():
    network = started(0, 2, 1, max_restarts=0)
    places, snapshot = network.places(), network.snapshot
    # The ranks' last step is slow.
    network.jobs[network.plan.job] = float("inf")
    network.drain(places[1])
    network.run(1)
    assert network.plan.draining
    del network.machines[spare_of(network)]
    network.run(3)
    for it in places:
        network.machines[it].tell("drained")
    network.run(4)
    assert network.places() == places and network.plan.restarts == 1 and network.snapshot > snapshot


def test_a_drain_onto_a_broken_spare_is_taken_back_and_not_tried_again():
    network = started(0, 2, 1, max_restarts=None)
    places, network.broken = network.places(), {spare_of(network)}
    network.drain(places[1])
    network.run(30)
    assert network.places() == places and network.plan.restarts == 3 and not network.ended


@pytest.mark.parametrize("place", range(3))
def test_a_host_that_keeps_failing_gives_way(place):
    network = started(0, 3, 1, max_restarts=2)
    places, spare = network.places(), spare_of(network)
    network.broken, places[place] = {places[place]}, spare
    network.run(5)
    assert network.places() == places


@pytest.mark.parametrize("place", range(2))
def test_a_host_that_has_lost_every_rail_gives_way(place):
    network = started(0, 2, 1, ways=3)
    places, spare = network.places(), spare_of(network)
    network.dead_nics, places[place] = {(places[place], 1), (places[place], 2)}, spare
    network.run(12)
    assert network.places() == places and network.plan.restarts == 1


@pytest.mark.parametrize("place", range(2))
def test_pytorchs_store_moves_to_a_network_that_every_host_has(place):
    network = started(0, 2, 0, ways=3)
    places = network.places()
    network.dead_nics = {(places[place], 0), (places[place], 1)}
    network.run(12)
    assert network.plan.restarts == 0
    network.machines[places[0]].end_rank(-9)
    network.run(3)
    assert network.places() == places and network.plan.master[0] == f"10.2.{places[0]}"


@pytest.mark.parametrize("then", ["signal", "recovering", "silence"])
def test_a_rank_that_exits_with_0_inside_train_has_not_finished(then):
    network = started(0, 2, 1)
    other, victim = network.places()
    network.machines[victim].end_rank(0)
    network.run(1)
    match then:
        case "signal":
            network.signal(victim)
        case "recovering":
            network.machines[other].tell("recovering")
        case "silence":
            network.isolate(victim)
    network.run(4)
    assert network.places() and network.plan.restarts == 1


def test_ranks_that_all_stop_early_have_ended_well():
    network = started(0, 2, 1)
    for it in network.places():
        network.machines[it].end_rank(0)
        network.run(20)
    assert list(network.statuses.values()) == [0] * 3


@pytest.mark.parametrize("is_training", [False, True])
@pytest.mark.parametrize("spares", [0, 2])
def test_a_preemption_that_reaches_hosts_in_turn_cuts_no_save_short(is_training, spares):
    network = started(0, 2, spares) if is_training else plain(2, spares)
    saver, other = (network.machines[it] for it in network.places())
    saver.saving_s = 20
    network.signal(other.index)
    network.run(1)
    for it in list(network.machines):
        network.signal(it)
    network.run(15)
    assert saver.holds_lease and not saver.exit
    network.run(10)
    assert list(network.statuses.values()) == [143] * (2 + spares)


def test_a_spare_takes_over_any_script_from_a_launcher_that_is_told_to_end():
    network = plain(2, 1)
    (victim, other), spare = network.places(), spare_of(network)
    network.signal(victim)
    network.run(5)
    assert network.places() == [spare, other] and network.statuses == {victim: 143}


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_failed_join_ends_the_run_only_if_no_host_was_lost(is_lost):
    network = plain(2, 1)
    other, victim = network.places()
    network.machines[other].tell("joining", True)
    network.machines[other].end_rank(1)
    network.isolate(*[victim] * is_lost)
    network.run(6)
    assert network.places() if is_lost else list(network.statuses.values()) == [1] * 3


def test_a_host_that_is_done_outwaits_an_outage_and_the_others_save_in_peace():
    network = started(0, 2, 0, join_timeout=20)
    saver, done = (network.machines[it] for it in network.places())
    saver.tell("returned"), done.tell("returned"), done.end_rank(0)
    network.run(1)
    network.isolate(done.index)
    network.run(15)
    assert not network.ended
    network.run(30)
    assert saver.rank and done.exit.status == 0 and not done.exit.is_well
    saver.end_rank(0)
    network.run(10)
    assert saver.exit.status == 0 and saver.exit.is_well


def test_a_spare_that_missed_the_end_does_not_end_the_next_run():
    network = plain(2, 1)
    places = network.places()
    network.isolate(spare_of(network))
    for it in places:
        network.machines[it].end_rank(0)
    network.run(5)
    network.cut = set()
    network.start(*places)
    network.run(6)
    assert network.places() and network.plan.restarts == 0
    assert [it.exit.status for it in network.ended] == [0, 0]


def test_a_named_run_is_resumed_on_the_hosts_that_have_its_newest_copies():
    network = Network(0, 3, 2)
    network.kept_at = {1: 500, 2: 1000, 3: 1001, 4: 999}
    network.start(0, 1, 2)
    network.run(20)
    network.start(3, 4)
    network.run(4)
    assert len({2, 3, 4} & set(network.places())) >= 2


def test_a_named_run_is_resumed_though_a_quorum_of_empty_spares_comes_first():
    network = Network(0, 2, 3)
    network.kept_at = network.kept_steps = {3: 1000, 4: 1000}
    network.start(0, 1, 2)
    network.run(5)
    network.start(3, 4)
    network.run(4)
    assert {3, 4} & set(network.places())


def test_a_launcher_that_comes_back_to_its_copies_is_preferred_to_a_spare():
    network = started(0, 2, 3)
    places = network.places()
    del network.machines[places[1]]
    network.start(places[1])
    network.run(3)
    assert network.places() == places and network.plan.restarts == 1


def test_a_later_calls_snapshot_keeps_its_hosts_until_that_call_has_fetched_it():
    keepers = {"a": [0, ["c"]], "c": [1, ["a"]]}
    afresh, resumed = {"call": 1}, {"call": 1, "has_resumed": True}
    assert (behind := planned(afresh, {}, keepers=keepers, call=2)).keepers == keepers
    assert "c" in planned(resumed, {}, keepers=keepers, call=2, is_behind=behind.is_behind).keepers
    assert "c" not in planned({"call": 2}, {}, keepers=keepers, call=2, is_behind=True).keepers
    assert "c" not in planned(resumed, {}, keepers=keepers, call=2).keepers


def planned(*news, silent=(), limit=None, **fields):
    reports = {it: Report(it, 0, job="job", **each) for it, each in zip("ab", news, strict=True)}
    view = View("a", reports, dict.fromkeys("ab", (1, "")), frozenset(silent))
    return decide(Plan(job="job", places=("a", "b"), **fields), view, Rules(2, 0, limit, 600, 30))


def test_with_no_spare_silence_ends_only_a_job_under_train():
    assert planned({}, {}, silent="b").job == "job"
    assert planned({"is_training": True}, {}, silent="b").job == ""


def test_doubt_about_a_replacement_is_a_new_job():
    replacing = {"is_training": True, "is_replacing": True}
    assert planned(replacing, {}).job == "job"
    assert planned(replacing, replacing).job == planned(replacing, {"has_returned": True}).job == ""


def test_restarts_are_counted_from_the_last_new_snapshot():
    failed, saved, spent = {"failure": "x"}, {"progress": (1, 8)}, dict(limit=1, failures=1)
    assert planned(failed, {}).end and not planned(failed, {}, limit=1).end
    assert planned(failed, {}, **spent).end
    assert not planned(failed, saved, **spent, progress=(1, 4)).end
    # The run has gone back to `start`.
    assert not planned(failed, saved, **spent, progress=(1, 150)).end
    assert planned(failed, saved, **spent, progress=(2, 4), has_returned=True).end


@pytest.mark.parametrize(("spares", "drained"), [(0, 0), (1, 1), (2, 2)])
def test_any_script_is_drained_onto_spares_and_has_its_time_to_save(spares, drained):
    network = plain(4, spares)
    places = network.places()
    network.machines[places[0]].saving_s = 10
    network.drain(*places[:2])
    network.run(30)
    assert list(network.statuses.values()) == [0] * drained and set(network.statuses) <= {
        *places[:2]
    }
    assert network.places()[2:] == places[2:] and network.plan.restarts == (drained > 0)
