import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from accelerate import Accelerator
from common import batch, loss_of, network
from losing import MEMORY, STEPS, begin, end

from graywire.torch.checkpoint import Reader, Writer, restore, state_of

dist.init_process_group("graywire")
accelerator, model = Accelerator(cpu=True), network()
optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
loader = torch.utils.data.DataLoader(batch(0, 0, 8 * STEPS), batch_size=4)
model, optimizer, loader = accelerator.prepare(model, optimizer, loader)

first = 0
if (reader := Reader("latest", memory=MEMORY)).exists():
    first = restore(reader, model, optimizer.optimizer)["done"]

for n, rows in enumerate(accelerator.skip_first_batches(loader, first), first):
    begin(n)
    accelerator.backward(loss_of(model, rows))
    optimizer.step()
    optimizer.zero_grad()
    if n % 2:
        state = state_of(model, optimizer.optimizer, done=n + 1)
        dcp.save(state, storage_writer=Writer("latest", disk=n + 1 == STEPS, memory=MEMORY))
end(model.parameters())
