"""What a script's ``build`` gives to ``train``."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any


def _from_zero() -> int:
    return 0


@dataclass
class Run:
    """What ``build`` returns."""

    #: One whole step: data, both passes, the update, validation, checkpoints. It may run again.
    step: Callable[[int], object]
    #: All that steps change, by name: modules, optimizers, tensors, random generators, lists,
    #: dictionaries, and objects with ``state_dict`` and ``load_state_dict``.
    state: dict[str, Any]
    #: Runs if there is no snapshot to go on from. It may read a checkpoint, and returns the first
    #: step.
    start: Callable[[], int] = _from_zero
    #: What steps may change, or a restart find changed, although no weight depends on it: objects,
    #: or the names of variables, of environment variables and of packages.
    ignore: Sequence[Any] = ()
    #: The step that ``start`` would return now. It changes nothing. A snapshot that the checkpoint
    #: has left behind is passed over. A named run that has a ``start`` needs this.
    latest: Callable[[], int] | None = None


def has_start(run: Run) -> bool:
    return run.start is not _from_zero


def first_step(name: str, function: Callable[[], int]) -> int:
    if not isinstance(step := function(), int) or step < 0:
        raise TypeError(f"`{name}` must return the first step's number, and not {step!r}")
    return step
