"""Which of torchrun's starts this worker is of, when its agents lend one store to them all.

No variable says. A worker whose agent has died, or has been given up by the others, may linger at
that store with the very variables of its successor.
"""

import base64
import contextlib
import datetime
import functools
import importlib
import io
import os
import pickle
import re
import socket
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import torch.distributed as dist

from graywire import _native
from graywire._stores import Ask

_REMEDY = (
    "set TORCH_DISABLE_SHARE_RDZV_TCP_STORE=1 for the agents, so that each start has its own store"
)
_STATIC_REMEDY = "give each run a new GRAYWIRE_LAUNCH, and --max-restarts=0"
_DEFAULT_PORT, _ACCELERATES_PORT = 29400, 29500
#: The states of a TCP socket in ``/proc``.
_ESTABLISHED, _CLOSE_WAIT = "01", "08"


class Agent:
    """The agent that started the ``task``, which is this process or a wrapper of it."""

    def __init__(self, task: int, env: Mapping[str, str]) -> None:
        self._task, self._pid = task, _parent(task)
        pairs = (it.partition("=") for it in os.fsdecode(_read(task, "environ")).split("\0"))
        first = {name: value for name, _, value in pairs}
        mark = "TORCHELASTIC_ERROR_FILE"
        #: As the agent gave them. A script may have changed its own, to meet somewhere else.
        self.variables = {**env, **first} if first.get(mark) == env[mark] else env
        began = _stat(self._pid)[19:20]
        self.name = f"{_native.neighbourhood()} {self._pid} {began}"
        self.began, self.task_began = _birth(self._pid), _birth(task)

    def is_there(self) -> bool:
        """An orphan may have been adopted by that very agent, but the head of its session is gone."""
        session, agents = _stat(self._task)[3:4], _stat(self._pid)[3:4]
        is_child = _parent(self._task) == self._pid and session in ([b"%d" % self._task], agents)
        return is_child and self._has_pytorch

    @functools.cached_property
    def _has_pytorch(self) -> bool:
        return b"libtorch" in _read(self._pid, "maps")

    def has_lost_its_store(self, port: int) -> bool:
        """If so, the one that is there now is another run's."""
        files, states = set(), set()
        with contextlib.suppress(OSError):
            for file in Path(f"/proc/{self._pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    files.add(os.readlink(file))
        for table in ("net/tcp", "net/tcp6"):
            for fields in map(str.split, _read(self._pid, table).decode().splitlines()[1:]):
                if f"socket:[{fields[9]}]" in files and fields[2].endswith(f":{port:04X}"):
                    states.add(fields[3])
        return _CLOSE_WAIT in states and _ESTABLISHED not in states


class Round(NamedTuple):
    """One start of all the workers."""

    name: str
    #: Stands in for the store that the agents lend, whose address they may not agree on.
    store: dist.TCPStore | None = None
    #: Whether a lost worker's successor joins the job that the others are in.
    is_steady: bool = False
    #: With this agent, if the name is not proof enough, a worker must give up.
    agent: Agent | None = None
    #: Whether any agent that is given the store's address is taken for one of this start's.
    is_open: bool = False
    #: Raises unless this is still the present round of an elastic rendezvous, whose state it reads.
    confirm: Callable[[Ask], None] | None = None

    def check(self) -> None:
        if self.agent and not self.agent.is_there():
            remedy = _STATIC_REMEDY if self.is_open else _REMEDY
            raise ValueError(
                "torchrun's agent has ended, or has ended this worker's wrapper, so this rank's "
                f"start may have been given up; if the agent is only hidden from it, {remedy}"
            )


def find_round(
    agent: Agent, is_named: bool, connect: Callable[[str, int], dist.TCPStore], ask: Ask
) -> Round:
    """The user may have named the run, which is then also its only start if it has no restarts."""
    env = agent.variables
    nodes, port, run = (
        env.get(it, "") for it in ("GROUP_WORLD_SIZE", "MASTER_PORT", "TORCHELASTIC_RUN_ID")
    )
    if env.get("TORCHELASTIC_USE_AGENT_STORE") != "True" or not nodes:
        # Each start has its own port.
        return Round(port, is_steady=nodes == "1")
    if nodes == "1" and (file := env["TORCHELASTIC_ERROR_FILE"]):
        # Each attempt has its own folder.
        return Round(str(Path(file).parent.parent), is_steady=True)
    if nodes == "1":
        attempt = env.get("TORCHELASTIC_RESTART_COUNT")
        return Round(f"{run} {port} {attempt}", is_steady=True, agent=agent)
    # An elastic rendezvous keeps its state at its endpoint.
    if endpoint := _option("rdzv_endpoint", env) or _accelerates_endpoint(env):
        found = re.fullmatch(r"\[?(.*?)]?(?::(\d+))?", endpoint)
        host, given = found.groups() if found else (endpoint, None)
        store, key = connect(host, int(given or _DEFAULT_PORT)), f"torch.rendezvous.{run}"
        if ask(store.check, [key]):
            number = _own_round(ask(store.get, key), env)

            def confirm(ask: Ask) -> None:
                if _own_round(ask(store.get, key), env) != number:
                    raise ValueError("torchrun has given up this worker's round")

            return Round(f"{run} {number}", store, agent=agent, confirm=confirm)
    # Only a static one has its agents assign the ranks in the store that they lend.
    if ask(connect(env["MASTER_ADDR"], int(port)).check, [f"{run}/torchelastic/role_info/0"]):
        if agent.has_lost_its_store(int(port)):
            raise ValueError(
                "the torchrun on this run's first node has ended, and another has its port; start "
                "this node's torchrun again too"
            )
        is_proven = is_named and env.get("TORCHELASTIC_MAX_RESTARTS") == "0"
        return Round(f"{run} {port}", None, True, None if is_proven else agent, is_open=True)
    raise ValueError(
        "this worker's agent has ended, or is not torchrun with a c10d rendezvous, so nothing shows "
        f"which start the worker is of; {_REMEDY}"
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


def _accelerates_endpoint(env: Mapping[str, str]) -> str | None:
    """``accelerate launch`` is itself the agent, and has the endpoint from its options or its file."""
    if "ACCELERATE_MIXED_PRECISION" not in env:
        return None
    host, port = (_option(f"main_process_{it}", env) for it in ("ip", "port"))
    if not (host and port):
        with contextlib.suppress(ImportError, OSError, ValueError, AttributeError):
            files = importlib.import_module("accelerate.commands.config.config_args")
            saved = files.load_config_from_file(_option("config_file", env))
            host, port = host or saved.main_process_ip, port or saved.main_process_port
    return host and f"{host}:{port or _ACCELERATES_PORT}"


def _ancestors() -> Iterator[int]:
    pid = os.getpid()
    while pid := _parent(pid):
        yield pid


def _parent(pid: int) -> int:
    return int(fields[1]) if (fields := _stat(pid)) else 0


def _birth(pid: int) -> float:
    """In seconds since the boot, or 0 if the process is not seen."""
    return int(fields[19]) / os.sysconf("SC_CLK_TCK") if (fields := _stat(pid)) else 0.0


def _stat(pid: int) -> list[bytes]:
    """The fields that follow the command's name."""
    return _read(pid, "stat").rpartition(b")")[2].split()


def _read(pid: int, name: str) -> bytes:
    """Empty if the process has gone, or is another user's."""
    try:
        return Path(f"/proc/{pid}/{name}").read_bytes()
    except OSError:
        return b""
