"""Ranks that run whatever code they are sent."""

import json
import os
import select
import signal
import subprocess
from collections.abc import Sequence
from typing import Any

from rig import PYTHON, World, job_variables

SERVE = """
import json, sys, graywire, numpy as np
def init():
    global comm
    comm = graywire.init()
def reduce(value, group=None):
    (group or comm).all_reduce(array := np.full(4, value, np.int64))
    return int(array[0])
for line in sys.stdin:
    try:
        exec(line)
        answer = "ok", ""
    except Exception as error:
        answer = type(error).__name__, str(error)
    print(json.dumps(answer), flush=True)
"""


class Rank:
    """Answers each line of code with ["ok", ""], or with an exception's name and text."""

    def __init__(self, world: World, host: int, env: dict[str, object]) -> None:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self._process = world.start(host, PYTHON, "-c", SERVE, env=env, **pipes)

    def begin(self, code: str) -> "Rank":
        print(code, file=self._process.stdin, flush=True)
        return self

    def end(self) -> Any:
        answers = self._process.stdout
        assert answers
        is_ready = select.select([answers], [], [], 30)[0]
        return json.loads(answers.readline()) if is_ready else ["pending", ""]

    def do(self, code: str) -> Any:
        return self.begin(code).end()

    def pause(self) -> None:
        self._process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self._process.pid, os.WSTOPPED)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()


class Puppets:
    """`places` has each rank's host."""

    def __init__(self, world: World, places: Sequence[int], **env: object) -> None:
        self._world, self._places = world, places
        self._env = job_variables(world, places) | {"GRAYWIRE_LOG": "off"} | env

    def spawn(self, rank: int, **env: object) -> Rank:
        return Rank(self._world, self._places[rank], self._env | {"RANK": rank} | env)


def each(ranks: Sequence[Rank], code: str) -> list[Any]:
    return [it.end() for it in [it.begin(code) for it in ranks]]


def all_ok(answers: Sequence[Any]) -> None:
    if any(it[0] != "ok" for it in answers):
        raise RuntimeError(f"a healthy call failed: {answers}")
