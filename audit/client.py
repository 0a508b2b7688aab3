"""One rank. It makes calls on the public API for ever, and writes down all that it sends and gets.

Each step begins with a roll call, an all-gather of a fresh random number from every rank. The step's
inputs and its name in the record come from those numbers, so the checker pairs calls across ranks,
attempts and restarts without trusting Graywire's own numbering.
"""

import dataclasses
import json
import os
import random
import signal
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import messages
import numpy as np
import workload
from loan import Loan
from record import Writer, now
from workload import Call

import graywire

NUMPY = {"f64": "f8", "f32": "f4", "f16": "f2", "i64": "i8", "i32": "i4"}
ABSENT, OPENING, OPEN = range(3)
SCRIBBLE = 0x3C3C


def outcome_of(action: Callable[[], object], *timeouts: type[Exception]) -> dict:
    try:
        action()
    except graywire.StepFailed as error:
        named = {"blame": error.rank, "server": error.server}
        return {"outcome": "failed", "step": error.step, "text": str(error), **named}
    except graywire.Fenced as error:
        return {"outcome": "fenced", "step": error.step, "text": str(error)}
    except timeouts as error:
        return {"outcome": "timed out", "text": str(error)}
    return {"outcome": "ok"}


def begin(
    comm: graywire.Communicator, call: Call, buffers: tuple, step: int, blocking: bool = False
) -> Callable[[], None]:
    """Starts the call, and returns what waits for it; or returns what makes a blocking one."""
    array, out = (
        graywire.Buffer.bfloat16(bits) if call.dtype == "bf16" else bits.view(NUMPY[call.dtype])
        for bits in buffers
    )
    arguments = {
        "all_reduce": (array, call.op),
        "reduce": (array, call.root, call.op),
        "reduce_scatter": (array, out, call.op),
        "broadcast": (array, call.root),
        "gather": (array, out, call.root),
        "scatter": (array, out, call.root),
        "barrier": (),
    }.get(call.kind, (array, out))
    if blocking:
        return partial(getattr(comm, call.kind), *arguments, step=step)
    return getattr(comm.start, call.kind)(*arguments, step=step).wait


class Client:
    def __init__(self, folder: Path):
        self.folder, self.job = folder, json.loads((folder / "job.json").read_text())
        self.rank = int(os.environ["RANK"])
        self.log = Writer(folder, f"rank-{self.rank}", self.job.get("durable", False))
        self.log.write(
            "start", pid=os.getpid(), threads=[t.native_id for t in threading.enumerate()]
        )
        self.step = self.calls = self.letters = self.group = self.nudges = 0
        self.epoch = ""
        self.subgroup: dict[str, Any] = {"state": ABSENT, "name": 0}
        self.given_back: list[tuple[int, tuple]] = []
        self.reused: list[tuple[int, tuple]] = []
        self.loans: list[list[Loan]] = []

    def run(self) -> None:
        out = json.loads(os.environ.get("AUDIT_WITHOUT_SERVERS", "[]"))
        self.comm = graywire.init(
            retry_in_place=True,
            deadline=self.job["deadline_s"],
            sum=self.job["sum"],
            without_servers=out,
            **self.job.get("settings", {}),
        )
        if out:
            self.has_shrunk(known={0})
        self.begin()
        if self.job.get("steady"):
            threading.Thread(target=self.watch_links, daemon=True).start()
        while True:
            roll = self.roll_call()
            # All go idle at the same roll call, or one would leave the others waiting in the next.
            if roll is not None and roll[:, 5].any():
                self.rest()
            if roll is not None and roll[:, 2].any():
                self.log.write("end", status=self.comm.status())
                return self.comm.close()
            if roll is None or not self.take_step(roll):
                if (self.folder / "shrink").exists() and self.group == 0:
                    self.shrink()
                else:
                    self.recover()
            for number, buffers in self.given_back:
                self.log.write("recheck", call=number, after=workload.digest(buffers))
            self.given_back.clear()
            for number, buffers in self.reused:
                held = all((buffer == SCRIBBLE).all() for buffer in buffers)
                self.log.write("reused", call=number, held=held)
            self.reused.clear()

    def rest(self) -> None:
        """Waits until the job is to go on, or is nudged to take one step."""
        while (self.folder / "idle").exists():
            if (self.folder / f"nudge-{self.nudges}").exists():
                self.nudges += 1
                return
            time.sleep(0.01)

    def epochs(self) -> dict[int, int]:
        return {group["group"]: group["epoch"] for group in self.comm.status()["groups"]}

    def joined(self) -> None:
        self.epoch = f"{self.group}.{self.epochs()[self.group]}"
        self.log.write("joined", epoch=self.epoch, size=self.comm.size, servers=self.comm.servers)

    def begin(self) -> None:
        if self.comm.must_resync:
            self.recover()
        else:
            self.joined()

    def recover(self) -> None:
        while True:
            try:
                self.comm.resync(0)  # Whoever resyncs makes a roll call next.
                return self.joined()
            except (graywire.TimedOut, graywire.StepFailed, graywire.Fenced) as error:
                self.log.write("unrecovered", text=repr(error))

    def shrink(self) -> None:
        known = set(self.epochs())
        self.comm = self.comm.shrink([self.comm.servers[-1]])
        self.has_shrunk(known)
        self.begin()

    def has_shrunk(self, known: set[int]) -> None:
        (self.group,) = set(self.epochs()) - known
        self.job["size"] = self.job["final_size"]
        self.subgroup = {"state": ABSENT, "name": 0}
        self.log.write("shrunk", size=self.comm.size)

    def watch_links(self) -> None:
        known: list[int] = []
        while True:
            excluded = self.comm.status()["excluded"]
            if excluded != known:
                self.log.write("excluded", links=(known := excluded))
            time.sleep(0.004)

    def announce(self, **fields: object) -> int:
        self.calls += 1
        self.log.write("call", call=self.calls, epoch=self.epoch, **fields)
        return self.calls

    def roll_call(self) -> np.ndarray | None:
        stop, nonce = (self.folder / "stop").exists(), random.SystemRandom().getrandbits(62)
        idle, subgroup = (self.folder / "idle").exists(), self.subgroup
        mine = np.array([nonce, self.step, stop, subgroup["state"], subgroup["name"], idle], "i8")
        roll = np.zeros((self.job["size"], len(mine)), np.int64)
        number = self.announce(nonce=nonce, before=workload.digest((mine, roll)))
        began = now()
        outcome = outcome_of(lambda: self.comm.all_gather(mine, roll))
        seen = {"after": workload.digest((mine, roll)), "nonces": roll[:, 0].tolist()}
        self.log.write("return", call=number, began=began, at=now(), **outcome, **seen)
        return roll if outcome["outcome"] == "ok" else None

    def tend_subgroup(self, roll: np.ndarray) -> bool:
        """Says whether all have the subgroup. It is opened aside, lest a lost member hold us up."""
        states, names = roll[:, 3], roll[:, 4]
        if states.min() != ABSENT and len(set(names)) == 1:
            return states.min() == OPEN
        subgroup: dict[str, Any]
        self.subgroup = subgroup = {"state": OPENING, "name": int(roll[0, 0])}
        members = workload.subgroup_members(self.job["size"])

        def open_it() -> None:
            try:
                if self.rank in members:
                    subgroup["comm"] = self.comm.subgroup(str(subgroup["name"]), members)
                subgroup["state"] = OPEN
            except graywire.GraywireError:
                subgroup["state"] = ABSENT

        threading.Thread(target=open_it, daemon=True).start()
        return False

    def take_order(self) -> dict:
        """The misbehaviour, if any, that the harness wants of this rank in this step."""
        path = self.folder / f"order-{self.rank}"
        if not path.exists():
            return {"kind": None}
        order = json.loads(path.read_text())
        path.unlink()
        return order

    def misbehave(self, order: dict, moment: str) -> None:
        if order.get("when") != moment:
            return
        time.sleep(order.get("after_s", 0))
        self.log.write("fault", ranks=[self.rank], until=now() + order.get("for_s", 0), **order)
        if order["kind"] == "kill":
            os.kill(os.getpid(), signal.SIGKILL)
        elif order["kind"] == "straggle":
            time.sleep(order["for_s"])
        elif order["kind"] == "abandon":
            self.comm.abandon()

    def take_step(self, roll: np.ndarray) -> bool:
        """Returns whether the world communicator is still good."""
        self.step, token = int(roll[:, 1].max()), workload.digest((roll[:, 0].copy(),))
        world_only = self.job.get("steady") or self.job.get("lent")
        with_subgroup = not world_only and self.tend_subgroup(roll)
        calls = workload.batch(self.job, self.step, token, with_subgroup)
        calls, order = [call for call in calls if self.rank in call.members], self.take_order()
        labels = [self.step + (order.get("in") == "step")] + [self.step] * (len(calls) - 1)
        changes: dict[Any, dict[str, Any]] = {
            "size": {"elements": calls[0].elements + 1},
            "type": {"dtype": "i32"},
            "op": {"op": "max"},
        }
        calls[0] = dataclasses.replace(calls[0], **changes.get(order.get("in"), {}))
        buffers = [workload.Data(call).before(call.members.index(self.rank)) for call in calls]
        numbers = [
            self.announce(
                key=f"{token}/{index}", spec=vars(call), label=label, before=workload.digest(held)
            )
            for index, (call, label, held) in enumerate(zip(calls, labels, buffers, strict=True))
        ]
        time.sleep(self.job["gap_s"])
        self.misbehave({**order, "key": f"{token}/0"}, "before")
        ends = (self.lend if self.job.get("lent") else self.overlap)(calls, buffers, labels, order)
        good = True
        for call, number, held, end in zip(calls, numbers, buffers, ends, strict=True):
            self.log.write("return", call=number, after=workload.digest(held), **end)
            if end["outcome"] != "ok":
                self.given_back.append((number, held))
                self.subgroup = {"state": ABSENT, "name": 0}
                good &= call.group != "world"
        self.step += good
        return good and (not self.job.get("messages") or self.exchange_messages())

    def exchange_messages(self) -> bool:
        """Sends a message of each tag to one rank and takes one from another, which change each step."""
        size = self.job["size"]
        hop = 1 + (self.step - 1) % (size - 1)
        to, source = (self.rank + hop) % size, (self.rank - hop) % size
        for tag in [*range(len(messages.SIZES))] * 2:
            self.letters += 1
            body = messages.compose(os.getpid(), self.letters, tag)
            about = {"to": to, "tag": tag, "serial": self.letters}
            self.log.write("posted", digest=workload.digest((body,)), **about)
            began = now()
            end = outcome_of(partial(self.comm.send, body, to, tag), graywire.TimedOut)
            self.log.write("send", began=began, **about, **end)
            body.fill(SCRIBBLE)  # A send that has returned has copied it.
            if end["outcome"] != "ok":
                return False
        for tag in [*reversed(range(len(messages.SIZES)))] * 2:
            out, began = np.full(messages.SIZES[tag], SCRIBBLE, np.int64), now()
            end = outcome_of(partial(self.comm.receive, out, source, tag), graywire.TimedOut)
            end |= {"began": began, "at": now(), "intact": bool((out == SCRIBBLE).all())}
            self.log.write("receive", source=source, tag=tag, digest=workload.digest((out,)), **end)
            if end["outcome"] != "ok":
                return False
        return True

    def overlap(
        self, calls: list[Call], buffers: list, labels: list[int], order: dict
    ) -> list[dict]:
        waits, ends, first = [], [], self.calls - len(calls) + 1
        for call, held, label in zip(calls, buffers, labels, strict=True):
            comm = self.comm if call.group == "world" else self.subgroup["comm"]
            waits.append((now(), begin(comm, call, held, label)))
        self.misbehave(order, "started")
        for index, (began, wait) in enumerate(waits):
            ends.append({**outcome_of(wait), "began": began, "at": now()})
            if self.job.get("bulk") and ends[index]["outcome"] == "ok":
                buffers[index] = self.reuse(first + index, buffers[index])
            if index == 0 and order.get("when") == "returned":
                # The others may not have heard of this commit yet, so it must be on record first.
                self.log.write("return", call=first, after=workload.digest(buffers[0]), **ends[0])
                self.misbehave(order, "returned")
        # Errors come together and near the deadline, so all are timed before any copy is made.
        for index, end in enumerate(ends):
            if self.job.get("bulk") and end["outcome"] != "ok":
                buffers[index] = self.reuse(first + index, buffers[index])
        return ends

    def lend(self, calls: list[Call], buffers: list, labels: list[int], order: dict) -> list[dict]:
        """Like `overlap`, but takes the buffers back the instant that a call ends, however it does."""
        loans = [[Loan(buffer) for buffer in held] for held in buffers]
        blocking = len(calls) == 1 and not order["kind"]
        waits, ends, first = [], [], self.calls - len(calls) + 1
        for call, lent, label in zip(calls, loans, labels, strict=True):
            arrays = tuple(loan.lent for loan in lent)
            waits.append((now(), begin(self.comm, call, arrays, label, blocking)))
        self.misbehave(order, "started")
        for (began, wait), lent in zip(waits, loans, strict=True):
            how = random.choice([Loan.spoil, Loan.revoke])
            ends.append({**outcome_of(wait), "began": began, "at": now(), "taken": how.__name__})
            for loan in lent:
                how(loan)
        for index, lent in enumerate(loans):
            buffers[index] = self.reuse(first + index, tuple(loan.own for loan in lent))
            for loan, copy in zip(lent, buffers[index], strict=True):
                loan.mend(copy)
        self.loans = loans  # Their addresses stay out of bounds until the next step has ended.
        return ends

    def reuse(self, number: int, buffers: tuple) -> tuple:
        """Overwrites the buffers of a call that has just ended, and returns what they held.

        If anyone still reads them, some result is wrong. If anyone still writes them, it shows later.
        """
        copies = tuple(buffer.copy() for buffer in buffers)
        for buffer in buffers:
            buffer.fill(SCRIBBLE)
        self.reused.append((number, buffers))
        return copies


def main() -> None:
    client = Client(Path(sys.argv[1]))
    try:
        client.run()
    except graywire.Superseded:
        client.log.write("superseded")
    except Exception as error:
        client.log.write("crash", text=repr(error))
        raise
    os._exit(0)  # Threads may still be waiting for a subgroup.


if __name__ == "__main__":
    main()
