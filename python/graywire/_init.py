"""``graywire.init``, which joins the job that the launcher describes."""

import json
import os
from collections.abc import Mapping, Sequence
from typing import Literal

from graywire import _native
from graywire._command import is_one_of_several_threads
from graywire._communicator import Communicator, start_world
from graywire._launch import needs_torchruns_store, readable

#: The variables by which a thread may keep its job or its rank apart from another's.
_NAMING = {"RANK", "MASTER_ADDR", "MASTER_PORT"} | {
    f"GRAYWIRE_{it}" for it in ("LAUNCH", "ATTEMPT", "JOB", "KEY", "STORE", "STORE_PORT")
}


def init(
    *,
    deadline: float | None = None,
    sum: Literal["exact", "ordered"] | None = None,
    watch_idle_links: bool | None = None,
    retry_in_place: bool | None = None,
    without_servers: Sequence[int] = (),
    variables: Mapping[str, str] | None = None,
) -> Communicator:
    """Joins the job that the launcher's variables describe, once all its ranks have done the same.

    A process that takes over from another returns once the survivors have recovered, or wait in a
    resync. No call then runs until all, it included, have called ``resync(step)``.

    Args:
        deadline: The seconds that a call may take, in place of ``GRAYWIRE_DEADLINE``.
        sum: How floats are added, in place of ``GRAYWIRE_SUM``.
        watch_idle_links: Whether a link that goes bad while the job is idle is still left within
            200 ms, at a cost in processor time, in place of ``GRAYWIRE_WATCH_IDLE_LINKS``.
        retry_in_place: Says that after an error the program repeats or skips only the calls that
            failed, so that subgroups and messages need no resync, in place of
            ``GRAYWIRE_RETRY_IN_PLACE``.
        without_servers: For a replacement in a job that has shrunk: all the servers that are out. It
            then joins the shrunk communicator.
        variables: Any others to use in place of the environment's, but for those that are the whole
            process's: ``GRAYWIRE_LOG``, ``_FLIGHTS`` and ``_STORE_COMMAND``.
    """
    settings = {**os.environ, **(variables or {})}
    if deadline is not None:
        settings["GRAYWIRE_DEADLINE"] = str(deadline)
    if sum is not None:
        settings["GRAYWIRE_SUM"] = sum
    if watch_idle_links is not None:
        settings["GRAYWIRE_WATCH_IDLE_LINKS"] = json.dumps(watch_idle_links)
    if retry_in_place is not None:
        settings["GRAYWIRE_RETRY_IN_PLACE"] = json.dumps(retry_in_place)
    is_named = not _NAMING.isdisjoint(variables or ())
    if not is_named and is_one_of_several_threads() and _native.seat(readable(settings))[1] > 1:
        raise ValueError(
            "several threads are running this code, and their jobs could be summed together; name "
            'each job, as by init(variables={"GRAYWIRE_ATTEMPT": name})'
        )
    if needs_torchruns_store(settings):
        from graywire._torchrun import meet_and_start

        return meet_and_start(settings, without_servers)
    return start_world(settings, without_servers)
