#!/usr/bin/env python3
"""Direct mode with several ranks on each of many servers. It needs root, `ip` and `nft`.

Run it on every server, with the same arguments but for `--index`, or have `spread` do that in
namespaces. Server 0 sums up each start, event and end in a few lines, and with `--keep` also writes
all that it saw to `events.jsonl`. A job is

    [N*]RANKS:BYTES:GAP_MS:DEADLINE_S:resync|shrink|mesh|torch:EVENT,N*EVENT,...[:DETECTION=off]...

The last are variables, without `GRAYWIRE_`. `power@63` names an event's server. The events:

    none          five seconds of steps
    gray, dead    one link loses 0.5% in one direction, or everything in both
    kill, pause   one rank, which is restarted after 2 s, or resumed 1 s after the deadline
    stall         all the ranks of one server are paused for 2 s
    power         one server is cut off and killed, and restarted 1 s after the deadline
    storm@N       N gray or dead links, 0.4 s apart, each timed to its last payload
    leaf@N        one rail of N servers loses 0.5%, as under a sick switch

With `-` for the gap the ranks are idle after one step, and `none` shows what they send then.

With `AGENTS=on` an agent runs at each end of each server's cables, and with `AGENTS=N` it has that
`--probe-rate`. If any job has agents, every job's NICs are cabled to a leaf on their own machine,
where the faults fall. Only a link that is to be struck then carries its frames one by one.
It needs Linux 6.6. `power` cuts all of a server's cables, and leaves its agent running.

With `PIN=on` under `spread`, a server's ranks and agents keep to their share of the cores. Use it with
agents: beside ones that roam, steps took five times as long (journal/agents-at-size.md).

With `WATCHERS=N` the events fall on servers 1 to N, and only those have agents. In a build with
`sample.patch` the others' hosts merely answer. It is for machines that cannot carry all the probes.
"""

import argparse
import itertools
import json
import os
import random
import secrets
import signal
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

import network
import onsets
import summary
import verdicts
from agents import Agents
from digest import describe, merge, spans
from echoes import Echoes
from job import Machine, Pauses, Process, parse_arguments, repeated
from usage import COLUMNS, Usage

RAILS = range(len(network.NICS))
#: How long each event lasts. The others outlast the deadline.
SECONDS = {"none": 5, "gray": 1.5, "dead": 1.5, "kill": 2, "stall": 2, "pause": None, "power": None}


class Rank(Process):
    def __init__(self, job: "Job", number: int):
        seat = {"RANK": str(number), "LOCAL_RANK": str(number % job.ranks_each)}
        super().__init__(["nice", "-n", "15", *job.command], job.machine.variables | seat)
        self.number, self.offset = number, job.exchange.offset
        self.reported, self.frames, self.is_idle = 0, 0, job.is_idle

    def news(self) -> list[dict]:
        return [it | {"at": it["at"] + self.offset} for it in self.lines() if "at" in it][
            self.reported :
        ]

    def has_stepped(self, since: float) -> bool:
        if self.is_idle:
            return any("step" in it and not it["error"] for it in self.lines())
        steps = [it for it in self.news() if "step" in it and it["at"] > since]
        return [it["error"] for it in steps[-2:]] == [None, None]


class Job:
    def __init__(self, machine: Machine, echoes: Echoes, text: str):
        self.machine, self.exchange, self.echoes, self.text = (
            machine,
            machine.exchange,
            echoes,
            text,
        )
        each, size, gap_ms, deadline, self.mode, events, *settings = text.split(":")
        self.megabytes, self.is_idle = int(size) / 1e6, gap_ms == "-"
        self.command = [machine.program("checked_steps"), size, gap_ms, self.mode]
        if self.mode == "torch":
            self.command = [machine.args.python, machine.program("torch_steps.py"), size, gap_ms]
        self.ranks_each, self.deadline, self.events = (
            int(each),
            float(deadline),
            repeated(events.split(",")),
        )
        variables = {"JOIN_TIMEOUT": "600", "DEADLINE": deadline} | dict(
            it.split("=") for it in settings
        )
        watchers, agents = int(variables.pop("WATCHERS", 0)), variables.pop("AGENTS", None)
        pin, cores = [], sorted(os.sched_getaffinity(0))
        if variables.pop("PIN", None) == "on":
            each = max(1, len(cores) // machine.args.seats)
            own = (cores[(machine.args.seat * each + it) % len(cores)] for it in range(each))
            pin = ["taskset", "-c", ",".join(map(str, own))]
        self.command = [*pin, *self.command]
        variables = {f"GRAYWIRE_{name}": it for name, it in variables.items()}
        machine.begin_job(WORLD_SIZE=str(machine.size * self.ranks_each), **variables)
        self.store_port = machine.port + 1
        others = range(1, 1 + watchers if watchers else machine.size)
        self.victims = random.Random(self.store_port).sample(others, len(others))
        self.agents, key = None, self.exchange.broadcast(secrets.token_hex(16))
        if watchers and machine.index not in self.victims:
            machine.variables["ONLY_ANSWERS"] = "1"
        elif agents:
            options = [] if agents == "on" else ["--probe-rate", agents]
            self.agents = Agents(machine, key, options, pin)
        self.ranks: list[Rank] = []
        self.ended: list[Rank] = []
        self.ledger = verdicts.Ledger()
        self.outcomes: dict[str, Counter] = defaultdict(Counter)
        self.wrong = 0
        if machine.index == 0:
            network.count_store(self.store_port)
        self.before, self.pauses = self.totals(), Pauses(self.exchange)

    def reduce(self, value: Any) -> Any:
        for child in self.exchange.children.values():
            value = merge(value, child.receive())
        return self.exchange.parent.send(value) if self.exchange.parent else value

    def meet(self) -> float:
        """A moment that all servers hear of in time."""
        self.reduce(0)
        return self.exchange.broadcast(self.exchange.now() + 1)

    def wait_for_steps(self, since: float) -> bool:
        while True:
            time.sleep(2)
            behind = self.reduce(sum(not it.has_stepped(since) for it in self.ranks))
            is_late = self.exchange.now() > since + self.machine.args.patience
            is_well, is_late = self.exchange.broadcast([behind == 0, is_late])
            if is_well or is_late:
                return is_well

    def totals(self) -> dict[str, float]:
        links, agents = self.machine.network, self.agents.processes if self.agents else []
        totals = {"seconds": time.monotonic(), "packets": links.packets_tunnelled()}
        totals["on_cables"] = links.counts()["packets"]
        if self.machine.args.wire:
            name, _, devices = self.machine.args.wire.partition("@")
            totals["on_wire"] = network.sent_by([name], Path(devices).read_text())["packets"]
        for name, processes in (("ranks", self.ranks), ("agents", agents)):
            usage = dict(
                zip(COLUMNS, Usage([it.popen.pid for it in processes]).read(), strict=True)
            )
            totals[name] = (usage["ranks_user"] + usage["ranks_system"]) / 100
        totals |= {name: usage[name] for name in COLUMNS[:8]}
        return totals | (network.store_counts() if self.machine.index == 0 else {})

    def costs(self, since: dict[str, float], steps: int) -> dict[str, dict]:
        """What this server has sent and used, and its machine."""
        counts = {
            "packets_a_second": since["packets"],
            "agents_frames_a_second": since["on_cables"] - since["packets"],
            "machines_packets_a_second": since.get("on_wire", 0),
            # A process that has ended takes its time with it.
            "ranks_cores": max(0, since["ranks"]),
            "agents_cores": max(0, since["agents"]),
        }
        rates = {name: it / since["seconds"] for name, it in counts.items()}
        rates["neighbours"], kinds = network.take_traffic()
        if steps:
            rates["packets_a_mb"] = since["packets"] / steps / self.megabytes
        ticks = {name: since[name] for name in COLUMNS[:8]}
        shares = {name: it / max(1, sum(ticks.values())) for name, it in ticks.items()}
        shares["busy"] = 1 - shares["idle"]
        tables = {"rates": rates, "shares": shares}
        lists = {key: {name: [it] for name, it in table.items()} for key, table in tables.items()}
        return lists | {"kinds": kinds}

    def observe(self, link: int | None) -> dict:
        """What this server has seen since it last looked."""
        before, self.before = self.before, self.totals()
        since = {key: it - before[key] for key, it in self.before.items()}
        seen, records = {"left": [], "frames": [], "exited": []}, []
        lefts: dict[str, dict[int, float]] = defaultdict(dict)
        for rank in self.ranks + self.ended:
            records += (news := rank.news())
            rank.reported += len(news)
            seen["left"] += [it["at"] for it in news if it.get("left", "") == link][:1]
            for it in (it for it in news if "left" in it):
                lefts[str(it["left"])].setdefault(rank.number, it["at"])
            frames = max([rank.frames, *(it.get("frames") or 0 for it in news)])
            seen["frames"], rank.frames = [*seen["frames"], frames - rank.frames], frames
            if rank in self.ranks and rank.popen.poll():
                seen["exited"].append([rank.number, rank.popen.returncode, rank.log()[-200:]])
        seen["lefts"] = {
            key: [[max(it.values()), self.machine.index]] * (len(it) == self.ranks_each)
            for key, it in lefts.items()
        }
        seen["verdicts"] = [verdicts.of_rank(it) for it in records if "verdict" in it]
        seen["verdicts"] += self.agents.take_verdicts() if self.agents else []
        pauses, self.pauses.found = self.pauses.found, []
        return (
            seen
            | self.echoes.take()
            | self.costs(since, sum("step" in it for it in records) // self.ranks_each)
            | {
                "steps": spans(records, "step"),
                "did": spans(records, "did"),
                "wrong": sum(it.get("wrong", 0) for it in records),
                "packets": [since["packets"]],
                "pauses": [seconds for _, seconds in pauses],
                "store": {key[6:]: it for key, it in since.items() if key.startswith("store_")},
            }
        )

    def report(self, event: dict, noted: dict, link: int | None = None) -> None:
        blank = {"onsets": [], "restarts": [], "victim_packets_a_second": [], "struck": []}
        if not (seen := self.reduce(self.observe(link) | blank | noted)):
            return
        self.wrong += seen["wrong"]
        for key, rows in seen["steps"].items():
            number, _, how = key.partition("|")
            self.outcomes[number][how.split()[0]] += sum(it[0] for it in rows)
        self.say(event | describe(seen, link, self.ledger))

    def say(self, line: dict) -> None:
        if self.machine.args.keep:
            with (self.machine.args.keep / "events.jsonl").open("a") as file:
                print(json.dumps(line), file=file)
        print(summary.of(line), flush=True)

    def kill(self, ranks: list[Rank]) -> None:
        for rank in ranks:
            rank.popen.kill()
        for rank in ranks:
            rank.popen.wait()
        self.ranks, self.ended = [it for it in self.ranks if it not in ranks], self.ended + ranks

    def suffer(self, kind: str, chains: list[str], onset: float, healed: float) -> dict:
        links, is_for_good = self.machine.network, (self.mode, kind) == ("shrink", "power")
        begin = links.prepare_loss(chains, 0.005 if kind == "gray" else 1)
        end = links.prepare_loss(chains, is_for_good)
        # The first rank is the likeliest to relay the store.
        lost = {"power": self.ranks[:], "kill": self.ranks[:1]}.get(kind, [])
        paused = {"pause": self.ranks[:1], "stall": self.ranks}.get(kind, [])
        self.exchange.sleep_until(onset)
        if kind == "power":
            links.cut_store(self.store_port, ["up", "down"])
        noted = {"onsets": [self.exchange.now()]}
        begin()
        self.kill(lost)
        for rank in paused:
            rank.popen.send_signal(signal.SIGSTOP)
        arrived = [network.packets_arrived()]
        while self.exchange.now() + 1 < healed:
            time.sleep(1)
            arrived.append(network.packets_arrived())
        noted["victim_packets_a_second"] = [two - one for one, two in itertools.pairwise(arrived)]
        self.exchange.sleep_until(healed)
        for rank in paused:
            rank.popen.send_signal(signal.SIGCONT)
        end()
        if lost and self.mode != "shrink":
            links.cut_store(self.store_port, [])
            noted["restarts"] = [self.exchange.now()]
            self.ranks += [Rank(self, it.number) for it in lost]
        return noted

    def expose(self, rails: list[int], is_exposed: bool) -> None:
        """Has these cables carry their frames one by one, or in trains again."""
        if rails and self.machine.network.leaf:
            self.machine.network.segment_early(is_exposed, rails)

    def strike(self, kind: str, count: int) -> bool:
        plan = {"storm": onsets.storm, "leaf": onsets.sick_leaf}[kind](self.victims, count)
        own = [it for it in plan if it.server == self.machine.index]
        self.expose([it.rail for it in own], True)
        began = self.meet()
        struck = [onsets.suffer(self.machine.network, self.exchange, it, began) for it in own]
        self.exchange.sleep_until(healed := began + plan[-1].after_s + onsets.LASTS_S)
        event = {"event": kind, "goes_on": self.wait_for_steps(healed)}
        self.expose([it.rail for it in own], False)
        self.report(event, {"onsets": [began], "struck": struck})
        return event["goes_on"]

    def inject(self, number: int, kind: str, victim: int) -> bool:
        if kind in ("storm", "leaf"):
            return self.strike(kind, victim)
        rail, is_link = number // 2 % len(RAILS), kind in ("gray", "dead")
        ways = [("up", "down")[number % 2]] if kind == "gray" else ["up", "down"]
        rails = [rail] if is_link else [] if kind == "none" else RAILS
        chains = [f"{way}{it}" for way in ways for it in rails if is_link or kind == "power"]
        exposed = [rail] if kind == "gray" and victim == self.machine.index else []
        self.expose(exposed, True)
        onset = self.meet()
        healed = onset + (SECONDS[kind] or self.deadline + 1)
        for it in rails:
            self.ledger.note(victim * len(RAILS) + it, onset, healed)
        noted = self.suffer(kind, chains, onset, healed) if victim == self.machine.index else {}
        self.exchange.sleep_until(healed)
        event = {"event": kind, "victim": victim, "goes_on": self.wait_for_steps(healed)}
        self.expose(exposed, False)
        self.report(event, noted, victim * len(RAILS) + rail if is_link else None)
        return event["goes_on"]

    def run(self) -> None:
        ports = self.reduce(self.agents.wait_for_links() if self.agents else {})
        size, first, began = self.machine.size, self.machine.index * self.ranks_each, self.meet()
        self.echoes.take()
        self.exchange.sleep_until(began)
        self.ranks = [Rank(self, first + it) for it in range(self.ranks_each)]
        is_well = self.wait_for_steps(began)
        event = {"event": "start", "servers": size, "job": self.text, "goes_on": is_well}
        self.report(event | {"agents": ports}, {"onsets": [began]})
        victims = itertools.cycle(self.victims)
        for number, event in enumerate(self.events):
            kind, _, victim = event.partition("@")
            is_well = is_well and self.inject(number, kind, int(victim or next(victims)))
        self.end(is_well)

    def end(self, is_well: bool) -> None:
        began, links, keep = self.meet(), self.machine.network, self.machine.args.keep
        for rank in self.ranks:
            rank.popen.stdin.close()
        for rank in self.ranks:
            rank.end(max(0, began + 20 * is_well - self.exchange.now()))
        links.prepare_loss([f"{way}{it}" for way in ("up", "down") for it in RAILS], 0)()
        links.cut_store(self.store_port, [])
        self.report({"event": "end"}, {"onsets": [began]})
        self.pauses.end()
        if keep and self.ranks:
            with (keep / f"{self.machine.index}.log").open("a") as file:
                print(self.text, self.ranks[0].log()[-8000:], sep="\n", file=file)
                for agent in self.agents.processes if self.agents else []:
                    print(agent.log()[-4000:], file=file)
        if self.machine.index == 0:
            results = sum(it.total() for it in self.outcomes.values())
            split = sum({"OK", "Failed"} <= set(it) for it in self.outcomes.values())
            line = {"event": "total", "results": results, "wrong": self.wrong, "split": split}
            self.say(line)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--keep", type=Path, help="a folder for the events, and some logs")
    parser.add_argument("--seat", type=int, default=0, help="its place among its machine's servers")
    parser.add_argument("--seats", type=int, default=1, help="how many servers a machine has")
    parser.add_argument("--wire", metavar="NAME@FILE", help="a shared tunnel, and its net/dev")
    parser.add_argument("--patience", type=float, default=60, help="for a start or a recovery")
    parser.add_argument("--python", default="python3", help="one that has PyTorch and Graywire")
    parser.add_argument("--keep-open", type=float, metavar="S", help="use idle paths this often")
    parser.add_argument("jobs", nargs="+")
    parser.set_defaults(agents=False)
    args = parse_arguments(parser)
    os.nice(-15)
    machine = Machine(args, with_leaf=any(":AGENTS=" in it for it in args.jobs))
    if args.keep_open:
        network.keep_paths_open(args.hosts, args.index, args.keep_open)
    try:
        machine.network.segment_early(not machine.network.leaf)
        network.count_traffic()
        echoes = Echoes(args.hosts, args.index, args.port)
        for text in repeated(args.jobs):
            job = Job(machine, echoes, text)
            try:
                job.run()
            finally:
                job.kill(job.ranks)
                if job.agents:
                    job.agents.end()
    finally:
        machine.network.remove()


if __name__ == "__main__":
    main()
