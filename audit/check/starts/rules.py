"""The rules for script.py, beside all of ../recovery's; and those for learner.py."""
import collections

import judge, recovery.rules
from judge import WAKE
from starts import oracle

LEASE = 1.5
REHEARSED = 2  # The third step has a snapshot of its own, and runs twice.


class Scripts(recovery.rules.Judge):
    def __init__(self, job, events, tellings=12):
        lives = collections.defaultdict(set)  # What is done to a process is done to each of its lives.
        for event in events:
            if "pid" in event:
                lives[event["pid"] % oracle.LIFE].add(event["pid"])
        spread = lambda fault: {field: [life for pid in fault[field] for life in lives[pid] | {pid}] for field in ("killed", "ousted") if field in fault}
        self.furthest = max(event["meant"][1] for event in events if "meant" in event) + 1
        super().__init__(job, [event | spread(event) if event["what"] == "fault" else event for event in events], tellings)

    def weights(self, step):
        return oracle.weights(self.job["seed"], self.job["size"], self.job["count"], self.furthest)[step]

    def holds(self, act):
        if act["kind"] != "weights":
            return super().holds(act)
        return "sum" if act["outcome"] == "OK" and act["digest"] == self.weights(act["meant"][1]) else "input" if act["digest"] == act["before"] else None

    def sums(self):
        super().sums()
        for act in self.acts:
            if act["verb"] == "sum" and act["outcome"] == "OK" and act["kind"] != "weights":
                self.rule("B1 B9 D77", "a restarted script has the weights of a run with no fault", act["weights"] == self.weights(act["meant"][1] + 1), lambda: self.tell(act))
        for stranger in self.of["stranger"]:
            self.rule("B1 D80", "a process of another launch never joins", not stranger["joined"], lambda: str(stranger))
        self.replacements()
        self.resyncs_of_steps()

    def replacements(self):
        """Of each good call: if one member's process has had a good call that another's missed, both must have given a step since the later one began."""
        members = {}
        for key, call in sorted(self.calls.items(), key=lambda item: min(act["began"] for act in item[1].values())):
            good = [act for act in call.values() if act["outcome"] == "OK" and act["kind"] != "weights"]
            newest = max((self.life[act["pid"]][0]["began"] for act in good), default=0)
            for act in good:
                if members.get(act["pid"], newest) < newest or act["pid"] not in members and any(members.get(other["pid"], newest) < newest for other in good):
                    self.rule("B1 D77", "no collective runs with a replacement until all have given their step", any(
                        each["verb"] == "resync" and each["outcome"] == "OK" and newest < each["t"] < act["began"] for each in self.life[act["pid"]]), lambda: self.tell(act))
            members |= {act["pid"]: max(newest, members.get(act["pid"], 0)) for act in good}

    def resyncs_of_steps(self):
        resyncs = [act for act in self.acts if act["verb"] == "resync"]
        for act in resyncs:
            if act["outcome"] in ("OK", "StepMismatch"):
                given = collections.defaultdict(set)  # By the resyncs that had begun, and that may have been the same one.
                for other in resyncs:
                    if other["began"] < act["t"] and (other["t"] or self.over) > act["began"]:
                        given[other["rank"]].add(other["given"])
                words = lambda: f"{self.tell(act)} gave {act['given']}; the ranks gave {dict(given)}"
                if act["outcome"] == "OK":
                    self.rule("B1 D77", "a resync is OK only if all members give that step", all(act["given"] in given[rank] for rank in range(self.job["size"])), words)
                else:
                    low, high, leader = act["lowest"], act["highest"], act["leader"]
                    self.rule("B1 D78", "a mismatch tells the lowest step, the highest, and the first member that gave it", low < high and low <= act["given"] <= high and high in given[leader]
                              and any(low in steps for steps in given.values())
                              and all(any(low <= step <= high - (rank < leader) for step in given[rank]) for rank in range(self.job["size"])), words)


class Launched(judge.Judge):
    def at(self, event):
        amid = ", ".join(fault["kind"] for fault in self.faults if fault["from"] < event["t"] < fault["t"] + 6)
        return f"rank {event['rank']} on host {event['host']}" + f", step {event.get('step')}" * ("step" in event) + f" at {event['t'] - self.zero:.2f} s; after: {amid or 'nothing'}"

    def training(self):
        job, steps = self.job, sorted(self.of["learnt"], key=lambda each: each["began"])
        states, furthest, latest = oracle.learnt(job["seed"], job["ranks"], job["shards"], max((each["step"] + 1 for each in steps), default=0)), {}, {}
        for each in steps:
            rank, step, every = each["rank"], each["step"], job["every"]
            self.rule("B1 B9 D66", "`train` leaves the weights and buffers of a run with no fault", each["state"] == states[step][rank], lambda: f"{self.at(each)}: {each['state']}, not {states[step][rank]}")
            self.rule("B9 D66 D83", "`train` never takes a rank back beyond its last committed snapshot", step >= (furthest.get(rank, 0) - 1) // every * every, lambda: f"{self.at(each)}; it had done {furthest[rank]}")
            self.rule("B9 D66", "`train` goes back only to a snapshot", step > latest.get(rank, -1) or step % every == 0 or step == REHEARSED, lambda: self.at(each))
            furthest[rank], latest[rank] = max(furthest.get(rank, 0), step), step
        for each in self.of["returned"]:
            self.rule("B1 B9 D66", "`train` returns the state of a run with no fault", len(states) == job["steps"] and each["state"] == states[-1][each["rank"]], lambda: self.at(each))
        for each in self.of["raised"]:
            self.counts[f"train raised {each['error']}"] += 1
        for each in self.of["started"]:
            refusal = next((other for other in self.of["raised"] if other["pid"] == each["pid"] and other["error"] == "Refused"), None)
            self.rule("B1 D66 D84", "`train` refuses no script that declares its state", not refusal, lambda: f"{self.at(refusal)}: {refusal['cause']}")
        self.launches(steps)

    def launches(self, steps):
        born = {each["launch"]: each["t"] for each in reversed(self.of["started"])}
        self.counts["jobs"] += len(born)
        for each in steps:
            self.rule("B1 B9 D87", "no step of an old job is done once a new job has started", not any(born[each["launch"]] < t < each["began"] for t in born.values()), lambda: self.at(each))
        for fault in self.faults:
            start, words = fault["at"], lambda: f"{fault['kind']} at {fault['at'] - self.zero:.2f} s"
            if any(other["kind"] == "several at once" and other["from"] <= fault["from"] <= other["t"] for other in self.faults):
                continue
            whole = next((wait["t"] for wait in self.of["whole"] if wait["since"] >= fault["t"]), self.over)
            if "lapses" in fault:
                late = [each for each in self.of["stepping"] if each["host"] == fault["lapses"] and start + LEASE + WAKE < each["t"] < fault["until"]]
                self.rule("B9 D87", "a host whose lease has lapsed begins no step", not late, lambda: f"{words()}: {self.at(late[0])}", unsure=bool(late) and self.stall(start + LEASE, late[-1]["t"]) > late[-1]["t"] - start - LEASE - WAKE)
            if fault.get("moves") and fault["until"] > start + 2.2:
                took = min((t for t in born.values() if t > fault["from"]), default=self.over) - start
                self.figures["ms until a new job"].append(round(took * 1e3))
                self.rule("D86", "a lost host's place is taken within 2 s", took <= 2 + WAKE, lambda: f"{words()}: after {took:.2f} s", unsure=took <= 2 + WAKE + self.stall(start, start + took))
            if fault.get("lone"):
                self.rule("D85", "a killed rank is forked again, and the others keep their processes", len([each for each in self.of["started"] if fault["from"] < each["t"] < whole]) == 1, words)
            if fault.get("drains"):
                done = collections.Counter((each["rank"], each["step"]) for each in steps if fault["from"] < each["began"] < whole)
                again = {step for (_, step), times in done.items() if times > 1}
                self.rule("D88", "a drained launcher exits with 0, and at most one step runs again", len(again) <= 1 and any(
                    exit["pid"] in fault["killed"] and exit["status"] == 0 for exit in self.of["exit"]), lambda: f"{words()}: steps {sorted(again)} ran again")

    def lives(self):
        for wait in self.of["whole"] + self.of["stuck"]:
            if wait["owed"]:
                before = [fault["kind"] for fault in self.faults if fault["t"] <= wait["since"]][-4:]
                self.rule("B9 D85 D86", "the job goes on once its faults are over", wait["what"] == "whole", lambda: f"no progress in the {wait['t'] - wait['since']:.0f} s from {wait['since'] - self.zero:.2f} s; after: {', '.join(before)}")
        for exit in self.of["exit"]:
            self.rule("B9 D86", "no launcher exits before its job has ended, unless it is told to", exit["pid"] in self.killed or exit["status"] == 0 and any(
                each["t"] < exit["t"] for each in self.of["returned"]), lambda: str(exit))
        for end in self.of["ended"]:
            self.rule("D84 D86", "at the end every rank has returned, every launcher has exited and no snapshot is left",
                      {each["rank"] for each in self.of["returned"]} == set(range(self.job["ranks"])) and not end["running"] and not end["left"], lambda: str(end))
