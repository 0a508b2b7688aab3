"""A Llama of two layers, and how it is cut up for tensor, sequence and data parallelism."""

import torch
from torch import Tensor, nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.tensor import Replicate, Shard, parallel
from torch.nn import functional

HEAD, LAYERS, BYTES = 32, 2, 256


def rotate(x: Tensor) -> Tensor:
    angle = torch.outer(torch.arange(x.size(2)), 1e4 ** (-torch.arange(0, HEAD, 2) / HEAD))
    a, b = x.float().chunk(2, -1)
    cos, sin = angle.cos(), angle.sin()
    return torch.cat([a * cos - b * sin, a * sin + b * cos], -1).type_as(x)


def linear(inputs: int, outputs: int) -> nn.Linear:
    return nn.Linear(inputs, outputs, bias=False)


class Attention(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.q = linear(width, width)
        self.k, self.v = linear(width, width // 2), linear(width, width // 2)
        self.o = linear(width, width)

    def forward(self, x: Tensor) -> Tensor:
        q, k, v = (f(x).unflatten(-1, (-1, HEAD)).transpose(1, 2) for f in (self.q, self.k, self.v))
        y = functional.scaled_dot_product_attention(
            rotate(q), rotate(k), v, is_causal=True, enable_gqa=True
        )
        return self.o(y.transpose(1, 2).flatten(2))


class SwiGLU(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.gate, self.up = linear(width, 3 * width), linear(width, 3 * width)
        self.down = linear(3 * width, width)

    def forward(self, x: Tensor) -> Tensor:
        return self.down(functional.silu(self.gate(x)) * self.up(x))


class Block(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.norm1, self.attention = nn.RMSNorm(width), Attention(width)
        self.norm2, self.mlp = nn.RMSNorm(width), SwiGLU(width)

    def forward(self, x: Tensor) -> Tensor:
        x = x + self.attention(self.norm1(x))
        return x + self.mlp(self.norm2(x))


class Llama(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.embed = nn.Embedding(BYTES, width)
        self.norm, self.head = nn.RMSNorm(width), linear(width, BYTES)
        self.blocks = nn.Sequential(*(Block(width) for _ in range(LAYERS)))

    def forward(self, tokens: Tensor) -> Tensor:
        return self.head(self.norm(self.blocks(self.embed(tokens))))

    def parallelize(self, tensor_mesh: DeviceMesh, data_mesh: DeviceMesh) -> None:
        plan = {
            "embed": parallel.RowwiseParallel(input_layouts=Replicate(), output_layouts=Shard(1)),
            "norm": parallel.SequenceParallel(),
            "head": parallel.ColwiseParallel(input_layouts=Shard(1), output_layouts=Replicate()),
        }
        parallel.parallelize_module(self, tensor_mesh, plan)
        for block in self.blocks:
            parallel.parallelize_module(block, tensor_mesh, _plan_of_block())
        policy = MixedPrecisionPolicy(torch.bfloat16, torch.float32)
        for module in [*self.blocks, self]:
            fully_shard(module, mesh=data_mesh, mp_policy=policy)


def _plan_of_block() -> dict[str, parallel.ParallelStyle]:
    plan: dict[str, parallel.ParallelStyle] = {}
    for name in ["norm1", "norm2"]:
        plan[name] = parallel.SequenceParallel()
    for name in ["attention", "mlp"]:
        plan[name] = parallel.PrepareModuleInput(
            input_layouts=(Shard(1),), desired_input_layouts=(Replicate(),)
        )
    for name in ["attention.q", "attention.k", "attention.v", "mlp.gate", "mlp.up"]:
        plan[name] = parallel.ColwiseParallel()
    for name in ["attention.o", "mlp.down"]:
        plan[name] = parallel.RowwiseParallel(output_layouts=Shard(1))
    return plan
