"""`--nnodes MIN:MAX`: a job goes on with fewer hosts, grows when one comes, and never runs twice."""

import os
import shutil
import signal

import pytest
from test_run import cluster, patient_launchers  # noqa: F401
from test_run_scripts import until
from test_run_silence import run_alone, strike
from virtual_run import Network


def elastic(least, most, first, spares=0, seed=0, tie_breaker=None, is_training=False, **options):
    network = Network(seed, least, spares, leeway=most - least, **options)
    network.is_training, network.tie_breaker = is_training, tie_breaker
    network.start(*range(first))
    network.run(5)
    return network


@pytest.mark.parametrize("fault", ["cut", "pause", "kill", "power"])
@pytest.mark.parametrize("seed", range(2))
def test_three_hosts_become_two_and_then_four(fault, seed):
    network = elastic(2, 4, 3, seed=seed, tie_breaker=0, max_restarts=None)
    assert sorted(network.places()) == [0, 1, 2]
    strike(network, fault, 1 + seed)
    run_alone(network, 5)
    assert sorted(network.places()) == [0, 2 - seed]
    network.cut, network.paused = set(), set()
    network.start(*range(4))
    run_alone(network, 8)
    assert sorted(network.places()) == [0, 1, 2, 3]


@pytest.mark.parametrize(("fault", "seed"), [("cut", 6), ("cut", 11), ("pause", 0)])
def test_a_host_that_comes_back_does_not_wait_for_its_stopped_ranks(fault, seed):
    network = elastic(2, 3, 3, seed=seed)
    strike(network, fault, host := next(it for it in range(3) if it != network.leader))
    run_alone(network, 5)
    # They cannot act on a SIGTERM.
    network.machines[host].saving_s = 1000
    network.cut, network.paused = set(), set()
    run_alone(network, 5)
    assert len(network.places()) == 3


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("tie_breaker", [None, 0])
def test_of_two_halves_only_that_of_the_first_host_goes_on(seed, tie_breaker):
    network = elastic(2, 4, 4, seed=seed, tie_breaker=tie_breaker)
    network.cut = {(a, b) for a in range(4) for b in range(4) if a // 2 != b // 2}
    run_alone(network, 8)
    running = sorted(at for at, it in network.machines.items() if it.is_running)
    assert running == ([] if tie_breaker is None else [0, 1])


@pytest.mark.parametrize("seed", range(int(os.environ.get("SIZE_SEEDS", 8))))
def test_two_jobs_never_run_whatever_comes_goes_and_is_cut(seed):
    most, spares = [(4, 0), (3, 1), (6, 0), (5, 0)][seed % 4]
    network = elastic(2, most, most + spares, spares, seed, None if most == 5 else 0)
    network.endpoints, chance = network.indexes, network.chance
    for _ in range(10):
        side = chance.sample(network.indexes, len(network.indexes) // 2)
        if (fault := chance.choice(["halves", "halves", "cut", "pause", "kill"])) == "halves":
            pairs = ((a, b) for a in network.indexes for b in network.indexes)
            network.cut = {(a, b) for a, b in pairs if (a in side) != (b in side)}
        for host in side[: chance.choice([1, 2])] if fault != "halves" else ():
            strike(network, fault, host)
        run_alone(network, chance.choice([0.5, 1.6, 1.9, 2.2, 5]))
        network.cut, network.paused = set(), set()
        network.start(*network.indexes)
        run_alone(network, chance.choice([0.2, 6]))
    run_alone(network, 10)
    assert len(network.places()) == most


def test_a_host_is_drained_with_no_spare_and_spares_come_before_a_smaller_job():
    network = elastic(3, 4, 5, spares=1)
    strike(network, "kill", network.places()[1])
    network.run(5)
    assert len(network.places()) == 4
    network.drain(drained := network.places()[0])
    network.run(5)
    assert len(network.places()) == 3 and network.statuses == {drained: 0}


def test_under_train_a_job_keeps_its_first_size():
    network = elastic(2, 4, 3, tie_breaker=0, is_training=True)
    network.start(3)
    network.run(5)
    assert len(network.places()) == 3 and network.plan.restarts == 0
    for host in 1, 2:
        strike(network, "kill", host)
        network.run(5)
    assert not network.places() and not network.ended
    network.start(1)
    network.run(5)
    assert len(network.places()) == 3 and not network.returns_to_start


#: Every element of a sharded table counts the steps.
COUNTER = """
import os, sys, torch, torch.distributed as dist, torch.distributed.checkpoint as dcp
from torch.distributed.tensor import Shard, zeros
from graywire.torch.checkpoint import Reader, Writer

folder, host = sys.argv[1], os.environ["GRAYWIRE_SUPERVISOR"].split()[0]
memory = f"{folder}/memory{host}"
def note(*words):
    with open(f"{folder}/events", "a") as file:
        file.write(" ".join(map(str, (dist.get_world_size(), host, *words))) + "\\n")

dist.init_process_group("graywire")
mesh = dist.init_device_mesh("cpu", (dist.get_world_size(),))
state = {"table": zeros(1001, 9, device_mesh=mesh, placements=[Shard(0)]), "done": 0}
if (reader := Reader(f"{folder}/latest", memory=memory)).exists():
    dcp.load(state, storage_reader=reader)
    note("loaded", state["done"], reader.source)
while not dist.all_reduce(end := torch.tensor(int(os.path.exists(f"{folder}/end")))) and not end:
    state = {"table": state["table"] + 1, "done": state["done"] + 1}
    dcp.save(state, storage_writer=Writer(f"{folder}/latest", disk=False, memory=memory))
    note("saved", state["done"], dist.get_rank())
note("same", bool((state["table"].full_tensor() == state["done"]).all()))
"""


def test_real_ranks_go_on_from_their_last_save_at_each_size(cluster, patient_launchers):  # noqa: F811
    (run := cluster(COUNTER, "--nnodes=2:3", "--max-restarts=100")).start(3)

    def await_saves(size):
        seen = len(run.events())
        saves = lambda: [it for it in run.events()[seen:] if it[:3:2] == [str(size), "saved"]]  # noqa: E731
        return int(until(lambda: saves()[2 * size :])[0][1])

    os.kill(host := await_saves(3), signal.SIGKILL)
    run.launchers.pop(host).join()
    shutil.rmtree(run.folder / f"memory{host}", ignore_errors=True)
    await_saves(2), run.start(), await_saves(3)
    assert run.statuses() == [0, 0, 0]
    check(run.events(), 3)


def test_two_hosts_that_share_copies_are_drained_at_once(cluster, patient_launchers):  # noqa: F811
    (run := cluster(COUNTER, "--nnodes=3:5", "--max-restarts=100")).start(5)
    until(lambda: [it[:3:2] for it in run.events()].count(["5", "saved"]) > 15)
    ranks = {it[4]: int(it[1]) for it in run.events() if it[:3:2] == ["5", "saved"]}
    for rank in "12":
        os.kill(ranks[rank], signal.SIGUSR1)
    until(lambda: not any(run.launchers[ranks[it]].is_alive() for it in "12"))
    assert run.statuses() == [0] * 5
    check(run.events(), 3)


def check(events, size):
    saved = 0
    for _, _, what, number, *source in events[:-size]:
        assert what != "loaded" or (int(number) >= saved and source == ["memory"])
        saved = max(saved, int(number)) if what == "saved" else saved
    assert [it[2:] for it in events[-size:]] == [["same", "True"]] * size
