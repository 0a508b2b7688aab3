"""One rank: python -m starts.script FOLDER. A script that counts its steps and keeps weights, and that begins again from step 0 whenever it is restarted.

It never labels a call, and all its calls have one shape, so only the library can keep one step apart from another.
"""
import os, time, zlib

import graywire
import numpy as np

from recovery import client
from recovery.client import Act, board, deadline, dice, here, job, join_timeout, note, pid, size
from starts.oracle import LIFE


class Step(client.Call):
    def __init__(self, script):
        super().__init__(script.comm, None, ["step", script.step], "all_reduce", 0, job["count"])
        self.weights = script.weights

    def state(self):
        if self.outcome == "OK":
            self.weights -= self.array[1:]
        return dict(super().state(), weights=zlib.crc32(self.weights))


class Script(client.Caller):
    """With `stubborn` at 0 it is the loop of docs/python.md. Otherwise it is a plain retry loop, which gives its step only after that many refusals,
    or when it is behind. With `reopens` it may answer an error by closing, and calling `init` again."""

    def __init__(self, comm):
        super().__init__(comm)
        self.step, self.weights, self.refusals, self.is_behind, self.lives = 0, np.zeros(job["count"] - 1, "<i8"), 0, False, 0

    def run(self):
        while True:
            if self.is_behind or self.asked[0] > self.synced or (self.refusals >= job["stubborn"] if job["stubborn"] else self.comm.failure or self.comm.must_resync):
                if not self.catch_up():
                    time.sleep(0.005)
                    continue
            if (call := Step(self)).finish():
                self.step += 1
            elif job["stubborn"]:
                self.retry(call.outcome)
            time.sleep(job["pause"])

    def retry(self, outcome):
        if outcome == "ResyncNeeded":
            self.refusals += 1
        elif not board[size, client.BEHAVE] and dice.random() < job.get("reopens", 0):
            self.reopen()
        elif outcome != "StepFailed" and self.recover():
            self.is_behind = self.acknowledge() != 0

    def reopen(self):
        """The record has it as another process, although it keeps its step and its weights."""
        note("misdeed", kind="reopen")
        Act("close", 2 * deadline + 1).end(self.comm.close)
        note("quit")
        self.lives += 1
        here.pid = pid + self.lives * LIFE
        self.comm = client.join()

    def give(self, step):
        act, told = Act("resync", join_timeout, given=step), {}

        def resync():
            try:
                self.comm.resync(step)
            except graywire.StepMismatch as error:
                told.update(lowest=error.lowest, highest=error.highest, leader=error.leader)
                raise
        return act.end(resync, lambda: told), told

    def catch_up(self):
        if job["stubborn"]:  # The others may be retrying, and are asked to come too.
            note("misdeed", kind="resync")
            if self.asked[0] <= self.synced:
                self.asked[0] = time.monotonic()
        self.is_behind = bool(job["stubborn"])
        agreed, told = self.give(self.step)
        if told:
            agreed = self.give(told["highest"])[0] and self.fetch(told["highest"], told["leader"])
        if agreed:
            self.refusals, self.is_behind, self.synced = 0, False, time.monotonic()
        return agreed

    def fetch(self, step, leader):
        act = Act("sum", deadline, key=[f"{pid}", next(client.serials)], label=None, place=self.comm.calls, meant=["weights", step], kind="weights", root=leader,
                  count=len(self.weights), members=self.comm.members, skip=1, before=zlib.crc32(self.weights))
        if good := act.end(lambda: self.comm.broadcast(self.weights, leader), lambda: {"digest": zlib.crc32(self.weights)}):
            self.step = step
        return good


def stranger():
    """A process of another launch, with this job's key and store, that is started in a lost rank's place."""
    try:
        graywire.init(deadline=deadline, variables={"GRAYWIRE_JOIN_TIMEOUT": "1"})
        note("stranger", joined=True)
    except graywire.GraywireError as error:
        note("stranger", joined=False, cause=str(error))
    os._exit(0)


if __name__ == "__main__":
    stranger() if "STRANGER" in os.environ else Script(client.join()).run()
