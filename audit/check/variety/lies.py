"""A lie for each rule of rules.py, and for each thing that its oracle or its callers add."""
import functools

import recovery.lies
from lies import ends
from recovery.lies import begin
from variety import rules

LIES = []


def lie(rule, group, *trials):
    def add(function):
        LIES.append((functools.wraps(function)(lambda j, events: function(j.groups[group], j)), rule, trials))
    return add


def good(g, **fields):
    return next(ends(g, "OK", test=lambda act: not act["skip"] and act["count"] > 1 and all(act[field] in values for field, values in fields.items())))


def instead(g, change, **fields):
    """A good call has the result of one that differs so."""
    end, act = good(g, **fields)
    end["digest"] = g.digests(act | change(act))[1]


@lie("every kind of collective", "world", "types-direct", "types-fabric")
def an_average_is_not_divided(g, _):
    instead(g, lambda act: {"op": "sum"}, kind=["all_reduce"], op=["avg"])


@lie("every kind of collective", "world", "types-direct", "types-fabric", "rust-tempest")
def a_minimum_is_a_maximum(g, _):
    instead(g, lambda act: {"op": "max"}, kind=["all_reduce", "reduce_scatter"], op=["min"])


@lie("every kind of collective", "backwards", "groups-tempest", "groups-etcd")
def a_subgroup_is_in_the_jobs_order(g, _):
    instead(g, lambda act: {"members": sorted(act["members"])}, kind=["scatter", "reduce_scatter", "all_to_all"])


@lie("every kind of collective", "backwards", "groups-tempest", "groups-etcd")
def a_subgroup_has_the_jobs_sum(g, _):
    instead(g, lambda act: {"drawn": ["world", *act["meant"]]}, kind=["all_reduce"])


@lie("made it alike", "world", "types-direct", "types-fabric")
def two_operations_are_both_good(g, _):
    begin(g, good(g, kind=["all_reduce"], op=["sum"], dtype=["i64", "i32", "i16"])[1])["op"] = "xor"


@lie("`ordered` gives the same bits", "world", "types-ordered")
def an_ordered_sum_changes_on_all_ranks(g, _):
    *_, (_, last) = ends(g, "OK", test=lambda act: act["kind"] == "all_reduce" and act["op"] == "sum" and not act["skip"])
    for end, _ in ends(g, "OK", test=lambda act: act["key"] == last["key"]):
        end["digest"] ^= 1


@lie("a forked child", "world", "types-direct")
def a_child_takes_part(g, _):
    next(iter(g.of["forked"]))["said"] = "OK"


@lie("after an error the buffer", "world", "rust-tempest")
def a_failed_call_spoils_its_vector(g, _):
    next(ends(g, "StepFailed"))[0]["digest"] ^= 1


@lie("only one wins", "backwards", "groups-shrink")
def both_sides_of_a_subgroup_win(g, _):
    end, act = next(ends(g, "LeftOut", "shrink"))
    end.update(outcome="OK", members=act["side"])


@lie("a message is whole", "post", "groups-post")
def a_message_is_another_communicators(g, j):
    end, act = next(ends(g, "OK", "receive"))
    other, _ = next(ends(j.groups["post_again"], "OK", "receive", lambda other: all(other[field] == act[field] for field in ("rank", "source", "tag"))))
    end.update(sent=other["sent"], digest=other["digest"])


@lie("a message is whole", "post", "groups-post", "types-libfabric")
def a_receive_from_anyone_names_another_sender(g, _):
    end, _ = next(ends(g, "OK", "receive"))
    end["source"] = (end["source"] + 2) % 4


@lie("in order", "post", "groups-post", "types-libfabric")
def a_receive_from_anyone_drops_a_message(g, _):
    """Only a later message of that sender can show the gap."""
    goes_on = lambda act: any(then["id"] > act["id"] and then["outcome"] == "OK" and then["verb"] == "receive" and (then["tag"], then["sent"][0]) == (act["tag"], act["sent"][0])
                              and not g.resynced(act["pid"], g.zero, then["t"]) for then in g.life[act["pid"]])
    next(ends(g, "OK", "receive", lambda act: act["id"] > 300 and not g.resynced(act["pid"], g.zero, act["t"] + 1) and goes_on(act)))[0].update(outcome="StepFailed", blank=True, source=None)


@lie("no step fails", "post", "groups-post")
def every_receive_from_anyone_says_that_a_rank_restarted(g, _):
    for end, _ in list(ends(g, "OK", "receive")):
        end.update(outcome="StepFailed", blank=True, step=0, blamed=end["source"], source=None, cause="a rank was restarted")


def plant(folders):
    return recovery.lies.plant(folders, LIES, rules.Judge)
