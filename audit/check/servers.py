"""Trials of the user's servers: eight ranks and eight NICs each, and several calls of megabytes at once, most of them in the library's own buckets."""
from trials import chaos, common, trial
from world import Direct

STEPS = dict(shapes=[["bf16", 2_000_001], ["f32", 1_000_003], ["f32", 300_007], ["f32", 300]], alike=1, buckets=4, in_buckets=0.8, forks=0.02, quarantine=0, deadline=4.0, join_timeout=20)


def neighbours(w):
    """A reader is paused for longer than the deadline, or wakes after it has been replaced, while the others use their buckets again."""
    rank = lambda: w.dice.randrange(w.size)
    return [("kill", lambda: w.kill([rank()]), 0.2), ("pause", lambda: w.pause([rank()]), 1.25 * w.deadline), ("pause", lambda: w.usurp(rank()), 1.5 * w.deadline)]


@trial(8)
def servers_chaos(*where):
    w = Direct(*where, 2 + where[1] % 2, 8, 8, None, store="own", **STEPS)
    return chaos(w, common(w) + neighbours(w) + [("link", lambda: w.unplug(w.dice.randrange(w.hosts * 8)), 2)], 3)


@trial(8)
def servers_unruly(*where):
    """Calls are given up while neighbours read their buckets, which are spoilt at once."""
    w = Direct(*where, 2, 8, 8, None, store="own", **STEPS | dict(caller="skipper", unruly=4, misdeeds=["abandon", "impatient", "late alarm", "odd"], quarantine=0.3))
    return chaos(w, common(w, kills=False), 2)


@trial(4)
def servers_small(*where):
    """Fewer ranks, and so many more faults in the same time."""
    w = Direct(*where, 1 + where[1] % 2, 3, 2, None, store="own", **STEPS | dict(deadline=1.5, join_timeout=8))
    return chaos(w, neighbours(w) * 10, 4)
