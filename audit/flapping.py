"""A link dies, returns and dies again while a rank of another server is paused, and so hears it all late.

That rank must neither use the dead link nor shun the mended one, and a failure must name it.
"""

import threading
import time
from collections.abc import Callable
from functools import partial

from direct import Cluster, start_dropping, stop_dropping
from emulated import Fabric
from harness import Harness

# Seconds from the first onset: when the pause begins, how long it is, and when the link dies again.
# The link is dead for DEAD_S at a time, and is first held out for a second more. The deadline is 2 s.
DEAD_S = 0.7
CASES = [(-0.6, 0.9, 0.9), (1.3, 0.9, 2.0), (-0.2, 2.6, None), (-0.2, 2.6, 2.1), (0.4, 3.2, 1.9)]


def play(
    harness: Harness,
    share: float,
    name: str,
    cut: Callable[[int], None],
    mend: Callable[[int], None],
    pause: Callable[[int, float], None],
) -> None:
    def flap(link: int) -> None:
        with harness.fault("link", name, partial(cut, link), link=link, flaps=True):
            time.sleep(DEAD_S)
            mend(link)

    def episode(pause_at_s: float, pause_s: float, again_at_s: float | None) -> None:
        link, nics = harness.fresh_link(), harness.job["nics"]
        rank = harness.random.choice([r for r in range(harness.size) if r // nics != link // nics])
        lead_s = max(0, -pause_at_s)
        sleeper = threading.Timer(lead_s + pause_at_s, pause, (rank, pause_s))
        sleeper.start()
        time.sleep(lead_s)
        flap(link)
        if again_at_s:
            time.sleep(again_at_s - DEAD_S)
            flap(link)
        sleeper.join()
        time.sleep(0.3)
        harness.wait(harness.no_link_is_out, "a link that never returned")

    harness.play([partial(episode, *case) for case in CASES], share)


def on_fabric(harness: Harness, share: float) -> None:
    fabric = Fabric(harness, 3, 2, "100Mbit")

    def apply(event: str, link: int) -> None:
        fabric.apply(f"s{link // 2}.n{link % 2}", event)

    def pause(rank: int, for_s: float) -> None:
        fabric.strike("pause", f"rank{rank}", "pause", for_s, ranks=[rank], name="pause rank")

    play(harness, share, "flap", partial(apply, "loss rate=1"), partial(apply, "clear"), pause)
    fabric.finish()


def in_direct_mode(harness: Harness, share: float) -> None:
    cluster = Cluster(harness, harness.size // 2)
    play(
        harness,
        share,
        "direct flap",
        lambda link: start_dropping(cluster.port(link), "in out", 1),
        lambda _: stop_dropping(),
        lambda rank, for_s: cluster.ranks.strike("pause", [rank], for_s, "rank"),
    )
    cluster.ranks.finish()
