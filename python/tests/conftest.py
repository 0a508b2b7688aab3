"""Runs a function as every rank of a job, each in a process forked from the test's."""

import faulthandler
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Generator, Iterator
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import pytest
from forking import Context

#: Only a hang takes this long.
PATIENCE_S = 120

fork = Context()

#: Has a rank print its threads' stacks.
SHOW_STACKS = signal.SIGRTMAX - 4


class Job:
    """Four ranks on two servers, in direct mode on the loopback."""

    size = 4

    def __init__(self) -> None:
        key = os.urandom(16).hex()
        # It stays bound, so that the kernel gives its port to nobody else before the store listens there.
        self._port = socket.socket()
        self._port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._port.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{self._port.getsockname()[1]}"
        self._ranks: dict[int, tuple[Any, Connection]] = {}
        self.variables = {
            "GRAYWIRE_KEY": key,
            "GRAYWIRE_LAUNCH": os.urandom(8).hex(),
            "GRAYWIRE_STORE": address,
            "GRAYWIRE_DEADLINE": "60",
        }
        self._start_store()

    def empty_store(self) -> None:
        self.restore_store(b"")

    def back_up_store(self) -> bytes:
        with open(f"/proc/{self._store.pid}/fd/0", "rb") as log:
            return log.read()

    def restore_store(self, backup: bytes) -> None:
        self._store.kill()
        self._store.wait()
        self._start_store(backup)

    def _start_store(self, backup: bytes = b"") -> None:
        with tempfile.TemporaryFile() as log:
            log.write(backup)
            log.seek(0)
            command = [sys.executable, "-m", "graywire", "internal", "store"]
            self._store = subprocess.Popen(
                command, stdin=log, stdout=subprocess.DEVNULL, env=os.environ | self.variables
            )

    def start(self, main: Callable[[], Any], *ranks: int) -> None:
        for rank in ranks or range(self.size):
            ours, theirs = fork.Pipe(duplex=False)
            process = fork.Process(target=self._rank, args=(main, rank, theirs))
            process.start()
            theirs.close()
            self._ranks[rank] = process, ours

    def results(self, *ranks: int) -> list[Any]:
        results = []
        for rank in ranks or range(self.size):
            _, pipe = self._ranks[rank]
            assert pipe.poll(PATIENCE_S), self._show_stacks() or f"rank {rank} hangs"
            result, error = pipe.recv()
            assert error is None, f"rank {rank} raised:\n{error}"
            results.append(result)
        return results

    def run(self, main: Callable[[], Any]) -> list[Any]:
        self.start(main)
        return self.results()

    def await_death(self, rank: int) -> None:
        process, _ = self._ranks[rank]
        process.join(PATIENCE_S)
        assert process.exitcode == -signal.SIGKILL

    def signal(self, rank: int, number: int) -> None:
        os.kill(self._ranks[rank][0].pid, number)

    def end(self) -> None:
        for process, _ in self._ranks.values():
            process.kill()
            process.join()
        self._store.kill()
        self._store.wait()
        self._port.close()

    def _show_stacks(self) -> None:
        for rank, (process, _) in self._ranks.items():
            if process.is_alive():
                print(f"Rank {rank}, unless it is stopped, is here:", file=sys.stderr, flush=True)
                self.signal(rank, SHOW_STACKS)
                time.sleep(0.2)

    def _rank(self, main: Callable[[], Any], rank: int, pipe: Connection) -> None:
        place = {
            "RANK": rank,
            "WORLD_SIZE": self.size,
            "LOCAL_RANK": rank % 2,
            "GRAYWIRE_SERVER": rank // 2,
        }
        os.environ |= {**self.variables, **{name: str(value) for name, value in place.items()}}
        # A shell's `&` starts the suite with SIGINT ignored, and Python then installs no handler.
        signal.signal(signal.SIGINT, signal.default_int_handler)
        faulthandler.register(SHOW_STACKS, file=2)
        try:
            pipe.send((main(), None))
        except BaseException:
            pipe.send((None, traceback.format_exc()))
        # A forked process runs no exit handlers, so it could not leave the job in good order.
        time.sleep(PATIENCE_S)


@pytest.fixture
def job() -> Iterator[Job]:
    job = Job()
    yield job
    job.end()


def pytest_collection_finish() -> None:
    """OpenMP's threads do not survive a fork. If a test started them, a later one's ranks could crash."""
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(1)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(
    item: pytest.Item, call: pytest.CallInfo[None]
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """Under `scripts/test`, keeps the files and flight records of a test that fails."""
    report = yield
    if report.failed and (logs := os.environ.get("TEST_LOGS")):
        kept = Path(tempfile.mkdtemp(prefix="files-", dir=logs))
        for record in Path(tempfile.gettempdir()).glob("graywire-*/flights-*"):
            if record.stat().st_mtime >= call.start:
                shutil.copytree(record, kept / record.name)
        if own := getattr(item, "funcargs", {}).get("tmp_path"):
            subprocess.run(["cp", "-r", own, kept])
        report.sections.append(("Its files are kept in", str(kept)))
    return report
