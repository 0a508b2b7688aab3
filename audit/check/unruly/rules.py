"""The rules for client.py, by each caller's n-th call of an era. Those on deadlines, lives and one outcome for a call are the first judge's."""
import zlib

import judge
from unruly import oracle


class Judge(judge.Judge):
    GRACE = 0

    def __init__(self, job, events, tellings=12):
        """One thread's `close` stops the other thread's calls."""
        quits = {event["pid"]: event["t"] for event in reversed(events) if event["what"] == "quit"}
        super().__init__(job, [event for event in events if event.get("outcome") != "GraywireError" or event["t"] < quits.get(event["pid"], event["t"] + 1)], tellings)

    def sums(self):
        made = {(act["key"][0], act["pid"], act["key"][1]): act for act in self.acts if act["verb"] == "sum"}
        for act in made.values():
            if act["outcome"] == "OK":
                named = [divmod(tag, 1 << 24) for tag in act["head"]]
                parts, words = [made.get((act["key"][0], *name)) for name in named], lambda: f"{self.tell(act)}: it has the processes and calls {named}"
                self.rule("B1 D1 D2", "a result is the exact sum of the inputs that it names", all(part and part["member"] == member for member, part in enumerate(parts))
                          and act["digest"] == oracle.total(self.job["count"], self.job["dtype"], tuple(oracle.factor(part["pid"], part["number"]) for part in parts)), words)
                self.rule("B1 D19", "each n-th call runs with the others' n-th", {n for _, n in named} == {act["key"][1]} and (act["pid"], act["key"][1]) in named, words)

    def buffers(self):
        for act in self.acts:
            if "intact" in act:
                self.rule("B1 D5 D11", "after an error the buffer holds its input", act["intact"], lambda: self.tell(act))

    def causes(self):
        """Unruly callers give cause for any failure and any fence."""
        if not self.job["unruly"]:
            return super().causes()
        self.counts.update(f"calls {act['outcome'] or 'unfinished'}" for act in self.acts if act["verb"] == "sum")

    def messages(self):
        sends, last = {(act["on"], act["era"], act["pid"], act["serial"]): act["outcome"] for act in self.acts if act["verb"] == "send"}, {}
        for act in self.acts:
            if (act["verb"], act["outcome"]) == ("receive", "OK"):
                stream, serial = (act["on"], act["era"], act["sent"][0]), act["sent"][1]
                before, last[act["pid"], stream] = last.get((act["pid"], stream), 0), serial
                words = lambda: f"{self.tell(act)}: message {serial} after {before}"
                self.rule("D22", "a message arrives whole, once and in order", (whole := (*stream, serial) in sends and act["digest"] == zlib.crc32(oracle.message(*act["sent"]))) and serial > before, words)
                if whole and before:
                    self.rule("B9 D22", "no message that was sent OK is left out", not any(sends.get((*stream, between)) == "OK" for between in range(before + 1, serial)), words)
