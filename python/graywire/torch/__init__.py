"""The ``torch.distributed`` backend for CPU tensors, and training that outlives a lost rank.

PyTorch finds the backend by itself: ``init_process_group("graywire")`` needs no import of this.
"""

import importlib
from typing import TYPE_CHECKING, Any

from graywire._plugin import register
from graywire._pytorch import check_torch

# The modules below may not even import on an older PyTorch.
check_torch()

from graywire.torch._job import (  # noqa: E402
    abandon,
    communicator,
    has_failed,
    init_process_group,
    label,
    recover,
    separate_job,
)
from graywire.torch._vote import commit_step  # noqa: E402

if TYPE_CHECKING:
    from graywire.torch._train import Run, train
    from graywire.torch._train.agreement import Refused

__all__ = [
    "Refused",
    "Run",
    "abandon",
    "commit_step",
    "communicator",
    "has_failed",
    "init_process_group",
    "label",
    "recover",
    "register",
    "separate_job",
    "train",
]


def __getattr__(name: str) -> Any:
    """``train`` needs FSDP2, whose import would add 0.7 s to the start of every other job."""
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module("graywire.torch._train"), name)


register()
