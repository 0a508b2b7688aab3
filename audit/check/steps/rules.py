"""The rules for client.py. Those on deadlines, causes, lives and one outcome for a call are the first judge's."""
import collections

import judge
from steps import oracle

CALLS = ("sum", "send", "receive")


class Judge(judge.Judge):
    def tell(self, act):
        return super().tell(act) + f" [on the {act.get('on', 'job')}, meant as {act.get('meant')}]"

    def sums(self):
        for act in self.acts:
            if act["verb"] in ("sum", "receive") and act["outcome"] == "OK":
                self.rule("B1 D22 D96", "a loop around a whole step gets only that step's sums and messages", act["digest"] == oracle.result(self.job["seed"], self.job["size"], act), lambda: self.tell(act))

    def buffers(self):
        for act in self.acts:
            if act["verb"] in CALLS and act["outcome"] not in ("OK", None):
                self.rule("B1 D5 D11", "after an error the buffer holds its input", act["digest"] == act["before"], lambda: self.tell(act))

    def messages(self):
        owed, used = collections.defaultdict(set), collections.defaultdict(set)  # Each process's communicators that need a step, and its calls since the job's last resync.
        for act in self.acts:
            pid, on = act["pid"], act.get("on")
            if act["verb"] in CALLS and act["outcome"]:
                used[pid].add((act["verb"], on))
                if on in owed[pid]:
                    self.rule("B1 D96", "after an error no call succeeds until its communicator has been given a step", act["outcome"] != "OK", lambda: self.tell(act))
                if act["outcome"] != "OK":
                    owed[pid] |= {each for each in ("job", "column", "row") if used[pid] != {("sum", each)}}
            elif (act["verb"], act["outcome"]) == ("resync", "OK"):
                owed[pid].discard(on)
                if on == "job":
                    used[pid].clear()

    def causes(self):
        """A process's first error needs a cause. That error then explains others, until the process has given its step to its last communicator."""
        debts = {}
        for act in self.acts:
            if act["outcome"] not in ("OK", None) and act["pid"] not in debts:
                debts[act["pid"]] = {"kind": "a step owed", "from": act["t"] + 1e-6, "healed": self.killed.get(act["pid"], self.over), "grave": True}
                self.misdeeds.append(debts[act["pid"]])
            elif (act["verb"], act.get("on"), act["outcome"]) == ("resync", "row", "OK") and act["pid"] in debts:
                debts.pop(act["pid"])["healed"] = act["t"]
        super().causes()

    def grounds_for_a_step(self):
        return super().grounds_for_a_step() + [(act["t"] if act["outcome"] == "ResyncNeeded" else act["began"], act["t"] or self.over) for act in self.acts
                                               if act["outcome"] not in ("OK", None) or act["outcome"] and (act["verb"], act.get("on")) == ("resync", "job")]
