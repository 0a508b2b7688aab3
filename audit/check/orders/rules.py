"""The rules for client.py. Those on shrinks and regrowths of ../recovery apply to each launch, and so do the first judge's on deadlines."""
import recovery.rules


class Judge(recovery.rules.Judge):
    def tell(self, act):
        return f"rank {act['rank']}'s {act['verb']} of {act.get('side') or act.get('among') or act.get('members')} in move {act.get('order')} was {act['outcome']} after {(act['t'] or self.over) - act['began']:.3f} s"

    def holds(self, act):
        share = lambda rank: act["order"] << 8 | 1 << rank
        return "sum" if act["outcome"] == "OK" and act["got"] == sum(map(share, act["members"])) else "input" if act["got"] == share(act["rank"]) else None

    def sums(self):
        acts = self.acts
        for launch in {act["launch"] for act in acts if "launch" in act}:
            self.acts = [act for act in acts if act.get("launch") == launch]
            self.shrinks()
            self.regrowths()
            self.stale_shrinks()
        self.acts = acts
        for act in acts:
            if (act["verb"], act["outcome"]) == ("sum", "OK"):
                self.rule("B1 D24", "a sum has each of its communicator's members once", self.holds(act) == "sum", lambda: self.tell(act))

    def stale_shrinks(self):
        """A regrowth that timed out may have been chosen all the same."""
        good = [act for act in self.acts if (act["verb"], act["outcome"]) == ("shrink", "OK")]
        for act in good:
            if won := [other for other in good if other["order"] < act["order"] and not set(act["members"]) <= set(other["members"])]:
                asked = any(won[-1]["order"] < join["order"] < act["order"] and set(join["among"]) >= set(act["members"]) and join["rank"] in won[-1]["members"] for join in self.acts if "among" in join)
                self.rule("B9 D24", "no shrink is OK with a rank that an earlier one left out, unless a winner has since asked to grow", asked, lambda: f"{self.tell(won[-1])}; then {self.tell(act)}")

    def outcomes(self):
        for call in self.calls.values():
            self.rule("B2 B9 D9 D10", "no call is OK on one rank and Failed on another", not {"OK", "StepFailed"} <= {act["outcome"] for act in call.values()}, lambda: "; ".join(map(self.tell, call.values())))

    def causes(self):
        """These moves give cause for any failure."""
        self.counts.update(f"calls {act['outcome'] or 'unfinished'}" for act in self.acts if act["verb"] == "sum")

    def lives(self):
        """A process may be started while it is cut off from the store."""
        for act in (act for act in self.acts if act["verb"] != "init" or "the store did not answer" not in act.get("cause", "")):
            self.rule("B2 B9 D23", "a call ends as OK, Failed or Fenced, unless its rank was taken over", act["outcome"] not in ("GraywireError", "Superseded"), lambda: f"{self.tell(act)}: {act['cause']}")

    def messages(self):
        """These callers send none."""
