"""One rank: python -m steps.client FOLDER. One `try` stands around its whole step, which it repeats or skips after any error. It does not set GRAYWIRE_RETRY_IN_PLACE."""
import time, zlib

import graywire
import numpy as np

from recovery import client
from recovery.client import Act, board, deadline, dice, job, join_timeout, me, note, pid, seed, serials, size
from steps import oracle


class Stepper(client.Caller):
    """With `stubborn` at 0 it is the loop of docs/python.md. Otherwise it only recovers, and gives its step after that many refusals, or when another rank asks."""

    def __init__(self, comm):
        super().__init__(comm)
        self.members, self.comms, self.eras, self.step, self.refusals = oracle.groups(me, size), {"job": comm}, {}, 0, 0
        self.is_behind = comm.is_replacement or not (self.open("column") and self.open("row"))
        if not self.is_behind:
            self.eras = dict.fromkeys(self.members, "first")

    def run(self):
        while True:
            if self.is_behind or self.asked[0] > self.synced or (self.refusals >= job["stubborn"] if job["stubborn"] else self.comm.failure or self.comm.must_resync):
                self.is_behind = not self.catch_up() and (job["stubborn"] or len(self.comms) < len(self.members))
            elif all(self.call(place, verb, on) for place, (verb, on) in enumerate(oracle.program(seed, self.step))):
                self.step += 1
                board[me, 1] = self.began
            else:
                self.step += job["habit"] == "skip"
            time.sleep(job["pause"])

    def call(self, place, verb, on):
        comm, misdeed = self.comms[on], dice.choice(["odd", "odd", "abandon", "impatient"]) if self.tempted(job["unruly"]) and not self.refusals else None
        if misdeed:
            note("misdeed", kind=misdeed)
        meant = [self.step, place if verb == "sum" else on]
        array = np.full(oracle.COUNT, -1, "<i8") if verb == "receive" else oracle.words(seed, meant, me, oracle.COUNT + (verb == "sum" and misdeed == "odd"))
        name, more = {"sum": ("all_reduce", []), "send": ("send", [(comm.rank + 1) % comm.size]), "receive": ("receive", [(comm.rank - 1) % comm.size])}[verb]

        def make():
            if misdeed not in ("abandon", "impatient"):
                return getattr(comm, name)(array, *more)
            handle = getattr(comm.start, name)(array, *more)
            if misdeed == "abandon":
                comm.abandon()
            handle.wait(10 ** dice.uniform(-4.5, -2.5) if misdeed == "impatient" else None)
        key, joins = [f"{self.members[on]} {self.eras[on]}", comm.calls] if on in self.eras else [f"{pid}", next(serials)], bool(comm.failure)
        act = Act(verb, deadline + joins * join_timeout, on=on, key=key, label=None, joins=joins, meant=meant, before=zlib.crc32(array))
        self.began = act.began if place == 0 else self.began
        if act.end(make, lambda: {"digest": zlib.crc32(array)}):
            return True
        self.refusals += 1 if act.outcome == "ResyncNeeded" else 0.25
        if job["stubborn"] and comm.fenced_calls and Act("recover", join_timeout, on=on).end(comm.recover):
            Act("acknowledge", deadline, on=on).end(comm.acknowledge)

    def open(self, on):
        act = Act("recover", join_timeout, on=on, opens=True)
        if good := act.end(lambda: self.comm.subgroup(on, self.members[on])):
            self.comms[on] = act.value
        return good

    def give(self, on):
        """The resync's outcome. A mismatch in the whole job moves this rank to the highest step."""
        def resync():
            try:
                self.comms[on].resync(self.step)
            except graywire.StepMismatch as error:
                self.step = error.highest if on == "job" else self.step
                raise
        self.eras.pop(on, None)
        act = Act("resync", join_timeout, on=on, given=self.step)
        if act.end(resync):
            self.eras[on] = f"{self.step} {self.comms[on].calls} {board[:size, 0].sum()}"
        return act.outcome

    def catch_up(self):
        if job["stubborn"]:  # The others may be retrying, and are asked to come too.
            note("misdeed", kind="resync")
            if self.asked[0] <= self.synced:
                self.asked[0] = time.monotonic()
        outcome = self.give("job")
        if (self.give("job") if outcome == "StepMismatch" else outcome) != "OK":
            return False
        self.refusals, self.synced = 0, time.monotonic()
        return all((on in self.comms or self.open(on)) and self.give(on) == "OK" for on in ("column", "row"))


if __name__ == "__main__":
    Stepper(client.join()).run()
