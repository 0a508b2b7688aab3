"""One rank under `python -m graywire.run`: -m saves.client FOLDER. Every element that it saves or sums says which job and step it is of."""
import datetime, json, os, random, sys, time
from time import monotonic as now

import graywire.torch
import numpy as np
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from graywire.torch.checkpoint import Reader, Writer, kept
from torch.distributed.tensor import DTensor, Shard, init_device_mesh

folder, me, size, host = sys.argv[1], int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"]), int(os.environ["HOST"])
job = json.load(open(f"{folder}/job.json"))
file = os.open(f"{folder}/rank{me}-{os.getpid()}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
board = np.memmap(f"{folder}/board", np.float64, "r+").reshape(-1, 4)  # Each rank's process, last good step's start, job's size and host.
where = dict(folder=f"{folder}/latest", memory=os.environ["TMPDIR"])
PLACES = torch.arange(840 * 300).chunk(size)[me] << 44  # Any size up to 8 divides it.


def note(what, **fields):
    os.write(file, (json.dumps({"what": what, "rank": me, "size": size, "pid": os.getpid(), "host": host, "launch": os.environ["GRAYWIRE_LAUNCH"], "t": now(), **fields}) + "\n").encode())


def state(mark):
    return {"sharded": DTensor.from_local(PLACES + mark, mesh, [Shard(0)]), "constant": DTensor.from_local(PLACES.clone() * (mark > 0), mesh, [Shard(0)]), "whole": torch.full([999], mark), "mark": mark}


note("started")
board[me, 0], board[me, 3] = os.getpid(), host
os.environ.update(GRAYWIRE_JOIN_TIMEOUT=str(job["join_timeout"]), GLOO_SOCKET_IFNAME="n99")
dist.init_process_group(job["backend"], timeout=datetime.timedelta(seconds=job["deadline"]))
mesh, name = init_device_mesh("cpu", (size,)), torch.tensor([random.SystemRandom().randrange(1, 1 << 20)])
dist.broadcast(name, 0)
began, step = now(), 0
if (reader := Reader(**where)).exists():
    dcp.load(found := state(0), storage_reader=reader)
    marks = {*(found["sharded"].to_local() - PLACES).unique().tolist(), *found["whole"].unique().tolist(), found["mark"]}
    note("loaded", began=began, marks=sorted(marks)[:4], sound=torch.equal(found["constant"].to_local(), PLACES), source=reader.source)
    step = found["mark"] >> 20
else:
    note("loaded", began=began, marks=[0], sound=True, source=None)
while True:
    step += 1
    mark, began = step << 20 | int(name), now()
    note("stepping", mark=mark)
    dist.all_reduce(total := torch.full([[5, 50_000][step % 2]], mark * (me + 1)))
    note("summed", mark=mark, began=began, totals=total.unique().tolist()[:4])
    note("saving", mark=mark)
    on_disk = kept(dcp.save(state(mark), storage_writer=Writer(**where, disk=step % 25 == 0))).on_disk
    note("saved", mark=mark, on_disk=on_disk)
    board[me] = os.getpid(), began, size, host
    time.sleep(job["pause"])
