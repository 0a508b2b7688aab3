import lightning
import torch
from common import batch, loss_of, network
from losing import MEMORY, STEPS, begin, end

from graywire.torch.checkpoint.lightning import MemoryStrategy


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.network = network().append(torch.nn.BatchNorm1d(16))

    def training_step(self, _):
        # Lightning's own restart begins a plain loader's epoch again.
        begin(self.global_step)
        return loss_of(self.network, batch(self.global_step, self.global_rank))

    def configure_optimizers(self):
        optimizer = torch.optim.Adam(self.parameters(), lr=0.01)
        scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 4)
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]


model = Model()
strategy = MemoryStrategy("latest", memory_steps=2, memory=MEMORY, process_group_backend="graywire")
lightning.Trainer(
    accelerator="cpu", num_nodes=2, strategy=strategy, max_steps=STEPS, enable_progress_bar=False
).fit(model, torch.utils.data.DataLoader(range(1000)), ckpt_path=strategy.ckpt_path)
end(model.state_dict().values())
