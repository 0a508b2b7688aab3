"""A lie for each rule of rules.py. The judge must find it by that very rule."""
import recovery.lies
from lies import ends
from unruly import rules

LIES = []


def lie(rule):
    return lambda function: LIES.append((function, rule, ("unruly-together", "unruly-apart", "unruly-alone")))


def three_in_a_row(j):
    streams = {}
    for end, act in ends(j, "OK", "receive"):
        (row := streams.setdefault((act["pid"], act["on"], act["era"], act["sent"][0]), [])).append(end)
        if len(row) == 3:
            yield row


@lie("the inputs that it names")
def a_sum_is_of_other_inputs(j, events):
    next(ends(j, "OK"))[0]["digest"] ^= 1


@lie("the others' n-th")
def a_call_runs_with_anothers_next(j, events):
    next(ends(j, "OK"))[0]["head"][0] += 1


@lie("holds its input")
def a_failed_call_changes_its_buffer(j, events):
    next(ends(j, "StepFailed"))[0]["intact"] = False


@lie("once and in order")
def a_message_comes_again(j, events):
    first, second, _ = next(three_in_a_row(j))
    second.update(sent=first["sent"], digest=first["digest"])


@lie("is left out")
def a_message_is_skipped(j, events):
    next(three_in_a_row(j))[1]["outcome"] = "StepFailed"


def plant(folders):
    return recovery.lies.plant(folders, LIES, rules.Judge)
