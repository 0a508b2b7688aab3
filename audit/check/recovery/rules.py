"""The rules for the callers of client.py. Those on deadlines, causes, lives and one outcome for a call are the first judge's, unchanged."""
import collections, functools, zlib

import judge
from recovery import oracle

BROKEN = ("TimedOut", "StreamBroken")


class Judge(judge.Judge):
    def holds(self, act):
        members = tuple(act["members"])
        before, after = oracle.digests(self.job["seed"], members, tuple(act["meant"]), act["kind"], act["root"], act["count"], act["skip"])[members.index(act["rank"])]
        return "sum" if act["outcome"] == "OK" and act["digest"] == after else "input" if act["digest"] == before else None

    def tell(self, act):
        about = f" [{act['kind']} of {act['count']}, root {act['root']}, meant as {act['meant'][-1]}]" if act["verb"] == "sum" else f" [tag {act['tag']}]" if "tag" in act else ""
        return super().tell(act) + about

    def sums(self):
        self.life = collections.defaultdict(list)  # Each process's acts, in order.
        for act in self.acts:
            self.life[act["pid"]].append(act)
        for call in self.calls.values():
            for act in call.values():
                if act["outcome"] == "OK":
                    self.rule("B1 D1 D5 D7 D19 D24", "every kind of collective gives the result of the calls that were meant for each other", self.holds(act) == "sum", lambda: self.tell(act))
                    if not act["skip"]:
                        self.rule("B1 D9 D17 D19", "a collective is OK only once all members have made it alike, at one place in their counts", self.alike(act, act["t"]), lambda: self.tell(act))
                if not act["skip"]:
                    self.rule("D19", "`calls` counts every collective, alike on all ranks", all(act["place"] == other["label"] for other in call.values()), lambda: f"{self.tell(act)} had place {act['place']}")
        self.fences()
        self.shrinks()
        self.regrowths()

    def alike(self, act, by):
        call = self.calls[tuple(act["key"])]
        return sorted(call) == act["members"] and all(other["began"] < by and all(other[field] == act[field] for field in ("meant", "kind", "root", "count")) for other in call.values())

    def fences(self):
        for acts in self.life.values():
            owed, since = {}, None  # The calls that have yet to be acknowledged, and when the first of them ended.
            for act in acts:
                if act["verb"] == "sum" and act["outcome"]:
                    if since is not None and act["began"] > since:
                        self.rule("B1 D19", "a fenced rank's collectives are fenced until it has acknowledged or resynced", act["outcome"] == "Fenced", lambda: self.tell(act))
                    if act["outcome"] in ("Fenced", "TimedOut"):
                        owed[act["place"]], since = act, since or act["t"]
                elif act["verb"] == "acknowledge" and act["outcome"] == "OK":
                    ends = {place: committed for place, _, committed in act["listed"]}
                    self.rule("D19", "an acknowledgement lists the fenced calls, and no others", ends.keys() == owed.keys(), lambda: f"{self.tell(act)} listed {sorted(ends)}, not {sorted(owed)}")
                    for place, fenced in owed.items():
                        if place in ends and not fenced["skip"]:
                            seen = {other["outcome"] for other in self.calls[tuple(fenced["key"])].values()}
                            self.counts[f"fenced calls that {'committed' if ends[place] else 'failed'}"] += 1
                            self.rule("B2 D9 D10", "a fenced call's end is told truly", "StepFailed" not in seen and self.alike(fenced, act["t"]) if ends[place] else "OK" not in seen,
                                      lambda: f"{self.tell(fenced)}: told committed={ends[place]}, but the others saw {sorted(map(str, seen))}")
                if act["outcome"] == "OK" and act["verb"] in ("acknowledge", "resync"):
                    owed, since = {}, None

    def restarts(self, rank, until):
        """How often that rank had been started again by then."""
        return max(sum(began <= until for began in self.starts[rank]) - 1, 0)

    @functools.cached_property
    def starts(self):
        starts = collections.defaultdict(list)
        for begin in self.of["begin"]:
            if begin["verb"] == "init":
                starts[begin["rank"]].append(begin["t"])
        return starts

    def causes(self):
        for act in self.acts:
            if act["outcome"] == "StepFailed" and "restarted" in act.get("cause", ""):
                self.rule("B2 D21", "no step fails for a restart that has not happened", self.restarts(act["blamed"], act["t"]), lambda: self.tell(act))
        super().causes()

    def shrinks(self):
        won = collections.defaultdict(dict)
        for act in self.acts:
            if act["verb"] == "shrink" and act["outcome"] == "OK":
                self.rule("D24", "a shrink gives the members that were asked for", act["members"] == act["side"], lambda: f"{self.tell(act)} gave {act['members']}")
                won[act["order"]][tuple(act["side"])] = act
            elif act["outcome"] == "LeftOut":
                self.counts["left out"] += 1
        for sides in won.values():
            self.rule("B9 B1 D24", "of competing shrinks only one wins", len(sides) == 1, lambda: " and ".join(f"{list(side)}: {self.tell(act)}" for side, act in sides.items()))
        for wait in self.of["shrunk"]:
            self.rule("D24", "one side of a shrink goes on", wait["went_on"], lambda: f"no side had a good call in the {wait['t'] - wait['since']:.0f} s from {wait['since'] - self.zero:.2f} s")

    def regrowths(self):
        """Whatever was ordered. A member that was killed in its join may have been told, and not have written that down."""
        joins = [act for act in self.acts if "among" in act and act["outcome"] in ("OK", None)]
        good = [act for act in self.acts if act["verb"] == "sum" and act["outcome"] == "OK"]
        for shrink in (act for act in self.acts if act["verb"] == "shrink" and act["outcome"] == "OK"):
            winners = set(shrink["members"])
            if back := next((act for act in good if act["began"] > shrink["t"] and not winners >= set(act["members"])), None):
                self.rule("B9 B1 D24 D101", "a rank that a shrink left out is in no good call until a winner has been told that it is back",
                          any(join["rank"] in winners and set(join["among"]) >= set(back["members"]) and join["began"] < back["t"]
                              and (join["t"] or self.killed.get(join["pid"], self.over)) > shrink["began"] for join in joins),
                          lambda: f"{shrink['members']}: {self.tell(shrink)}; then among {back['members']}: {self.tell(back)}")

    def messages(self):
        sends, receives = collections.defaultdict(list), collections.defaultdict(list)
        for act in self.acts:
            if act["verb"] == "send" and act["outcome"] == "OK":
                sends[act["pid"], act["to"], act["tag"]].append(act)
            elif act["verb"] == "receive" and act["outcome"]:
                receives[act["pid"], act["tag"]].append(act)
        self.sends, self.places = sends, {(act["pid"], act["id"]): place for stream in sends.values() for place, act in enumerate(stream)}
        self.resyncs = {pid: [act for act in acts if act["verb"] == "resync"] for pid, acts in self.life.items()}
        for stream in receives.values():
            self.stream(stream)
        self.partings()

    def resynced(self, pid, start, end):
        """That process's resyncs in that time. One that timed out may yet have committed."""
        return [act for act in self.resyncs[pid] if start <= act["began"] <= end]

    def stream(self, receives):
        """One process's receives of one tag, which all have one source."""
        pid, last, timed_out = receives[0]["pid"], None, None
        init = self.life[pid][0]
        for act in receives:
            if act["outcome"] != "OK":
                self.rule("D11 D22", "a receive that fails leaves its buffer", act["blank"], lambda: self.tell(act))
                timed_out = act if act["outcome"] in BROKEN else timed_out
                continue
            send = self.by_id.get(tuple(act["sent"]), {})
            if timed_out:
                self.rule("D22", "a stream in which a receive has timed out gives nothing until a resync", self.resynced(pid, timed_out["t"], act["t"]), lambda: f"{self.tell(timed_out)}; then {self.tell(act)}")
                timed_out = None
            whole = (send.get("verb"), send.get("rank"), send.get("to"), send.get("tag")) == ("send", act["source"], act["rank"], act["tag"])
            whole = whole and send["outcome"] in ("OK", None) and act["digest"] == zlib.crc32(oracle.message(*act["sent"], act["tag"]))
            self.rule("D22", "a message is whole, is its receiver's, and was sent OK", whole, lambda: self.tell(act) + (f"; from {self.tell(send)}" if send else ""))
            if not whole or not send["outcome"]:
                last = (act, send) if whole else last
                continue
            self.rule("D22 D23", "no message is from before a resync, or was meant for a predecessor",
                      send["t"] > init["began"] and not any(each["outcome"] == "OK" for each in self.resynced(pid, send["t"], act["began"])), lambda: f"{self.tell(act)}; from {self.tell(send)}")
            since, same = last[0]["t"] if last else init["began"], last and last[1]["pid"] == send["pid"]
            stream, place = self.sends[send["pid"], act["rank"], act["tag"]], self.places[send["pid"], send["id"]]
            first = self.places[send["pid"], last[1]["id"]] + 1 if same else 0
            lost = [each for each in stream[first:place] if each["began"] > init["t"] and not (self.resynced(pid, since, act["t"]) and self.resynced(each["pid"], each["t"], send["began"]))]
            self.rule("D22", "messages come once, in order, and with none left out but by a resync", place >= first and not lost,
                      lambda: f"{self.tell(act)} got number {place}, where {first} was due" + (f"; lost: {self.tell(lost[0])}" if lost else ""))
            if last and not same:
                self.rule("D22 D23 D77", "a replacement's first message comes after a resync", self.resynced(pid, since, act["t"]), lambda: self.tell(act))
            last = act, send
        for act, send in self.farewells(receives):
            self.rule("D22", "what was sent before a good `close` arrives", act["outcome"] == "OK", lambda: f"{self.tell(act)}, with {self.tell(send)} unread")

    def farewells(self, receives):
        """A receive that follows a good one, after the sender has closed well with more of that stream unread. Only a resync may have discarded the rest."""
        for one, then in zip(receives, receives[1:]):
            if one["outcome"] == "OK" and (sent := tuple(one["sent"])) in self.places:
                close, unread = self.life[sent[0]][-1], self.sends[sent[0], one["rank"], one["tag"]][self.places[sent] + 1:]
                if unread and (close["verb"], close["outcome"]) == ("close", "OK") and not any(self.resynced(pid, self.by_id[sent]["began"], then["t"]) for pid in (sent[0], one["pid"])):
                    if close["t"] < then["began"]:
                        yield then, unread[0]

    def partings(self):
        """From an orderly exit until its replacement begins, if nothing else is amiss. Whether a step was rightly asked for has a rule of its own."""
        for close in (act for act in self.acts if act["verb"] == "close" and act["outcome"] == "OK"):
            until = min((act["began"] for act in self.acts if act["verb"] == "init" and act["rank"] == close["rank"] and act["began"] > close["t"]), default=self.over)
            if len(self.around(close["began"], until)) == 1:
                for act in self.acts:
                    if act["verb"] in ("send", "receive") and close["began"] < act["began"] and (act["t"] or until) < until and close["rank"] not in (act["rank"], act.get("to"), act.get("source")):
                        self.rule("D22", "an orderly exit leaves the others' messages alone", act["outcome"] in ("OK", "ResyncNeeded", *BROKEN), lambda: self.tell(act))
