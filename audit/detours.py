"""Strikes the uplinks and the agents of a fabric that runs FRR, under a job, and watches the routes.

    PYTHONPATH=python/checks python audit/detours.py [--seed N] [--rounds N]      # as root

In each round up to three uplinks lose frames or die, and an agent may be killed, ended or paused in
the midst of its detours. One spine has no dead link, so every leaf can always reach every other. It
borrows the tests' namespaces and job, and reads only the kernels' tables. It exits with 1 at a finding.
"""

import argparse
import collections
import contextlib
import json
import random
import signal
import sys
import time

from fabric.agents import Agents
from fabric.job import Job, Work
from fabric.network import Fabric
from fabric.shape import Shape
from fabric.waiting import happens
from fabric.wire import Loss

SHAPE = Shape(servers=3, nics=1, per_leaf=1, spines=4)
#: What is promised at once, or after 2 s, is given this much longer.
SLACK_S = 2


class Trial:
    def __init__(self, stack: contextlib.ExitStack, seed: int) -> None:
        self.dice, self.fabric = random.Random(seed), Fabric(stack, SHAPE, seed=seed)
        self.agents = Agents(stack, self.fabric.nodes, SHAPE.uplinks)
        self.job = Job(stack, self.fabric, Work(ranks_per_server=1, kib=128))
        self.counts = collections.Counter[str]()

    def rule(self, words: str, holds: bool) -> None:
        self.counts[words if holds else f"BROKE {words}"] += 1
        if not holds:
            print(f"BROKE {words}", *self.agents.lines[-12:], sep="\n    ")

    def has_detours(self, node: str) -> bool:
        words = ["ip", "route", "show", "proto", "redirect", "metric", "19"]
        return bool(self.fabric.nodes[node].run(*words).strip())

    def ports_out(self, node: str) -> set[str]:
        """The ports that FRR's routes have, and their detours lack."""
        routes = json.loads(self.fabric.nodes[node].run("ip", "-json", "route"))
        ports = {
            (it["dst"], it.get("protocol")): {hop["dev"] for hop in it.get("nexthops", [it])}
            for it in routes
        }
        detours = {to: kept for (to, protocol), kept in ports.items() if protocol == "redirect"}
        return {it for to, kept in detours.items() for it in ports.get((to, "bgp"), kept) - kept}

    def hops(self) -> list[set[str]]:
        leaves = SHAPE.leaf_names
        return [self.fabric.next_hops(a, b) for a in leaves for b in leaves if a != b]

    def is_whole(self) -> bool:
        is_changed = any(self.has_detours(it) or self.ports_out(it) for it in self.agents.processes)
        return not is_changed and all(len(it) == SHAPE.spines for it in self.hops())

    def strike_agent(self, node: str, how: signal.Signals) -> None:
        process = self.agents.processes[node]
        process.send_signal(how)
        try:
            patience = SLACK_S + 2 * (how == signal.SIGSTOP)
            self.rule("its detours go", happens(lambda: not self.has_detours(node), patience))
        finally:
            process.send_signal(signal.SIGCONT)
        if how != signal.SIGSTOP:
            process.wait()
            self.agents.start(node)

    def round(self) -> None:
        dice, wire, spared = self.dice, self.fabric.wire, self.dice.choice(SHAPE.spine_names)
        links, ways = dice.sample(SHAPE.uplinks, dice.choice([1, 1, 2, 3])), list[str]()
        alive = SHAPE.spines
        for link in links:
            rate = dice.choice([0.005, 0.02, 0.2, 0.02 if link.upper[0] == spared else 1])
            ways += (struck := dice.choice([[link.up], [link.down], link.ways]))
            wire.set_loss(struck, Loss(rate))
            # A link that loses a fifth may fall silent for long enough to pass for dead.
            alive -= rate >= 0.2
            print(struck, rate, flush=True)
        leaf, port = links[0].lower
        self.counts["rounds with a detour seen"] += happens(lambda: self.has_detours(leaf), 0.6)
        if how := dice.choice([None, signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP]):
            print(how.name, node := dice.choice([leaf, leaf, links[0].upper[0]]), flush=True)
            self.strike_agent(node, how)
        if len(links) == 1:
            is_left = happens(lambda: port in self.ports_out(leaf), 2 * SLACK_S)
            self.rule("a lone faulty uplink is left", is_left)
        for _ in range(8):
            fewest = min(map(len, self.hops()))
            self.rule("half of the ways stay, or all that work", fewest >= min(2, alive))
            time.sleep(0.2)
        wire.set_loss(ways, None)
        # A link that has failed several times is held down for up to a minute.
        self.rule("all routes come back", happens(self.is_whole, 75))
        mended = time.monotonic()
        self.rule("the job goes on", happens(lambda: self.job.steps(mended), 20))
        self.rule("every step is exact, and none fails", self.job.is_sound())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=10)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        trial = Trial(stack, options.seed)
        for _ in range(options.rounds):
            trial.round()
        print(f"{len(trial.job.steps())} steps", dict(trial.counts))
        return any(it.startswith("BROKE") for it in trial.counts)


if __name__ == "__main__":
    sys.exit(main())
