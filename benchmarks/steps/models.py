"""Models, and a training step of each under DDP, FSDP2 or HSDP."""

import os
from collections.abc import Callable

import torch
import torch.distributed as dist
from catalog import Training
from torch import Tensor, nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn import functional

HEAD = 32
#: The plain model's words, of which the data use an eighth, and Llama's.
WORDS, LLAMAS_WORDS = 256, 4096


class Block(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.before, self.between = nn.LayerNorm(width), nn.LayerNorm(width)
        self.qkv, self.mix = nn.Linear(width, 3 * width), nn.Linear(width, width)
        self.up, self.down = nn.Linear(width, 4 * width), nn.Linear(4 * width, width)

    def forward(self, x: Tensor) -> Tensor:
        q, k, v = self.qkv(self.before(x)).unflatten(-1, (3, -1, HEAD)).permute(2, 0, 3, 1, 4)
        seen = functional.scaled_dot_product_attention(q, k, v, is_causal=True)
        x = x + self.mix(seen.transpose(1, 2).flatten(2))
        return x + self.down(functional.gelu(self.up(self.between(x))))  # type: ignore[no-any-return]


def _plain(training: Training) -> tuple[nn.Module, list[nn.Module]]:
    width = training.width
    blocks: list[nn.Module] = [Block(width) for _ in range(training.blocks)]
    return nn.Sequential(nn.Embedding(WORDS, width), *blocks, nn.Linear(width, WORDS)), blocks


def _llama(training: Training) -> tuple[nn.Module, list[nn.Module]]:
    import transformers

    config = {
        "vocab_size": LLAMAS_WORDS,
        "hidden_size": training.width,
        "intermediate_size": 8 * training.width // 3,
        "num_hidden_layers": training.blocks,
        "num_attention_heads": training.width // HEAD,
        "num_key_value_heads": training.width // HEAD // 2,
        "use_cache": False,
    }
    model = transformers.AutoModelForCausalLM.from_config(
        transformers.AutoConfig.for_model("llama", **config)
    )
    return model, list(model.model.layers)


def _wrap(model: nn.Module, blocks: list[nn.Module], wrapper: str) -> nn.Module:
    if wrapper == "ddp":
        return nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True)
    size = dist.get_world_size()
    # HSDP shards within a host, or within pairs of hosts that have one rank each.
    shards = max(int(os.environ["LOCAL_WORLD_SIZE"]), 2)
    shape = (size,) if wrapper == "fsdp" else (size // shards, shards)
    mesh = init_device_mesh("cpu", shape, mesh_dim_names=("replicate", "shard")[-len(shape) :])
    for module in [*blocks, model]:
        fully_shard(module, mesh=mesh)
    return model


def training_step(training: Training) -> Callable[[], float]:
    """Each step gives the mean of the ranks' losses. Llama's has AdamW, and clips its gradients."""
    is_llama = training.model == "llama"
    torch.manual_seed(0)
    model = _wrap(*(_llama if is_llama else _plain)(training), training.wrapper)
    parameters = list(model.parameters())
    optimizer = (
        torch.optim.AdamW(parameters, 1e-4) if is_llama else torch.optim.SGD(parameters, 0.01)
    )
    draw = torch.Generator().manual_seed(dist.get_rank())

    def step() -> float:
        shape = training.sequences, training.length + 1
        tokens = torch.randint(WORDS // 8, shape, generator=draw)
        output = model(tokens[:, :-1])
        logits = output.logits if is_llama else output
        loss = functional.cross_entropy(logits.flatten(0, 1), tokens[:, 1:].flatten())
        torch.autograd.backward(loss)
        if is_llama:
            nn.utils.clip_grad_norm_(parameters, 1.0)
        optimizer.step()
        optimizer.zero_grad()
        dist.all_reduce(loss := loss.detach())
        return loss.item() / dist.get_world_size()

    return step
