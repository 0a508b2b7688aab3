"""Makes a Graywire job of ranks that know only PyTorch's store."""

import ipaddress
import json
import os
import secrets
import socket

import torch.distributed as dist


def meet(store: dist.Store, rank: int, size: int) -> dict[str, str]:
    """Returns the variables that name the job's key, and say where its ranks are to start a store.

    A key from ``GRAYWIRE_KEY`` is used as it is. Otherwise rank 0 makes one, and it crosses PyTorch's
    store, which anyone who can reach may read.
    """
    given = os.environ.get("GRAYWIRE_KEY")
    # Ranks in different network namespaces share a name but not a loopback.
    store.set(f"host/{rank}", f"{socket.gethostname()} {os.stat('/proc/self/ns/net').st_ino}")
    if rank == 0 and not store.check(["job"]):
        hosts = set(store.multi_get([f"host/{other}" for other in range(size)]))
        host = "127.0.0.1" if len(hosts) == 1 else _own_address(store)
        store.set("job", json.dumps([None if given else secrets.token_hex(16), host, _port(host)]))
    shared, host, port = json.loads(store.get("job"))
    if not (key := shared or given):
        raise ValueError("GRAYWIRE_KEY is set on rank 0, and so must be set on every rank")
    # The store takes the port after the launcher's.
    place = {"MASTER_ADDR": host, "MASTER_PORT": str(port - 1), "GRAYWIRE_STORE": ""}
    # These count the launcher's ranks, and would make a subgroup of as many seem to be all here.
    return {"GRAYWIRE_KEY": key, "LOCAL_WORLD_SIZE": "", "OMPI_COMM_WORLD_LOCAL_SIZE": "", **place}


def _port(host: str) -> int:
    """A port that is free on this machine."""
    with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as probe:
        probe.bind((host, 0))
        return int(probe.getsockname()[1])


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
