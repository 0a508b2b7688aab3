"""What is done to the jobs of client.py, for 80 s each. No route joins the rails."""
import contextlib, random
from time import monotonic as now, sleep

import recovery.trials
from trials import WAYS, at_once, hold, trial


class Unruly(recovery.trials.Direct):
    module = "unruly.client"

    def __init__(self, where, hosts, per, nics, unruly=True, **job):
        super().__init__(*where, hosts, per, nics, "10000mbit", caller="unruly", unruly=unruly, groups=dict(world=list(range(hosts * per)), side=[hosts * per - 1, 1, 2]),
                         deadline=1 if unruly else 4, join_timeout=4 if unruly else 60, **job)

    @contextlib.contextmanager
    def harm_links(self, dice, until):
        """A link dies or loses frames; two hosts are left with no rail in common; or, among unruly callers, a host is cut off."""
        while now() < until:
            (one, other), nic = dice.sample(range(self.hosts), 2), dice.randrange(self.nics)
            faults, longest = dice.choice([([self.lose(one * self.nics + nic, 1, dice.choice(WAYS))], 5), ([self.lose(one * self.nics + nic, dice.choice([0.005, 0.05, 0.3]))], 5),
                                           ([self.lose((one if (n + nic) % 2 else other) * self.nics + n, 1) for n in range(self.nics)], 5)]
                                          + [([self.cut(one, dice.choice(WAYS[:2]), "the rails")], 1.5)] * self.job["unruly"])
            with contextlib.ExitStack() as stack:
                [stack.enter_context(fault) for fault in faults]
                sleep(dice.uniform(0.1, longest))
            sleep(dice.uniform(0, 1))
        yield

    @contextlib.contextmanager
    def harm_ranks(self, dice, until):
        while self.job["unruly"] and now() < until:
            ranks = dice.sample(range(self.size), dice.choice([1, 1, 2]))
            hold(lambda: self.kill(ranks, exits=False) if dice.random() < 1 / 3 else self.pause(ranks), dice.choice([0.2, 0.7, 0.8, 0.9, 1.2, 2.5]), dice.uniform(0.5, 3))
        yield

    def harm(self):
        self.start()
        until = now() + 80
        at_once(*((lambda hand=hand, dice=random.Random(self.dice.random()): hand(dice, until), 0) for hand in (self.harm_links, self.harm_ranks)))
        return self.settle()


@trial(2)
def unruly_alone(*where):
    return Unruly(where, 4, 1, 2, count=500, dtype="int64").harm()


@trial(2)
def unruly_together(*where):
    return Unruly(where, 2, 2, 4, count=40_000, dtype="float64").harm()


@trial(2)
def unruly_apart(*where):
    return Unruly(where, 3, 2, 2, count=20_000, dtype="int64").harm()


@trial(2)
def unruly_links(*where):
    """Only links fail, and a path is always left, so no call may."""
    return Unruly(where, 4, 1, 2, False, count=100_000, dtype="float64").harm()
