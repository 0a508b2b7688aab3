"""Trials of more than 64 ranks, which reach the store, and pass on failures and shrinks, through one another."""
import contextlib, math, re
from time import sleep

import recovery.trials
from recovery.trials import ALIKE, rivals
from trials import WAYS, at_once, trial
from world import sh

CROWD = dict(ALIKE, habit="retry", deadline=3, join_timeout=12, pause=0.1)


class Crowd(recovery.trials.Direct):
    def owners(self, options, pattern, least=1):
        """The ranks that have so many such sockets."""
        lines = "".join(sh(f"ip netns exec h{host} ss -Hnp {options}") for host in range(self.hosts))
        pids = list(map(int, re.findall(pattern + r".*?pid=(\d+)", lines)))
        return [rank for rank in range(self.size) if pids.count(self.board[rank, 0]) >= least]

    def heads(self):
        return self.owners(f"-t state established dst {self.env['GRAYWIRE_STORE']}", "")

    def gateways(self):
        """Every rank has one such listener for its neighbours, and a gateway has a second."""
        return self.owners("-xl", r"@graywire-[0-9a-f]{16} ", 2)

    def top(self):
        """The nine ranks through which word of a failure passes, as the engine's `relays.rs` places them."""
        pairs = self.size // 2
        stride = next(each for each in range(pairs * 618 // 1000, pairs) if math.gcd(each, pairs) == 1)
        return [2 * (place * stride % pairs) + 1 for place in range(9)]

    def start(self):
        super().start()
        self.note("tree", heads=self.heads(), gateways=self.gateways())

    def whole(self, within=40, owed=True):
        return super().whole(within, owed)

    def shrunk(self, sides, within=30):
        super().shrunk(sides, within)


class Grid(Crowd):
    module = "steps.client"


def rounds(w, menu):
    """Each entry gives the plans of one round. It is asked only once the job is whole, since posts move."""
    w.start()
    for plans in w.dice.sample(menu, len(menu)):
        sleep(w.dice.uniform(0.3, 0.8))
        with w.fault("several at once", lambda: None, lambda: None, grave=True):
            at_once(*plans())
        if not w.whole():
            break
    return w


def posts(w):
    """Heads and gateways are killed, paused and cut off, while a step fails, a rank is replaced, or the store comes back empty."""
    long, one = 1.25 * w.deadline, lambda ranks: w.dice.choice(ranks or range(w.size))
    kill = lambda ranks, after=0: (lambda: w.kill(ranks, exits=False), 0.2, after)
    pause = lambda ranks: (lambda: w.pause(ranks), long)
    cut = lambda rank, of: (lambda: w.cut(rank // w.per, w.dice.choice(WAYS), of), long)
    return rounds(w, [lambda: [kill(w.heads())], lambda: [kill([one(w.gateways())])], lambda: [pause([one(w.heads())]), kill([one([])], 0.3)], lambda: [pause([one(w.gateways())])],
                      lambda: [cut(one(w.heads()), "everything")], lambda: [cut(one(w.heads()), "the store"), kill([one([])], 0.3)], lambda: [cut(one(w.heads()), "the rails")],
                      lambda: [kill([one(w.heads())]), (lambda: w.kill_store([0], "empty"), 0.5, 0.1)], lambda: [(lambda: w.usurp(one(w.heads())), long)],
                      lambda: [(lambda: w.power_off(one(w.heads()) // w.per), long)]])


@trial(6)
def trees_store(*where):
    return posts(Crowd(*where, 9, 8, 2, None, store="own", **CROWD))


@trial(6)
def trees_groups(*where):
    """The same among subgroups, whose entries go only towards their members."""
    return posts(Grid(*where, 9, 8, 2, None, store="own", **dict(CROWD, caller="stepper", stubborn=0, unruly=0, join_timeout=6)))


@trial(6)
def trees_failures(*where):
    """The store is paused or dead, so word of a failure must go by the relays. Some of those are the ranks that are lost."""
    w = Crowd(*where, 18, 4, 2, None, store="own", **CROWD)
    long, relays = 1.25 * w.deadline, lambda count: w.dice.sample(w.top(), count)
    faults = [lambda: w.pause(relays(1)), lambda: w.pause(relays(2)), lambda: w.kill(relays(2), exits=False), lambda: w.pause([0]), lambda: w.kill([0], exits=False),
              *(lambda way=way: w.cut(relays(1)[0] // w.per, way) for way in WAYS)]
    return rounds(w, [lambda fault=fault: [(w.dice.choice([w.pause_store, w.kill_store]), long + 0.3), (fault, long, 0.2)] for fault in faults])


@trial(6)
def trees_shrinks(*where):
    """One host or two, and the 66 or more ranks of the rest, shrink each other away, while a relay is paused or the store is lost."""
    w = Crowd(*where, 13, 6, 2, None, store="own", **CROWD)
    return rivals(w, 6, lambda: w.dice.choice([contextlib.nullcontext, w.pause_store, w.kill_store, lambda: w.pause(w.dice.sample(w.top(), 2)), lambda: w.pause(w.heads())]))
