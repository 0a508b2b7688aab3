"""torchtitan's smallest Llama, with stand-ins for what it wants of a GPU."""

import json
from pathlib import Path
from typing import Any
from unittest import mock

import torch
import torch.distributed as dist
from tokenizers import Tokenizer, models, pre_tokenizers
from torch import Tensor
from torchtitan.tools import utils

# Its other modules copy these two as they are imported.
utils.device_type, utils.device_module = "cpu", mock.Mock(wraps=torch.cpu)
utils.device_module.attach_mock(mock.Mock(return_value="cpu"), "get_device_name")
for name in ["get_device_properties", "memory_stats", "reset_peak_memory_stats", "empty_cache"]:
    result = {} if name == "memory_stats" else mock.Mock(total_memory=1 << 30)
    utils.device_module.attach_mock(mock.Mock(return_value=result), name)
utils.device_module.current_device.return_value = 0

from torchtitan.config.parallelism import ParallelismConfig  # noqa: E402
from torchtitan.models.common.attention import VarlenInnerAttention  # noqa: E402
from torchtitan_recipes.tests.models.llama3 import llama3_debugmodel  # noqa: E402

LENGTH = 32


def attend(self: object, q_THK: Tensor, k_THK: Tensor, v_THV: Tensor, **_: object) -> Tensor:
    """Its arguments are sharded by their names."""
    heads_first = (it.transpose(0, 1) for it in (q_THK, k_THK, v_THV))
    attention = torch.nn.functional.scaled_dot_product_attention
    return attention(*heads_first, is_causal=True, enable_gqa=True).transpose(0, 1)


def write_assets() -> None:
    """A tokenizer and a corpus, where the recipe looks for them."""
    words = ["<s>", "</s>", *map(str, range(100))]
    tokenizer = Tokenizer(models.WordLevel({word: id for id, word in enumerate(words)}, "0"))
    tokenizer.pre_tokenizer = pre_tokenizers.WhitespaceSplit()
    texts = (" ".join(str(row * it % 100) for it in range(20)) for row in range(200))
    files = {
        "tokenizer/tokenizer.json": tokenizer.to_str(),
        "tokenizer/tokenizer_config.json": json.dumps({"bos_token": "<s>", "eos_token": "</s>"}),
        "c4_test/data.json": "\n".join(json.dumps({"text": text}) for text in texts),
    }
    for name, text in files.items():
        path = Path("tests/assets", name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)


def configure(steps: int, **degrees: int) -> Any:
    """Comes once there is a process group."""
    if dist.get_rank() == 0:
        write_assets()
    dist.barrier()
    config = llama3_debugmodel(LENGTH, parallelism=ParallelismConfig(**degrees))
    config.training.steps, config.training.disable_cuda_graphs = steps, True
    # Its products of bf16 that are summed in f32 have no kernel for CPUs.
    config.training.mixed_precision_param, config.debug.seed = "float32", 0
    return config


VarlenInnerAttention.forward = attend
torch.compiler.set_stance("force_eager")
