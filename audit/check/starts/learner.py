"""One rank under `python -m graywire.run`: -m starts.learner FOLDER. It trains with DDP, FSDP2 or HSDP, and writes down each step."""
from time import monotonic as now

forked = now()

import datetime, json, os, random, sys, time, zlib

import graywire.torch
import numpy as np
import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import oracle
from pytorch import Model

folder, me, host = sys.argv[1], int(os.environ["RANK"]), int(os.environ["HOST"])
job = json.load(open(f"{folder}/job.json"))
seed, shards = job["seed"], job["shards"]
file = os.open(f"{folder}/rank{me}-{os.getpid()}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
board = np.memmap(f"{folder}/board", np.float64, "r+").reshape(-1, 4)  # Each rank's process, last good step's start, step and host.


def note(what, **fields):
    os.write(file, (json.dumps({"what": what, "rank": me, "pid": os.getpid(), "host": host, "launch": os.environ["GRAYWIRE_LAUNCH"], "t": now(), **fields}) + "\n").encode())


def summary(model, notes):
    bare = getattr(model, "module", model)
    weights = bare.weights.detach()
    return [zlib.crc32((weights.to_local() if shards > 1 else weights).numpy()), int(bare.steps), notes["drawn"]]


def publish(began, step):
    board[me] = os.getpid(), began, step, host
    time.sleep(job["pause"] * (not board[-1, 1]))  # It hurries to its end once the faults are over.


def build():
    model = fully_shard(Model(), mesh=mesh) if shards > 1 else torch.nn.parallel.DistributedDataParallel(Model())
    optimizer, notes = torch.optim.SGD(model.parameters(), lr=1, momentum=0.5), {"drawn": None}

    def step(n):
        note("stepping", step=n, t=(began := now()))
        model(torch.from_numpy(oracle.gradient(seed, n, me))).backward()
        optimizer.step()
        optimizer.zero_grad()
        notes["drawn"] = random.random()  # No other rank has this state.
        note("learnt", step=n, began=began, state=summary(model, notes))
        publish(began, n)
    return graywire.torch.Run(step, dict(model=model, optimizer=optimizer, notes=notes), ignore=[note, publish, "oracle"])


note("started", t=forked)
board[me, 0], board[me, 3] = os.getpid(), host
os.environ["GRAYWIRE_JOIN_TIMEOUT"] = str(job["join_timeout"])
try:
    graywire.torch.init_process_group(timeout=datetime.timedelta(seconds=job["deadline"]))
    replicas = dist.get_world_size() // shards
    mesh = shards > 1 and (init_device_mesh("cpu", (replicas, shards), mesh_dim_names=("replica", "shard")) if replicas > 1 else init_device_mesh("cpu", (shards,)))
    random.seed(f"{seed} {me}")
    run = graywire.torch.train(build, job["steps"], every=job["every"], memory=os.environ["TMPDIR"])
except Exception as error:
    note("raised", error=type(error).__name__, cause=str(error))
    raise
note("returned", state=summary(run.state["model"], run.state["notes"]))
dist.destroy_process_group()
