"""A lie for each rule of rules.py. The judge must find it by that very rule."""
import recovery.lies
from edges import rules
from lies import ends

LIES = []
NAMES = ("names-etcd", "names-fabric", "names-ring")


def lie(rule, *trials):
    return lambda function: LIES.append((function, rule, trials))


def sight(name, rule, trial, what, /, **change):
    def plant(j, events):
        next(reversed(j.of[what])).update(change)
    plant.__name__ = name
    LIES.append((plant, rule, [trial]))


sight("an_intruder_joins", "without the key", "strangers-direct", "intruder", joined=True)
sight("status_names_nothing", "`status` names", "operator", "status", found=[])
sight("the_last_link_is_drained", "last link is refused", "operator", "drain", last_refused=False)
sight("a_port_is_open_to_all", "beyond loopback", "operator", "listening", addresses=["0.0.0.0:1"])
sight("shared_memory_is_a_file", "has no name", "backlog", "shared memory", named=["/dev/shm/job"])
sight("a_sender_never_waits", "256 MiB", "backlog", "backlog", mib=512, pieces=[[n, n] for n in range(16)])
sight("the_store_outlives_its_job", "ends with the job", "default-store", "stores", found=1)
sight("a_lent_buffer_is_written_later", "not touched", "lent-lone", "later", touched=1)
sight("a_rank_never_closes", "closes when", "across-etcd", "ended", what="nothing")


def without_stalls(events):
    events[:] = [event for event in events if event["what"] != "stall"]


@lie("under 1%", "unwatched-rests")
def an_idle_rank_is_busy(j, events):
    events.insert(0, dict(next(iter(j.of["rest"])), shares=[0.011]))


@lie("names a rank that was struck", *NAMES)
def errors_name_nobody(j, events):
    without_stalls(events)
    for end, _ in ends(j, "StepFailed"):
        end["blamed"] = None


@lie("culprit's server", *NAMES)
def an_error_names_another_server(j, events):
    next(ends(j, "StepFailed", test=lambda act: act["blamed"] is not None))[0]["server"] += 1


@lie("one rank disagrees", *NAMES)
def a_mismatch_is_ok_on_the_odd_rank(j, events):
    odd = next(misdeed for misdeed in j.of["misdeed"] if misdeed["kind"] == "op")
    next(ends(j, "StepFailed", test=lambda act: act["pid"] == odd["pid"] and act["began"] > odd["t"]))[0]["outcome"] = "OK"


@lie("no rank dies", "lent-lone", "lent-ordered")
def a_revoked_buffer_kills_its_rank(j, events):
    events.append(dict(j.job["inits"][0], pid=0, t=j.over - 1e-3))


@lie("gives the result", "across-etcd")
def a_result_is_wrong_on_one_machine(j, events):
    next(ends(j, "OK", test=lambda act: act["count"]))[0]["digest"] = None


@lie("of a flap", "flaps-fabric", "flaps-four", "flaps-three")
def a_rank_keeps_a_flapping_link(j, events):
    events[:] = [event for event in events if (event["what"], event.get("rank")) != ("links", 0)]


@lie("of the next call", "unwatched-wakes")
def a_call_wakes_no_detector(j, events):
    events[:] = [event for event in events if event["what"] != "links"]


def plant(folders):
    return recovery.lies.plant(folders, LIES, lambda job, *rest: (rules.Obedient if job["caller"] == "obedient" else rules.Judge)(job, *rest))
