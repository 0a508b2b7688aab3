"""One rank: -m plugin.client FOLDER. It calls the plugin as NCCL's proxy thread does, and writes down each message's size and checksum.

A *stream* is one connection. Its receiver offers a handle in a file, with a name and a number of messages, and only the sender knows their sizes.
"""
import collections, contextlib, ctypes, json, os, random, secrets, sys, time, zlib
from ctypes import byref, c_char_p, c_int, c_size_t, c_void_p
from time import monotonic as now

import graywire
import numpy as np

SLOTS, GUARD, POISON = 4, 512, 0xA5
NAMES = "name init devices properties listen connect accept register dmabuf deregister isend irecv iflush test close_send close_receive close_listener".split()

folder, me = sys.argv[1], int(os.environ["RANK"])
job = json.load(open(f"{folder}/job.json"))
ROOM = job["largest"]
file = os.open(f"{folder}/rank{me}-{os.getpid()}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
board = np.memmap(f"{folder}/board", np.float64, "r+").reshape(-1, 4)
dice = random.Random(f"{job['seed']} {me} {os.getpid()}")
pool = np.random.default_rng([job["seed"], me]).integers(0, 256, 2 * ROOM, np.uint8)
table = (c_void_p * len(NAMES)).in_dll(ctypes.CDLL(graywire.nccl_plugin()), f"ncclNetPlugin_v{11 + me % 2}")
net = {name: ctypes.CFUNCTYPE(c_int)(address) for name, address in zip(NAMES, table) if address}
given_back = collections.deque()


class Refused(Exception):
    pass


def note(what, **fields):
    os.write(file, (json.dumps({"what": what, "rank": me, "pid": os.getpid(), "t": now(), **fields}) + "\n").encode())


def call(name, *arguments):
    if code := net[name](*arguments):
        raise Refused(name, code)


@ctypes.CFUNCTYPE(None, c_int, ctypes.c_ulong, c_char_p, c_int, c_char_p, c_char_p)
def logger(level, flags, source, line, form, text):
    if level == 2:
        note("warned", words=text.decode())


def look_again(part, when):
    note("looked", when=when, intact=bool((part == POISON).all()))


class Stream:
    def __init__(self, peer, channel):
        self.peer, self.channel, self.name = peer, channel, None
        self.device = (channel + me * job["skew"]) % job["nics"]  # With a skew, the two ends have devices of different rails.

    def begin(self, name, length):
        self.name, self.length, self.comm, self.region, self.began = name, length, c_void_p(), c_void_p(), now()
        self.open, self.posted, self.slots = collections.deque(), 0, np.full((SLOTS, ROOM + GUARD), POISON, np.uint8)
        self.quits_at = dice.randrange(length) if dice.random() < job["aborts"] else None
        note("opened", stream=name, side=self.side, peer=self.peer, length=length)

    def end(self, how, **fields):
        note("ended", stream=self.name, side=self.side, how=how, **fields)
        if self.comm:
            call("deregister", self.comm, self.region)
            self.slots[:] = POISON
            call(f"close_{self.side}", self.comm)
            given_back.append((now() + 0.5, self.slots))
        if how != "finished":
            open(f"{folder}/quit-{self.name}", "w").close()
        self.name = None

    def turn(self):
        try:
            if not self.name:
                return self.meet()
            if not self.comm:
                self.link()
                if self.comm:
                    note("linked", stream=self.name, side=self.side)
                    call("register", self.comm, c_void_p(self.slots.ctypes.data), c_size_t(self.slots.size), 1, byref(self.region))
                return False
            return self.move()
        except Refused as error:
            self.end("error", call=error.args[0], code=error.args[1])

    def move(self):
        before = self.posted, len(self.open)
        if self.posted < self.length and len(self.open) < SLOTS and (request := self.post(self.slots[self.posted % SLOTS])):
            self.open.append(request)
            self.posted += 1
        done, size, number = c_int(), c_int(-1), self.posted - len(self.open)
        if self.open:
            call("test", self.open[0], byref(done), byref(size))
        if done:
            self.open.popleft()
            self.done(number, self.slots[number % SLOTS], size.value)
        if done and number + 1 == self.length:
            self.end("finished")
        elif number == self.quits_at and not board[-1, 1]:
            self.end("aborted")
        return before != (self.posted, len(self.open))


class Sender(Stream):
    side, ready = "send", None

    def meet(self):
        with contextlib.suppress(FileNotFoundError):
            os.rename(f"{folder}/offer-{me}-{self.peer}-{self.channel}", own := f"{folder}/taken-{os.getpid()}")
            offer = json.load(open(own))
            self.handle, self.ready = ctypes.create_string_buffer(bytes.fromhex(offer["handle"]), 128), None
            self.begin(offer["name"], offer["length"])

    def link(self):
        call("connect", context, self.device, self.handle, byref(self.comm), byref(c_void_p()))

    def post(self, slot):
        if self.ready is None:
            self.ready = dice.choice([0, ROOM, *(min(ROOM, dice.randrange(2 ** dice.randrange(1, 23))) for _ in range(14))])
            slot[:self.ready] = pool[(at := dice.randrange(ROOM)):at + self.ready]
            note("sent", stream=self.name, number=self.posted, size=self.ready, crc=zlib.crc32(slot[:self.ready]))
        call("isend", self.comm, c_void_p(slot.ctypes.data), c_size_t(self.ready), 0, self.region, None, byref(request := c_void_p()))
        self.ready = None if request else self.ready
        return request

    def done(self, number, slot, size):
        slot[:size] = POISON
        note("left", stream=self.name, number=number, size=size)


class Receiver(Stream):
    side, heard, listener = "receive", 0, None

    def meet(self):
        self.listener, handle, self.path = c_void_p(), ctypes.create_string_buffer(128), f"{folder}/offer-{self.peer}-{me}-{self.channel}"
        call("listen", context, self.device, handle, byref(self.listener))
        self.begin(secrets.token_hex(6), dice.choice([1, 3, 30, 100, job["longest"]]))
        self.used, self.taken, self.sender = [0] * SLOTS, None, board[self.peer, 0]
        with open(draft := f"{folder}/draft-{os.getpid()}", "w") as out:
            json.dump(dict(name=self.name, length=self.length, handle=handle.raw.hex()), out)
        os.rename(draft, self.path)

    def link(self):
        call("accept", self.listener, byref(self.comm), byref(c_void_p()))
        self.sender = self.sender or board[self.peer, 0]
        has_gone = self.sender != board[self.peer, 0] or os.path.exists(f"{folder}/quit-{self.name}")
        self.taken = self.taken or has_gone and not os.path.exists(self.path) and now()
        if self.comm:
            call("close_listener", self.listener)
        elif self.taken and now() > self.taken + job["deadline"]:  # NCCL's bootstrap would have said that its peer has gone.
            call("close_listener", self.listener)
            self.end("unvisited")

    def post(self, slot):
        if used := self.used[self.posted % SLOTS]:
            look_again(slot[:used], "its receive was done")
            self.used[self.posted % SLOTS] = 0
        request = c_void_p(dice.randrange(2))  # NCCL gives 1 if a GPU polls the buffer.
        call("irecv", self.comm, 1, byref(c_void_p(slot.ctypes.data)), byref(c_size_t(ROOM)), byref(c_int(0)), byref(self.region), byref(c_void_p()), byref(request))
        return request

    def done(self, number, slot, size):
        note("got", stream=self.name, number=number, size=size, crc=zlib.crc32(slot[:size]), guarded=bool((slot[size:size + GUARD] == POISON).all()))
        slot[:size], self.used[number % SLOTS], self.heard = POISON, size, now()


board[me, 0], context = os.getpid(), c_void_p()
call("init", byref(context), ctypes.c_uint64(1), byref(c_int(-1)), logger, None)
streams = [side(peer, channel) for peer in range(job["size"]) if peer != me for channel in range(job["channels"]) for side in (Sender, Receiver)]
while True:
    if not any([stream.turn() for stream in streams]):
        time.sleep(0.0005)
    board[me, 1] = min(stream.heard for stream in streams if stream.side == "receive")
    while given_back and given_back[0][0] < now():
        look_again(given_back.popleft()[1], "it was deregistered")
