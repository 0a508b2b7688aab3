"""torchtitan's own trainer."""

import sys

import torch.distributed as dist
from common import BACKEND, report
from small_titan import configure
from torch.distributed.fsdp import FSDPModule

dist.init_process_group(BACKEND)
degrees = {"hsdp": {"data_parallel_replicate_degree": 2}, "tensor": {"tensor_parallel_degree": 2}}
trainer = configure(3, **degrees[sys.argv[2]]).build()
(model,) = trainer.engine.model_parts
if BACKEND == "gloo":
    # It has no PREMUL_SUM, and with torchtitan's factor of 1 a plain sum is the same.
    for module in model.modules():
        if isinstance(module, FSDPModule):
            module.set_force_sum_reduction_for_comms(True)
trainer.train()
report(model.parameters())
trainer.close()
dist.destroy_process_group()
