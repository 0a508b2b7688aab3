"""One outcome for each step of a job whose collectives are NCCL's.

When NCCL fails, some ranks may have their sums while others have none, or have garbage from a kernel
that was aborted. So the ranks vote before any changes its weights, as in torchft. The vote is one of
Graywire's own collectives, which commits on every rank or on none.
"""

import array
import contextlib
import time

import torch
import torch.distributed as dist

from graywire import Communicator, StepFailed

#: How long to sleep between two looks at the GPU.
_POLL_S = 0.0002


def commit_step(comm: Communicator, step: int, *, ok: bool = True, timeout: float = 300) -> bool:
    """Whether every member of ``comm`` has finished this ``step``'s collectives. All get one answer.

    Call it after the backward pass, and run the optimizer only if it is true. This rank says yes if it
    is ``ok``, its GPU's current stream finishes within ``timeout`` seconds, and none of its process
    groups on a GPU has had an error. A rank that has died, or misses ``comm``'s deadline, says no.

    It is false on all if their steps differ. It raises :class:`graywire.Fenced` on a rank that cannot
    learn the answer.
    """
    ballot = array.array("B", [bool(ok) and _has_finished(timeout)])
    try:
        comm.all_reduce(ballot, "min", step=step)
    except StepFailed:
        return False
    return bool(ballot[0])


def _has_finished(timeout: float) -> bool:
    """It polls, since a kernel that waits for a lost peer would hold a blocking wait for good."""
    if torch.cuda.is_initialized():
        done, until = torch.cuda.current_stream().record_event(), time.monotonic() + timeout
        while not done.query():
            if _has_error() or time.monotonic() > until:
                return False
            time.sleep(_POLL_S)
    # A kernel that is aborted ends like any other. PyTorch notes the error before it aborts.
    return not _has_error()


def _has_error() -> bool:
    for group in list(dist.distributed_c10d._world.pg_map):
        # A group may have no backend for GPUs, or one that keeps no errors.
        with contextlib.suppress(RuntimeError, AttributeError):
            if group._get_backend(torch.device("cuda")).get_error().name != "SUCCESS":
                return True
    return False
