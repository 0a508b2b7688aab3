"""Makes a Graywire job of ranks that know only PyTorch's store."""

import ipaddress
import json
import os
import secrets
import socket

import torch.distributed as dist

from graywire._keeper import Keeper


def meet(store: dist.Store, rank: int, size: int) -> tuple[dict[str, str], socket.socket]:
    """Returns the variables that name the job's store and key, and this rank's lease on that store.

    A key from ``GRAYWIRE_KEY`` is used as it is. Otherwise rank 0 makes one, and it crosses PyTorch's
    store, which anyone who can reach may read.
    """
    given = os.environ.get("GRAYWIRE_KEY")
    # Ranks in different network namespaces share a name but not a loopback.
    store.set(f"host/{rank}", f"{socket.gethostname()} {os.stat('/proc/self/ns/net').st_ino}")
    lease = None
    if rank == 0 and not store.check(["job"]):
        hosts = set(store.multi_get([f"host/{other}" for other in range(size)]))
        secret = given or secrets.token_hex(16)
        keeper = Keeper.spawn("127.0.0.1" if len(hosts) == 1 else _own_address(store), secret)
        lease = keeper.lease(secret)
        store.set("job", json.dumps([None if given else secret, keeper]))
    shared, place = json.loads(store.get("job"))
    key, keeper = shared or given, Keeper(*place)
    if not key:
        raise ValueError("GRAYWIRE_KEY is set on rank 0, and so must be set on every rank")
    variables = {"GRAYWIRE_KEY": key, "GRAYWIRE_STORE": keeper.store, "MASTER_ADDR": keeper.host}
    return variables, lease or keeper.lease(key)


def _own_address(store: dist.Store) -> str:
    """An address by which other machines reach this one: the one that faces PyTorch's store."""
    while isinstance(store, dist.PrefixStore):
        store = store.underlying_store
    names = [
        store.host if isinstance(store, dist.TCPStore) else None,
        os.environ.get("MASTER_ADDR"),
    ]
    for name in filter(None, [*names, socket.gethostname()]):
        family, kind, _, _, target = socket.getaddrinfo(name, 1, type=socket.SOCK_DGRAM)[0]
        with socket.socket(family, kind) as probe:
            probe.connect(target)
            address = str(probe.getsockname()[0])
        if not ipaddress.ip_address(address).is_loopback:
            return address
    raise ValueError("this machine's name leads to its loopback: set MASTER_ADDR to its address")
