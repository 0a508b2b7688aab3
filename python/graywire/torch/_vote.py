"""One outcome for each step of a job whose collectives are NCCL's.

When NCCL fails, some ranks may have their sums while others have none, or have garbage from a kernel
that was aborted. So the ranks vote before any changes its weights, as in torchft. The vote is one of
Graywire's own collectives, which commits on every rank or on none.
"""

import array
import logging
import time

import torch
import torch.distributed as dist

from graywire import Communicator, StepFailed, TimedOut

#: How long to sleep between two looks at the GPU.
_POLL_S = 0.0002
#: These keep no error to look at, since the wait for a call raises it.
_RAISING_BACKENDS = "gloo", "graywire"
_GPU = torch.device("cuda")


def commit_step(comm: Communicator, step: int, *, ok: bool = True, timeout: float = 300) -> bool:
    """Whether every member of ``comm`` has finished this ``step``'s collectives. All get one answer.

    Call it after the backward pass, and run the optimizer only if it is true. This rank says yes if it
    is ``ok``, its GPU's current stream finishes within ``timeout`` seconds, and none of its process
    groups on a GPU has had an error, or may have had one that cannot be read. A rank that has died,
    or misses ``comm``'s deadline, says no.

    It is false on all if their steps differ. It raises :class:`graywire.Fenced` on a rank that cannot
    learn the answer.
    """
    ballot = array.array("B", [bool(ok) and _has_finished(timeout)])
    if comm._must_rejoin():
        # A blocking call would wait for a dead rank's replacement. This one fails without it.
        join = comm._native.join(comm._native.deadline)
        if not isinstance(join.error(), TimedOut):
            join.result()
    try:
        comm.start.all_reduce(ballot, "min", step=step).wait()
    except StepFailed:
        return False
    return bool(ballot[0])


def _has_finished(timeout: float) -> bool:
    """It polls, since a kernel that waits for a lost peer would hold a blocking wait for good."""
    groups = [it for it in list(dist.distributed_c10d._world.pg_map) if _GPU in it._device_types]
    if torch.cuda.is_initialized():
        done, until = torch.cuda.current_stream().record_event(), time.monotonic() + timeout
        while not done.query():
            if not all(map(_is_sound, groups)) or time.monotonic() > until:
                return False
            time.sleep(_POLL_S)
    # A kernel that is aborted ends like any other. PyTorch notes the error before it aborts.
    return all(map(_is_sound, groups))


def _is_sound(group: dist.ProcessGroup) -> bool:
    """Doubt says no. A group that another thread aborts notes no error, but leaves PyTorch's list."""
    if group not in dist.distributed_c10d._world.pg_map:
        return False
    try:
        backend = group._get_backend(_GPU)
        # TORCH_DISTRIBUTED_DEBUG=DETAIL wraps it.
        backend = getattr(backend, "wrapped_pg", backend)
        return backend.name() in _RAISING_BACKENDS or backend.get_error().name == "SUCCESS"
    except (RuntimeError, AttributeError) as error:
        logging.getLogger("graywire").error(
            "commit_step votes no: a group's error cannot be read: %s", error
        )
        return False
