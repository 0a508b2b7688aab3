"""Raises on every rank if, after a recovery, the ranks would train different models."""

from collections.abc import Sequence
from typing import NamedTuple

from torch.nn import Module

from graywire import GraywireError
from graywire.torch import _state
from graywire.torch._progress import Progress
from graywire.torch._record import gather_bytes, gather_numbers
from graywire.torch._state import Stateful, digest

OUT_OF_REACH = "what a step does to the model must depend only on state that `train` holds"


class Facts(NamedTuple):
    """What a rank knows of one holder's state."""

    #: Its digest when the call began.
    first: int
    #: Whether it differs from that which it was last given to load.
    is_inexact: bool
    #: Whether it was last used in a call that this rank skipped.
    is_missed: bool


def check_weights(model: Module, when: str) -> None:
    ignored = getattr(model, "_ddp_params_and_buffers_to_ignore", ())
    shared = [it for name, it in model.named_parameters() if name not in ignored]
    if len(set(gather_bytes(str(digest(shared)).encode()))) > 1:
        raise GraywireError(f"the ranks' weights have parted in {when}: {OUT_OF_REACH}")


def compare(
    model: Module,
    holders: Sequence[Stateful],
    facts: Sequence[Facts],
    ranks: Sequence[Progress],
    source: int,
    keepers: list[int],
    takers: list[int],
) -> None:
    has_taken = bool(takers) or any(it.has_taken for it in ranks)
    has_recovered = has_taken or any(it.has_failed for it in ranks)
    skippers = [rank for rank in keepers if ranks[rank].has_skipped]
    optimizer, *also = holders[1:]
    # What DDP is told to ignore may be each rank's own, so long as no rank has had to take it.
    own = () if has_taken else getattr(model, "_ddp_params_and_buffers_to_ignore", ())
    parameters = {name: it for name, it in model.named_parameters() if name not in own}
    loose = _state.loose_parameters(holders[:2]) if has_taken else []
    present = [parameters, None if own else (optimizer.state_dict(), loose)]
    present += [holder.state_dict() for holder in also]
    told = [(digest(it), *more) for it, more in zip(present, facts, strict=True)]
    rows = gather_numbers([number for it in told for number in it], "of train's digests")
    for index, holder in enumerate(holders):
        now, first, inexact, misses = ([row[4 * index + at] for row in rows] for at in range(4))
        odd = [rank for rank, it in enumerate(inexact) if it]
        if index == 0 and not has_recovered:
            # The script may have made new weights, and DDP is about to give all ranks rank 0's.
            if len(skippers) < len(keepers) and 0 in _strays(now, skippers, keepers):
                odd.append(0)
        elif index < 2:
            odd += [rank for rank in keepers + takers if now[rank] != now[source]]
        elif _is_own(now, first, keepers):
            odd = []
        if suspects := [rank for rank in keepers if misses[rank]]:
            odd += _strays(now, suspects, keepers)
        elif index >= 2 and len(keepers) - len(skippers) > 1:
            # It may be a new object around an earlier call's state.
            odd += _strays(now, skippers, keepers)
        if odd:
            peer = f"that on rank {source}" if odd[0] != source else "the job's"
            raise GraywireError(
                f"after a recovery, the state of {type(holder).__name__} on rank {odd[0]} is not "
                f"{peer}: it must be alike on all ranks, and must load exactly"
            )


def _strays(now: list[int], suspects: list[int], keepers: list[int]) -> list[int]:
    """The suspects whose state the other keepers do not bear out, unless each of those has its own."""
    others = {now[rank] for rank in keepers if rank not in suspects}
    return [rank for rank in suspects if len(others) < 2 and now[rank] not in others]


def _is_own(now: list[int], first: list[int], keepers: list[int]) -> bool:
    """Whether a state differs among the ranks that kept theirs or, if only one did, differed at first."""
    return len({now[rank] for rank in keepers} if len(keepers) > 1 else set(first)) > 1
