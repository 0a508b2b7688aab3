"""What is done to the jobs of client.py."""
import recovery.trials
from recovery.trials import QUICK, plots, storm
from trials import common, splits, tempest, trial

STEPS = dict(QUICK, caller="stepper", join_timeout=1.5)


class Steps(recovery.trials.Direct):
    module = "steps.client"


@trial(2)
def steps_repeated(*where):
    """No node fails. One communicator at a time does, as a member disagrees, abandons or waits too briefly."""
    return plots(Steps(*where, 4, 1, 2, habit="retry", stubborn=4, unruly=8, **dict(STEPS, deadline=0.3, join_timeout=0.6)))


@trial(2)
def steps_skipped(*where):
    return plots(Steps(*where, 3, 2, 2, habit="skip", stubborn=4, unruly=8, **dict(STEPS, deadline=0.3, join_timeout=0.6)))


@trial(2)
def steps_chaos(*where):
    """Nodes fail, and the job is whole again before the next does."""
    w = Steps(*where, 4, 1, 2, habit=["skip", "retry"][where[1] % 2], stubborn=3, unruly=1, **dict(STEPS, join_timeout=4))
    return storm(w, common(w, kills=False) + splits(w) + [("kill", lambda: w.kill([w.dice.randrange(4)], exits=False), 0.1)] * 4, 4)


@trial(2)
def steps_tempest(*where):
    return tempest(Steps(*where, 4, 1, 2, store="own", habit=["retry", "skip"][where[1] % 2], stubborn=3, unruly=1, **STEPS), True, 30).settle()


@trial(2)
def steps_documented(*where):
    return tempest(Steps(*where, 4, 1, 2, store="own", habit="retry", stubborn=0, unruly=2, **STEPS), True, 30).settle()
