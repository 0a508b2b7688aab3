"""Trials of large calls that fail while their results are overwriting the input, and while payload that was sent by reference is still queued."""
from time import sleep

from trials import LARGE, WAYS, chaos, common, trial
from world import Direct, Loopback

UNRULY = dict(shapes=LARGE[:3], caller="skipper", unruly=15, misdeeds=["midway"] * 3 + ["late alarm"], deadline=2.0, join_timeout=4)


@trial(3)
def loans_midway(*where):
    w = Direct(*where, 3, 1, 2, None, store="own", **UNRULY)
    return chaos(w, common(w, kills=False), 3)


@trial(3)
def loans_stuck_workers(*where):
    """One worker stops, and wakes after its call has failed and its memory has been used again."""
    w = Loopback(*where, 3, 1, 1, None, env={"GRAYWIRE_WORKERS": "3"}, quarantine=6, **UNRULY).watch_ports()
    stuck = [("pause", lambda: w.stick(w.dice.randrange(w.size), r"graywire-\d"), share * w.deadline) for share in (0.05, 0.2, 0.5, 1.25) * 5]
    return chaos(w, stuck + [("link", lambda: w.lose_anywhere(0.005), 1.5)] * 2, 4)


@trial(3)
def loans_slow_links(*where):
    """Calls fill nearly all the time, so most faults find one half done."""
    w = Direct(*where, 3, 1, 2, shapes=LARGE[:3], buckets=2, deadline=2.0)
    cuts = [("cut", lambda way=way: w.cut(w.dice.randrange(3), way, "the rails"), 1.25 * w.deadline) for way in WAYS]
    return chaos(w, common(w) + cuts + [("kill", lambda: w.kill([w.dice.randrange(3)]), 0.2), ("kill", lambda: w.usurp(w.dice.randrange(3)), 1.0)] * 4, 3)


@trial(3)
def loans_late_sends(*where):
    """One NIC's queue holds packets for a long time, and then lets them go among later calls."""
    w = Direct(*where, 3, 1, 2, None, store="own", env={"GRAYWIRE_DETECTION": "off"}, **dict(UNRULY, unruly=5))
    return chaos(w, [("link", lambda: w.clog(w.dice.randrange(6)), seconds) for seconds in (0.1, 0.3, 0.8, 1.5) * 6], 0)


@trial(1)
def loans_closes(*where):
    """On one core, a worker is often in the midst of a piece when its rank closes."""
    w = Loopback(*where, 2, 1, 1, None, env={"GRAYWIRE_WORKERS": "3", "GRAYWIRE_LOG": "off"}, shapes=[["f32", 32_000_003]], caller="closer", deadline=15, join_timeout=20)
    for begin in [w.start] + [w.relaunch] * 5:
        begin()
        while not w.board[:-1, 2].all():
            sleep(0.01)
    return w
