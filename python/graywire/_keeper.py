"""Keeps a job's embedded store in a process of its own, for as long as any rank lives.

Inside a rank the store would die with that rank, just when the survivors need it to agree on what
happened. Each rank holds a connection to the keeper, its *lease*; when the last closes, it exits.
"""

import asyncio
import contextlib
import hashlib
import hmac
import json
import os
import resource
import socket
import subprocess
import sys
import tempfile
from typing import NamedTuple

from graywire._errors import GraywireError
from graywire._native import Store

_PATIENCE_S = 60


class Keeper(NamedTuple):
    """Where a keeper listens."""

    host: str
    store: str
    lease_port: int

    @classmethod
    def spawn(cls, host: str, key: str) -> "Keeper":
        """Starts one on ``host``, an address of this machine. The caller must take a lease soon."""
        # The key goes by pipe, as anyone can read a command line. In a session of its own, the keeper
        # is spared the signals that a launcher sends to this rank's process group.
        command = [sys.executable, "-P", "-m", __name__, host]
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
        ) as starter:
            answer, _ = starter.communicate(key.encode())
        if not answer:
            raise GraywireError(f"could not start the job's store on {host}")
        return cls(*json.loads(answer))

    def lease(self, key: str) -> socket.socket:
        """The keeper lives at least until this is closed."""
        lease = socket.create_connection((self.host, self.lease_port), _PATIENCE_S)
        lease.sendall(_token(key))
        return lease


def _token(key: str) -> bytes:
    return hmac.digest(key.encode(), b"graywire lease", hashlib.sha256)


async def _outlive_leases(listener: socket.socket, token: bytes) -> None:
    leases = 0
    taken, released = asyncio.Event(), asyncio.Event()

    async def hold(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        nonlocal leases
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            shown = await asyncio.wait_for(reader.readexactly(len(token)), _PATIENCE_S)
            if hmac.compare_digest(shown, token):
                leases += 1
                taken.set()
                try:
                    await reader.read(1)
                finally:
                    leases -= 1
                    if leases == 0:
                        released.set()

    await asyncio.start_server(hold, sock=listener, backlog=socket.SOMAXCONN)
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(taken.wait(), _PATIENCE_S)
        await released.wait()


def _main(host: str) -> None:
    key = sys.stdin.read()
    # The process that was spawned ends here, so that the rank is left no child to reap.
    if os.fork():
        return
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with tempfile.NamedTemporaryFile(prefix="graywire-") as file:
        store = Store(host, key, file.name)
    listener = socket.create_server(
        (host, 0), family=socket.AF_INET6 if ":" in host else socket.AF_INET
    )
    # Leases inherit this, so one whose machine has vanished ends too.
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    print(json.dumps(Keeper(host, store.address, listener.getsockname()[1])), flush=True)
    os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
    asyncio.run(_outlive_leases(listener, _token(key)))


if __name__ == "__main__":
    _main(sys.argv[1])
