"""Judges the record of client.py."""
import collections

import judge

REMOTE_ERROR = 6


class Judge(judge.Judge):
    def __init__(self, job, events, tellings=12):
        super().__init__(job, events, tellings)
        self.opened, self.ended, self.linked = ({(e["stream"], e["side"]): e for e in self.of[what]} for what in ("opened", "ended", "linked"))
        self.moves = collections.defaultdict(list)
        for event in sorted(self.of["got"] + self.of["left"], key=lambda event: event["t"]):
            self.moves[event["stream"], {"got": "receive", "left": "send"}[event["what"]]].append(event)
        self.counts["calls sent"], self.counts["streams"] = len(self.of["sent"]), len(self.linked) // 2
        self.contents(), self.errors(), self.progress()

    def lives(self):
        for event in self.of["exit"]:
            self.rule("D68", "no rank dies by itself", event["pid"] in self.killed, lambda: str(event))
        for event in self.of["whole"] + self.of["stuck"]:
            self.rule("B9 D68", "every stream moves again after a fault", event["what"] == "whole", lambda: f"from {event['since'] - self.zero:.2f} s")

    def contents(self):
        sent = {(event["stream"], event["number"]): event for event in self.of["sent"]}
        for got in self.of["got"]:
            its = sent.get((got["stream"], got["number"]))
            self.counts["bytes"] += got["size"]
            self.rule("D68 D316", "a receive holds the message that was sent in its place", bool(its) and (its["size"], its["crc"]) == (got["size"], got["crc"]), lambda: f"{got}, but {its}")
            self.rule("D68", "a receive writes nothing beyond its message", got["guarded"], lambda: str(got))
        for look in self.of["looked"]:
            self.rule("D99 D68", "a buffer that has been given back is not written", look["intact"], lambda: str(look))

    def other(self, key):
        return key[0], "send" if key[1] == "receive" else "receive"

    def struck(self, key, until):
        """The grave faults of its two ranks in a stream's life, or just before."""
        ends, began = {self.opened[key]["rank"], self.opened[key]["peer"]}, self.opened.get((key[0], "receive"), self.opened[key])["t"]
        return [fault for fault in self.faults if fault.get("grave") and ends & set(fault.get("ranks", ends)) and fault["from"] <= until and fault["t"] + 1 >= began]

    def story(self, key):
        end = self.ended.get(key, {"t": self.over})
        return (f"{self.opened[key]} moved {len(self.moves[key])}, and at {end['t'] - self.zero:.2f} s: {self.ended.get(key)}. Its other end: {self.ended.get(self.other(key))}; amid: "
                + ", ".join(fault["kind"] for fault in self.faults if fault["from"] <= end["t"] < fault["t"] + self.job["deadline"]))

    def errors(self):
        for key, end in self.ended.items():
            theirs = self.ended.get(self.other(key), {})
            if end["how"] == "error":
                self.rule("D68 D318", "a lost peer is a remote error", end["code"] == REMOTE_ERROR, lambda: self.story(key))
            if not self.struck(key, end["t"]) and not (theirs.get("how") not in (None, "finished") and theirs["t"] < end["t"]):
                self.rule("D68 D316", "no stream fails for faults of links, a short pause, or another stream's end", end["how"] in ("finished", "aborted"), lambda: self.story(key))

    def progress(self):
        """A stream with a request open moves or ends within a deadline of when its two ranks last ran and had a path, or of its peer's end."""
        for key, opened in self.opened.items():
            if key not in self.linked and key[1] == "receive":
                continue
            last = min(self.ended.get(key, {"t": self.over})["t"], self.killed.get(opened["pid"], self.over))
            times = [self.linked.get(key, opened)["t"], *(move["t"] for move in self.moves[key]), last]
            pauses = [fault for fault in self.faults if fault["kind"] == "pause" and opened["rank"] in fault["ranks"]]
            wait, since = max((b - a - sum(max(min(b, pause["t"]) - max(a, pause["from"]), 0) for pause in pauses), a) for a, b in zip(times, times[1:]))
            excused = sum(fault["t"] - fault["from"] for fault in self.struck(key, since + wait) if fault["t"] > since and not fault.get("killed"))
            self.rule("D68 D318", "a request ends within the deadline", wait - excused < self.job["deadline"] + 1, lambda: f"{wait:.2f} s from {since - self.zero:.2f} s: " + self.story(key),
                      unsure=self.stall(since, since + wait) > wait - excused - self.job["deadline"])
            if not self.struck(key, last):
                self.longest = max(getattr(self, "longest", 0), wait)
        self.figures["the longest wait of a stream that was not struck, ms"].append(round(1000 * getattr(self, "longest", 0)))
