"""Trials of who the members are. Shrinks and regrowths are ordered without waiting for the last, while ranks are replaced and the store forgets."""
import contextlib, functools, random
from time import monotonic as now, sleep

import variety.trials
from recovery.trials import ALIKE, Direct, Forgetful, rivals
from trials import WAYS, at_once, hold, trial


def turmoil(w, seconds=30):
    def halves(dice):
        hosts, cut = dice.sample(range(w.hosts), w.hosts), dice.randint(1, w.hosts // 2)
        return hosts[:cut], hosts[cut:]

    def order(dice):
        sides = halves(dice)
        with w.split(*sides, dice.choice(WAYS)) if dice.random() < 0.5 else contextlib.nullcontext():
            w.order([sorted(rank for host in side for rank in w.ranks(host)) for side in sides])
            sleep(dice.choice([0.02, 0.3, 1.2]))
        w.order([])
        sleep(dice.choice([0.02, 0.3, 1.2, 2]))

    def strike(dice):
        host, rank, way = dice.randrange(w.hosts), dice.randrange(w.size), dice.choice(WAYS)
        fault = dice.choice([lambda: w.pause([rank]), lambda: w.pause(w.ranks(host)), lambda: w.cut(host, way, dice.choice(["everything", "the rails", "the store"])), w.pause_store, w.kill_store,
                             lambda: w.kill([rank], exits=False), lambda: w.power_off(host)])
        hold(fault, w.deadline * dice.choice([0.05, 0.3, 0.85, 1.3]), dice.expovariate(1 / 1.5))

    @contextlib.contextmanager
    def hand(deed, dice):
        until = now() + seconds
        while now() < until:
            deed(dice)
        yield
    w.start()
    with w.apart():
        at_once(*((functools.partial(hand, deed, random.Random(w.dice.random())), 0) for deed in (order, strike, strike)))
    return w.settle()


@trial(2)
def views_tempest(*where):
    return turmoil(Forgetful(*where, 4 + where[1] % 2, 1, 2, store="own", habit="retry", **ALIKE))


@trial(2)
def views_two_servers(*where):
    return turmoil(Forgetful(*where, 2, 2, 2, store="own", habit="skip", **ALIKE))


@trial(3)
def views_twelve(*where):
    """Only some ranks decide."""
    return turmoil(Forgetful(*where, 6, 2, 2, store="own", habit="retry", **dict(ALIKE, pause=0.02, join_timeout=2)))


@trial(3)
def views_rivals(*where):
    """One host or two and the rest shrink each other away, among more ranks than decide. One side must go on."""
    w = Direct(*where, 7, 2, 2, store="own", habit="retry", **dict(ALIKE, pause=0.02, join_timeout=2))
    return rivals(w, 10, lambda: w.dice.choice([contextlib.nullcontext, w.pause_store, lambda: w.kill_store([0], "empty"), lambda: w.pause([0]), lambda: w.pause(w.dice.sample(range(w.size), 3))]))


@trial(2)
def views_groups(*where):
    """Every subgroup follows the orders too."""
    return turmoil(variety.trials.Forgetful(*where, 4, 1, 2, store="own", habit="retry", groups=variety.trials.OVERLAPPING, **dict(variety.trials.EVERY, counts=[61], deadline=0.6, join_timeout=1.0, pause=0.01)))
