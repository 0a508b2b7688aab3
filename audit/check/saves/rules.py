"""Judges the record of client.py. A *mark* is a step and the name that its job drew."""
import collections

import judge

LEASE = 1.5


class Judge(judge.Judge):
    def __init__(self, job, events, tellings=12):
        super().__init__(job, events, tellings)
        self.begun, self.returned = ({event["mark"]: event for event in reversed(self.of[what])} for what in ("saving", "saved"))  # The first of each.
        self.counts["calls summed"], self.counts["saves"] = len(self.of["summed"]), len(self.returned)
        self.steps(), self.loads(), self.jobs()

    def lives(self):
        for event in self.of["whole"] + self.of["stuck"]:
            self.rule("B9 D350", "a job of all the hosts that are there saves again", event["what"] == "whole", lambda: f"{event['size']} ranks, from {event['since'] - self.zero:.2f} s")

    def when(self, event):
        return f"{event['what']} at {event['t'] - self.zero:.2f} s: {event}"

    def steps(self):
        for sum_ in self.of["summed"]:
            self.rule("B1 D350", "a sum is of one step of one job", sum_["totals"] == [sum_["mark"] * sum_["size"] * (sum_["size"] + 1) // 2], lambda: self.when(sum_))

    def loads(self):
        firsts = {}
        for load in self.of["loaded"]:
            mark = load["marks"][0]
            self.counts[f"loads from {load['source']}"] += 1
            self.rule("D351", "a load gives one whole save, the same on every rank",
                      load["sound"] and load["marks"] == firsts.setdefault(load["launch"], [mark]) and (not mark or mark in self.begun), lambda: self.when(load))
            owed = [save for save in self.returned.values() if save["t"] < load["began"]]
            if last := max(owed, key=lambda save: save["t"], default=None):
                self.rule("B10 D351", "a load gives no earlier save than the last that has returned", mark in self.begun and self.begun[mark]["t"] >= self.begun[last["mark"]]["t"],
                          lambda: f"{self.when(load)}, but {self.when(last)}")

    def jobs(self):
        """A host that was frozen as a whole may run for one lease when it wakes, but completes nothing with the others."""
        starts, of = {}, collections.defaultdict(list)
        for event in self.of["loaded"]:
            starts.setdefault(event["launch"], event["t"])
        for event in self.of["stepping"] + self.of["saving"]:
            of[event["launch"]].append(event)
        self.figures["sizes of jobs"] = [events[0]["size"] for events in of.values()]
        begun = sorted({event["launch"]: event["t"] for event in reversed(self.of["started"])}.items(), key=lambda job: job[1])
        for (old, since), (_, start) in zip(begun, begun[1:]):
            idle = max([since] + [event["t"] for event in of.get(old, ()) if event["t"] < start] + [fault["t"] for fault in self.faults if fault["from"] < start and not fault.get("killed")])
            if not any(fault.get("killed") and fault["t"] > since and fault["from"] < start for fault in self.faults):  # A new launcher has its imports to do.
                self.rule("D350", "no job waits out the grace of ranks that have lost their lease", start - idle < 20, lambda: f"nothing ran from {idle - self.zero:.1f} to {start - self.zero:.1f} s")
        for launch, events in of.items():
            ousted = min((t for t in starts.values() if t > starts[launch]), default=self.over)
            woken = lambda event: any(fault["kind"] == f"host {event['host']} paused" and fault["until"] < event["t"] < fault["t"] + LEASE for fault in self.faults)
            late = [event for event in events if event["t"] > ousted and not woken(event)]
            self.rule("D308 D350", "no rank of an old job begins a step or a save once a new job has loaded", not late, lambda: self.when(late[0]))
