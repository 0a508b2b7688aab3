"""Every call that blocks ends within its bound (docs/internals/bounds.md) beside a paused peer."""

import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from importlib.util import find_spec
from types import SimpleNamespace

import numpy as np
import pytest
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from conftest import PATIENCE_S, Job, fork
from test_torch_extras import init
from torch import nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import graywire
import graywire.torch
from graywire._pytorch import torch_version
from graywire._rendezvous import Rendezvous, Scope

DEADLINE_S, JOIN_TIMEOUT_S = 2, 20
#: For a busy machine. It is still too little for a call that has the wrong one of the two.
SLACK_S = 15
DEADLINE = timedelta(seconds=DEADLINE_S)
PAUSED = 2


def check(name, bound, call, *arguments, must_fail=True):
    began, error = time.monotonic(), None
    try:
        call(*arguments)
    except (graywire.GraywireError, RuntimeError) as raised:
        error = raised
    assert time.monotonic() - began < bound + SLACK_S, name
    assert error is not None or not must_fail, name
    if error is not None and not isinstance(error, graywire.GraywireError):
        # PyTorch keeps only the words of an error that comes through a future.
        assert re.search(r"step \d+ (failed|fenced)", str(error)), f"{name}: {error!r}"


def check_together(cases, groups):
    with ThreadPoolExecutor(len(cases)) as pool:
        pairs = zip(cases.items(), groups, strict=True)
        checks = [pool.submit(check, name, *case, group) for (name, case), group in pairs]
    for each in checks:
        each.result()


def run_beside_a_paused_rank(job, prepare, act):
    """Rank 2 is paused for good once all have prepared, and the others then act."""
    job.size = 3
    job.variables["GRAYWIRE_JOIN_TIMEOUT"] = str(JOIN_TIMEOUT_S)
    # A barrier has a lock, which the rank could be paused in.
    ready, is_paused, paused = fork.Semaphore(0), fork.Event(), fork.Value("i", lock=False)

    def main():
        is_victim = int(os.environ["RANK"]) == PAUSED
        if is_victim:
            paused.value = os.getpid()
        prepared = prepare()
        ready.release()
        if is_victim:
            time.sleep(PATIENCE_S)
        assert is_paused.wait(PATIENCE_S)
        act(prepared)

    job.start(main)
    assert all(ready.acquire(timeout=PATIENCE_S) for _ in range(job.size))
    job.signal(PAUSED, signal.SIGSTOP)
    os.waitid(os.P_PID, paused.value, os.WSTOPPED | os.WNOWAIT)
    is_paused.set()
    job.results(0, 1)


def ones(count=1):
    return np.ones(count)


def fail(comm):
    with pytest.raises((graywire.StepFailed, graywire.Fenced)):
        comm.start.within(DEADLINE_S).barrier().wait()
    return comm


def patient(comm):
    return comm.start.within(10 * PATIENCE_S)


#: Each is made on a communicator of its own.
CALLS = {
    "barrier": (DEADLINE_S, lambda it: it.barrier()),
    "all_reduce": (DEADLINE_S, lambda it: it.all_reduce(ones())),
    "reduce": (DEADLINE_S, lambda it: it.reduce(ones(), 0)),
    "broadcast": (DEADLINE_S, lambda it: it.broadcast(ones(), 0)),
    "all_gather": (DEADLINE_S, lambda it: it.all_gather(ones(), ones(3))),
    "reduce_scatter": (DEADLINE_S, lambda it: it.reduce_scatter(ones(3), ones())),
    "gather": (DEADLINE_S, lambda it: it.gather(ones(), ones(3), 0)),
    "scatter": (DEADLINE_S, lambda it: it.scatter(ones(3), ones(), 0)),
    "all_to_all": (DEADLINE_S, lambda it: it.all_to_all(ones(3), ones(3))),
    "wait": (DEADLINE_S, lambda it: it.start.barrier().wait()),
    "wait, with a timeout": (DEADLINE_S, lambda it: patient(it).barrier().wait(DEADLINE_S)),
    "done": (DEADLINE_S, lambda it: (call := it.start.barrier()).done(None) and call.wait(0)),
    "receive": (DEADLINE_S, lambda it: it.receive(ones(), PAUSED)),
    "a receive's wait": (DEADLINE_S, lambda it: patient(it).receive(ones()).wait(DEADLINE_S)),
    "send, and flush": (DEADLINE_S, lambda it: (it.send(ones(), PAUSED), it.flush())),
    "abandon": (0, lambda it: (call := patient(it).barrier(), it.abandon(), call.wait())),
    "recover": (DEADLINE_S + JOIN_TIMEOUT_S, lambda it: fail(it).recover()),
    "a retry": (2 * DEADLINE_S + JOIN_TIMEOUT_S, lambda it: fail(it).barrier()),
    "resync": (JOIN_TIMEOUT_S, lambda it: it.resync()),
    "subgroup": (JOIN_TIMEOUT_S, lambda it: it.subgroup("new", range(3))),
    "shrink": (JOIN_TIMEOUT_S, lambda it: it.shrink([])),
}


def test_pythons_calls(job):
    def prepare():
        world = graywire.init(deadline=DEADLINE_S)
        return world, [world.subgroup(name, range(3)) for name in CALLS]

    def act(prepared):
        world, groups = prepared
        check_together(CALLS, groups)
        check("close", DEADLINE_S, lambda: (world.send(ones(), PAUSED), world.close()))

    run_beside_a_paused_rank(job, prepare, act)


def one(count=1):
    return torch.ones(count)


def three():
    return list(one(3).split(1))


def at_root(tensors):
    return tensors if dist.get_rank() == 0 else None


def batch(group):
    operations = [dist.P2POp(it, one(), PAUSED, group) for it in (dist.isend, dist.irecv)]
    for work in dist.batch_isend_irecv(operations):
        work.wait()


def started(group):
    return dist.all_reduce(one(), group=group, async_op=True)


#: Each is made on a group of its own, whose timeout is its bound.
TORCH_CALLS = {
    "barrier": lambda it: dist.barrier(it),
    "monitored_barrier": lambda it: it.monitored_barrier(DEADLINE),
    "all_reduce": lambda it: dist.all_reduce(one(), group=it),
    "sparse all_reduce": lambda it: dist.all_reduce(one().to_sparse(), group=it),
    "allreduce_coalesced": lambda it: it.allreduce_coalesced(three()).wait(),
    "reduce": lambda it: dist.reduce(one(), 0, group=it),
    "broadcast": lambda it: dist.broadcast(one(), 0, it),
    "all_gather": lambda it: dist.all_gather(three(), one(), it),
    "all_gather_into_tensor": lambda it: dist.all_gather_into_tensor(one(3), one(), it),
    "all_gather_object": lambda it: dist.all_gather_object([None] * 3, 1, it),
    "broadcast_object_list": lambda it: dist.broadcast_object_list([1], 0, it),
    "recv_object_list": lambda it: dist.recv_object_list([None], PAUSED, it),
    "allgather_coalesced": lambda it: it.allgather_coalesced(
        [[one()] for _ in range(3)], [one()]
    ).wait(),
    "a functional call": lambda it: functional.all_reduce(one(), "sum", it).tolist(),
    "coalesced all_gather": lambda it: functional.all_gather_into_tensor_coalesced([one()], it)[
        0
    ].tolist(),
    "coalesced reduce_scatter": lambda it: functional.reduce_scatter_tensor_coalesced(
        [one(3)], "sum", [0], it
    )[0].tolist(),
    "abort": lambda it: (
        work := started(it),
        it._get_backend(torch.device("cpu")).abort(),
        work.wait(),
    ),
    "reduce_scatter": lambda it: dist.reduce_scatter(one(), three(), group=it),
    "reduce_scatter_tensor": lambda it: dist.reduce_scatter_tensor(one(), one(3), group=it),
    "gather": lambda it: dist.gather(one(), at_root(three()), 0, it),
    "scatter": lambda it: dist.scatter(one(), at_root(three()), 0, it),
    "all_to_all": lambda it: dist.all_to_all(three(), three(), it),
    "all_to_all_single": lambda it: dist.all_to_all_single(one(3), one(3), group=it),
    "send": lambda it: dist.send(one(), PAUSED, it),
    "recv": lambda it: dist.recv(one(), PAUSED, it),
    "recv from anyone": lambda it: dist.recv(one(), None, it),
    "isend": lambda it: dist.isend(one(), PAUSED, it).wait(),
    "irecv": lambda it: dist.irecv(one(), PAUSED, it).wait(),
    "batch_isend_irecv": batch,
    "a work's wait": lambda it: started(it).wait(),
    "a future's wait": lambda it: started(it).get_future().wait(),
    "DDP": lambda it: DistributedDataParallel(nn.Linear(1, 1), process_group=it),
}


def train():
    graywire.torch.train(lambda: graywire.torch.Run(print, {}), 1)


def test_pytorchs_calls(job):
    del job.variables["GRAYWIRE_DEADLINE"]
    both_are_through = fork.Barrier(2)

    def prepare():
        init()
        # The first optimizer takes seconds to import what it needs.
        torch.optim.SGD([one()])
        return [dist.new_group(timeout=DEADLINE) for _ in range(len(TORCH_CALLS) + 1)]

    def act(groups):
        last = groups.pop()
        check_together({name: (DEADLINE_S, call) for name, call in TORCH_CALLS.items()}, groups)
        # A recovery abandons the other rank's calls too.
        both_are_through.wait(PATIENCE_S)
        recovery = [graywire.torch.recover, train][dist.get_rank()]
        check(recovery.__name__, JOIN_TIMEOUT_S, recovery)
        del os.environ["GRAYWIRE_JOIN_TIMEOUT"]
        if torch_version() >= (2, 16):
            backend = last._get_backend(torch.device("cpu"))
            options = SimpleNamespace(group_name="part", _timeout=DEADLINE)
            check("split_group", DEADLINE_S, backend.split, None, [0, 1, 2], options)
            check(
                "shrink_group", DEADLINE_S, groups[0]._get_backend(torch.device("cpu")).shrink, []
            )
        check("new_group", DEADLINE_S, lambda: dist.new_group(timeout=DEADLINE))
        dist.irecv(one(), PAUSED, last), started(last)
        check("destroy_process_group", DEADLINE_S, dist.destroy_process_group, must_fail=False)

    run_beside_a_paused_rank(job, prepare, act)


def test_fsdps_passes(job):
    del job.variables["GRAYWIRE_DEADLINE"]

    def sharded():
        group = dist.new_group()
        model = fully_shard(nn.Linear(3, 3), mesh=DeviceMesh.from_group(group, "cpu"))
        return group._get_backend(torch.device("cpu")), model

    def prepare():
        init()
        backends, models = zip(sharded(), sharded(), strict=True)
        loss = models[1](one(3)).sum()
        for backend in backends:
            backend.set_timeout(DEADLINE)
        return {"forward": lambda: models[0](one(3)), "backward": loss.backward}

    def act(passes):
        for name, call in passes.items():
            check(name, DEADLINE_S, call)

    run_beside_a_paused_rank(job, prepare, act)


class Wrapper:
    """Stands in for torchft's ``ProcessGroupWrapper``, where that is not installed."""

    def __init__(self, timeout):
        self._timeout, self._pg = timeout, None

    def configure(self, address, _replica, rank, size):
        if group := self._pg:
            self._pg = None
            group.abort()
        host, port, prefix = re.split("[:/]", address)
        store = dist.TCPStore(host, int(port), wait_for_workers=False, timeout=self._timeout)
        self._pg = self._create_pg(dist.PrefixStore(prefix, store), rank, size)

    def set_timeout(self, timeout):
        self._timeout = timeout

    def allreduce(self, tensors, options):
        return self._pg.allreduce(tensors, options)


def test_torchfts_calls(job):
    del job.variables["GRAYWIRE_DEADLINE"]
    port, is_served = fork.Value("i", lock=False), fork.Event()

    def configure(group, quorum):
        group.configure(f"127.0.0.1:{port.value}/{quorum}", "", int(os.environ["RANK"]), 3)

    def prepare():
        if not find_spec("torchft"):
            sys.modules["torchft.process_group"] = SimpleNamespace(ProcessGroupWrapper=Wrapper)
        from graywire.torchft import ProcessGroupGraywire

        if os.environ["RANK"] == "0":
            job.server = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
            port.value = job.server.port
            is_served.set()
        assert is_served.wait(PATIENCE_S)
        groups = [ProcessGroupGraywire(timedelta(seconds=PATIENCE_S)) for _ in range(3)]
        for quorum, group in enumerate(groups):
            configure(group, quorum)
        return groups

    def reduce(group):
        return group.allreduce([one()], dist.AllreduceOptions())

    def act(groups):
        hasty, reconfigured, closed = groups
        hasty._pg.set_timeout(DEADLINE)
        check("allreduce", DEADLINE_S, lambda: reduce(hasty).wait())
        assert hasty.errored()
        # These have the longer deadline, which nothing that follows may wait for.
        reduce(reconfigured), reduce(closed)
        reconfigured.set_timeout(DEADLINE)
        os.environ["GRAYWIRE_JOIN_TIMEOUT"] = str(DEADLINE_S)
        check("configure", DEADLINE_S, configure, reconfigured, "next")
        check("shutdown", DEADLINE_S, closed.shutdown, must_fail=False)

    run_beside_a_paused_rank(job, prepare, act)


@pytest.mark.parametrize("start", ["graywire", "shrunk", "torch", "torch's store"])
def test_the_start(job, start, tmp_path):
    def act(_):
        os.environ["GRAYWIRE_JOIN_TIMEOUT"] = str(DEADLINE_S)
        if start == "graywire":
            return check(start, DEADLINE_S, graywire.init)
        if start == "shrunk":
            return check(start, DEADLINE_S, lambda: graywire.init(without_servers=[1]))
        options = {"timeout": DEADLINE}
        if start == "torch's store":
            del os.environ["GRAYWIRE_STORE"]
            store = dist.FileStore(str(tmp_path / "store"), 3)
            options |= {"store": store, "rank": int(os.environ["RANK"]), "world_size": 3}
        return check(start, DEADLINE_S, lambda: graywire.torch.init_process_group(**options))

    run_beside_a_paused_rank(job, lambda: None, act)


def test_the_start_while_pytorchs_store_is_paused(job):
    job.size = 2
    del job.variables["GRAYWIRE_STORE"]
    port, pid, is_served = fork.Value("i", lock=False), fork.Value("i", lock=False), fork.Event()
    is_connected, is_paused = fork.Event(), fork.Event()

    def serve():
        job.server = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
        port.value, pid.value = job.server.port, os.getpid()
        is_served.set()

    def start():
        assert is_served.wait(PATIENCE_S)
        options = {"store": dist.TCPStore("127.0.0.1", port.value), "rank": 1, "world_size": 2}
        is_connected.set()
        assert is_paused.wait(PATIENCE_S)
        check(
            "init",
            DEADLINE_S,
            lambda: dist.init_process_group("graywire", timeout=DEADLINE, **options),
        )

    job.start(serve, 0)
    job.start(start, 1)
    job.results(0)
    assert is_connected.wait(PATIENCE_S)
    job.signal(0, signal.SIGSTOP)
    os.waitid(os.P_PID, pid.value, os.WSTOPPED | os.WNOWAIT)
    is_paused.set()
    job.results(1)


def test_the_start_while_pytorchs_store_is_slow():
    """It answers each question within the 2 s that it is given, and rank 0 has a dozen."""

    class Slow:
        store = dist.HashStore()

        def __getattr__(self, name):
            return lambda *arguments: time.sleep(1.8) or getattr(self.store, name)(*arguments)

    check("the meeting", DEADLINE_S, Rendezvous, Slow(), 0, 100, DEADLINE, Scope("slow", False))


@pytest.mark.parametrize("module", ["graywire", "graywire.torch"])
def test_the_interpreters_exit(job, module):
    """It leaves a call open, and a message that has not arrived."""
    job.size, job.variables["GRAYWIRE_DEADLINE"] = 2, str(PATIENCE_S)
    script = f"""
import sys, numpy, {module}
if "torch" in sys.modules:
    import datetime, torch, torch.distributed as dist
    graywire.torch.init_process_group()
    dist.group.WORLD._get_backend(torch.device("cpu")).set_timeout(datetime.timedelta(seconds={DEADLINE_S}))
    leave = lambda: (dist.isend(torch.ones(1), 1), dist.barrier(async_op=True))
else:
    start = graywire.init().start.within({DEADLINE_S})
    leave = lambda: (start.send(numpy.ones(1), 1).wait(), start.barrier())
print(flush=True)
input()
calls = leave()
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    places = [{"RANK": it, "GRAYWIRE_SERVER": it, "WORLD_SIZE": "2"} for it in "01"]
    ranks = [
        subprocess.Popen(
            [sys.executable, "-c", script], env=os.environ | job.variables | it, **pipes
        )
        for it in places
    ]
    try:
        assert all(it.stdout.readline() for it in ranks)
        ranks[1].send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, ranks[1].pid, os.WSTOPPED | os.WNOWAIT)
        # PyTorch takes its time to unload.
        ranks[0].communicate(b"\n", timeout=2 * DEADLINE_S + 3 * SLACK_S)
        assert ranks[0].returncode == 0
    finally:
        for rank in ranks:
            with rank:
                rank.kill()


def is_ever_in_time(start, peer, timeout_s, excess_s):
    """Whether rank 0's ``start`` fails within ``excess_s`` of its timeout, in one of several tries."""

    def main():
        began = time.monotonic()
        with pytest.raises(graywire.GraywireError):
            start()
        return time.monotonic() - began

    def attempt():
        job = Job()
        try:
            job.size = 2
            job.start(main, 0)
            job.start(lambda: peer(job), 1)
            return job.results(0)[0] < timeout_s + excess_s
        finally:
            job.end()

    return any(attempt() for _ in range(10))


def test_a_start_that_fails_does_not_linger_for_a_paused_peer_and_store():
    """That took 1.25 s more."""
    variables = {"GRAYWIRE_JOIN_TIMEOUT": "3"}

    def peer(job):
        _connected = graywire._native.Communicator(
            os.environ | variables | {"GRAYWIRE_SERVER": "1"}
        )
        time.sleep(0.5)
        os.kill(job._store.pid, signal.SIGSTOP)
        signal.raise_signal(signal.SIGSTOP)

    assert is_ever_in_time(lambda: graywire.init(variables=variables), peer, 3, 1)


def test_the_meeting_in_pytorchs_store_and_the_start_share_one_timeout(tmp_path):
    def start():
        store = dist.FileStore(str(tmp_path / os.environ.pop("GRAYWIRE_STORE")), 2)
        options = {"store": store, "rank": int(os.environ["RANK"]), "world_size": 2}
        dist.init_process_group("graywire", timeout=timedelta(seconds=5), **options)

    def peer(_job):
        """It comes late, and goes no further."""
        graywire._native.Communicator = lambda *_: signal.raise_signal(signal.SIGSTOP)
        time.sleep(3)
        start()

    assert is_ever_in_time(start, peer, 5, 2)


def test_the_waits_of_a_recovery_share_one_timeout(job):
    job.size, job.variables["GRAYWIRE_JOIN_TIMEOUT"] = 2, "100"
    is_recovering, late_s = fork.Event(), 1

    def main():
        rank, given, starter = init(), [], graywire._communicator.Starter
        within, rejoiner = starter.within, graywire._recovery._Rejoiner
        starter.within = lambda self, time: given.append(time) or within(self, time)
        graywire._recovery._Rejoiner = lambda it: (
            (rank == 0 and is_recovering.set()) or rejoiner(it)
        )
        if rank == 1:
            assert is_recovering.wait(PATIENCE_S)
            time.sleep(late_s)
        graywire.torch.recover()
        return max(given)

    assert job.run(main)[0] <= 100 - late_s
