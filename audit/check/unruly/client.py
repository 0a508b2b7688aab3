"""One rank: python -m unruly.client FOLDER. It skips, retries, abandons, gives up, keeps up to four calls open, and recovers late or not at all.

It resyncs only because a rank has been replaced. The step that all then give names an era, in which each counts its calls from 0.
"""
import os, random, threading, time, traceback, zlib

import graywire
import numpy as np

from recovery import client
from recovery.client import BEHAVE, Act, board, deadline, job, join_timeout, leave, me, note, pid, seed, size
from unruly import oracle

latest = {name: 0 for name, members in job["groups"].items() if me in members}  # When each communicator's last good call began.


def unruly():
    return job["unruly"] and not board[size, BEHAVE]


class Caller:
    def __init__(self, on, comm):
        self.on, self.comm, self.dice = on, comm, random.Random(f"{seed} {on} {pid}")
        self.era, self.made, self.sent, self.retries, self.awaited, self.must_resync = 0, 0, 0, [], None, comm.is_replacement

    def resync(self):
        """Each proposes the time, and the latest is taken."""
        def give():
            try:
                self.comm.resync(self.era)
            except graywire.GraywireError as error:
                self.era = error.highest if isinstance(error, graywire.StepMismatch) else time.monotonic_ns()
                raise
        self.era = time.monotonic_ns()
        while not Act("resync", join_timeout, on=self.on).end(give):
            pass
        self.made, self.must_resync, self.retries, self.awaited = 0, False, [], None

    def prepare(self, blocks):
        """A retry passes the very array that failed."""
        n, comm = self.made, self.comm
        self.made += 1
        number, array = self.retries.pop(0) if self.retries else (n, np.concatenate([np.zeros(comm.size, job["dtype"]), oracle.body(job, comm.rank, comm.size, pid, n)]))
        array[comm.rank] = pid << 24 | n
        before, joins = zlib.crc32(array), blocks and bool(comm.failure)
        return Act("sum", deadline + joins * join_timeout, on=self.on, key=[f"{self.on} {self.era}", n], label=None, joins=joins, number=number, member=comm.rank), number, array, before

    def finish(self, act, number, array, before, wait):
        def listen():
            try:
                wait()
            except graywire.GraywireError as error:
                self.must_resync |= "has asked to resync" in str(error)
                raise
        members = self.comm.size
        if act.end(listen, lambda: dict(head=[int(tag) for tag in array[:members]], digest=zlib.crc32(array[members:])) if act.outcome == "OK" else dict(intact=zlib.crc32(array) == before)):
            latest[self.on] = act.began
            board[me, 1] = min(latest.values())
        elif zlib.crc32(array) == before and self.dice.random() < 0.5:
            return self.retries.append((number, array))
        array.fill(-1)  # A copy that is read after its call has ended would show in some sum.

    def block(self):
        call = self.prepare(True)
        self.finish(*call, lambda: self.comm.all_reduce(call[2]))

    def overlap(self):
        calls = [(*call, self.comm.start.all_reduce(call[2]).wait) for call in (self.prepare(False) for _ in range(self.dice.randint(1, 4)))]
        if unruly() and self.dice.random() < 0.03:
            time.sleep(self.dice.choice([0, 0.0003, 0.001, 0.005]))
            note("misdeed", kind="abandon")
            self.comm.abandon()
        for call in calls:
            self.finish(*call)

    def mail(self):
        comm, self.sent, about = self.comm, self.sent + 1, dict(on=self.on, era=self.era)
        if not Act("send", deadline, serial=self.sent, **about).end(lambda: comm.start.send(oracle.message(pid, self.sent), (comm.rank + 1) % comm.size).wait()):
            return
        for _ in range(2):
            if not self.awaited:  # A receive that timed out would break its stream, so it stays posted until next time.
                self.awaited = (out := np.zeros_like(oracle.message(0, 0))), comm.start.within(3600).receive(out, (comm.rank - 1) % comm.size)
            out, handle = self.awaited
            if not handle.done(0.003):
                return
            self.awaited = None
            if not Act("receive", deadline, **about).end(handle.wait, lambda: dict(sent=out[:2].tolist(), digest=zlib.crc32(out))):
                return

    def react(self):
        draw = self.dice.random() if unruly() else 1
        if draw < 0.003:
            note("quit")
            try:
                draw < 0.0015 and self.comm.close()
            finally:
                os._exit(1)
        if draw < 0.4:
            return  # It calls again without recovering.
        if draw < 0.41:
            time.sleep(deadline * self.dice.choice([0.3, 1.3, 1.3, 4.5]))
        Act("recover", join_timeout, on=self.on).end(lambda: (self.comm.recover(), self.comm.acknowledge()))

    def run(self):
        try:
            while True:
                if self.must_resync or self.comm.must_resync:
                    self.resync()
                self.dice.choice([self.block, self.overlap])()
                if self.comm.failure:
                    self.react()
                elif self.dice.random() < 0.3:
                    self.mail()
        except BaseException:
            traceback.print_exc()
            os._exit(1)


def side(world):
    act = Act("subgroup", join_timeout + 0.4, joins=True)
    Caller("side", act.value).run() if act.end(lambda: world.subgroup("side", job["groups"]["side"])) else leave()


if __name__ == "__main__":
    world = client.join()
    if "side" in latest:
        threading.Thread(target=side, args=[world], daemon=True).start()
    Caller("world", world).run()
