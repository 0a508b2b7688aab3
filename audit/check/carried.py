"""Trials of calls that are so small that they need no plan. They come in long asynchronous runs, so that nearly every fault finds several in mid-commit."""
from trials import WAYS, chaos, common, splits, tempest, trial
from world import Direct

SMALL = [["f32", 61], ["f32", 2048], ["bf16", 4096], ["f16", 300], ["f64", 997], ["i64", 61], ["i32", 500]]
RUNS = dict(shapes=SMALL * 2 + [["f32", 2049], ["f32", 100_003]], alike=3, buckets=24, pause=0, quarantine=0.2, deadline=1.0, join_timeout=4)
UNRULY = dict(shapes=SMALL + [["f32", 2049]], alike=3, pause=0, caller="skipper", unruly=6, misdeeds=["abandon", "impatient", "alarm", "odd"], deadline=1.0, join_timeout=1.6)


def each_alone(w):
    """Every server in turn, and so the root and each witness. One at a time, so that no other rank may be fenced."""
    long, way = 1.25 * w.deadline, lambda: w.dice.choice(WAYS)
    return [entry for host in range(w.hosts) for entry in (("kill", lambda host=host: w.kill(w.ranks(host)[:1]), 0.1), ("pause", lambda host=host: w.pause(w.ranks(host)[:1]), long),
                                                           ("cut", lambda host=host: w.cut(host, way(), w.dice.choice(["everything", "the rails"])), long))]


def forgetting(w):
    """The store comes back with nothing, or with what it had long ago."""
    w.start()
    copy = w.copy_disks()
    return [("store", lambda: w.kill_store([0], "empty"), 0.3), ("store", lambda: w.kill_store([0], copy), 0.3)] * 2


@trial(3)
def carried_four(*where):
    w = Direct(*where, 4, 1, 2, None, store="own", **RUNS)
    return chaos(w, each_alone(w) * 3, 0)


@trial(4)
def carried_ten(*where):
    """Nine deciders, and a server that is none."""
    w = Direct(*where, 10, 1, 2, None, store="own", **RUNS)
    return chaos(w, each_alone(w), 4)


@trial(3)
def carried_two(*where):
    """The store's process is the third party."""
    w = Direct(*where, 2, 1 + where[1] % 3, 2, None, store="own", **RUNS)
    return chaos(w, each_alone(w) * 3 + forgetting(w), 10)


@trial(3)
def carried_within(*where):
    """One server, whose parts and results lie in the heaps of ranks that are killed."""
    w = Direct(*where, 1, 6, 2, None, store="own", **RUNS)
    rank = lambda: [w.dice.randrange(w.size)]
    return chaos(w, [("kill", lambda: w.kill(rank()), 0.1), ("kill", lambda: w.kill([0]), 0.1), ("pause", lambda: w.pause(rank()), 1.25), ("pause", lambda: w.usurp(*rank()), 1.5)] * 6, 6)


@trial(3)
def carried_forgotten(*where):
    w = Direct(*where, 4, 2, 2, None, store="own", **RUNS)
    return chaos(w, w.dice.sample(common(w), 4) + splits(w) + each_alone(w)[:3] + forgetting(w), 20)


@trial(3)
def carried_tempest(*where):
    return tempest(Direct(*where, 4, 1 + where[1] % 2, 2, None, store="own", **RUNS | dict(deadline=0.6, join_timeout=2)), True, 50)


@trial(3)
def carried_unruly(*where):
    w = Direct(*where, 4, 2 - where[1] % 2, 2, None, store="own", **UNRULY)
    return chaos(w, common(w, kills=False) + splits(w) + [("store", w.kill_store, 0.8)], 8)


@trial(3)
def torch_carried(*where):
    w = Direct(*where, 4, 1, 2, None, store="own", torch=True, **RUNS | dict(shapes=[shape for shape in RUNS["shapes"] if shape[0] != "bf16"], join_timeout=30))
    return chaos(w, [entry for entry in each_alone(w) if entry[0] != "kill"] * 2 + each_alone(w)[:1], 3)
