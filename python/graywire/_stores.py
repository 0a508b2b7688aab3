"""What can be told of one of PyTorch's stores, which does not show its prefixes."""

import os
import secrets
from collections.abc import Callable
from typing import Any

import torch.distributed as dist

#: Calls a store's method within the caller's timeout.
Ask = Callable[..., Any]

#: Where ``graywire.init`` meets.
INITS_PREFIX = "graywire.init"
#: For each store that this process has met at, the prefixes that it has used there.
_prefixes: dict[bytes, list[bytes]] = {}


def layers(store: dist.Store) -> list[dist.Store]:
    """The ``store`` and those under it. The last has no prefix."""
    found = [store]
    while isinstance(store, dist.PrefixStore):
        found.append(store := store.underlying_store)
    return found


def must_meet(store: dist.Store, rank: int, size: int) -> bool:
    """Whether the ``store`` says more about who is in the job than its launch does."""
    get, launch = os.environ.get, os.environ.get("GRAYWIRE_LAUNCH", "")
    is_seated = (get("RANK"), get("WORLD_SIZE")) == (str(rank), str(size))
    is_named = "+meeting=" in launch or (launch and is_seated and not get("GRAYWIRE_SUPERVISOR"))
    return not (is_named or get("GRAYWIRE_FABRIC") or isinstance(layers(store)[-1], dist.HashStore))


def has_callers_prefix(store: dist.Store, ask: Ask) -> bool:
    """Whether the caller has made the store, and has not merely said where it is."""
    *prefixed, root = layers(store)
    if not prefixed:
        return True
    ask(prefixed[-1].set, probe := secrets.token_hex(16), "")
    is_usual = any(ask(root.check, [f"{it}/{probe}"]) for it in ("default_pg", INITS_PREFIX))
    ask(prefixed[-1].delete_key, probe)
    return not is_usual


def place_of(store: dist.Store, ask: Ask) -> str:
    """Stands, in this process, for an address and a prefix, even once that store is made anew."""
    *prefixed, root = layers(store)
    address = [getattr(root, it, None) for it in ("host", "port", "path")]
    if not prefixed:
        return str(address)
    whole, part = (
        ask(it.compare_set, "graywire place", "", secrets.token_hex(8)) for it in (root, store)
    )
    if part not in (used := _prefixes.setdefault(whole, [])):
        used.append(part)
    return f"{address} {used.index(part)}"
