"""The rules that these trials add: to the first judge's for the callers of ../rank.py, and to ../variety's for client.py."""
import math, re

import judge, variety.rules

# The rules that compare no two machines' clocks, and need no list of faults.
CLOCKLESS = ("gives the result", "made it alike", "counts every", "same bits", "OK on one rank", "told the same", "call's step number", "buffer", "by its deadline", "by its timeout", "keeps its size",
             "ends as OK, Failed or Fenced", "until a join", "culprit's server", "closes when")


class Edges:
    def parts(self):
        super().parts()
        for rule in (self.names, self.flaps, self.wakes, self.sights):
            rule()

    def call_after(self, misdeed):
        return next(act for act in self.acts if act["pid"] == misdeed["pid"] and act["verb"] == "sum" and act["began"] > misdeed["t"])

    def names(self):
        for call in self.calls.values():
            if not (failed := [act for act in call.values() if act["outcome"] == "StepFailed"]):
                continue
            act = min(failed, key=lambda act: act["t"])
            faults = self.around(act["t"] - self.job["deadline"], act["t"])
            culprits = {rank for fault in faults if fault.get("grave") for rank in fault.get("ranks", ())}
            if culprits and not any(fault.get("store") for fault in faults):
                self.rule("D21", "the error names a rank that was struck, or that misbehaved", act["blamed"] in culprits and re.search(rf"rank {act['blamed']}\b", act["cause"]), lambda: self.tell(act),
                          unsure=self.stall(act["began"], act["t"]) > 0.1, facts=lambda: dict(self.amid(act), blamed=act["blamed"]))
            if act["blamed"] is not None and "server" in act:
                self.rule("D21", "the error names its culprit's server", all(each["server"] == each["blamed"] // self.job["per"] for each in failed if each["blamed"] is not None), lambda: self.tell(act))
        for misdeed in self.of["misdeed"]:
            if misdeed["kind"] in ("size", "type", "op", "step", "late"):
                own = self.call_after(misdeed)
                call = self.calls[tuple(own["key"])].values()
                self.rule("B2 D17 D21 D63", "a call on which one rank disagrees, or is late, fails on all and names that rank", [(act["outcome"], act.get("blamed")) for act in call] == [("StepFailed", own["rank"])] * self.job["size"],
                          lambda: f"{misdeed['kind']}: " + "; ".join(map(self.tell, call)), unsure=self.stall(misdeed["t"], own["t"] or self.over) > 0.1 and not any(act["outcome"] == "OK" for act in call))

    def out_since(self, rank, link, at):
        """Since when that rank had kept the link out of use without a break."""
        since = math.inf
        for state in self.of["links"]:
            if state["rank"] == rank and state["t"] <= at:
                since = min(since, state["t"]) if link in state["links"] else math.inf
        return since

    def leaves(self, promises, title, fault, rank, since):
        took = (left := self.out_since(rank, fault["links"][0], fault["until"])) - since
        self.rule(promises, title, took <= 0.2, lambda: f"{fault['kind']} at {fault['at'] - self.zero:.2f} s: rank {rank} took {took * 1e3:.0f} ms",
                  unsure=self.stall(since, min(left, fault["until"])) >= took - 0.2, facts=lambda: dict(fault=fault["kind"], ms=took * 1e3))

    def flaps(self):
        for fault, rank in ((fault, rank) for fault in self.faults if fault.get("flaps") for rank in range(self.job["size"])):
            since = max([fault["at"]] + [pause["t"] for pause in self.faults if pause["kind"] == "pause" and rank in pause["ranks"] and pause["from"] < fault["at"] + 0.2])
            if since + 0.2 <= fault["until"]:
                self.leaves("B3 B8 D41", "a link is left within 200 ms of a flap, or of waking, and is kept out", fault, rank, since)

    def wakes(self):
        for fault in (fault for fault in self.faults if fault.get("wakes")):
            slowest = max(range(self.job["size"]), key=lambda rank: self.out_since(rank, fault["links"][0], fault["until"]))
            self.leaves("D36", "a link is left within 200 ms of the next call, if idle links are not watched", fault, slowest,
                        min(act["began"] for act in self.acts if act["began"] > fault["at"] and act["rank"] == fault["links"][0]))

    def sights(self):
        self.counts["forged datagrams"] += sum(flood["sent"] for flood in self.of["flood"])
        self.counts.update(f"lent buffers {act['taken']} after {'OK' if act['outcome'] == 'OK' else 'an error'}" for act in self.acts if act.get("taken"))
        for rest in self.of["rest"]:
            self.figures["an idle rank, in % of a core"] += [round(100 * share, 2) for share in rest["shares"]]
        for what, promises, title, holds in [
                ("intruder", "D39", "a process without the key never joins", lambda seen: not seen["joined"]),
                ("rest", "D46", "an idle rank takes under 1% of a core, if idle links are not watched", lambda seen: 0 < min(seen["shares"]) and max(seen["shares"]) < 0.01),
                ("status", "D55", "`status` names {about}", lambda seen: seen["found"] == seen["wanted"]),
                ("drain", "D56", "a drained link is left, and a server's last link is refused", lambda seen: seen["left"] and seen["last_refused"]),
                ("listening", "D59", "nothing listens beyond loopback", lambda seen: seen["addresses"] and all(address.startswith(("127.", "[::1]")) for address in seen["addresses"])),
                ("shared memory", "D59", "shared memory has no name", lambda seen: seen["paths"] and not seen["named"]),
                ("stores", "D31", "the default store {promise}", lambda seen: seen["found"] == seen["wanted"]),
                ("backlog", "D22", "a sender stops 256 MiB ahead, and those messages arrive whole and in order", lambda seen: abs(seen["mib"] - 256) <= 32 and seen["pieces"] == [[n, n] for n in range(seen["mib"] // 32)]),
                ("dismissed", "B9", "every rank closes when the job is told to stop", lambda _: len({ended["rank"] for ended in self.of["ended"]}) == self.job["size"])]:
            for seen in self.of[what]:
                self.rule(promises, title.format_map(seen), holds(seen), lambda: str(seen))


class Judge(Edges, judge.Judge):
    pass


class Obedient(Edges, variety.rules.Group):
    def __init__(self, job, events, tellings=12):
        super().__init__(dict(job, group="world", inits=[event for event in events if event.get("verb") == "init"]), events, tellings)

    def rule(self, promises, name, *rest, **more):
        if not self.job.get("unlisted") or any(words in name for words in CLOCKLESS):
            super().rule(promises, name, *rest, **more)

    def alike(self, act, by):
        """Across machines the clocks differ, and a power loss takes the last lines of a record."""
        if not self.job.get("across"):
            return super().alike(act, by)
        return all(other[field] == act[field] for other in self.calls[tuple(act["key"])].values() for field in ("kind", "root", "count", "dtype", "op"))

    def outcomes(self):
        """A rank that gives its call the next step's label must be told that label."""
        for act in (self.call_after(misdeed) for misdeed in self.of["misdeed"] if misdeed["kind"] == "step"):
            if act.get("step") is not None:
                act.update(step=act["step"] - 1, cause=act["cause"].replace(f"step {act['step']} failed", f"step {act['step'] - 1} failed"))
        super().outcomes()
        for acts in self.life.values():
            for one, then in zip(acts, acts[1:]):
                if one["outcome"] == "StepFailed" and one["verb"] == then["verb"] == "sum":
                    self.rule("D18", "nothing succeeds after a failure until a join", then["outcome"] != "OK", lambda: self.tell(then))

    def deadlines(self):
        """Only a stall of its own machine makes a late call unsure."""
        acts, stalls = self.acts, self.of["stall"]
        for run in {act.get("run") for act in acts}:
            self.acts, self.of["stall"] = ([each for each in some if each.get("run") == run] for some in (acts, stalls))
            super().deadlines()
        self.acts, self.of["stall"] = acts, stalls

    def causes(self):
        """An exit that was ordered is timed like a kill."""
        if not self.job.get("across"):
            deaths = [misdeed for misdeed in self.misdeeds if misdeed["kind"] == "die"]
            self.misdeeds = [misdeed for misdeed in self.misdeeds if misdeed["kind"] != "die"]
            self.faults += [dict(death, exits=True, killed=[next(quit["pid"] for quit in self.of["quit"] if quit["t"] > death["t"])]) for death in deaths]
        super().causes()

    def partings(self):
        """These callers close together, with no message under way."""
