"""Each communicator's record is judged by itself, by all the rules of ../recovery, and by these."""
import collections

import recovery.rules
from variety import oracle


class Group(recovery.rules.Judge):
    def digests(self, act):
        return oracle.digests(self.job["seed"], len(act["members"]), tuple(act["drawn"]), *(act[field] for field in ("kind", "root", "count", "dtype", "op", "skip")))[act["members"].index(act["rank"])]

    def is_unknown(self, act):
        return oracle.is_ordered(self.job, act) and not (act["kind"] == "reduce" and act["members"][act["root"]] != act["rank"])

    def holds(self, act):
        before, after = self.digests(act)
        return "sum" if act["outcome"] == "OK" and (act["digest"] == after or self.is_unknown(act)) else "input" if act["digest"] == before else None

    def alike(self, act, by):
        """A subgroup's members may be in any order."""
        call = self.calls[tuple(act["key"])]
        return super().alike(dict(act, members=sorted(act["members"])), by) and all(other[field] == act[field] for other in call.values() for field in ("members", "dtype", "op"))

    def restarts(self, rank, until):
        """A first cause may name a rank that is no member."""
        return max(sum(init["rank"] == rank and init["t"] <= until for init in self.job["inits"]) - 1, 0)

    def tell(self, act):
        return f"in {self.job['group']}, " + super().tell(act) + (f" [{act['op']} of {act['dtype']}]" if "dtype" in act else "")

    def sums(self):
        super().sums()
        seen = {}
        for act in self.acts:
            if act["verb"] == "sum" and act["outcome"] == "OK" and self.is_unknown(act):
                first = seen.setdefault(repr([act[field] for field in ("members", "drawn", "kind", "root", "count", "dtype", "op")] + [act["rank"]] * (act["kind"] != "all_reduce")), act)
                if first is not act:
                    self.rule("D4", "`ordered` gives the same bits on every rank, with or without faults", first["digest"] == act["digest"], lambda: f"{self.tell(first)}, but {self.tell(act)}")
        for child in self.of["forked"]:
            self.rule("D33", "a forked child's call is refused, and changes nothing", "stopped" in child["said"] and child["intact"], lambda: str(child))

    def stream(self, receives):
        """Those from anyone are one stream for each sender, and a timeout breaks them all."""
        for act in receives:
            if act["outcome"] != "OK":
                self.rule("D11 D22", "a receive that fails leaves its buffer", act["blank"], lambda: self.tell(act))
        for source in {act["source"] for act in receives} - {None}:
            super().stream([act for act in receives if act["source"] == source or act["outcome"] == "TimedOut"])

    def partings(self):
        """These callers never close."""


class Judge:
    def __init__(self, job, events, tellings=12):
        self.job, self.groups, self.counts, self.findings, self.figures = job, {}, collections.Counter(), [], {}
        inits = {(event["pid"], event["id"]): event for event in events if event.get("verb") == "init"}
        shared = lambda event: event["what"] == "quit" or (event.get("pid"), event.get("id")) in inits
        for name, members in job["groups"].items():
            own = [event for event in events if event.get("group") == name or shared(event) and event["rank"] in members
                   or "group" not in event and (name == "world" or event["what"] in ("fault", "stall", "over"))]
            if job.get("heirs"):  # A replacement in a shrunk job rightly finds it smaller.
                own = [dict(event, size=len(members)) if event["what"] == "joined" else event for event in own]
            self.groups[name] = group = Group(dict(job, group=name, members=members, size=len(members), inits=list(inits.values())), own, tellings)
            self.counts.update({what: n for what, n in group.counts.items() if name == "world" or what != "faults"})
            self.findings += group.findings
