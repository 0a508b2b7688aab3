"""Which of torchrun's starts this worker is of, when its agents lend one store to them all.

No variable says. A worker whose agent has died, or has been given up by the others, may linger at
that store with the very variables of its successor.
"""

import base64
import datetime
import io
import os
import pickle
import re
import socket
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import torch.distributed as dist

_REMEDY = (
    "set TORCH_DISABLE_SHARE_RDZV_TCP_STORE=1 for the agents, so that each start has its own store"
)
_DEFAULT_PORT = 29400


class Round(NamedTuple):
    """One start of all the workers."""

    name: str
    #: Where its workers meet, if not at the store that they were given.
    store: dist.TCPStore | None = None
    #: Whether the workers of one agent are restarted into the job that the others' are in.
    is_steady: bool = False
    #: Whether a worker must give up if its agent ends.
    needs_agent: bool = False


def find_round(
    env: Mapping[str, str], connect: Callable[[str, int], dist.TCPStore], ask: Callable[..., Any]
) -> Round:
    """``ask`` calls a store's method within the caller's timeout."""
    nodes, port, run = (
        env.get(it, "") for it in ("GROUP_WORLD_SIZE", "MASTER_PORT", "TORCHELASTIC_RUN_ID")
    )
    if env.get("TORCHELASTIC_USE_AGENT_STORE") != "True" or nodes in ("", "1"):
        # Each start has its own port, or there is one agent, which ends its last workers first.
        return Round(port, is_steady=nodes == "1")
    # An elastic rendezvous keeps its state at its endpoint.
    if endpoint := _option("rdzv_endpoint", env):
        found = re.fullmatch(r"\[?(.*?)]?(?::(\d+))?", endpoint)
        host, given = found.groups() if found else (endpoint, None)
        store, key = connect(host, int(given or _DEFAULT_PORT)), f"torch.rendezvous.{run}"
        if ask(store.check, [key]):
            return Round(f"{run} {_own_round(ask(store.get, key), env)}", store)
    # Only a static one has its agents assign the ranks in the store that they lend.
    if ask(connect(env["MASTER_ADDR"], int(port)).check, [f"{run}/torchelastic/role_info/0"]):
        return Round(port, is_steady=True, needs_agent=env.get("TORCHELASTIC_MAX_RESTARTS") != "0")
    raise ValueError(
        "this worker's agent has ended, or is not torchrun with a c10d rendezvous, so nothing shows "
        f"which start the worker is of; {_REMEDY}"
    )


def has_agent() -> bool:
    """Whether a process that has loaded PyTorch started this one's session, and is still there."""
    return any(
        os.getsid(it) != os.getsid(0) and b"libtorch" in _read(it, "maps") for it in _ancestors()
    )


def _own_round(stored: bytes, env: Mapping[str, str]) -> int:
    """The present round, if this worker's agent is in it. It would have ended its workers first."""
    try:
        state = _Unpickler(io.BytesIO(base64.b64decode(stored))).load()
        agents = {
            (it.addr, it.pid)
            for it, node in state.participants.items()
            if str(node) == env["GROUP_RANK"]
        }
        number, is_complete = int(state.round), state.complete
    except Exception as error:
        raise ValueError(f"cannot read torchrun's rendezvous ({error!r}); {_REMEDY}") from None
    address = _option("local_addr", env) or socket.getfqdn()
    if not (is_complete and agents & {(address, pid) for pid in _ancestors()}):
        raise ValueError(
            "this worker's agent is not seen in torchrun's present round, so its start may have been "
            f"given up; if the agent is only hidden from it, {_REMEDY}"
        )
    return number


class _Unpickler(pickle.Unpickler):
    """Anyone may have written the state, so its objects are made as mere holders of fields."""

    def find_class(self, module: str, name: str) -> Any:
        is_time = module == "datetime" and name in ("datetime", "timezone", "timedelta")
        return getattr(datetime, name) if is_time else type(name, (), {})


def _option(name: str, env: Mapping[str, str]) -> str | None:
    """One of torchrun's, from the nearest ancestor's command line or else from its variable."""
    pattern = re.compile(rf"\0--{name.replace('_', '[-_]')}[=\0]([^\0]*)")
    commands = (os.fsdecode(_read(pid, "cmdline")) for pid in _ancestors())
    found = next(filter(None, map(pattern.search, commands)), None)
    return found[1] if found else env.get(f"PET_{name.upper()}")


def _ancestors() -> Iterator[int]:
    pid = os.getppid()
    while pid and (fields := _read(pid, "stat").rpartition(b")")[2].split()):
        yield pid
        pid = int(fields[1])


def _read(pid: int, name: str) -> bytes:
    """Empty if the process has gone, or is another user's."""
    try:
        return Path(f"/proc/{pid}/{name}").read_bytes()
    except OSError:
        return b""
