"""Waits for something that must happen, however busy the machine is."""

import time
from collections.abc import Callable

PATIENCE_S = 90


class RigError(Exception):
    """The rig is not in a state in which it would measure anything."""


def happens(condition: Callable[[], object], patience_s: float) -> bool:
    deadline = time.monotonic() + patience_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def wait_for(what: str, condition: Callable[[], object]) -> None:
    if not happens(condition, PATIENCE_S):
        raise RigError(f"after {PATIENCE_S} s it is still not so that {what}")
