"""Finds the identity of a start, in the launcher's variables or else at torchrun's store."""

import contextlib
import os
import re
from collections.abc import Mapping
from datetime import timedelta

from graywire import _native


def forget_another_jobs_variables() -> None:
    """Removes those of Graywire's own that a rank has handed on to a job which it started."""
    for name in _native.stale_variables(readable(os.environ)):
        if "GRAYWIRE_" in name:
            os.environ.pop(name, None)


def is_torchruns(variables: Mapping[str, str]) -> bool:
    """torchrun sets that variable to nothing if it keeps no logs. The fabric is another launcher."""
    return "TORCHELASTIC_ERROR_FILE" in variables and not variables.get("GRAYWIRE_FABRIC")


def seated(rank: int, size: int) -> dict[str, str]:
    """The variables that put this rank and size before any launcher's."""
    return {"RANK": str(rank), "WORLD_SIZE": str(size), "GRAYWIRE_LAUNCHER": "env"}


def identity(variables: Mapping[str, str], rank: int, size: int) -> str | None:
    """That of a job of ``size`` ranks, if a launcher has started them all or the user has named it."""
    for numbers in ({}, seated(rank, size)):
        with contextlib.suppress(ValueError):
            name, launched = _native.identity(readable(variables) | numbers)
            if launched == size:
                return name
    return None


def shared_launch(variables: Mapping[str, str], rank: int, size: int) -> str:
    """The name that all the ranks at one store must have, which may be empty.

    It is the same whether or not a process's ``RANK`` happens to be that of the task that it is in.
    The ranks compare their programs, and a replacement may have been given the name of a meeting.
    """
    name = identity({**variables, "RANK": ""}, rank, size) or ""
    return re.sub(r"\+(meeting|program)=[^+]*", "", name)


def needs_torchruns_store(variables: Mapping[str, str]) -> bool:
    """Whether only that store can tell this start from the one before it."""
    if not is_torchruns(variables):
        return False
    try:
        # An exported name is the same at each restart.
        _native.identity(readable({**variables, "GRAYWIRE_LAUNCH": ""}))
    except ValueError:
        return variables.get("TORCHELASTIC_USE_AGENT_STORE") == "True"
    return False


def readable(variables: Mapping[str, str]) -> dict[str, str]:
    """Python hides an environment's other bytes in surrogates, which cannot cross into Rust."""
    return {
        name: value
        for name, value in variables.items()
        if not any("\ud800" <= character <= "\udfff" for character in name + value)
    }


def join_timeout(variables: Mapping[str, str]) -> timedelta:
    name = "GRAYWIRE_JOIN_TIMEOUT"
    return _native.seat(readable({name: variables.get(name, ""), **seated(0, 1)}))[2]
