"""A lie for each rule of rules.py, and for waits that time out. The judge must find it by that very rule."""
import recovery.lies
from lies import ends
from recovery import oracle
from starts import rules

SCRIPTS, RUNS, WAITS = [], [], []
RESTARTS = ("script-retries", "script-reopens", "script-tempest", "script-documented")
LAUNCHES = ("run-launchers", "run-hosts", "run-ranks", "run-tempest")


def lie(family, rule, *trials):
    def add(function):
        family.append((function, rule, trials))
    return add


def late_step(j):
    return next(ends(j, "OK", test=lambda act: act["kind"] != "weights" and act["meant"][1] > 5))


@lie(SCRIPTS, "every kind of collective", *RESTARTS)
def a_restarted_scripts_first_step_is_summed_with_the_survivors(j, events):
    end, act = late_step(j)
    inputs = [oracle.given(j.job["seed"], ["step", 0] if rank == 1 else act["meant"], rank, "all_reduce", act["count"], j.job["size"]) for rank in act["members"]]
    end["digest"] = oracle.digest(sum(inputs)[1:], oracle.blank("all_reduce", 0, 0))


@lie(SCRIPTS, "has the weights of a run", *RESTARTS)
def a_step_is_applied_twice(j, events):
    end, act = late_step(j)
    end["weights"] = j.weights(act["meant"][1])


@lie(SCRIPTS, "every kind of collective", *RESTARTS)
def a_replacement_is_given_old_weights(j, events):
    end, act = next(ends(j, "OK", test=lambda act: act["kind"] == "weights"))
    end["digest"] = j.weights(act["meant"][1] - 1)


@lie(SCRIPTS, "until all have given their step", *RESTARTS)
def a_survivor_need_not_give_its_step(j, events):
    for end, _ in ends(j, "OK", "resync", lambda act: act["rank"] == 1):
        end["outcome"] = "TimedOut"


@lie(SCRIPTS, "only after a replacement", *RESTARTS)
def a_new_job_asks_for_a_step(j, events):
    next(ends(j, "OK"))[0]["outcome"] = "ResyncNeeded"


@lie(SCRIPTS, "only after a replacement", *RESTARTS)
def a_resync_is_never_enough(j, events):
    for end, _ in ends(j, "StepFailed"):
        end["outcome"] = "ResyncNeeded"


@lie(SCRIPTS, "all members give that step", *RESTARTS)
def unequal_steps_pass(j, events):
    for end, _ in ends(j, "StepMismatch", "resync"):
        end["outcome"] = "OK"


@lie(SCRIPTS, "a mismatch tells", *RESTARTS)
def a_mismatch_names_the_replacement(j, events):
    end, act = next(ends(j, "StepMismatch", "resync", lambda act: act["given"] == 0))
    end["leader"] = act["rank"]


@lie(SCRIPTS, "of another launch", *RESTARTS)
def a_stranger_joins(j, events):
    next(iter(j.of["stranger"]))["joined"] = True


def timed_out(j):
    return ends(j, "TimedOut", test=lambda act: act["limit"] < 0.1 and not j.stall(act["began"] - 0.5, act["t"] + 0.5))


@lie(WAITS, "holds its input", "waits-retry", "waits-tempest")
def a_wait_that_timed_out_wrote_its_result(j, events):
    next(timed_out(j))[0]["digest"] ^= 1


@lie(WAITS, "until it has acknowledged", "waits-retry", "waits-tempest")
def a_retry_after_a_wait_runs(j, events):
    next(pair for _, act in timed_out(j) for pair in ends(j, "Fenced", test=lambda then: (then["pid"], then["id"]) == (act["pid"], act["id"] + 1) and then["began"] > act["t"]))[0]["outcome"] = "StepFailed"


@lie(WAITS, "by its deadline", "waits-retry")
def a_wait_outlasts_its_timeout(j, events):
    next(timed_out(j))[0]["t"] += 0.1


def last_step(j):
    return j.of["learnt"][-1]


@lie(RUNS, "leaves the weights", *LAUNCHES)
def a_shard_is_from_an_older_snapshot(j, events):
    last = last_step(j)
    last["state"][0] = next(each for each in j.of["learnt"] if each["rank"] == last["rank"])["state"][0]


@lie(RUNS, "leaves the weights", *LAUNCHES)
def a_spare_has_another_ranks_generator(j, events):
    last = last_step(j)
    last["state"][2] = next(each for each in j.of["learnt"] if each["step"] == last["step"] - 1 and each["rank"] != last["rank"])["state"][2]


@lie(RUNS, "beyond its last committed snapshot", *LAUNCHES)
def a_committed_snapshot_is_lost(j, events):
    events.append(dict(next(each for each in j.of["learnt"] if each["step"] == 0), t=j.over, began=j.over))


@lie(RUNS, "only to a snapshot", *LAUNCHES)
def a_step_runs_again_with_no_load(j, events):
    last = next(each for each in reversed(j.of["learnt"]) if each["step"] % j.job["every"])
    events.append(dict(last, began=last["began"] + 1e-6))


@lie(RUNS, "returns the state", "run-ranks")
def the_last_run_is_not_loaded(j, events):
    next(iter(j.of["returned"]))["state"][1] = 0


@lie(RUNS, "refuses no script", *LAUNCHES)
def a_replay_has_other_bits(j, events):
    events.append(dict(last_step(j), what="raised", error="Refused", cause="other bits"))


@lie(RUNS, "of an old job", *LAUNCHES)
def an_old_job_goes_on(j, events):
    next(each for each in reversed(j.of["learnt"]) if each["launch"] != j.of["learnt"][0]["launch"])["launch"] = j.of["learnt"][0]["launch"]


@lie(RUNS, "lease has lapsed", "run-launchers", "run-hosts")
def a_lease_never_lapses(j, events):
    for each in (each for each in j.faults if "lapses" in each):
        events.append(dict(j.of["stepping"][0], host=each["lapses"], t=each["until"] - 1e-3))


@lie(RUNS, "place is taken", "run-launchers", "run-hosts")
def spares_are_three_seconds_late(j, events):
    for each in j.of["started"]:
        each["t"] = min(each["t"] + 3, j.over)


@lie(RUNS, "is forked again", "run-ranks")
def a_killed_rank_restarts_the_others(j, events):
    events += [dict(j.of["started"][0], t=each["at"] + 0.1) for each in j.faults if each.get("lone")]


@lie(RUNS, "a drained launcher", "run-launchers")
def a_drained_launcher_fails(j, events):
    for each in j.of["exit"]:
        each["status"] = 1


@lie(RUNS, "no launcher exits", *LAUNCHES)
def a_launcher_gives_up(j, events):
    events.append({"what": "exit", "t": j.over, "name": "launcher 0", "pid": 0, "status": 1})


@lie(RUNS, "no snapshot is left", "run-ranks")
def a_snapshot_outlives_its_run(j, events):
    next(end for end in j.of["ended"] if not end["left"])["left"].append("graywire-run-0")


def plant(folders):
    results = [recovery.lies.plant(folders, *each) for each in ((SCRIPTS, rules.Scripts), (RUNS, rules.Launched), (WAITS,))]
    return sum(planted for planted, _ in results), [name for _, missed in results for name in missed]
