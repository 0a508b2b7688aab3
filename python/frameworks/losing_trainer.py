import torch
import torch.distributed as dist
from losing import MEMORY, STEPS, begin, end
from transformers import GPT2Config, GPT2LMHeadModel, TrainerCallback, TrainingArguments

from graywire.torch.checkpoint.transformers import MemoryTrainer


class Losing(TrainerCallback):
    def on_step_begin(self, args, state, control, **_):
        begin(state.global_step)


dist.init_process_group("graywire")
options = dict(per_device_train_batch_size=4, gradient_accumulation_steps=2, report_to=[])
arguments = TrainingArguments("out", use_cpu=True, max_steps=STEPS, save_steps=5, **options)

torch.manual_seed(0)
model = GPT2LMHeadModel(GPT2Config(vocab_size=50, n_positions=8, n_embd=16, n_layer=1, n_head=2))
data = [{"input_ids": row, "labels": row} for row in torch.randint(50, (80, 8))]
trainer = MemoryTrainer(
    model, arguments, train_dataset=data, callbacks=[Losing()], memory_steps=2, memory=MEMORY
)
trainer.train(resume_from_checkpoint=True)
end(model.parameters())
