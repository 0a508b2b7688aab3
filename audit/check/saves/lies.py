"""A lie for each rule of rules.py. The judge must find it by that very rule."""
import recovery.lies
from saves import rules

TRIALS = ("long-saves-elastic", "long-saves-spare")


def a_sum_has_a_part_of_the_last_step(j, events):
    j.of["summed"][-1]["totals"][0] -= 1 << 20


def a_load_mixes_two_saves(j, events):
    j.of["loaded"][-1]["marks"].append(min(j.begun))


def a_load_goes_back(j, events):
    for load in j.of["loaded"]:
        if load["launch"] == j.of["loaded"][-1]["launch"]:
            load["marks"] = [min(j.begun)]


def an_old_job_goes_on(j, events):
    events.append(dict(j.of["stepping"][0], host=-1, t=j.over))


def plant(folders):
    lies = [(a_sum_has_a_part_of_the_last_step, "of one step"), (a_load_mixes_two_saves, "one whole save"), (a_load_goes_back, "no earlier save"), (an_old_job_goes_on, "an old job")]
    return recovery.lies.plant(folders, [(*lie, TRIALS) for lie in lies], rules.Judge)
