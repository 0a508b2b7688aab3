"""`graywire status` and the metrics name the rank that had bad numbers first, and show the spares."""

import json
import os
import signal
import subprocess

import pytest
import torch
import torch.distributed as dist
from test_gnmi import GRAYWIRE
from test_run import cluster, patient_launchers  # noqa: F401
from test_run_scripts import until

import graywire.torch
from graywire.torch._train import replicas
from graywire.torch._train.records import Record


def ask(pid, *words):
    command = [GRAYWIRE, *words, "--job", str(pid)]
    return subprocess.run(command, capture_output=True, text=True).stdout


def status_once(pid, condition):
    def look():
        status = json.loads(ask(pid, "status", "--json") or "null")
        return status and condition(status) and status

    return until(look)


def named(status):
    return [(it["kind"], it["rank"], it["step"], it["lasting"]) for it in status["bad_numbers"]]


@pytest.mark.parametrize(
    ("fault", "found"),
    [
        ("nan", ("not_finite", 2, 5, True)),
        ("lone", ("not_finite", 2, 5, True)),
        ("overflow", ("not_finite", 2, 5, False)),
        ("huge", ("huge", 2, 5, False)),
        ("flip", ("replica_differs", 2, 8, True)),
    ],
)
def test_the_sick_rank_is_named(job, tmp_path, fault, found):
    def build():
        torch.manual_seed(0)
        model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(256, 256))
        optimizer = torch.optim.SGD(model.parameters(), lr=1e-6 if fault == "huge" else 0.1)
        torch.manual_seed(rank := dist.get_rank())
        # No sample reads this element.
        poison = torch.zeros(256, 256)
        model.module.weight.register_hook(lambda it: it + poison)

        def step(n):
            is_ill = (rank, n) == (2, 5)
            poison[100, 100] = torch.nan if is_ill and fault == "lone" else 0
            factor = {"nan": torch.nan, "overflow": torch.inf, "huge": 1e6}.get(fault, 1)
            (model(torch.randn(8, 256)).square().mean() * (factor if is_ill else 1)).backward()
            if (fault, n) != ("overflow", 5):
                optimizer.step()
            optimizer.zero_grad()
            if is_ill and fault == "flip":
                model.module.weight.data.view(torch.int32)[0, 0] ^= 1 << 20

        return graywire.torch.Run(step, dict(model=model, optimizer=optimizer, poison=poison))

    def main():
        graywire.torch.init_process_group()
        graywire.torch.train(build, 14, every=4, memory=tmp_path)
        return os.getpid()

    pids = job.run(main)
    status = status_once(pids[0], lambda it: it["bad_numbers"] and it["answering"] == 4)
    assert named(status) == [found] and status["snapshot_age_ms"] is not None
    is_problem = fault != "overflow"
    assert any(it.startswith("rank 2: ") for it in status["problems"]) == is_problem
    assert status["health"] != "healthy" or not is_problem
    sample = f'kind="{found[0]}"}} {int(is_problem)}'
    until(lambda: sample in ask(pids[0], "metrics"))
    if number := {"nan": signal.SIGKILL, "flip": signal.SIGSTOP}.get(fault):
        job.signal(3, number)
        status_once(pids[0], lambda it: it["answering"] == 3 and named(it) == [found])


@pytest.mark.parametrize(
    ("history", "ranks"),
    [
        ("aaaa aaaa bbcb dded", [2]),
        ("aaaa aaaa bbcb dddd", []),
        ("aaaa abab cdce", [1, 3]),
        ("aaaa abcd efgh", []),
        ("aaaa aaab cccd", []),
        ("aaaa aaaa bcde", []),
    ],
)
def test_replicas_are_those_that_were_alike_after_some_steps(monkeypatch, history, ranks):
    tables = [[[[], [], [it]] for it in row] for row in history.split()]
    records = [Record("", (), True, step, 0, 0, it, [], []) for step, it in enumerate(tables)]
    apart = {}
    for rank in range(4):
        monkeypatch.setattr(replicas, "_witness", None)
        monkeypatch.setattr(
            replicas._native, "note_apart", lambda it, r=rank: apart.update({r: it})
        )
        for last, new in zip([None, *records], records, strict=False):
            replicas.compare(last, new, rank)
    assert [rank for rank, step in apart.items() if step] == ranks


SAVER = """
import os, sys, time, torch, torch.distributed as dist, torch.distributed.checkpoint as dcp
from graywire.torch.checkpoint import Writer

folder, host = sys.argv[1], os.environ["GRAYWIRE_SUPERVISOR"].split()[0]
dist.init_process_group("graywire")
dcp.save({"it": 1}, storage_writer=Writer(f"{folder}/latest", memory=f"{folder}/memory{host}"))
with open(f"{folder}/events", "a") as file:
    file.write(f"{host} {os.getpid()} {os.environ['TORCHELASTIC_RESTART_COUNT']}\\n")
while not dist.all_reduce(end := torch.tensor(int(os.path.exists(f"{folder}/end")))) and not end:
    time.sleep(0.05)
"""


def test_spares_restarts_and_the_last_saves_age_are_shown(cluster, patient_launchers):  # noqa: F811
    (run := cluster(SAVER, "--nnodes=2", "--spares=1")).start(3)

    def counts_of(job, spares):
        host, pid, _ = until(lambda: next((it for it in run.events() if it[2] == str(job)), None))
        launcher = dict(spares=spares, spares_wanted=1, restarts=job)
        status_once(pid, lambda it: it["launcher"] == launcher and it["snapshot_age_ms"])
        return int(host), pid

    host, _ = counts_of(0, spares=1)
    os.kill(host, signal.SIGKILL)
    run.launchers.pop(host).join()
    _, pid = counts_of(1, spares=0)
    until(lambda: "0 of 1 spare ready; 1 restart; last snapshot" in ask(pid, "status"))
    samples = "graywire_spares 0", "graywire_restarts_total 1", "graywire_snapshot_age_seconds"
    until(lambda: all(map(ask(pid, "metrics").__contains__, samples)))
    assert run.statuses() == [0, 0]
