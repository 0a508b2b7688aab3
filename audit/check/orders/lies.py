"""A lie for each rule of rules.py. The judge must find it by that very rule."""
import recovery.lies
from lies import ends
from orders import rules

TRIALS = ("orders-four", "orders-five", "orders-subgroup")


def a_sum_lacks_a_member(j, events):
    next(ends(j, "OK"))[0]["got"] ^= 1


def a_rank_that_was_left_out_wins_the_next_shrink(j, events):
    won = {act["order"]: act for _, act in ends(j, "OK", "shrink")}
    end, act = next(ends(j, "LeftOut", "shrink", lambda act: act["order"] - 1 in won and won[act["order"] - 1]["launch"] == act["launch"] and act["rank"] not in won[act["order"] - 1]["members"]))
    end.update(outcome="OK", members=act["side"])


def plant(folders):
    return recovery.lies.plant(folders, [(a_sum_lacks_a_member, "members once", TRIALS), (a_rank_that_was_left_out_wins_the_next_shrink, "an earlier one left out", TRIALS)], rules.Judge)
