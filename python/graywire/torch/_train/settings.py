"""The process's environment and PyTorch's settings, which count as variables."""

import contextlib
import functools
import os
import re
import sys
from collections.abc import Callable
from typing import Any

import torch

#: PyTorch sets these itself, as it compiles or first uses a GPU.
_PYTORCHS = "TORCHINDUCTOR_", "TRITON_", "CUDA_MODULE_LOADING"
_FLAG = (
    r"_get_(cudnn|cublas|mkldnn|onednn|nnpack|\w+_sdp)_(enabled|benchmark|deterministic|allow_.*)"
)
_FLAG += r"|_get_(qengine|deterministic_.*)"
_SETTINGS = "get_default_dtype get_default_device is_grad_enabled get_num_threads"
_SETTINGS += " are_deterministic_algorithms_enabled get_float32_matmul_precision"
_SETTINGS += " is_inference_mode_enabled is_autocast_cache_enabled"
_GETTERS: dict[str, Callable[[], Any]] = {
    "os.getcwd()": os.getcwd,
    # This has no getter. It is a flag of the processor's, which Python's arithmetic obeys too.
    "torch.set_flush_denormal()": lambda: sys.float_info.min / 2 == 0,
    **{f"torch.{it}()": getattr(torch, it) for it in _SETTINGS.split()},
    **{f"torch._C.{k}()": v for k, v in vars(torch._C).items() if re.fullmatch(_FLAG, k)},
    **{
        f"torch.{it}({device!r})": functools.partial(getattr(torch, it), device)
        for it in ("is_autocast_enabled", "get_autocast_dtype")
        for device in ("cpu", "cuda")
    },
}
_PRECISIONS = ("", "cuda.matmul.", "cudnn.", "cudnn.conv.", "cudnn.rnn.", "mkldnn.")
_PRECISIONS += ("mkldnn.matmul.", "mkldnn.conv.", "mkldnn.rnn.")  # type: ignore[assignment]
_GETTERS |= {
    f"torch.backends.{it}": functools.partial(
        functools.reduce, getattr, it.split("."), torch.backends
    )
    for it in ("opt_einsum.strategy", *(f"{it}fp32_precision" for it in _PRECISIONS))
}
#: Every global of these that is true or false is a flag.
_FLAGGED = {
    name: getattr(it, "m", it)
    for name, it in sorted(sys.modules.copy().items())
    if name.startswith(("torch.backends.", "torch.__future__"))
}


class Settings:
    """Stands for the process's environment, and PyTorch's settings and global hooks."""

    def parts(self, ignored: set[str]) -> dict[Any, Any]:
        parts: dict[Any, Any] = {
            f"$os.environ[{name!r}]": value
            for name, value in sorted(os.environ.items())
            if name not in ignored and not name.lstrip("_").startswith(_PYTORCHS)
        }
        for name, get in _GETTERS.items():
            # PyTorch's newer settings of precision make the getters of the older ones raise, and
            # its older versions lack them.
            with contextlib.suppress(RuntimeError, OSError, AttributeError):
                parts[f"${name}"] = repr(get())
        for name, flagged in _FLAGGED.items():
            parts |= {f"${name}.{k}": v for k, v in vars(flagged).items() if type(v) is bool}
        for module in "torch.nn.modules.module", "torch.optim.optimizer":
            items = vars(sys.modules[module]).items()
            parts |= {
                f"${k}": v for k, v in items if k.startswith("_global_") and k.endswith("hooks")
            }
        return parts
