"""A lie for each rule of rules.py. The judge must find it by that very rule."""
import zlib

import recovery.lies
from lies import ends
from steps import oracle, rules

LIES = []


def lie(rule):
    return lambda function: LIES.append((function, rule, ("steps-repeated", "steps-skipped", "steps-tempest")))


@lie("only that step's")
def one_members_part_is_of_the_step_before(j, events):
    end, act = next(ends(j, "OK", test=lambda act: act["meant"][0] > 0))
    (step, place), members = act["meant"], oracle.groups(act["rank"], j.job["size"])[act["on"]]
    end["digest"] = zlib.crc32(sum(oracle.words(j.job["seed"], [step - (rank == members[0]), place], rank) for rank in members))


@lie("only that step's")
def a_message_of_the_step_before_is_received(j, events):
    end, act = next(ends(j, "OK", "receive", lambda act: act["meant"][0] > 0))
    end["digest"] = oracle.result(j.job["seed"], j.job["size"], dict(act, meant=[act["meant"][0] - 1, act["on"]]))


@lie("has been given a step")
def a_row_goes_on_without_a_step(j, events):
    for begin in j.of["begin"]:
        if (begin["verb"], begin.get("on")) == ("resync", "row"):
            begin["verb"] = "recover"


@lie("holds its input")
def a_refused_call_writes_its_buffer(j, events):
    next(ends(j, "ResyncNeeded"))[0]["digest"] ^= 1


@lie("a step is asked for only")
def a_job_with_no_error_asks_for_a_step(j, events):
    first = min(began for began, _ in j.grounds_for_a_step())
    next(ends(j, "OK", test=lambda act: act["t"] < first))[0]["outcome"] = "ResyncNeeded"


@lie("no call is OK on one rank")
def a_subgroups_call_fails_on_one_member(j, events):
    next(ends(j, "OK", test=lambda act: act["on"] == "row" and [each["outcome"] for each in j.calls[tuple(act["key"])].values()] == ["OK"] * 2))[0].update(outcome="StepFailed", step=0, cause="")


def plant(folders):
    return recovery.lies.plant(folders, LIES, rules.Judge)
