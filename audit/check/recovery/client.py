"""One rank: python -m recovery.client FOLDER. Like ../rank.py, it calls until it is killed, writes down all that it does and sees, and judges nothing.

Ranks ask each other for a resync on the board, as a job's supervisor would. That says when to call, and never how a call ended.
"""
import functools, itertools, json, os, random, signal, subprocess, sys, threading, time, zlib
from time import monotonic as now

import graywire
import numpy as np

from recovery import oracle

folder, me, pid = sys.argv[1], int(os.environ["RANK"]), os.getpid()
job = json.load(open(f"{folder}/job.json"))
seed, size, deadline, join_timeout = job["seed"], job["size"], job["deadline"], job["join_timeout"]
file = os.open(f"{folder}/rank{me}-{pid}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
board = np.memmap(f"{folder}/board", np.float64, "r+").reshape(-1, 4)
posted = np.memmap(f"{folder}/posted", np.float64, "r+").reshape(size, size, -1, 2)  # For each stream, its last good send: when it began, and its number.
serials, dice = itertools.count(), random.Random(f"{seed} {me} {pid}")
BEHAVE, ORDER, RESYNC = 1, 2, 3  # The board's last row: no more misdeeds; the number of the latest order; when a resync was last asked for.
here = threading.local()  # What all of a thread's notes say, such as its communicator.


def note(what, **fields):
    os.write(file, (json.dumps({"what": what, "rank": me, "pid": pid, "t": now(), **vars(here), **fields}) + "\n").encode())


def leave():
    note("quit")
    os.kill(pid, signal.SIGKILL)


class Act:
    """Anything that is asked of the library. It must end within `limit` seconds."""

    def __init__(self, verb, limit, **facts):
        self.id, self.verb, self.began = next(serials), verb, now()
        note("begin", id=self.id, verb=verb, limit=limit, **facts)

    def end(self, action, state=lambda: {}):
        waited, said = now(), {}
        try:
            self.value, self.outcome = action(), "OK"
        except graywire.GraywireError as error:
            self.outcome, said = type(error).__name__, {"cause": str(error), "step": getattr(error, "step", None), "blamed": getattr(error, "rank", None), "server": getattr(error, "server", None)}
        note("end", id=self.id, t=now(), began=self.began, waited=waited, outcome=self.outcome, **said, **state())
        if self.outcome in ("GraywireError", "Superseded") or self.verb == "init" and self.outcome != "OK":
            leave()
        return self.outcome == "OK"


class Call(Act):
    """A collective. Those with one `key` have the same place in their ranks' counts, and those with one `meant` the same place in the callers' work.
    One with no key takes it from its own result: its first word adds up the ranks' clocks. `label` is the step number that it should have, and is not passed on."""

    def __init__(self, comm, key, meant, kind, root, count, blocks=True, label=None, patience=None):
        root, count = root * (kind in oracle.ROOTED), count * (kind != "barrier")
        self.key, self.array, self.out = key, oracle.given(seed, meant, me, kind, count, comm.size), oracle.blank(kind, count, comm.size)
        if not key:
            self.array[0] = time.monotonic_ns()
        words = [self.array] * (kind != "barrier") + [self.out] * (kind not in ("barrier", "all_reduce", "reduce", "broadcast")) + [root] * (kind in oracle.ROOTED)
        blocks = blocks and not patience
        joins = blocks and isinstance(comm.failure, graywire.StepFailed)
        super().__init__("sum", patience or deadline + joins * join_timeout, key=key or [f"{pid}", next(serials)], label=label, place=comm.calls, joins=joins,
                         meant=meant, kind=kind, root=root, count=count, members=comm.members, skip=int(not key))
        self.wait = (lambda: getattr(comm, kind)(*words)) if blocks else functools.partial(getattr(comm.start, kind)(*words).wait, patience)

    def finish(self):
        return self.end(self.wait, self.state)

    def state(self):
        state = {"digest": oracle.digest(self.array[int(not self.key):], self.out)}
        if self.outcome == "OK":
            board[me, 1] = self.began
            self.key = state["key"] = self.key or [str(self.array[0]), 0]
        self.array.fill(-1), self.out.fill(-1)
        return state


class Caller:
    Call = Call

    def __init__(self, comm):
        self.comm, self.fenced, self.synced, self.asked = comm, False, now(), board[size, RESYNC:]

    def tempted(self, per_second):
        return not board[size, BEHAVE] and dice.random() < per_second / size * (job["pause"] + 0.003)

    def resync(self, asks=True):
        note("misdeed", kind="resync")
        if asks:
            self.asked[0] = now()
        if good := Act("resync", join_timeout, among=self.comm.members).end(lambda: self.comm.resync(0)):  # Whoever resyncs begins a new era.
            self.fenced, self.synced = False, now()
        return good

    def recover(self):
        return Act("recover", join_timeout, among=self.comm.members).end(self.comm.recover)

    def acknowledge(self):
        """How many of the fenced calls committed, or None if only a resync can go on."""
        act = Act("acknowledge", deadline)
        if act.end(self.comm.acknowledge, lambda: {"listed": getattr(act, "value", None)}):
            self.fenced = False
            return sum(call.committed for call in act.value)


class Looper(Caller):
    """Makes every kind of collective, with no labels. Its `habit` is to "retry" what fails, by the loop in docs/python.md, or to "skip" it.
    Now and then it calls without having acknowledged, goes on after a join has timed out, or resyncs unasked. It shrinks and grows as it is ordered."""

    def __init__(self, comm):
        super().__init__(comm)
        self.world, self.era, self.order, self.sound = comm, None, 0, False

    def run(self):
        while True:
            if self.order != board[size, ORDER]:
                self.obey()
            elif self.comm is None:
                Act("recover", join_timeout, among=self.world.members).end(self.world.recover)
                time.sleep(0.02)
            elif self.era is None or self.asked[0] > self.synced:
                if not self.restart() and self.era and dice.random() < 0.5:
                    self.step()
            elif self.sound and self.tempted(job.get("resyncs", 0)):
                self.restart(asks=dice.random() < 0.7)
            else:
                self.step()

    def restart(self, asks=True):
        """The first call after a resync looks like the others, so that only the resync keeps it apart from them."""
        self.sound = False
        if not self.resync(asks):
            return False
        self.origin = self.comm.calls
        first = self.Call(self.comm, None, ["first"], "all_reduce", 0, job["counts"][0])
        self.era, self.made, self.done = first.key[0] if first.finish() else None, 1, 1
        return True

    def shape(self, number):
        """Neighbours are mostly alike, so that the library cannot tell them apart."""
        pick = random.Random(f"{seed} {self.era} shape {number // 6}")
        return dict(kind=pick.choice(job["kinds"]), root=pick.randrange(self.comm.size), count=pick.choice(job["counts"]))

    def step(self):
        if self.fenced and dice.random() < 0.85:
            if self.recover() and dice.random() < 0.85:
                if (committed := self.acknowledge()) is None:
                    self.era = None
                self.done += committed or 0
            return
        if self.fenced or not self.sound and self.comm.failure and dice.random() < 0.3 and not self.recover():
            note("misdeed", kind="unrecovered")
        first = self.done if job["habit"] == "retry" else self.made
        plot = random.Random(f"{seed} {self.era} plot {self.made}")
        shapes = [self.shape(first + i) for i in range(plot.choice([1, 1, 3]) if self.sound else 1)]
        if self.sound and not board[size, BEHAVE] and plot.random() < job.get("plots", 0):
            self.conspire(plot, shapes[0])
        if self.sound and "impatience" in job and self.tempted(job["impatience"]):
            note("misdeed", kind="impatient")
            shapes[0]["patience"] = 10 ** dice.uniform(-4.5, -2.5)
        calls = [self.Call(self.comm, [self.era, self.made + i], [self.era, first + i], blocks=len(shapes) == 1, label=self.origin + self.made + i, **shape) for i, shape in enumerate(shapes)]
        good = [call.finish() for call in calls]
        self.made, self.done, self.sound = self.made + len(calls), self.done + sum(good), all(good)
        if any(call.outcome == "ResyncNeeded" for call in calls):
            self.era = None
        self.fenced |= any(call.outcome in ("Fenced", "TimedOut") for call in calls)
        time.sleep(job["pause"])

    def conspire(self, plot, shape):
        """All draw alike: the call's root, or the first rank, stops or dies just before it; and the others may disagree on it."""
        members, rank = self.comm.size, self.comm.rank
        victim, fate, odd = plot.choice([shape["root"], 0]), plot.choice(job["fates"]), plot.randrange(members)
        change = plot.choice([{}, {}, {}, {"kind": "broadcast", "root": rank}, {"kind": "reduce", "root": (rank + 1) % members}, {"kind": "scatter", "root": rank},
                              *({key: value} if rank == odd else {} for key, value in [("root", (shape["root"] + 1) % members), ("count", shape["count"] + 1), ("kind", "barrier")])])
        if change:
            note("misdeed", kind="odd")
            shape.update(change)
        if rank == victim and fate != "none":
            note("misdeed", kind=fate)
            time.sleep(0.01)  # Its last call's votes and news have left.
            if fate == "die":
                leave()
            waker = subprocess.Popen(["sh", "-c", f"sleep {1.2 * deadline}; while kill -CONT {pid}; do sleep 0.05; done"])
            signal.raise_signal(signal.SIGSTOP)  # For this thread, so that it has stopped before it ends the waker.
            waker.kill(), waker.wait()

    def obey(self):
        """An order is the sides, each of which shrinks the rest away; or none, to have the whole job again."""
        self.order = int(board[size, ORDER])
        order = json.load(open(f"{folder}/order{self.order}"))
        side, parent, self.sound = next((side for side in order["sides"] if me in side), None), self.comm, False
        if not order["sides"]:
            self.comm, self.era = self.world, None
            return
        side = side and parent and [rank for rank in parent.members if rank in side]
        if side and len(side) == parent.size:  # A subgroup that loses nobody.
            return
        self.comm = None
        while side and parent and self.order == board[size, ORDER]:
            act = Act("shrink", join_timeout, order=self.order, side=side)
            if act.end(lambda: parent.shrink({server for rank, server in zip(parent.members, parent.servers) if rank not in side}), lambda: {"members": hasattr(act, "value") and act.value.members}):
                self.comm, self.era = act.value, None if order["resync"] or not self.era else f"{self.era} {self.order} {side}"
                return
            if act.outcome == "LeftOut":
                return
            time.sleep(0.02)


class Postman(Caller):
    """Sends numbered messages round a ring, both ways, between all-reduces, and often leaves them unread for a while. A failure is followed by a plain recovery.
    It resyncs only when a stream is broken, or a rank has been replaced. Now and then it waits too briefly for a message, or closes with messages under way."""

    def __init__(self, comm):
        super().__init__(comm)
        self.streams = [((me + hop) % size, (me - hop) % size, tag) for tag, hop in enumerate(job.get("hops", [1, 1, -1]))]
        self.read, self.broken = {}, 0

    def run(self):
        while True:
            if self.broken > 6 or self.asked[0] > self.synced:
                self.broken *= not self.resync()
                continue
            self.send()
            if self.tempted(job.get("closes", 0)):
                note("misdeed", kind="close")
                self.send()
                Act("close", 2 * deadline + 1).end(self.comm.close)
                leave()
            if not (call := self.Call(self.comm, None, ["any"], "all_reduce", 0, 61, blocks=False)).finish():
                self.broken += call.outcome == "ResyncNeeded"  # Its messages are tried for some rounds first.
                self.send(), self.receive()
                if self.recover() and self.comm.fenced_calls and self.acknowledge() is None:
                    self.broken = 7
            if dice.random() < 0.5:
                self.receive()
            time.sleep(job["pause"])

    def send(self):
        for to, _, tag in self.streams:
            act = Act("send", deadline, to=to, tag=tag)
            body = oracle.message(pid, act.id, tag)
            if act.end(lambda: self.comm.start.send(body, to, tag).wait()):
                posted[me, to, tag] = act.began, act.id
            self.broken += act.outcome in ("TimedOut", "StreamBroken")
            body.fill(-1)

    def receive(self):
        for _, source, tag in self.streams:
            began, last = posted[source, me, tag]
            while began > self.synced and self.read.get(tag) != last and self.take(source, tag):
                pass
            if self.tempted(job.get("haste", 0)):
                note("misdeed", kind="haste")
                while self.take(source, tag, 0.0005):
                    pass

    def take(self, source, tag, timeout=None):
        out, act = np.full(oracle.WORDS[tag], -1, "<i8"), Act("receive", deadline, source=source, tag=tag)
        if act.end(lambda: self.comm.start.receive(out, source, tag).wait(timeout), lambda: {"sent": out[:2].tolist(), "digest": zlib.crc32(out), "blank": bool((out == -1).all())}):
            self.read[tag] = out[1]
        self.broken += act.outcome in ("TimedOut", "StreamBroken")
        return act.outcome == "OK" and (timeout or out[1] != posted[source, me, tag, 1])


def join(start=graywire.init):
    board[me] = pid, 0, 0, 0
    while not os.path.exists(f"{folder}/go"):
        time.sleep(0.005)
    init = Act("init", join_timeout)
    in_place = {"GRAYWIRE_RETRY_IN_PLACE": "true"} if job["caller"] == "postman" or job.get("groups") else {}  # These keep their place in each communicator and stream.
    init.end(lambda: start(deadline=deadline, variables={"GRAYWIRE_JOIN_TIMEOUT": str(join_timeout)} | in_place))
    note("joined", size=init.value.size, replacement=init.value.is_replacement)
    return init.value


if __name__ == "__main__":
    {"looper": Looper, "postman": Postman}[job["caller"]](join()).run()
