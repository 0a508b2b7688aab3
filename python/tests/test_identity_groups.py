"""Groups of PyTorch's whose stores and numbers are the caller's own, and not the launcher's."""

import os
import signal
import time
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork
from launchers import Site
from test_rendezvous import free_port
from torch.distributed.distributed_c10d import _new_process_group_helper, _world

import graywire.torch

TIMEOUT = timedelta(seconds=60)


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path, "backend") as site:
        yield site


def test_ranks_under_a_wrapper_may_be_given_their_own_numbers(site):
    site.program("script.py", 'job("sum", 1)')
    site.launch("srun", "mkdir -p logs; $PYTHON script.py --rank=$R --log logs/rank$R.txt | cat")
    assert site.hear("sum-0", "sum-1") == ["2", "2"]


@pytest.mark.parametrize("has_store", [False, True])
def test_each_task_may_spawn_a_job_of_its_launchers_size(site, job, has_store):
    site.program(
        "script.py",
        """
        import torch
        def main(rank):
            os.environ["RANK"] = str(rank)
            store = f"file://{os.getcwd()}/{RANK}"
            job(f"{rank}-of", 1000**RANK, init_method=store, rank=rank, world_size=2)
        torch.multiprocessing.start_processes(main, nprocs=2, start_method="fork")
        """,
    )
    given = {it: job.variables[it] for it in ("GRAYWIRE_KEY", "GRAYWIRE_STORE") if has_store}
    site.launch("srun", "exec $PYTHON script.py", **given)
    assert site.hear("0-of-0", "1-of-0", "0-of-1", "1-of-1") == ["2", "2", "2000", "2000"]


def test_the_workers_of_two_torchruns_may_make_jobs_at_stores_of_their_own(site):
    site.program(
        "script.py",
        """
        store, run = f"file://{os.getcwd()}/{RANK}", int(sys.argv[1])
        job(run, 1000**RANK, init_method=store, rank=run, world_size=2)
        """,
    )
    for run in range(2):
        site.launch("standalone", f"exec $PYTHON script.py {run}")
    assert site.hear("0-0", "1-0", "0-1", "1-1") == ["2", "2", "2000", "2000"]


@pytest.mark.parametrize("default", ["gloo", "graywire"])
def test_a_side_group_does_not_pass_for_the_default(job, tmp_path, default):
    job.size, job.variables["GLOO_SOCKET_IFNAME"] = 3, "lo"
    job.variables["GRAYWIRE_JOIN_TIMEOUT"] = "60"

    def main():
        rank, os.environ["GRAYWIRE_SERVER"] = int(os.environ["RANK"]), "0"
        dist.init_process_group(default, f"file://{tmp_path}/default", TIMEOUT, 3, rank)
        store = dist.PrefixStore("side", dist.FileStore(f"{tmp_path}/side", 3))
        side, _ = _new_process_group_helper(
            3, (rank + 1) % 3, [], dist.Backend("graywire"), store, "side", timeout=TIMEOUT
        )
        _world.pg_group_ranks[side] = {it: it for it in range(3)}
        orders = []
        for group in (dist.new_group([0, 1, 2], TIMEOUT, "graywire"), side):
            dist.all_gather_into_tensor(ranks := torch.tensor([0] * 3), torch.tensor([rank]), group)
            orders.append(ranks.tolist())
        return orders

    assert job.run(main) == [[[0, 1, 2], [2, 0, 1]]] * 3


def test_a_replacement_waits_for_the_join_timeout_if_that_is_the_longer(job, tmp_path):
    job.size, has_come = 2, fork.Event()
    job.variables |= {"GRAYWIRE_STORE": "", "GRAYWIRE_JOIN_TIMEOUT": "60"}

    def init(timeout):
        store, rank = dist.FileStore(f"{tmp_path}/store"), int(os.environ["RANK"])
        dist.init_process_group("graywire", None, timeout, 2, rank, store)

    def first():
        init(TIMEOUT)
        dist.barrier()
        if dist.get_rank() == 0:
            job_began.set()
            assert has_come.wait(PATIENCE_S)
            time.sleep(3)
            return graywire.torch.recover(1)
        assert job_began.wait(PATIENCE_S)
        return os.kill(os.getpid(), signal.SIGKILL)

    def second():
        has_come.set()
        init(timedelta(seconds=1))
        graywire.torch.recover(1)
        return graywire.torch.communicator().is_replacement

    job_began = fork.Event()
    job.start(first)
    job.await_death(1)
    job.start(second, 1)
    assert job.results() == [None, True]


def test_a_named_job_with_a_store_given_takes_a_rank_0_that_brings_a_new_store_of_pytorchs(job):
    job.size, port, began = 2, free_port(), fork.Barrier(2, timeout=PATIENCE_S)

    def main():
        rank = int(os.environ["RANK"])
        store = dist.TCPStore("127.0.0.1", port, 2, rank == 0, wait_for_workers=False)
        dist.init_process_group("graywire", None, TIMEOUT, 2, rank, store)
        if not (is_replacement := graywire.torch.communicator().is_replacement):
            began.wait()
            rank or os.kill(os.getpid(), signal.SIGKILL)
        graywire.torch.recover(1)
        return is_replacement

    job.start(main)
    job.await_death(0)
    job.start(main, 0)
    assert job.results() == [True, False]


def test_a_worker_whose_paused_agents_round_is_over_meets_nobody_at_its_own_store(site):
    site.program(
        "script.py",
        """
        import base64, pickle, torch.distributed as dist
        own, os.environ["INTERFACE"] = int(sys.argv[1]), "backend"
        RANK and signal.pause()
        if own == 0:
            while not (os.path.exists("store") and b"waiting" in open("store", "rb").read()):
                time.sleep(0.05)
            say("is-waiting"), wait("paused")
            agents, key = dist.TCPStore("127.0.0.1", int(sys.argv[2])), "torch.rendezvous.none"
            state = pickle.loads(base64.b64decode(agents.get(key)))
            state.round += 1
            agents.set(key, base64.b64encode(pickle.dumps(state)))
        job(f"sum-{own}", 1, init_method=f"file://{os.getcwd()}/store", rank=own, world_size=2)
        """,
    )
    _endpoint = dist.TCPStore("127.0.0.1", site.port, is_master=True)
    agents = site.launch("elastic", "exec $PYTHON script.py 1", "--rdzv-conf=is_host=0")
    site.spawn(site.variables["PYTHON"], "script.py", "0", str(site.port), RANK=0)
    site.hear("is-waiting")
    for it in agents:
        it.send_signal(signal.SIGSTOP), site.callback(it.send_signal, signal.SIGCONT)
    site.say("paused")
    assert "given up" in site.hear("sum-1-0")[0]


def test_an_elastic_torchruns_worker_meets_another_launchers_rank(site):
    site.program(
        "script.py",
        """
        import torch.distributed as dist
        own, patience = int(sys.argv[1]), datetime.timedelta(seconds=3)
        RANK and wait("met-0")
        say(f"ready-{own}"), wait(f"ready-{1 - own}")
        try:
            RANK or dist.init_process_group("graywire", f"file://{os.getcwd()}/store", patience, 2, own)
        finally:
            RANK or say(f"met-{own}", dist.is_initialized())
        """,
    )
    site.variables["GRAYWIRE_JOIN_TIMEOUT"] = 3
    site.launch("elastic", "exec $PYTHON script.py 0")
    site.spawn(site.variables["PYTHON"], "script.py", "1", RANK=0)
    assert site.hear("met-0", "met-1") == ["True", "True"]
