"""A lie for each rule of rules.py. The judge must find it by that very rule."""
import recovery.lies
from endings import rules
from lies import ends

TRIALS = ("endings-abandons", "endings-paused", "endings-closes")


def a_sum_lacks_the_part_of_a_rank_that_left(j, events):
    next(ends(j, "OK"))[0]["values"][0] -= 1


def a_call_is_open_after_its_end(j, events):
    next(event for event in j.of["ended"] if all(event["ended"]))["ended"].append(False)


def a_result_lands_late(j, events):
    next(event for event in j.of["looked"] if event["intact"])["intact"] = False


def plant(folders):
    lies = [(a_sum_lacks_the_part_of_a_rank_that_left, "taken its memory back"), (a_call_is_open_after_its_end, "once they have ended"), (a_result_lands_late, "nothing writes memory")]
    return recovery.lies.plant(folders, [(*lie, TRIALS) for lie in lies], rules.Judge)
