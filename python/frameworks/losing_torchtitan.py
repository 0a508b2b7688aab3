import types

import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from losing import MEMORY, STEPS, begin, end
from small_titan import configure

from graywire.torch.checkpoint import Reader, Writer

# isort: split
from torchtitan.components.checkpointer import dcp as titan


def save(state, checkpoint_id, storage_writer):
    return dcp.save(state, storage_writer=storage_writer or Writer(checkpoint_id, memory=MEMORY))


def load(state, checkpoint_id=None, storage_reader=None):
    dcp.load(state, storage_reader=storage_reader or Reader(checkpoint_id, memory=MEMORY))


titan.dcp = types.SimpleNamespace(save=save, load=load)

dist.init_process_group("graywire")
config = configure(STEPS)
config.checkpointer = titan.CheckpointManager.Config(interval=2)
trainer = config.build()
step = trainer.train_step
trainer.train_step = lambda *it: (begin(trainer.engine.num_completed_steps), step(*it))[1]
trainer.train()
end(trainer.engine.model_parts[0].parameters())
trainer.close()
