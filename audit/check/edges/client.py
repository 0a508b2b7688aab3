"""One rank: python -m edges.client FOLDER. It makes labelled calls of every kind and type, resyncs after any error, and misbehaves only as the trial orders."""
import collections, ctypes, json, mmap, os, random, re, time

import numpy as np

import variety.client
from recovery import client
from recovery.client import Act, deadline, dice, folder, job, join_timeout, leave, me, note, seed, size
from variety import oracle

mprotect = ctypes.PyDLL(None).mprotect
mprotect.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
memory, returned = os.open("/proc/self/mem", os.O_RDONLY), collections.deque()
MISMATCHES = {"size": {"count": 998}, "type": {"dtype": "i32"}, "op": {"op": "max"}, "step": {}}


class Call(variety.client.Call):
    """In a job that is `lent`, its buffers are mappings of their own, private or shared, and are taken back within microseconds of its end."""

    def lend(self, array):
        if not job.get("lent"):
            return array
        lent = np.frombuffer(mmap.mmap(-1, max(array.nbytes, 1), dice.choice([mmap.MAP_PRIVATE, mmap.MAP_SHARED])), array.dtype, array.size)
        lent[:] = array
        return lent

    def finish(self):
        take_back = dice.choice([self.revoke, self.spoil]) if job.get("lent") else lambda: None

        def wait():
            try:
                self.wait()
            finally:
                take_back()
        self.lent, self.taken = (self.array, self.out), None
        return self.end(wait, self.state)

    def revoke(self):
        """Stands for unmapping them: from now on, a read or a write kills the process."""
        assert not any(mprotect(array.ctypes.data, array.nbytes, 0) for array in self.lent if array.size)
        self.taken = "revoked"

    def spoil(self):
        """Changes a byte of every frame's worth, far sooner than a fill could. Doing so twice undoes it."""
        for array in (self.array, self.out):
            array.view("u1")[array.itemsize - 1::1024] ^= 0xC0
        self.taken = "spoilt"

    def state(self):
        if self.taken:  # The kernel reads even what is revoked.
            self.array, self.out = (np.frombuffer(bytearray(os.pread(memory, array.nbytes, array.ctypes.data)), array.dtype) for array in self.lent)
            returned.append(self)
        if self.taken == "spoilt":
            self.spoil()
            [array.fill(0x5A) for array in self.lent]
        return dict(super().state(), taken=self.taken)


def tidy():
    while len(returned) > 8:
        if (call := returned.popleft()).taken == "spoilt":
            note("later", id=call.id, touched=sum(int(np.count_nonzero(array != 0x5A)) for array in call.lent))


def take_order():
    if not os.path.exists(path := f"{folder}/deed{me}"):
        return {}
    order = json.load(open(path))
    os.unlink(path)
    return order


def misbehave(comm, order, moment):
    if order.get("when") != moment:
        return
    time.sleep(order.get("after", 0))
    if order["kind"] != "dawdle":  # That one may fail no step.
        note("misdeed", kind=order["kind"])
    time.sleep(order.get("seconds", 0))
    if order["kind"] == "die":
        leave()
    if order["kind"] == "abandon":
        comm.abandon()


def step(comm, era, number):
    """Up to three calls that overlap. In a job that is not `lent`, the first is always of one shape, on which a rank may be ordered to disagree."""
    pick, order = random.Random(f"{seed} {era} {number}"), take_order()
    shapes = [dict(kind=pick.choice(job["kinds"]), root=pick.randrange(size), count=pick.choice(job["counts"]), dtype=(dtype := pick.choice(job["dtypes"])),
                   op=pick.choice(job.get("ops") or oracle.ops(dtype))) for _ in range(pick.randint(1, 3))]
    for shape in shapes:
        shape["count"] //= 1 if shape["kind"] in ("all_reduce", "reduce", "broadcast") else size
    if not job.get("lent"):
        shapes[0] = dict(kind="all_reduce", root=0, count=997, dtype="f32", op="sum") | MISMATCHES.get(order.get("kind"), {})
    misbehave(comm, order, "before")
    calls = [Call(comm, [era, 3 * number + i], [era, 3 * number + i], blocks=len(shapes) == 1 and not order and not comm.failure, label=comm.calls,
                  step=comm.calls + (i == 0 and order.get("kind") == "step"), **shape) for i, shape in enumerate(shapes)]
    misbehave(comm, order, "started")
    good = [calls[0].finish()]
    misbehave(comm, order, "returned")  # The others may not have heard of that commit yet.
    good += [call.finish() for call in calls[1:]]
    tidy()
    time.sleep(job["pause"])
    return all(good)


def backlog(comm):
    """Rank 0 sends to a rank of another server, which receives only once a send has timed out."""
    piece, sent = np.zeros(32 << 20, "u1"), np.zeros(1, "i8")
    if me == 0:
        note("misdeed", kind="flood")
        while sent[0] < 16 and Act("post", deadline).end(lambda: piece.fill(sent[0]) or comm.send(piece, size - 1)):
            sent += 1
    time.sleep(deadline * (me > 0))
    comm.broadcast(sent, 0)
    if me == size - 1:
        note("backlog", mib=32 * int(sent[0]), pieces=[[comm.receive(piece, 0), int(piece.min()), int(piece.max())][1:] for _ in range(sent[0])])


def look_around(comm):
    try:
        comm.all_reduce(np.ones(8, "f4")[::2])
        note("invalid", refused=False)
    except (ValueError, TypeError) as error:
        note("invalid", refused=True, cause=str(error))
    paths = [path for path in re.findall(r"^\S+ .w.s (?:\S+ +){3}(.*)$", open("/proc/self/maps").read(), re.M) if os.path.dirname(path) != folder]
    note("shared memory", paths=paths, named=list(filter(os.path.exists, paths)))


def run(comm):
    """Every few steps all agree on a new era, and on whether to stop."""
    good = not comm.must_resync
    while True:
        if not good and not Act("resync", join_timeout).end(lambda: comm.resync(0)):
            time.sleep(0.02)
            continue
        agreed = np.array([random.SystemRandom().getrandbits(62), os.path.exists(f"{folder}/stop")], np.int64)
        if (good := Act("agree", deadline).end(lambda: comm.start.all_reduce(agreed, "max").wait())) and agreed[1]:
            return
        good = good and all(step(comm, int(agreed[0]), number) for number in range(8))


if __name__ == "__main__":
    client.here.group = "world"
    run(comm := client.join(variety.client.start))
    if job.get("backlog"):
        look_around(comm)
        backlog(comm)
    Act("close", 2 * deadline + 1).end(comm.close)
    note("ended")
    open(f"{folder}/ended{me}", "w").close()
