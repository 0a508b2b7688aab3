"""One rank: python -m endings.client FOLDER. In each round one rank ends its open calls, and at once frees or refills their memory.

All draw the same rounds. Every element of rank n's input is 2 ** n, so a result is recorded as its least and greatest values.
"""
import contextlib, itertools, os, random, signal, threading, time

import graywire
import numpy as np

from recovery import client
from recovery.client import Act, board, deadline, job, me, note, seed, size

SPOILT, KINDS = 1000, ["reduce_scatter"] * 5 + ["all_reduce", "broadcast", "message"]


class Call:
    def __init__(self, comm, kind, memory, count):
        self.comm, self.kind = comm, kind
        self.array = (comm.empty if memory == "bucket" else np.empty)(size * count, np.float32)
        self.out = np.zeros(count, np.float32) if kind == "reduce_scatter" else self.array

    def start(self, ender):
        """A message goes to the rank that will end it, and a broadcast comes from there."""
        start, sender = self.comm.start, (ender + 1) % size
        self.handle = {"reduce_scatter": lambda: start.reduce_scatter(self.array, self.out), "all_reduce": lambda: start.all_reduce(self.array), "broadcast": lambda: start.broadcast(self.array, ender),
                       "message": lambda: start.send(self.array, ender) if me == sender else start.receive(self.array, sender)}[self.kind]()

    def values(self):
        return {"values": sorted({float(self.out.min()), float(self.out.max())})}


class Round:
    def __init__(self, comm, number, kept):
        """`kept` has the memory that lasts from round to round."""
        dice = random.Random(f"{seed} {number}")
        self.comm, self.number, self.ender, self.ending = comm, number, dice.randrange(size), dice.choice(job["endings"])
        self.share, self.pause, self.frees, self.calls = dice.uniform(0.3, 1.3), dice.choice(job["pauses"]), dice.random() < job["frees"], {}
        for place in range(dice.choice([1, 1, 1, 2, 3])):
            shape = dice.choice(KINDS), dice.choice(["bucket"] * 5 + ["ordinary"]), dice.choice([1 << 17, 1 << 20])
            if shape[0] != "message" or me in (self.ender, (self.ender + 1) % size):
                self.calls[place] = kept.pop((place, shape), None) or Call(comm, *shape)
                kept.update({} if self.frees else {(place, shape): self.calls[place]})

    def fill(self):
        for call in self.calls.values():
            call.array[:] = 1 << me
        self.comm.barrier()

    def rehearse(self):
        """How long the calls take if nothing happens."""
        self.fill()
        began = time.monotonic()
        [call.start(self.ender) for call in self.calls.values()]
        [call.handle.wait() for call in self.calls.values()]
        return time.monotonic() - began

    def end(self):
        comm = self.comm
        with contextlib.suppress(graywire.GraywireError):
            {"abandon": comm.abandon, "timeout": lambda: comm.start.barrier().wait(0), "resync": lambda: comm.resync(self.number), "close": comm.close}[self.ending]()

    def see_through(self):
        about = dict(label=None, ender=self.ender, ending=self.ending)
        acts = [Act("message" if call.kind == "message" else "sum", deadline, key=[self.number, place], kind=call.kind, **about) for place, call in self.calls.items()]
        [call.start(self.ender) for call in self.calls.values()]
        if self.ending == "resync":
            self.end()
        for act, call in zip(acts, self.calls.values()):
            act.end(call.handle.wait, call.values)

    def cut_short(self, usual):
        """Its neighbour may be paused once that has lent its own input, or at some moment of the calls. It returns what it has refilled."""
        send = lambda number, reader=int(board[me ^ 1, 0]): self.pause and os.kill(reader, number)
        if self.pause == "before":
            time.sleep(0.01)
            send(signal.SIGSTOP)
        [call.start(self.ender) for call in self.calls.values()]
        until = time.monotonic() + self.share * usual + 0.03 * (self.pause == "before")
        while time.monotonic() < until:
            os.sched_yield()
        send(signal.SIGSTOP)
        if self.ending == "resync":  # That waits for the neighbour.
            threading.Timer(0.01, send, [signal.SIGCONT]).start()
        self.end()
        ended = [call.handle.done() for call in self.calls.values()]
        refilled = [] if self.frees else [array for call in self.calls.values() for array in (call.array, call.out)]
        self.calls.clear()
        [array.fill(SPOILT) for array in refilled]
        send(signal.SIGCONT)
        note("ended", round=self.number, ending=self.ending, ended=ended)
        return refilled


def meet(number):
    """After a close the ranks have no communicator to meet in."""
    board[me, 2] = number + 1
    while board[:-1, 2].min() <= number:
        time.sleep(0.002)


def run(comm):
    kept, launch = {}, os.environ["GRAYWIRE_LAUNCH"]
    for number in itertools.count():
        play, refilled = Round(comm, number, kept), []
        usual = min(play.rehearse() for _ in range(2))
        play.fill()
        if me == play.ender:
            refilled = play.cut_short(usual)
        else:
            play.see_through()
        if play.ending == "close":
            meet(number)
            kept.clear()
            with contextlib.suppress(graywire.GraywireError):  # It rightly says so if its message was for the rank that has left.
                comm.close()
            os.environ["GRAYWIRE_LAUNCH"] = f"{launch}{number}"
            comm = graywire.init(deadline=deadline)
        else:
            comm.resync(number)
        if refilled:
            note("looked", round=number, ending=play.ending, intact=all((array == SPOILT).all() for array in refilled))
        board[me, 1] = time.monotonic()


if __name__ == "__main__":
    run(client.join())
