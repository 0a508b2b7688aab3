"""Data-parallel training that outlives lost ranks, with no checkpoint."""

import logging
import time
from collections.abc import Callable, Sequence

import torch.distributed as dist
from torch.nn import Module
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer

from graywire import Fenced, TimedOut
from graywire.torch._job import abandon, communicator, end_calls, has_failed, label, meet, rejoin
from graywire.torch._replica import Replica
from graywire.torch._state import Stateful

_log = logging.getLogger("graywire")

#: How long, in seconds, a rank that has been fenced may take to read how its call ended.
_READING_S = 5


def train(
    model: Module,
    optimizer: Optimizer,
    backward: Callable[[Module, int], object],
    steps: int,
    *,
    start: int = 0,
    after_step: Callable[[int], object] = lambda step: None,
    also: Sequence[Stateful] = (),
    wrap: Callable[[Module], DistributedDataParallel] = DistributedDataParallel,
    most_retries: int = 10,
) -> None:
    """Runs the steps from ``start`` up to ``steps``, each exactly once, whichever ranks are lost.

    When a step fails, the survivors wait for the job to be whole. A replacement runs the same script,
    and here takes its state from a peer, as does a rank that was fenced. Then the step is retried.
    If the ranks' weights or optimizers differ after that, every rank raises ``GraywireError``.

    Args:
        model: Not wrapped in DDP. Every rank must hold all of it.
        optimizer: Zeroed before each step, and stepped after it.
        backward: Given the wrapped model and the step, computes the gradients. It may make collective
            calls, and may be run again. If its data and its random numbers depend only on the step and
            the rank, faults change no bit of the weights.
        after_step: Runs after the optimizer has stepped, say to step a scheduler. The step can no longer
            be undone, so a rank whose collective call fails here or in the optimizer must take a peer's
            state. If that befalls them all, they raise. A rank that takes a peer's state does not run
            it for the steps that it has missed.
        also: Any other state to hand over, such as that scheduler. Nothing else of the script's is seen.
        wrap: Wraps the model, afresh after each failure: DDP changes its buckets as it runs, and a
            newcomer's would not match.
        most_retries: How often one step may fail before its error is raised.
    """
    replica, retries = Replica(model, optimizer, also, start, steps), 0
    # The survivors wait for a newcomer in a recovery.
    is_recovery = replica.is_newcomer
    while True:
        # Ranks come here from different steps, and calls with different labels do not pair.
        label(0)
        wrapped = None
        has_groups = rejoin(replica.may_lack_groups) if is_recovery else meet()
        is_recovery = True
        try:
            if (next_move := replica.catch_up(most_retries, has_groups)) == "again":
                continue
            if next_move == "leave":
                break
            label(replica.done)
            wrapped = replica.wrap(wrap)
            replica.practise(wrapped, backward)
            while (step := replica.done) < steps:
                label(step)
                replica.record()
                optimizer.zero_grad()
                backward(wrapped, step)
                # The next forward pass would do this, and by then rank 0's buffers may have died with it.
                if wrapped.broadcast_buffers and wrapped.modules_buffers:
                    wrapped._sync_buffers()
                if not replica.commit():
                    break
                optimizer.step()
                after_step(step)
                replica.end_update(wrapped)
                retries = 0
            else:
                label(steps)
                replica.record()
                _await_the_others()
                break
        except RuntimeError as error:
            if isinstance(error, TimedOut):
                # A message is late. That fails no collective, so the other ranks must be told.
                abandon()
            # From inside DDP's backward, an error comes as a plain RuntimeError.
            elif not (has_failed() if has_groups else communicator().failure):
                raise
            if (retries := retries + 1) > most_retries:
                raise
            _log.warning("recovering, after %d steps: %s", replica.done, str(error).splitlines()[0])
            if 2 * retries >= most_retries:
                _await_whole_deadlines()
        finally:
            label(None)
            replica.note_unwrapped()
            if wrapped is not None:
                wrapped._remove_autograd_hooks()
        # A hook's callback may still be writing to what is rolled back.
        end_calls()
        replica.roll_back()
    replica.leave()


def _await_whole_deadlines() -> None:
    """One long wait for a core shortens the next deadlines, and every retry could fail for that alone."""
    world = communicator()._native
    time.sleep(min(world.shortened_for(), world.join_timeout / 2).total_seconds())


def _await_the_others() -> None:
    """Nobody may leave while another rank could still need its state."""
    world = communicator()
    try:
        dist.barrier()
    except Fenced:
        # If it committed, the others have left, and will come to no recovery.
        give_up = time.monotonic() + _READING_S
        place = world.calls - 1
        while (ends := [it.committed for it in world.fenced_calls if it.place == place]) != [True]:
            if ends != [None] or time.monotonic() > give_up:
                raise
            time.sleep(0.01)
