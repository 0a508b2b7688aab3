"""``graywire.init`` under a torchrun of several nodes, where only its store tells starts apart."""

import time
from collections.abc import Mapping, Sequence
from datetime import timedelta

import torch.distributed as dist

from graywire import _native
from graywire._communicator import Communicator, start_world
from graywire._errors import TimedOut
from graywire._launch import readable
from graywire._rendezvous import Rendezvous, Scope
from graywire._stores import INITS_PREFIX


def meet_and_start(env: Mapping[str, str], without_servers: Sequence[int]) -> Communicator:
    """Meets the other ranks as PyTorch's backend does, and joins the job that they name."""
    (rank, size, timeout), began = _native.seat(readable(env)), time.monotonic()

    def spent() -> timedelta:
        return timedelta(seconds=time.monotonic() - began)

    has_store = bool(env.get("GRAYWIRE_STORE"))
    try:
        server = dist.TCPStore(env["MASTER_ADDR"], int(env["MASTER_PORT"]), timeout=timeout)
        store, scope = dist.PrefixStore(INITS_PREFIX, server), Scope("", is_launchers=True)
        rendezvous = Rendezvous(store, rank, size, timeout - spent(), scope, env, has_store)
    except dist.DistError as error:
        raise TimedOut(f"the ranks could not meet at torchrun's store: {error}") from None
    with rendezvous.waiting():
        settings = {**env, **rendezvous.variables()}
        lineage = [env.get(f"GRAYWIRE_{it}", "") for it in ("LAUNCH", "ATTEMPT")]
        world = start_world(
            settings,
            without_servers,
            (timeout, spent()),
            f"torchrun {lineage}",
            venue=rendezvous.venue,
        )
    # A member that has failed leads the workers of an agent that has restarted them back to the job.
    world._resources.enter_context(rendezvous.waiting(lambda: world.failure))
    return world
