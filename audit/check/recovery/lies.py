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


def replaced(j):
    return letters(j, lambda one, then: one["sent"][0] != then["sent"][0] and not j.resynced(one["pid"], one["t"] - 1, then["t"]))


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


@lie("from before a resync", *POSTS)
def a_resync_keeps_a_message(j, events):
    (one, _), (then, _) = next(letters(j, lambda one, then: any(each["outcome"] == "OK" for each in j.resynced(one["pid"], one["t"], then["began"]))))
    then.update(sent=one["sent"], digest=one["digest"])


@lie("comes after an error", *POSTS)
def a_replacement_slips_in(j, events):
    (_, one), (_, then) = next(replaced(j))
    gone = {act["id"] for act in j.life[one["pid"]] if act["outcome"] != "OK" and one["t"] < (act["t"] or 0) < then["t"]}
    events[:] = [event for event in events if event.get("pid") != one["pid"] or event.get("id") not in gone]


@lie("before a good `close`", *POSTS)
def a_close_loses_the_last_message(j, events):
    next(one for one, _ in replaced(j) if j.life[one[1]["sent"][0]][-1]["verb"] == "close" and j.life[one[1]["sent"][0]][-1]["outcome"] == "OK")[0].update(outcome="StepFailed", blank=True)


@lie("an orderly exit", "post-closes")
def a_close_fails_the_others_sends(j, events):
    for end, _ in ends(j, "OK", "send"):
        end["outcome"] = "StepFailed"


@lie("an orderly exit", "post-closes")
def a_close_passes_for_the_senders_restart(j, events):
    """Each stream's first good receive from a process stays, so that none of these is the one that must fail."""
    for _, (end, act) in list(letters(j, lambda one, then: one["sent"][0] == then["sent"][0])):
        end.update(outcome="StepFailed", blank=True, step=0, blamed=act["source"], cause=f"step 0 failed: rank {act['source']} (server {act['source'] // j.job['per']}) was restarted")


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
            found = lambda j: sum(rule in title for _, title, _ in j.findings)
            planted += 1
            missed += [function.__name__] * (found(Judge(job, events, 0)) <= found(before))
            break
    return planted, missed
