"""A lie for each rule of rules.py. The judge must find it by that very rule."""
import json, os

import judge
from lies import ends
from recovery import oracle, rules

LIES = []
LOOPS, POSTS = ("loops-late-commits", "loops-retry", "joins-time-out", "rooted-three"), ("post-closes", "post-chaos", "post-tempest")


def lie(rule, *trials):
    """A lie changes the events, and runs out of them if this record gives it no place."""
    def add(function):
        LIES.append((function, rule, trials))
    return add


def begin(j, act):
    return next(event for event in j.of["begin"] if (event["pid"], event["id"]) == (act["pid"], act["id"]))


def good(j, kind=None):
    return next(ends(j, "OK", test=lambda act: not act["skip"] and kind in (None, act["kind"])))


@lie("every kind of collective", "rooted-three", "rooted-six", "loops-skip")
def a_broadcast_is_from_another_root(j, events):
    end, act = good(j, "broadcast")
    end["digest"] = oracle.digests(j.job["seed"], tuple(act["members"]), tuple(act["meant"]), "broadcast", (act["root"] + 1) % len(act["members"]), act["count"], 0)[0][1]


@lie("every kind of collective", *LOOPS)
def a_retry_is_summed_with_the_next_step(j, events):
    end, act = good(j, "all_reduce")
    end["digest"] = oracle.digests(j.job["seed"], tuple(act["members"]), (act["meant"][0], act["meant"][1] + 1), "all_reduce", 0, act["count"], 0)[0][1]


@lie("made it alike", "rooted-three", "rooted-six", "loops-skip")
def a_reduce_is_good_without_its_root(j, events):
    _, act = good(j, "reduce")
    root = j.calls[tuple(act["key"])][act["members"][act["root"]]]
    events[:] = [event for event in events if (event.get("pid"), event.get("id")) != (root["pid"], root["id"])]


@lie("made it alike", "rooted-three", "rooted-six", "loops-skip")
def two_roots_are_both_good(j, events):
    _, act = good(j, "scatter")
    begin(j, act)["root"] = (act["root"] + 1) % len(act["members"])


@lie("counts every collective", *LOOPS)
def a_call_is_not_counted(j, events):
    begin(j, good(j)[1])["place"] -= 1


@lie("until it has acknowledged", *LOOPS)
def a_fence_lifts_by_itself(j, events):
    next(ends(j, "OK", "acknowledge", lambda act: act["listed"] and any(later["verb"] == "sum" and later["outcome"] == "OK" for later in j.life[act["pid"]] if 0 < later["id"] - act["id"] < 3)))[0]["outcome"] = "Fenced"


@lie("lists the fenced calls", *LOOPS)
def a_fenced_call_is_not_listed(j, events):
    next(ends(j, "OK", "acknowledge", lambda act: act["listed"]))[0]["listed"].pop()


def told(committed):
    def plant(j, events):
        end, _ = next(ends(j, "OK", "acknowledge", lambda act: act["listed"] and act["listed"][0][0] and act["listed"][0][2] == committed))
        end["listed"][0][2] = not committed
    plant.__name__ = f"a_call_that_{'committed' if committed else 'failed'}_is_told_otherwise"
    LIES.append((plant, "told truly", LOOPS))


told(True), told(False)


@lie("members that were asked for", "shrinks-compete", "shrinks-and-returns")
def a_shrink_keeps_a_member(j, events):
    next(ends(j, "OK", "shrink"))[0]["members"].append(j.job["size"])


@lie("only one wins", "shrinks-compete")
def both_sides_win(j, events):
    end, act = next(ends(j, "LeftOut", "shrink"))
    end.update(outcome="OK", members=act["side"])


@lie("until a winner has been told", "views-tempest", "shrinks-compete")
def the_losers_go_on_untold(j, events):
    for end, _ in [*ends(j, "OK", "resync"), *ends(j, "OK", "recover")]:
        end["outcome"] = "LeftOut"


@lie("one side of a shrink", "shrinks-compete", "shrinks-and-returns")
def neither_side_goes_on(j, events):
    next(wait for wait in j.of["shrunk"] if wait["went_on"])["went_on"] = False


def letters(j, test=lambda one, then: True):
    """Two good receives in turn, of one stream."""
    last = {}
    for end, act in ends(j, "OK", "receive"):
        if (one := last.get((act["pid"], act["tag"]))) and test(one[1], act):
            yield one, (end, act)
        last[act["pid"], act["tag"]] = end, act


def plain(j):
    return next(letters(j, lambda one, then: one["sent"][0] == then["sent"][0] and not j.resynced(one["pid"], j.zero, then["t"] + 1) and then["id"] > 200))


@lie("leaves its buffer", *POSTS)
def a_failed_receive_writes(j, events):
    next(ends(j, "StepFailed", "receive"))[0]["blank"] = False


@lie("a message is whole", *POSTS)
def a_message_is_damaged(j, events):
    plain(j)[0][0]["digest"] ^= 1


@lie("in order", *POSTS)
def a_message_comes_twice(j, events):
    (one, _), (then, _) = plain(j)
    then.update(sent=one["sent"], digest=one["digest"])


@lie("in order", *POSTS)
def a_message_is_dropped(j, events):
    plain(j)[0][0].update(outcome="StepFailed", blank=True)


@lie("has timed out gives nothing", *POSTS)
def a_broken_stream_goes_on(j, events):
    plain(j)[0][0].update(outcome="TimedOut", blank=True)


@lie("has timed out gives nothing", *POSTS)
def a_replacements_broken_stream_goes_on(j, events):
    next(letters(j, lambda one, then: one["sent"][0] == then["sent"][0] and not j.resynced(one["pid"], one["t"], then["t"]) and j.restarts(one["source"], one["began"])
                 and j.life[one["sent"][0]][0]["t"] < one["began"]))[0][0].update(outcome="TimedOut", blank=True)


def false_alarm(cause, rule, name):
    def plant(j, events):
        end, act = next(ends(j, "OK", "close", lambda act: not j.is_in_doubt(act, (act["rank"] + 1) % j.job["size"])))
        end.update(outcome="GraywireError", cause=cause.format((act["rank"] + 1) % j.job["size"]))
    plant.__name__ = name
    LIES.append((plant, rule, POSTS))


false_alarm("a message to rank {} was not confirmed by its deadline or that rank's exit, and may be lost", "may be lost only if", "a_close_doubts_a_message_that_nothing_hindered")
false_alarm("the store has failed", "a call ends as OK", "a_close_raises_something_else")


@lie("from before a resync", *POSTS)
def a_resync_keeps_a_message(j, events):
    (one, _), (then, _) = next(letters(j, lambda one, then: any(
        each["outcome"] == "OK" for each in j.resynced(one["pid"], max(one["t"], j.by_id[tuple(one["sent"])]["t"] or j.over), then["began"]))))
    then.update(sent=one["sent"], digest=one["digest"])


@lie("comes after a resync", *POSTS)
def a_replacement_slips_in(j, events):
    (_, one), (_, then) = next(letters(j, lambda one, then: one["sent"][0] != then["sent"][0]))
    gone = {act["id"] for act in j.resynced(one["pid"], one["t"], then["t"])}
    events[:] = [event for event in events if event.get("pid") != one["pid"] or event.get("id") not in gone]


@lie("before a good `close`", *POSTS)
def a_close_loses_the_last_message(j, events):
    next(then for (_, one), then in letters(j) if one["id"] + 1 == then[1]["id"] and any(j.farewells([one, then[1]])))[0].update(outcome="StepFailed", blank=True, step=0, blamed=0, cause="")


@lie("an orderly exit", "post-closes")
def a_close_fails_the_others_sends(j, events):
    for end, _ in ends(j, "OK", "send"):
        end["outcome"] = "StepFailed"


@lie("an orderly exit", "post-closes")
def a_close_passes_for_the_senders_restart(j, events):
    for _, (end, act) in list(letters(j, lambda one, then: one["sent"][0] == then["sent"][0])):
        end.update(outcome="StepFailed", blank=True, step=0, blamed=act["source"], cause=f"step 0 failed: rank {act['source']} (server {act['source'] // j.job['per']}) was restarted")


@lie("through a few of its ranks", "trees-failures", "trees-store")
def every_rank_dials_the_store(j, events):
    j.of["tree"][0]["heads"] = list(range(j.job["size"]))


def plant(folders, lies=LIES, Judge=rules.Judge):
    """How many were planted, and the names of those that the judge missed."""
    folders, planted, missed, honest = {os.path.basename(folder): folder for folder in folders}, 0, [], {}
    for function, rule, trials in lies:
        for name in (name for name in trials if name in folders):
            if name not in honest:
                honest[name] = json.dumps(judge.load(folders[name]))
            job, events = json.loads(honest[name])
            before = Judge(job, events, 0)
            try:
                function(before, events)
            except StopIteration:
                continue
            found = lambda j: sum(rule in title and not bug for _, title, _, bug in j.findings)
            planted += 1
            missed += [function.__name__] * (found(Judge(job, events, 0)) <= found(before))
            break
    return planted, missed
