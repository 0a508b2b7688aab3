"""What is done to the jobs of client.py."""
import contextlib, glob, json, os
from time import monotonic as now, sleep

import numpy as np

import world
from recovery import oracle
from trials import WAYS, at_once, chaos, common, hold, on_loopback, splits, switch_faults, tempest, trial

QUICK = dict(deadline=0.6, join_timeout=1.0, pause=0.003, recovery=True)
EVERY = dict(QUICK, caller="looper", kinds=oracle.ROOTED * 2 + oracle.KINDS, counts=[61, 1, 997, 20_011])
ALIKE = dict(QUICK, caller="looper", kinds=["all_reduce"], counts=[61])
POST = dict(QUICK, caller="postman")


class Client:
    """Has a world start client.py in place of rank.py."""

    module = "recovery.client"

    def spawn(self, command, **env):
        if (script := f"{world.HERE}/rank.py") in command:
            with open(f"{self.folder}/posted", "ab") as posted:
                posted.truncate(self.size ** 2 * len(oracle.WORDS) * 16)
            command = [*command[:command.index(script)], "-m", self.module, self.folder]
            env["PYTHONPATH"] = os.pathsep.join(filter(None, [world.HERE, os.environ.get("PYTHONPATH")]))
        return super().spawn(command, **env)

    def start(self):
        """The first processes begin together, once the cables are up. With a short timeout, ranks that begin apart would restart in turn for ever."""
        until = now() + 30
        while not self.board[:-1, 0].all() and now() < until:
            sleep(0.01)
        sleep(1.2)
        open(f"{self.folder}/go", "w").close()
        super().start()

    def settle(self):
        """Ends the callers' misdeeds, after which the job must go on."""
        self.board[-1, 1] = 1
        self.whole()
        return self


class Fabric(Client, world.Fabric):
    def kill(self, ranks):
        """Exits are not timed here, since a retry rightly waits for the replacement."""
        return self.event(",".join(f"rank{rank}" for rank in ranks), "kill", ranks=ranks, killed=self.pids(ranks), grave=True)


class Direct(Client, world.Direct):
    def order(self, sides):
        number = int(self.board[-1, 2]) + 1
        json.dump({"sides": sides, "resync": self.dice.random() < 0.4}, open(f"{self.folder}/order{number}", "w"))
        self.board[-1, 2] = number

    def shrunk(self, sides, within=8):
        """Waits until all of one side have had a good call."""
        since = now()
        while not (went_on := any((self.board[side, 1] > since).all() for side in sides)) and now() < since + within:
            sleep(0.005)
        self.note("shrunk", since=since, went_on=went_on)

    @contextlib.contextmanager
    def apart(self):
        """Orders are given in this, and at its end the job is told to be whole again."""
        with self.fault("shrinks", lambda: None, lambda: self.order([]), grave=True, ranks=list(range(self.size))):
            yield

    def flip(self, pattern):
        """Flips one bit among the first bytes, that are not padding, of each such file."""
        for path in filter(os.path.isfile, glob.glob(f"{self.folder}/{pattern}", recursive=True)):
            with contextlib.suppress(OSError), open(path, "r+b") as file:
                if len(used := np.flatnonzero(np.frombuffer(data := file.read(1 << 20), np.uint8))):
                    file.seek(at := int(self.dice.choice(used)))
                    file.write(bytes([data[at] ^ 1 << self.dice.randrange(8)]))
                    self.note("flipped", path=path, at=at)

    @contextlib.contextmanager
    def spoil_store(self, members, disk, copy):
        """They come back "old", "empty" or "flipped". A store may refuse to start on such a disk, so in the end all its members are restored from the copy."""
        with self.kill_store(members, {"old": copy, "empty": "empty"}.get(disk)) as facts:
            sleep(0.1)
            if disk == "flipped":
                facts["amnesia"] = True
                for member in members:
                    self.flip(f"disk{member}/" + ("log" if self.kind == "own" else self.dice.choice(["etcd/member/wal/*.wal", "etcd/member/snap/db"])))
        with self.fault(f"store {members} is back {disk}", lambda: None, lambda: None, store=True):
            yield
        if disk == "flipped" or len(members) < len(self.members):
            hold(lambda: self.kill_store(range(len(self.members)), copy), 0.1)

    @contextlib.contextmanager
    def spoil_default_store(self, disk):
        """The ranks restart it, on a file that has a bit flipped or has lost its second half, or on none."""
        with self.pause_store():
            for path in glob.glob(f"{self.folder}/tmp0/**/*log*", recursive=True) if disk != "flipped" else ():
                os.truncate(path, os.path.getsize(path) // 2 * (disk == "old"))
            if disk == "flipped":
                self.flip("tmp0/**/*log*")
            hold(self.kill_store, 0)
        with self.fault(f"store is back {disk}", lambda: None, lambda: None, store=True):
            yield


class Loopback(Client, world.Loopback):
    pass


class Forgetful(Direct):
    """Whenever its store is killed, it comes back empty, or as it was at the start."""

    def start(self):
        super().start()
        self.copy = self.copy_disks()

    def kill_store(self):
        return super().kill_store([0], self.dice.choice(["empty", self.copy]))


def storm(w, menu, mixes):
    return chaos(w, menu, mixes).settle()


def plots(w, seconds=20):
    w.start()
    sleep(seconds)
    return w.settle()


# Every kind of collective, whose root or first rank stops or dies just before it, while the others agree on it or do not.

@trial(2)
def rooted_three(*where):
    return plots(Direct(*where, 3, 1, 2, habit="retry", plots=0.1, fates=["stop", "stop", "die", "none"], **dict(EVERY, join_timeout=3)))


@trial(2)
def rooted_six(*where):
    return plots(Direct(*where, 3, 2, 2, store="own", habit="skip", plots=0.1, fates=["stop", "stop", "die", "none"], **dict(EVERY, join_timeout=3)))


@trial(2)
def rooted_fabric(*where):
    w = Fabric(*where, 4, 2, dict(servers_per_leaf=2, nic_rate="50Mbit"), habit="retry", plots=0.01, fates=["stop", "none"], **dict(EVERY, counts=[61, 1, 997], deadline=1.0, join_timeout=8))
    return storm(w, w.dice.sample(common(w), 8) + switch_faults(w)[3:], 3)


# Loops that retry or skip after Fenced, and joins that time out.

@trial(2)
def loops_retry(*where):
    return tempest(Direct(*where, 4, 1, 2, store="own", habit="retry", resyncs=0.3, **ALIKE), False).settle()


@trial(2)
def loops_skip(*where):
    return tempest(Direct(*where, 4, 1 + where[1] % 2, 2, store="own", habit="skip", resyncs=0.3, **EVERY), False).settle()


@trial(2)
def loops_late_commits(*where):
    """One rank at a time is deaf or stopped for just over a deadline, in calls that follow each other at once: many a fenced call has committed."""
    w = Direct(*where, 4, 1, 2, store="own", habit="retry", **dict(ALIKE, deadline=0.3, pause=0))
    w.start()
    for _ in range(25):
        rank = w.dice.randrange(4)
        hold(w.dice.choice([lambda: w.cut(rank, "down"), lambda: w.cut(rank, "down"), lambda: w.cut(rank, "both"), lambda: w.pause([rank])]), 0.4, w.dice.uniform(0.02, 0.1))
        w.whole()
    return w


@trial(2)
def waits_retry(*where):
    """A wait runs out, often just as its call commits, and the caller retries the step."""
    return plots(Direct(*where, 4, 1, 2, store="own", habit="retry", impatience=40, **ALIKE), 12)


@trial(2)
def waits_tempest(*where):
    return tempest(Direct(*where, 4, 1 + where[1] % 2, 2, store="own", habit="retry", impatience=20, **dict(EVERY, join_timeout=2)), True).settle()


@trial(2)
def joins_time_out(*where):
    """Ranks resync often, and a join's timeout is shorter than most faults."""
    return tempest(Direct(*where, 4, 1, 2, store="own", habit="retry", resyncs=6, **dict(ALIKE, deadline=0.5, join_timeout=0.3)), False).settle()


# Shrinks.

def rivals(w, rounds, meanwhile):
    """Two sides shrink each other away across a cut, or with none."""
    w.start()
    for _ in range(rounds):
        hosts, way = w.dice.sample(range(w.hosts), w.hosts), w.dice.choice(WAYS + ["both", None])
        halves = hosts[:(cut := w.dice.choice([1, 2, 2]))], hosts[cut:]
        sides = [sorted(rank for host in half for rank in w.ranks(host)) for half in halves]
        with w.apart():
            with w.split(*halves, way) if way else contextlib.nullcontext():
                sleep(w.dice.choice([0, 0.3, 1.3]) * w.deadline)
                at_once((meanwhile(), w.dice.uniform(0.1, 1.3)), (lambda: w.fault("order", lambda: w.order(sides), lambda: None), 0, w.dice.uniform(0, 0.05)))
                w.shrunk(sides)
            sleep(w.dice.uniform(0, 0.3))
        if not w.whole():
            break
    return w


@trial(2)
def shrinks_compete(*where):
    w = Direct(*where, 4, 1 + where[1] % 2, 2, store="own", habit="retry", **ALIKE)
    others = lambda: w.dice.choice([contextlib.nullcontext, w.pause_store, w.kill_store, lambda: w.pause([w.dice.randrange(w.size)]), lambda: w.cut(w.dice.randrange(4), "both", "the store")])
    return rivals(w, 10, others)


@trial(2)
def shrinks_and_returns(*where):
    """A host is killed and shrunk away, then perhaps a second; and their replacements make the job whole again."""
    w = Direct(*where, 4, 1, 2, store="own", habit="skip", **EVERY)
    w.start()
    for _ in range(8):
        rest = list(range(4))
        with w.apart(), contextlib.ExitStack() as dead:
            for rank in w.dice.sample(rest, w.dice.choice([1, 2])):
                dead.enter_context(w.kill([rank], exits=False))
                rest.remove(rank)
                sleep(w.dice.uniform(0, 0.2))
                w.order([rest])
                w.shrunk([rest])
                sleep(0.1)
        if not w.whole():
            break
    return w


@trial(2)
def shrinks_forgotten(*where):
    """One side wins, and loses the store. That comes back with an old disk, and then the other side reaches it."""
    w = Direct(*where, 4, 1, 2, store="own", habit="retry", **ALIKE)
    w.start()
    copy = w.copy_disks()
    with w.apart(), w.split([0, 1], [2, 3], "both"), contextlib.ExitStack() as first, contextlib.ExitStack() as second:
        first.enter_context(w.cut(2, "both", "the store")), first.enter_context(w.cut(3, "both", "the store"))
        w.order([[0, 1], [2, 3]])
        w.shrunk([[0, 1]])
        second.enter_context(w.cut(0, "both", "the store")), second.enter_context(w.cut(1, "both", "the store"))
        hold(lambda: w.kill_store([0], copy), 0.1)
        first.close()
        sleep(6)
    w.whole()
    return w


# Numbered messages.

@trial(2)
def post_closes(*where):
    """No faults: ranks close with messages under way, and wait too briefly."""
    return plots(Direct(*where, 2, 2, 2, closes=2, haste=0.15, **dict(POST, deadline=1.0, join_timeout=4)))


@trial(2)
def post_chaos(*where):
    w = Direct(*where, 4, 1 + where[1] % 2, 2, store="own", closes=0.3, haste=0.1, **dict(POST, join_timeout=3))
    kills = [("kill", lambda: w.kill([w.dice.randrange(w.size)], exits=False), 0.2)] * 3
    return storm(w, common(w, kills=False) + splits(w) + kills, 5)


@trial(3)
def workers_post(*where):
    """Workers carry parts of messages of 3 MB, through failures, replacements and closes."""
    return on_loopback(Loopback(*where, 3, 1, 1, None, env={"GRAYWIRE_WORKERS": "3"}, hops=[1, 1, -1, 1], haste=0.5, closes=0.5, **dict(POST, deadline=1.5, join_timeout=5)), True, False).settle()


@trial(2)
def post_tempest(*where):
    return tempest(Direct(*where, 4, 1, 2, store="own", closes=0.3, haste=0.1, **dict(POST, join_timeout=2)), True).settle()


# A store that comes back old, empty or damaged, while a step is failing.

def amnesia(w, spoil, rounds, seconds):
    """One rank is behind in the log, another is killed or cut off, and the store is spoilt before the first has caught up."""
    w.start()
    copy = w.kind != "default" and w.copy_disks()
    for disk in w.dice.sample(["old", "empty", "flipped"] * rounds, 3 * rounds):
        behind, lost = w.dice.sample(range(w.kind == "default", w.hosts), 2)
        lag = w.dice.choice([lambda: w.cut(behind, "both", "the store"), lambda: w.cut(behind, "down"), lambda: w.pause(w.ranks(behind))])
        loss = w.dice.choice([lambda: w.kill(w.ranks(lost), exits=False), lambda: w.cut(lost, w.dice.choice(WAYS), "the rails")])
        spoilt = spoil(disk, copy)
        with w.fault("several at once", lambda: None, lambda: None, grave=True):
            at_once((lag, w.dice.uniform(0.5, 1.5) * w.deadline, 0.1), (loss, w.dice.uniform(0.3, 1.3) * w.deadline, 0.1 + w.dice.uniform(0, 0.02)), (lambda: spoilt, seconds, 0.1 + w.dice.uniform(0, w.deadline)))
        if not w.whole():
            break
    return w.settle()


@trial(2)
def amnesia_own(*where):
    w = Direct(*where, 4, 1, 2, store="own", habit="retry", **dict(EVERY, deadline=1.0, join_timeout=3))
    return amnesia(w, lambda disk, copy: w.spoil_store([0], disk, copy), 3, 0.8)


@trial(2)
def amnesia_default(*where):
    w = Direct(*where, 4, 1, 2, **dict(POST, deadline=1.0, join_timeout=3))
    return amnesia(w, lambda disk, _: w.spoil_default_store(disk), 3, 0.5)


@trial(2)
def amnesia_etcd(*where):
    w = Direct(*where, 4, 1, 2, store="etcd", habit="skip", **dict(EVERY, deadline=1.5, join_timeout=4))
    return amnesia(w, lambda disk, copy: w.spoil_store(w.dice.choice([[w.dice.randrange(3)], [0, 1, 2]]), disk, copy), 2, 2)


@trial(2)
def amnesia_loops(*where):
    """Nobody waits for the job, so the store forgets in the midst of joins and replacements."""
    return tempest(Forgetful(*where, 4, 1, 2, store="own", habit="retry", resyncs=1, **dict(ALIKE, join_timeout=2)), True).settle()


@trial(2)
def amnesia_post(*where):
    return tempest(Forgetful(*where, 4, 1, 2, store="own", closes=0.3, haste=0.1, **dict(POST, join_timeout=2)), True).settle()


@trial(2)
def amnesia_shrinks(*where):
    w = Forgetful(*where, 4, 1, 2, store="own", habit="skip", **ALIKE)
    return rivals(w, 10, lambda: w.dice.choice([w.kill_store, w.kill_store, lambda: w.pause([w.dice.randrange(4)])]))


# The smallest jobs, whose first rank is lost in mid-commit.

def beheadings(w, rounds):
    """Its calls follow each other at once, so that a random moment is often between a vote and its commit."""
    w.start()
    for _ in range(rounds):
        hold(w.dice.choice([lambda: w.kill([0], exits=False), lambda: w.kill(w.ranks(0), exits=False), lambda: w.power_off(0)]), w.dice.choice([0.1, 0.1, 0.8]), w.dice.uniform(0.02, 0.1))
        if not w.whole():
            break
    return w


@trial(2)
def two_ranks(*where):
    return beheadings(Direct(*where, 2, 1, 2, store="own", habit="retry", **dict(ALIKE, pause=0, join_timeout=3)), 20)


@trial(2)
def two_servers(*where):
    return beheadings(Direct(*where, 2, 2, 2, store="own", habit="retry", **dict(EVERY, counts=[61], pause=0, join_timeout=3)), 15)


@trial(2)
def two_servers_head(*where):
    """With the default store, which is lost with the first host."""
    return beheadings(Direct(*where, 2, 2, 2, habit="skip", **dict(ALIKE, pause=0, join_timeout=4)), 8)


@trial(2)
def two_of_five(*where):
    """The first host and one other are lost at one instant, in mid-commit: at times they are two of the three that decide."""
    w = Direct(*where, 5, 1, 2, store="own", habit="retry", **dict(ALIKE, pause=0, join_timeout=3))
    w.start()
    for other in [1, 2, 3, 4] * 4:
        hold(lambda: w.kill([0, other], exits=False), 0.1, w.dice.uniform(0.02, 0.1))
        if not w.whole():
            break
    return w
