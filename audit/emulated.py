"""Trials on the emulated fabric, through `graywire launch` and `graywire fault`."""

import json
import os
import subprocess
import time
from functools import partial
from pathlib import Path
from typing import Any

from harness import CLIENT, Harness
from record import now
from stranger import Stranger

GRAYWIRE = os.environ.get("GRAYWIRE", "graywire")


class Fabric:
    def __init__(self, harness: Harness, servers: int, nics: int, rate: str, **job: str):
        self.harness, self.servers, self.nics = harness, servers, nics
        self.random, self.deadline_s = harness.random, harness.job["deadline_s"]
        fabric = {"servers": servers, "nics": nics, "servers_per_leaf": 2, "nic_rate": rate}
        job |= {"deadline": f"{self.deadline_s}s", "sum": harness.job["sum"]}
        scenario = harness.folder / "scenario.toml"
        lines = [f"seed = {harness.job['seed']}"]
        for section, keys in (("fabric", fabric), ("job", job)):
            lines += [f"[{section}]", *(f"{key} = {value!r}" for key, value in keys.items())]
        scenario.write_text("\n".join(lines))
        command = [GRAYWIRE, "launch", str(scenario), "--max-restarts", "99", "--", *CLIENT]
        self.launcher = harness.spawn("launcher", [*command, str(harness.folder)])
        self.seen: set[int] = set()
        harness.every(0.5, self.measure_switches)

    def measure_switches(self) -> None:
        """Reads each switch's mappings from the kernel, from the second time that it is seen."""
        try:
            for pid in descendants(self.launcher.pid):
                if Path(f"/proc/{pid}/comm").read_text().strip() == "graywire-switch":
                    memory = memory_of(pid)
                    if pid in self.seen and memory["private"]:
                        self.harness.log.write("switch", pid=pid, **memory)
                    self.seen.add(pid)
        except (FileNotFoundError, ProcessLookupError):
            pass  # It was killed as we looked.

    def apply(self, target: str, event: str) -> None:
        command = [GRAYWIRE, "fault", "--job", str(self.launcher.pid), target, *event.split()]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=20)

    def strike(self, kind: str, target: str, event: str, for_s: float, **fields: Any) -> None:
        name = fields.pop("name", f"{target.rstrip('0123456789.n')} {event}")
        with self.harness.fault(kind, name, partial(self.apply, target, event), **fields):
            time.sleep(for_s)
            self.apply(target, "clear")

    def link(self) -> tuple[str, int]:
        rank = self.harness.fresh_link()
        return f"s{rank // self.nics}.n{rank % self.nics}", rank

    def on_link(self, event: str) -> None:
        self.strike("link", self.link()[0], event, 0.7, name=f"link {event}")

    def on_switch(self, target: str, event: str) -> None:
        """Lasts beyond the deadline, so that a job which merely waits it out fails."""
        self.strike("switch", target, event, self.deadline_s * 1.1, name=f"{target} {event}")
        time.sleep(1)

    def on_rank(self, kind: str, deadlines: float) -> None:
        rank = self.harness.victim()
        self.strike(
            kind,
            f"rank{rank}",
            kind,
            deadlines * self.deadline_s,
            ranks=[rank],
            name=f"{kind} rank",
        )

    def on_server(self, kind: str, deadlines: float, more: str = "") -> None:
        server = self.harness.victim() // self.nics
        ranks = list(range(server * self.nics, (server + 1) * self.nics))
        for_s, name = deadlines * self.deadline_s, f"{kind} server"
        self.strike(kind, f"s{server}", f"{kind} {more}", for_s, ranks=ranks, name=name)

    def on_store(self, event: str, meanwhile: str | None) -> None:
        with self.harness.fault("store", f"store {event}", partial(self.apply, "store", event)):
            self.harness.await_progress(f"store {event}, with the store still down")
            if meanwhile:
                self.on_rank(meanwhile, 1.2)
            self.apply("store", "clear")
            time.sleep(0.5)

    def finish(self) -> None:
        sockets = subprocess.run(
            ["ss", "-Hlntu"], capture_output=True, text=True, check=True
        ).stdout
        for line in sockets.splitlines():
            self.harness.log.write("listening", address=line.split()[4])
        (self.harness.folder / "stop").touch()
        self.harness.wait(lambda: self.launcher.poll() is not None, "the order to stop")


def descendants(pid: int) -> list[int]:
    tasks = Path(f"/proc/{pid}/task").iterdir()
    children = [int(child) for task in tasks for child in (task / "children").read_text().split()]
    return children + [below for child in children for below in descendants(child)]


def memory_of(pid: int) -> dict:
    sizes = {"p": 0, "s": 0}
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        span, rights = line.split()[:2]
        if rights[1] == "w":
            start, end = (int(address, 16) for address in span.split("-"))
            sizes[rights[3]] += end - start
    limits = Path(f"/proc/{pid}/limits").read_text()
    hard = limits.partition("Max data size")[2].split()[1]
    return {
        "private": sizes["p"],
        "shared": sizes["s"],
        "limit": int(hard) if hard.isdigit() else None,
    }


def network(harness: Harness, share: float, **job: str) -> None:
    """Faults of links and switches, none of which may fail a step."""
    fabric = Fabric(harness, 3, harness.job["size"] // 3, "200Mbit", **job)
    events = ["loss rate=0.005", "loss rate=0.2 burst=8", "loss rate=1 direction=up", "down"]
    events += ["corrupt rate=0.05", "duplicate rate=0.2 by=300ms", "reorder rate=0.1 by=5ms"]
    episodes = [partial(fabric.on_link, event) for event in events]
    episodes += [partial(fabric.on_switch, target, "kill") for target in ("leaf0", "spine1")]
    episodes += [
        partial(fabric.on_switch, "leaf1", "pause"),
        partial(fabric.on_switch, "spine0", "loss rate=0.05"),
    ]
    episodes += [partial(fabric.on_switch, "leaf0-spine0", "loss rate=1")]
    episodes += [partial(fabric.on_rank, "pause", 0.4), partial(harness.straggle, 0.45)]
    episodes += [partial(fabric.on_store, event, None) for event in ("kill", "pause")]
    harness.play(episodes, share)
    fabric.finish()


def processes(harness: Harness, share: float, **job: str) -> None:
    """Faults that fail steps."""
    fabric = Fabric(harness, 3, harness.job["size"] // 3, "200Mbit", **job)
    episodes = [partial(harness.mismatch, what) for what in ("size", "type", "op", "step")]
    episodes += [
        partial(harness.strike_in_step, "kill", when) for when in ("started", "returned") * 2
    ]
    episodes += [
        partial(harness.strike_in_step, "abandon", "started"),
        partial(harness.straggle, 1.2),
    ]
    episodes += [partial(fabric.on_rank, "pause", length) for length in (0.9, 1.3)]
    episodes += [partial(fabric.on_rank, "kill", 0.3), partial(fabric.on_server, "kill", 0.4)]
    episodes += [
        partial(fabric.on_server, "partition", 1.3, f"direction={way}")
        for way in ("up", "down", "both")
    ]
    episodes += [
        partial(fabric.on_store, "kill", "kill"),
        partial(fabric.on_store, "pause", "pause"),
    ]
    harness.play(episodes, share)
    fabric.finish()


def messages(harness: Harness, share: float) -> None:
    """Send and receive, over links that damage, repeat and reorder frames, and past a dead leaf."""
    fabric = Fabric(harness, 3, 2, "200Mbit")
    events = ["loss rate=0.2 burst=8", "down", "corrupt rate=0.05"]
    events += ["duplicate rate=0.2 by=300ms", "reorder rate=0.1 by=5ms"]
    episodes = [partial(fabric.on_link, event) for event in events]
    episodes += [partial(fabric.on_switch, "leaf0", "kill"), partial(fabric.on_rank, "kill", 0.3)]
    harness.play(episodes, share)
    fabric.finish()


def silences(harness: Harness, share: float) -> None:
    """Whom errors name when a server can only send, or only hear, from any point of a step."""
    fabric = Fabric(harness, 3, harness.job["size"] // 3, "200Mbit")
    ways = ("up", "down", "down", "both") * 3
    harness.play(
        [partial(fabric.on_server, "partition", 1.3, f"direction={w}") for w in ways], share
    )
    fabric.finish()


def gray_links(harness: Harness, share: float) -> None:
    """P3: one link after another goes gray under a steady job, or an idle one. The last relapses."""
    fabric = Fabric(
        harness, 4 if harness.job["timed"] else 3, 8 if harness.job["timed"] else 2, "100Mbit"
    )
    harness.await_progress("the start", 60)

    def episode(
        rate: float, direction: str, idle: bool, again: tuple[str, int] | None = None
    ) -> tuple[str, int]:
        target, link = again or fabric.link()
        name = f"{rate:.1%} {direction}, {'idle' if idle else 'busy'}{', relapse' if again else ''}"
        clean_since = now()
        time.sleep(1.8)
        if idle:
            (harness.folder / "idle").touch()
            time.sleep(0.7)
        strike = partial(fabric.apply, target, f"loss rate={rate} direction={direction}")
        with harness.fault("link", name, strike, link=link, promised=True, clean_since=clean_since):
            time.sleep(0.5)
            (harness.folder / "idle").unlink(missing_ok=True)
            time.sleep(2)
            fabric.apply(target, "clear")
        harness.wait(harness.no_link_is_out, f"{name}: the link never returned")
        return target, link

    cases = [(0.005, way, idle) for way in ("up", "down") for idle in (False, False, True)]
    harness.play(
        [partial(episode, *case) for case in [*cases, (0.05, "both", False), (1, "both", False)]],
        share,
    )
    # A relapse: the link that has just returned goes gray again, and is owed the same 200 ms.
    returned = episode(0.005, "up", False)
    episode(0.005, "up", False, again=returned)
    harness.await_progress("a relapse")
    fabric.finish()


def congestion(harness: Harness, share: float) -> None:
    """P4: incast, cross traffic and a loss of 1e-5 on every link."""
    fabric = Fabric(harness, 3, 2, "100Mbit")
    harness.await_progress("the start", 60)
    with harness.fault(
        "congestion", "congestion", partial(fabric.apply, "access", "loss rate=0.00001")
    ):
        fabric.apply("uplinks", "cross load=0.4")
        fabric.apply("s0.n0,s1.n1,s2.n0", "incast senders=16 frames=32 every=100ms")
        time.sleep(30 * share)
        harness.await_progress("congestion")
    fabric.finish()


def operator(harness: Harness, share: float) -> None:
    """The runbook: `status` says what is wrong, and a link can be drained under load."""
    fabric = Fabric(harness, 3, 2, "100Mbit")

    def ask(*words: str) -> subprocess.CompletedProcess:
        command = [GRAYWIRE, *words, "--job", str(fabric.launcher.pid)]
        return subprocess.run(command, capture_output=True, text=True, timeout=30)

    def expect(promise: str, field: str, ranks: list[int]) -> None:
        found = [entry["rank"] for entry in json.loads(ask("status", "--json").stdout)[field]]
        harness.log.write("operator", promise=promise, held=found == ranks, found=found)

    def gray() -> None:
        target, link = fabric.link()
        strike = partial(fabric.apply, target, "loss rate=0.005")
        with harness.fault("link", "0.5%, for status", strike, link=link, promised=True):
            time.sleep(0.5)
            expect("status names a sick link", "sick_links", [link])
            fabric.apply(target, "clear")
        harness.wait(harness.no_link_is_out, "a link that never returned")

    def silent() -> None:
        rank = harness.victim()
        strike = partial(fabric.apply, f"rank{rank}", "pause")
        with harness.fault("pause", "pause rank", strike, ranks=[rank]):
            expect("status names a silent rank", "silent", [rank])
            fabric.apply(f"rank{rank}", "clear")

    def drain() -> None:
        target, link = fabric.link()
        with harness.fault(
            "link", "drain", partial(ask, "drain", target), link=link, promised=False
        ):
            expect("status names a drained link", "sick_links", [link])
            refused = ask("drain", f"s{link // 2}.n{1 - link % 2}").returncode != 0
            harness.log.write("operator", promise="the last link is not drained", held=refused)
            harness.await_progress("a drain")
            ask("undrain", target)
        harness.wait(harness.no_link_is_out, "a link that was undrained")

    harness.play([gray, silent, drain] * 2, share)
    fabric.finish()


def hostile(harness: Harness, share: float, how: str) -> None:
    """Replays or junk, sent to every switch and NIC in the name of its neighbour."""
    fabric = Fabric(harness, 3, 2, "100Mbit")
    harness.await_progress("the start", 60)
    Stranger(harness).flood(how, 4 * share)
    harness.await_progress(how)
    fabric.finish()
