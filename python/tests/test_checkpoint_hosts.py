"""A loop of its own under `graywire.run` loses one host after another, and reads no tensor from disk."""

import os
import shutil
import signal

from test_run import cluster  # noqa: F401
from test_run_scripts import until

#: Each launcher's host has a memory of its own. Saves follow each other at once, so faults strike them.
SCRIPT = """
import os, sys, torch, torch.distributed as dist, torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from graywire.torch.checkpoint import Reader, Writer

folder, job = sys.argv[1], os.environ["TORCHELASTIC_RESTART_COUNT"]
host = os.environ["GRAYWIRE_SUPERVISOR"].split()[0]
memory = f"{folder}/memory{host}"
def note(*words):
    with open(f"{folder}/events", "a") as file:
        file.write(" ".join(map(str, (job, host, dist.get_rank(), *words))) + "\\n")

def make():
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(8, 99), torch.nn.Dropout(), torch.nn.Linear(99, 1))
    model = torch.nn.parallel.DistributedDataParallel(model)
    torch.manual_seed(dist.get_rank())
    return model, torch.optim.Adam(model.parameters())

def learn(model, optimizer):
    model(torch.randn(4, 8)).square().sum().backward(), optimizer.step(), optimizer.zero_grad()

def state(done):
    weights, moments = get_state_dict(model, optimizer)
    return {"weights": weights, "moments": moments, "done": done, drawn: torch.get_rng_state()}

dist.init_process_group("graywire")
(model, optimizer), done, drawn = make(), 0, f"drawn{dist.get_rank()}"
if (reader := Reader(f"{folder}/latest", memory=memory)).exists():
    dcp.load(it := state(0), storage_reader=reader)
    set_state_dict(model, optimizer, model_state_dict=it["weights"], optim_state_dict=it["moments"])
    torch.set_rng_state(it[drawn]), note("loaded", done := it["done"], reader.source)
while not dist.all_reduce(end := torch.tensor(int(os.path.exists(f"{folder}/end")))) and not end:
    learn(model, optimizer)
    writer = Writer(f"{folder}/latest", disk=False, memory=memory)
    dcp.save(state(done := done + 1), storage_writer=writer), note("saved", done)
plain = make()
for _ in range(done):
    learn(*plain)
note("same", all(map(torch.equal, model.parameters(), plain[0].parameters())))
"""


def test_no_save_that_has_returned_is_lost_and_the_bits_are_a_plain_loops(cluster):  # noqa: F811
    (run := cluster(SCRIPT, "--nnodes=2", "--spares=1", "--max-restarts=100")).start(3)

    def next_job(after):
        """The number of a later job that has saved twice, and its launchers."""
        saves = [it for it in run.events() if it[3] == "saved" and int(it[0]) > after]
        last = sorted((it[2], int(it[1])) for it in saves if it[0] == saves[-1][0])
        return len(last) > 4 and (int(saves[-1][0]), list(dict(last).values()))

    job, hosts = until(lambda: next_job(-1))
    for it in (run.folder / "latest").glob("*.distcp"):
        it.unlink()
    for fault, place in ("pause", 0), ("cut", 1), ("kill", 0):
        cut = run.folder / f"cut{(host := hosts[place])}"
        number = {"pause": signal.SIGSTOP, "kill": signal.SIGKILL}.get(fault)
        os.kill(host, number) if number else cut.touch()
        job, hosts = until(lambda job=job: next_job(job))
        if fault == "kill":
            run.launchers.pop(host).join()
            shutil.rmtree(run.folder / f"memory{host}", ignore_errors=True)
        else:
            os.kill(host, signal.SIGCONT) if number else cut.unlink()
    assert run.statuses() == [0, 0]
    saved = 0
    for _, _, _, what, number, *source in (events := run.events())[:-2]:
        assert what != "loaded" or (int(number) >= saved and source == ["memory"])
        saved = max(saved, int(number)) if what == "saved" else saved
    assert [it[3:] for it in events[-2:]] == [["same", "True"]] * 2
    until(lambda: not list(run.folder.glob("memory*/*")))
