"""One rank of `unruly.py`: it calls, and after an error does whatever the documents let a caller do.

It never compares notes with another rank, and calls `resync` only because a rank has been replaced.
The step that all then give names an era, in which each counts its calls from 0.
"""

import json
import os
import random
import sys
import threading
import time
import zlib
from collections.abc import Callable
from pathlib import Path

import numpy as np
from record import Writer
from unruly_check import body, message

import graywire

FOLDER, LIFE = Path(sys.argv[1]), int(sys.argv[2])
JOB = json.loads((FOLDER / "job.json").read_text())
RANK = int(os.environ["RANK"])
LOG = Writer(FOLDER, f"rank-{RANK}")
ERRORS = (graywire.StepFailed, graywire.Fenced, graywire.TimedOut, graywire.ResyncNeeded)


def unruly() -> bool:
    return JOB["unruly"] and not (FOLDER / "calm").exists()


class Caller:
    def __init__(self, name: str, comm: graywire.Communicator):
        self.name, self.comm, self.made, self.sent = name, comm, 0, 0
        self.random = random.Random(f"{JOB['seed']} {name} {LIFE}")
        self.retries: list[tuple[int, np.ndarray]] = []
        self.era, self.must_resync = 0, comm.is_replacement
        self.awaited: tuple[np.ndarray, graywire.Handle] | None = None

    def write(self, event: str, **fields: object) -> None:
        LOG.write(event, comm=self.name, id=LIFE, era=self.era, **fields)

    def resync(self) -> None:
        """Each proposes the time, and the latest is taken."""
        step = time.monotonic_ns()
        while True:
            try:
                self.comm.resync(step)
                break
            except graywire.StepMismatch as error:
                step = error.highest
            except ERRORS as error:
                self.write("no recovery", why=str(error))
                step = time.monotonic_ns()
        self.era, self.made, self.must_resync = step, 0, False
        self.retries, self.awaited = [], None

    def prepare(self) -> tuple[int, int, np.ndarray]:
        """The head of the array has a slot for each member, which says whose call it is, and which."""
        n, size = self.made, self.comm.size
        self.made += 1
        if self.retries:
            input_, array = self.retries.pop(0)
        else:
            input_ = n
            array = np.concatenate(
                [np.zeros(size, JOB["dtype"]), body(JOB, self.comm.rank, size, LIFE, n)]
            )
        array[self.comm.rank] = LIFE << 24 | n
        self.write("call", n=n, input=input_, member=self.comm.rank, whole=not self.comm.failure)
        return n, input_, array

    def finish(self, call: tuple[int, int, np.ndarray], before: int, wait: Callable) -> None:
        n, input_, array = call
        try:
            wait()
        except ERRORS as error:
            self.must_resync |= "has asked to resync" in str(error)
            told = {key: getattr(error, key, None) for key in ("step", "committed")}
            intact = zlib.crc32(array.data) == before
            self.write("end", n=n, how=type(error).__name__, intact=intact, why=str(error), **told)
            if intact and self.random.random() < 0.5:
                self.retries.append((input_, array))
                return
        else:
            head, crc = array[: self.comm.size].tolist(), zlib.crc32(array[self.comm.size :].data)
            self.write("end", n=n, how="OK", head=[int(tag) for tag in head], crc=crc)
        array.fill(-1)  # A copy that is read after its call has ended would show in some sum.

    def block(self) -> None:
        call = self.prepare()
        self.finish(call, zlib.crc32(call[2].data), lambda: self.comm.all_reduce(call[2]))

    def overlap(self) -> None:
        started = []
        for _ in range(self.random.randint(1, 4)):
            call = self.prepare()
            started.append(
                (call, zlib.crc32(call[2].data), self.comm.start.all_reduce(call[2]).wait)
            )
        if unruly() and self.random.random() < 0.03:
            time.sleep(self.random.choice([0, 0.0003, 0.001, 0.005]))
            self.write("abandon")
            self.comm.abandon()
        for each in started:
            self.finish(*each)

    def mail(self) -> None:
        comm = self.comm
        self.sent += 1
        self.write("send", seq=self.sent)
        try:
            comm.start.send(message(LIFE, self.sent), (comm.rank + 1) % comm.size).wait()
            self.write("sent", seq=self.sent)
            for _ in range(2):
                # A receive that timed out would break its stream, so it stays posted until next time.
                if self.awaited is None:
                    out, source = np.zeros_like(message(0, 0)), (comm.rank - 1) % comm.size
                    self.awaited = out, comm.start.within(3600).receive(out, source)
                out, handle = self.awaited
                if not handle.done(0.003):
                    return
                self.awaited = None
                handle.wait()
                self.write("receive", sender=int(out[0]), seq=int(out[1]), crc=zlib.crc32(out.data))
        except ERRORS:
            pass

    def react(self) -> None:
        draw = self.random.random() if unruly() else 1
        if draw < 0.003:
            self.write("give up")
            if draw < 0.0015:
                self.comm.close()
            os._exit(1)
        if draw < 0.4:
            return  # It calls again without recovering.
        if draw < 0.41:
            time.sleep(JOB["deadline_s"] * self.random.choice([0.3, 1.3, 1.3, 4.5]))
        try:
            self.comm.recover()
            self.comm.acknowledge()
        except ERRORS as error:
            self.write("no recovery", why=str(error))

    def run(self) -> None:
        try:
            while True:
                if self.must_resync or self.comm.must_resync:
                    self.resync()
                self.random.choice([self.block, self.overlap])()
                if self.comm.failure:
                    self.react()
                elif self.random.random() < 0.3:
                    self.mail()
        except BaseException as error:
            self.write("crash", why=repr(error))
            os._exit(1)


def side(world: graywire.Communicator) -> None:
    try:
        group = world.subgroup("side", JOB["side"])
    except ERRORS as error:
        LOG.write("give up", why=str(error))
        os._exit(1)
    Caller("side", group).run()


if __name__ == "__main__":
    LOG.write("started", id=LIFE)
    world = graywire.init(retry_in_place=True)
    if RANK in JOB["side"]:
        threading.Thread(target=side, args=[world], daemon=True).start()
    Caller("world", world).run()
