"""Tells a timeout that the caller has left out from one that it has given.

PyTorch puts its own 30 minutes in the place of a missing timeout before the backend sees it. So that
default is marked by an eighth of a second more, which survives PyTorch's floats, and the backend
takes the job's timeout for it.
"""

from datetime import timedelta

import torch.distributed as dist

from graywire._pytorch import NAME

_LEFT_OUT = dist.constants.default_pg_timeout + timedelta(milliseconds=125)


def given(timeout: timedelta) -> timedelta | None:
    return None if timeout == _LEFT_OUT else timeout


def mark_default_timeout() -> None:
    original = dist.distributed_c10d._get_default_timeout

    def default(backend: str) -> timedelta:
        return _LEFT_OUT if NAME in backend and dist.is_initialized() else original(backend)

    dist.distributed_c10d._get_default_timeout = default
