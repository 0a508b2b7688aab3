"""Trials of a job that makes no calls: how soon hosts alone leave a sick link, and what resting costs."""

import contextlib
import itertools
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from direct import Cluster, start_dropping, stop_dropping
from emulated import Fabric
from harness import Harness
from record import Record, now

GRAY = [(0.005, "in"), (0.005, "out")]
REST_S = 10


@contextlib.contextmanager
def resting(harness: Harness, first_s: float = 1) -> Iterator[None]:
    (harness.folder / "idle").touch()
    time.sleep(first_s)
    yield
    (harness.folder / "idle").unlink()


def strike_at_rest(harness: Harness, share: float, cases: list[tuple[float, str]]) -> None:
    cluster = Cluster(harness, 3)

    def episode(loss: float, ways: str) -> None:
        with resting(harness):
            cluster.on_link(loss, ways, idle=True)
        harness.wait(harness.no_link_is_out, "a link that never returned")

    harness.play([partial(episode, *case) for case in cases], share)
    cluster.ranks.finish()


def links(harness: Harness, share: float) -> None:
    """By default only a dead link is owed the 200 ms. A lossy one must be left, in any time."""
    strike_at_rest(harness, share, [(1, "in out"), *GRAY])


def watched_links(harness: Harness, share: float) -> None:
    """With `watch_idle_links`, all are owed it."""
    strike_at_rest(harness, share, [(1, "in"), *GRAY, *GRAY, (0.005, "out")])


def next_call(harness: Harness, share: float) -> None:
    """By default a lossy link is owed 200 ms from the next call: here a tiny one, just after the onset."""
    cluster, nudges = Cluster(harness, 3), itertools.count()

    def episode(loss: float, ways: str) -> None:
        link, name = harness.fresh_link(), f"direct {loss:.1%} {ways}, from the next call"
        strike = partial(start_dropping, cluster.port(link), ways, loss)
        with (
            resting(harness, 1.5),
            harness.fault("link", name, strike, link=link, promised=True, from_call=True),
        ):
            (harness.folder / f"nudge-{next(nudges)}").touch()
            time.sleep(1.2)
            stop_dropping()
        harness.wait(harness.no_link_is_out, "a link that never returned")

    harness.play([partial(episode, *case) for case in GRAY * 3], share)
    cluster.ranks.finish()


def processor_s(start: dict) -> float:
    """The kernel's account of a rank's threads, but for the client's own."""
    tasks = Path(f"/proc/{start['pid']}/task").iterdir()
    theirs = (task for task in tasks if int(task.name) not in start["threads"])
    return sum(int((task / "schedstat").read_text().split()[0]) for task in theirs) / 1e9


def measure_rest(harness: Harness, name: str, promised: bool) -> None:
    harness.await_progress("the start", 60)
    time.sleep(1)
    starts = Record.read(harness.folder).of("start")
    with resting(harness, 2):
        since, before = now(), [processor_s(start) for start in starts]
        time.sleep(REST_S)
        for start, used_s in zip(starts, before, strict=True):
            share = (processor_s(start) - used_s) / (now() - since)
            harness.log.write("rest", name=name, share=share, promised=promised)
    harness.await_progress("a rest")


def rest_direct(harness: Harness, _: float) -> None:
    cluster, watched = Cluster(harness, 3), "settings" in harness.job
    measure_rest(harness, "direct, watched" if watched else "direct", not watched)
    cluster.ranks.finish()


def rest_on_fabric(harness: Harness, _: float) -> None:
    """There a rank also plays its NIC's end of the emulated link, and no share is promised."""
    fabric = Fabric(harness, 3, 2, "100Mbit")
    measure_rest(harness, "emulated", False)
    fabric.finish()
