"""One rank: python -m variety.client FOLDER. It has a thread for each of its communicators, and each behaves as a caller of ../recovery/client.py does."""
import functools, json, os, random, threading, time, traceback, zlib

import graywire
import numpy as np

from recovery import client, oracle as letters
from recovery.client import ORDER, Act, board, deadline, folder, here, job, join_timeout, leave, me, note, pid, seed, size
from variety import oracle, rust

GROUPS = list(job["groups"])
asked = np.memmap(f"{folder}/asked", np.float64, "r+")  # For each communicator, when a resync was last asked for.
posted = np.memmap(f"{folder}/letters", np.float64, "r+").reshape(len(GROUPS), size, size, -1, 2)
latest = {name: 0 for name, members in job["groups"].items() if me in members}  # When each one's last good call began. None while it is left out.


def progress(began):
    latest[here.group] = began
    board[me, 1] = min((each for each in latest.values() if each is not None), default=0)


def sides():
    return json.load(open(f"{folder}/order{int(board[size, ORDER])}"))["sides"] if board[size, ORDER] else []


class Call(client.Call):
    def __init__(self, comm, key, meant, kind, root, count, dtype="i64", op="sum", blocks=True, label=None, **options):
        root, count, op = root * (kind in letters.ROOTED), count * (kind != "barrier"), op if kind in oracle.REDUCING else "sum"
        dtype = "i64" if kind == "barrier" else dtype
        drawn = ["again", meant[1] % 2] if oracle.is_ordered(job, locals()) else [here.group, *meant]  # What `ordered` gives can only be compared with what it gave before.
        self.key, (self.array, self.out) = key, map(self.lend, oracle.buffers(seed, tuple(drawn), comm.rank, comm.size, kind, count, dtype, op))
        if not key:
            self.array[0] = time.monotonic_ns()
        typed = lambda array: graywire.Buffer.bfloat16(array) if dtype == "bf16" and not job.get("rust") else array.view(oracle.VIEWS[dtype])
        runs = oracle.splits(seed, drawn, count, comm.size)
        words = ([typed(self.array)] * (kind != "barrier") + [typed(self.out)] * (kind not in ("barrier", "all_reduce", "reduce", "broadcast")) + [root] * (kind in letters.ROOTED)
                 + [op] * (kind in oracle.REDUCING) + [runs[comm.rank].tolist(), runs[:, comm.rank].tolist()] * (kind == "all_to_all"))
        joins = blocks and isinstance(comm.failure, graywire.StepFailed)
        Act.__init__(self, "sum", deadline + joins * join_timeout, key=key or [f"{pid}", next(client.serials)], label=label, place=comm.calls, joins=joins,
                     meant=meant, drawn=drawn, kind=kind, root=root, count=count, dtype=dtype, op=op, members=comm.members, skip=int(not key))
        self.wait = (lambda: getattr(comm, kind)(*words, **options)) if blocks else getattr(comm.start, kind)(*words, **options).wait

    def lend(self, array):
        return array

    def state(self):
        state = {"digest": oracle.digest(self.array[int(not self.key):], self.out)}
        if self.outcome == "OK":
            progress(self.began)
            self.key = state["key"] = self.key or [str(self.array[0]), 0]
        self.array.fill(0xA5), self.out.fill(0xA5)
        return state


class Looper(client.Looper):
    """Draws each call's type and operation too. Now and then it forks, or drops its subgroup and opens it again."""

    Call = Call

    def __init__(self, comm, reopen):
        super().__init__(comm)
        self.reopen, self.asked = reopen, asked[GROUPS.index(here.group):]
        if comm.size < len(job["groups"][here.group]):  # It has replaced a member of a job that had shrunk.
            self.order, self.world = int(board[size, ORDER]), None

    def shape(self, number):
        pick = random.Random(f"{seed} {self.era} type {number // 6}")
        return dict(super().shape(number), dtype=(dtype := pick.choice(job["dtypes"])), op=pick.choice(oracle.ops(dtype)))

    def step(self):
        if self.tempted(job.get("forks", 0)):
            self.fork()
        if self.sound and self.comm is self.world and here.group != "world" and self.tempted(job.get("reopens", 0)):
            self.comm = self.world = None
            self.comm = self.world = self.reopen() or leave()
        super().step()

    def conspire(self, plot, shape):
        """Or one member has another operation, or another type of the same width."""
        odd, width = plot.randrange(self.comm.size), oracle.bits(shape["dtype"])
        types = [dtype for dtype in job["dtypes"] if oracle.bits(dtype) == width and dtype != shape["dtype"] and shape["op"] in oracle.ops(dtype)]
        change = plot.choice([{"op": plot.choice(oracle.ops(shape["dtype"]))}, {"dtype": plot.choice(types or [shape["dtype"]])}, None])
        if change is None:
            return super().conspire(plot, shape)
        note("misdeed", kind="odd")
        shape.update(change if self.comm.rank == odd else {})

    def fork(self):
        """The child outlives the parent's next calls, and perhaps the parent."""
        if os.fork() == 0:
            try:
                self.comm.all_reduce(array := np.ones(61, "<i8"))
                note("forked", said="OK", intact=False)
            except Exception as error:
                note("forked", said=str(error), intact=bool((array == 1).all()))
            time.sleep(0.7)
            os._exit(0)

    def obey(self):
        if not sides():
            self.world or leave()  # Only a new process can have the whole job.
            progress(0)
        else:
            progress(None)
        super().obey()


class Postman(client.Postman):
    """Sends to both of its neighbours under each tag, and receives from anyone. Other threads use the same tags between the same ranks."""

    Call = Call

    def __init__(self, comm, _):
        super().__init__(comm)
        self.asked, self.posted = asked[GROUPS.index(here.group):], posted[GROUPS.index(here.group)]
        self.neighbours = {(comm.rank + hop) % comm.size for hop in (1, -1)}

    def send(self):
        for to, tag in ((to, tag) for to in self.neighbours for tag in range(letters.SHORT_TAGS)):
            act = Act("send", deadline, to=self.comm.members[to], tag=tag)
            body = letters.message(pid, act.id, tag)
            if act.end(lambda: self.comm.start.send(body, to, tag).wait()):
                self.posted[me, self.comm.members[to], tag] = act.began, act.id
            self.broken += act.outcome in ("TimedOut", "StreamBroken")
            body.fill(-1)

    def receive(self):
        for tag in range(letters.SHORT_TAGS):
            due = {rank: tuple(self.posted[rank, me, tag]) for rank in self.comm.members}
            while any(began > self.synced and self.read.get((rank, tag), (0, 0)) < (began, last) for rank, (began, last) in due.items()) and self.take(None, tag):
                pass

    def take(self, source, tag):
        out, act = np.full(letters.WORDS[tag], -1, "<i8"), Act("receive", deadline, source=None, tag=tag)
        handle = self.comm.start.receive(out, source, tag)
        sender = lambda: None if handle.sender is None else self.comm.members[handle.sender]
        if act.end(handle.wait, lambda: {"source": sender(), "sent": out[:2].tolist(), "digest": zlib.crc32(out), "blank": bool((out == -1).all())}):
            began, last = self.posted[sender(), me, tag]
            if out[0] == board[sender(), 0] and out[1] >= last or out[1] == last:
                self.read[sender(), tag] = began, last
        self.broken += act.outcome in ("TimedOut", "StreamBroken")
        return act.outcome == "OK"


def serve(world, name):
    def reopen():
        act = Act("subgroup", join_timeout + 0.4, joins=True)
        return act.end(lambda: world.subgroup(name, job["groups"][name])) and act.value
    here.group, comms = name, [world]
    try:
        while name != "world" and not (comms := list(filter(None, [reopen()]))):
            pass
        (Postman if name.startswith("post") else Looper)(comms.pop(), reopen).run()
    except BaseException:
        traceback.print_exc()
        os._exit(1)


def start(**settings):
    """A replacement is told which servers are out."""
    out = sorted({rank // job["per"] for rank in range(size) if rank not in sides()[0]}) if job.get("heirs") and sides() and me in sides()[0] else []
    return (rust.init if job.get("rust") else functools.partial(graywire.init, without_servers=out, sum="ordered" if job.get("ordered") else None))(**settings)


if __name__ == "__main__":
    here.group = "world"
    world = client.join(start)
    for name in latest:
        threading.Thread(target=serve, args=[world, name]).start()
    threading.Event().wait()
