"""Makes the name ``"graywire"`` known to PyTorch, which runs this at the end of its own import.

So this must be quick and must not fail: the backend is imported only when a group asks for it.
"""

import os
import re
from typing import Any

NAME = "graywire"
OLDEST_TORCH = (2, 8)
#: ``graywire.run`` sets this for a program that it executes. The program's helpers do not get it.
REPORTS_JOINS = "_GRAYWIRE_REPORTS_JOINS"


def register() -> None:
    import torch.distributed as dist

    from graywire import _kernels, _last_barrier  # noqa: F401

    if dist.is_available() and NAME not in dist.Backend.backend_list:
        dist.Backend.register_backend(NAME, _create, extended_api=True, devices=devices())
        _last_barrier.watch()
    if dist.is_available() and os.environ.pop(REPORTS_JOINS, ""):
        from graywire._lease import report_joins

        report_joins()


def devices() -> list[str]:
    """Whether there is a GPU is not asked, since a process that has asked can no longer fork."""
    import torch

    return ["cpu", "cuda"] if torch.backends.cuda.is_built() else ["cpu"]


def torch_version() -> tuple[int, ...]:
    import torch

    return tuple(int(part) for part in re.findall(r"\d+", torch.__version__)[:2])


def check_torch() -> None:
    import torch

    if torch_version() < OLDEST_TORCH:
        oldest = ".".join(map(str, OLDEST_TORCH))
        raise ImportError(
            f"Graywire needs PyTorch {oldest} or newer, but {torch.__version__} is installed."
        )


def _create(group: Any, _options: object) -> Any:
    from graywire.torch._job import create

    return create(group)
