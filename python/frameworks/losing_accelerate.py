import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from accelerate import Accelerator
from common import batch, loss_of, network
from losing import MEMORY, STEPS, begin, end
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict

from graywire.torch.checkpoint import Reader, Writer

dist.init_process_group("graywire")
accelerator, model = Accelerator(cpu=True), network()
optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
loader = torch.utils.data.DataLoader(batch(0, 0, 8 * STEPS), batch_size=4)
model, optimizer, loader = accelerator.prepare(model, optimizer, loader)


def state(done):
    weights, moments = get_state_dict(model, optimizer.optimizer)
    return {"model": weights, "optimizer": moments, "done": done}


first = 0
if (reader := Reader("latest", memory=MEMORY)).exists():
    dcp.load(it := state(0), storage_reader=reader)
    saved = {"model_state_dict": it["model"], "optim_state_dict": it["optimizer"]}
    set_state_dict(model, optimizer.optimizer, **saved)
    first = it["done"]

for n, rows in enumerate(accelerator.skip_first_batches(loader, first), first):
    begin(n)
    accelerator.backward(loss_of(model, rows))
    optimizer.step()
    optimizer.zero_grad()
    if n % 2:
        dcp.save(state(n + 1), storage_writer=Writer("latest", disk=n + 1 == STEPS, memory=MEMORY))
end(model.parameters())
