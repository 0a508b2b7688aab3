"""Trials in direct mode on loopback, where the job is given no store and runs its own."""

import contextlib
import os
import secrets
import signal
import time
from functools import partial
from pathlib import Path

from direct import Ranks
from harness import Harness
from record import now

PATIENCE_S = 10  # The documents give no time for the store's restart or its end.


def start(harness: Harness, **variables: str) -> Ranks:
    variables |= {
        "MASTER_ADDR": "127.0.0.1",
        "GRAYWIRE_KEY": secrets.token_hex(16),
        "GRAYWIRE_LAUNCH": secrets.token_hex(8),
    }
    prefixes: dict[int, list[str]] = {rank: [] for rank in range(harness.job["size"])}
    return Ranks(harness, harness.job["nics"], variables, prefixes)


def stores() -> set[int]:
    """The trial has its own namespace of process ids, so any store in sight is its own."""
    found = set()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # It ended as we looked.
            is_alive = bool((process / "cmdline").read_bytes())  # A zombie keeps only its name.
            if is_alive and (process / "comm").read_text() == "graywire-store\n":
                found.add(int(process.name))
    return found


def await_stores(harness: Harness, promise: str, count: int, but: int = 0) -> None:
    since = now()
    while not (held := len(stores() - {but}) == count) and now() < since + PATIENCE_S:
        time.sleep(0.02)
    harness.log.write("store", promise=promise, held=held, took_s=now() - since)


def own_store(harness: Harness, share: float) -> None:
    """The store is killed and paused, and must afterwards settle failures as well as before."""
    ranks, deadline_s = start(harness), harness.job["deadline_s"]

    def on_rank(kind: str) -> None:
        ranks.strike(
            kind, [harness.victim()], deadline_s * (1.3 if kind == "pause" else 0.2), "rank"
        )

    def on_store(number: signal.Signals, meanwhile: str | None, afterwards: str) -> None:
        await_stores(harness, "is one process", 1)
        store = min(stores())
        with harness.fault("store", f"store {number.name}", partial(os.kill, store, number)):
            if meanwhile:
                on_rank(meanwhile)
            if number == signal.SIGKILL:
                await_stores(harness, "is restarted", 1, but=store)
            else:
                harness.await_progress("a pause of the store, while it lasts")
                os.kill(store, signal.SIGCONT)
        harness.await_progress("a fault of the store")
        time.sleep(deadline_s * 1.2)  # Until the store's fault can excuse nothing.
        on_rank(afterwards)

    cases = [(None, "kill"), (None, "pause"), ("kill", "pause"), ("pause", "kill")]
    episodes = [partial(on_store, signal.SIGKILL, *case) for case in cases]
    episodes += [partial(on_store, signal.SIGSTOP, None, "kill")]
    episodes += [partial(ranks.strike, "kill", [0, 1], 0.4, "server")]
    episodes += [partial(ranks.strike, "pause", [0, 1], 1.3 * deadline_s, "server")]
    harness.play(episodes, share)
    ranks.finish()
    await_stores(harness, "ends with the job", 0)


def bulk(harness: Harness, share: float, **variables: str) -> None:
    """Calls of megabytes, which may be sent from and received into the caller's own buffers."""
    ranks, deadline_s = start(harness, **variables), harness.job["deadline_s"]

    def pause(deadlines: float) -> None:
        ranks.strike("pause", [harness.victim()], deadlines * deadline_s, "rank")

    moments = [(kind, when) for kind in ("kill", "abandon") for when in ("started", "returned")]
    episodes = [partial(harness.strike_in_step, *moment) for moment in moments * 2]
    episodes += [partial(pause, length) for length in (0.3, 0.9, 1.3, 1.3)]
    episodes += [partial(harness.mismatch, what) for what in ("size", "op")]
    harness.play(episodes, share)
    ranks.finish()
