"""Makes the name ``"graywire"`` known to PyTorch, which runs this at the end of its own import.

So this must be quick and must not fail: the backend is imported only when a group asks for it.
"""

import os
from typing import Any

from graywire._pytorch import NAME, devices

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


def _create(group: Any, _options: object) -> Any:
    from graywire.torch._job import create

    return create(group)
