"""The failures that a known issue explains. Any other finding is new.

An entry names a bug in journal/bugs, one rule, the trials, what the record must show, and how many findings of a trial it may take. Beyond that they are new.
"""
import collections, fnmatch

Issue = collections.namedtuple("Issue", "bug rule trials shows most")

# Only these rules may have an entry. They cost time, or give a poorer error: none is about a result, an outcome, a message or a snapshot.
LATE_LINK = "a link is left within 200 ms"
FENCED = "a rank is fenced only if it, or the store, was struck"
HEADLESS = "the loss of the first host is reported as a failure to the healthy ranks"
CAUSES = "all ranks are told the same cause"
NEEDLESS = "no step fails for a fault of links or of the store alone, or for a short pause"
LATE_CALL = "a call ends by its deadline"


def link(when, watcher):
    return f"{LATE_LINK}, {when}, by {watcher}"


def light(facts):
    return "rate=0.005 " in facts["fault"]


ISSUES = [
    Issue("A9", link("in a step", "hosts"), "direct-gray direct-held direct-onsets", lambda facts: light(facts) and facts["ms"] < 700 and facts["left"], 3),
    Issue("A9", link("beside a paused rank", "hosts"), "direct-paused", lambda facts: facts["ms"] < 300, 1),
    Issue("A9", link("in a job that never pauses", "hosts"), "direct-nonstop", lambda facts: light(facts) and facts["left"], 7),
    Issue("A9", link("when all others lose 0.1%", "hosts"), "direct-noisy", lambda facts: light(facts) and facts["left"], 2),
    Issue("A9", link("on a link that another tenant fills", "hosts"), "direct-noisy", light, 3),
    *(Issue("Z3303", link(when, "hosts"), "machine-*", lambda facts: "rate=0.05 " in facts["fault"], 1) for when in ("as another job is killed", "as another job is paused", "before a new launch")),
    Issue("X1001", link("in a step, dead one way among three hosts", "hosts"), "direct-three", lambda facts: "rate=0.9 " in facts["fault"] and facts["left"], 1),
    Issue("X3", link("with loss of large frames", "hosts"), "direct-large", lambda facts: "min_bytes" in facts["fault"], 4),
    Issue("X2201", link("with loss of large frames", "agents"), "agent-large", lambda facts: "rate=0.02 " in facts["fault"], 3),
    Issue("R3", link("with loss in runs of 8", "switches"), "fabric-odd-loss", lambda facts: facts["left"], 4),
    Issue("X1406", FENCED, "etcd-chaos groups-grid loans-midway types-direct types-libfabric", lambda facts: facts["struck"] >= 2 and (facts["servers"] <= 4 or 2 * facts["struck"] > facts["servers"]), 20),
    Issue("X1408", HEADLESS, "two-servers-head", lambda facts: facts["servers"] == 2, 16),
    Issue("X1405", CAUSES, "fabric-chaos fabric-unruly rooted-fabric", lambda facts: any(" split " in kind for kind in facts["faults"]), 16),
    Issue("X1405", CAUSES, "shrinks-forgotten", lambda facts: any(" split " in kind for kind in facts["faults"]) and facts["store"], 8),
    Issue("Z1001", NEEDLESS, "types-ordered", lambda facts: "ended the step" in facts["reason"] and 0.3 < facts["open"] < 0.72 and facts["stalls"] > 0.1, 40),
    Issue("K8", NEEDLESS, "direct-skippers direct-unruly", lambda facts: facts["outcome"] == "StepFailed" and facts["open"] > 0.72 and facts["last"] < 0.15, 20),
    Issue("Z3302", NEEDLESS, "types-ordered", lambda facts: "for a core during the step" in facts["reason"] and facts["crowding"] > 0.6, 40),
    Issue("H2", LATE_CALL, "starved", lambda facts: facts["outcome"] and facts["late"] < 2.5, 2),
]
assert all(issue.trials != "*" for issue in ISSUES)
assert all(issue.rule.startswith((LATE_LINK, FENCED, HEADLESS, CAUSES, NEEDLESS, LATE_CALL)) for issue in ISSUES)


def explain(trial, rule, facts, taken):
    """The bug that explains a finding, or None. `taken` counts the findings of this trial that each entry has explained."""
    for place, issue in enumerate(ISSUES):
        if issue.rule == rule and any(fnmatch.fnmatch(trial, pattern) for pattern in issue.trials.split()) and taken[place] < issue.most and issue.shows(facts()):
            taken[place] += 1
            return issue.bug
