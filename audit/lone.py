"""Ranks that are alone in their servers, and so may send large calls straight from the caller's buffer.

A call that ends while a peer still lacks part of it is the danger. So calls are abandoned, and time
out, while peers are paused, cut off or slow, and the client takes each buffer back at once.
"""

import time
from functools import partial

from direct import Cluster, shell
from harness import Harness
from record import now

SPELL_S = 3


def lent_buffers(harness: Harness, share: float) -> None:
    cluster, draw = Cluster(harness, harness.job["size"]), harness.random

    def pause(rank: int, for_s: float) -> None:
        cluster.ranks.strike("pause", [rank], for_s, "rank")

    def cut(rank: int, for_s: float) -> None:
        """Spares the way to the store, so that the rank still takes part in settling."""
        ways = draw.choice(["in", "out", "in out"])
        cluster.drop(
            "partition", f"lone link {ways}", cluster.port(rank), ways, 1, for_s, ranks=[rank]
        )

    def lose(rank: int, for_s: float) -> None:
        cluster.drop(
            "slow", "lone link 20%", cluster.port(rank), "in out", 0.2, for_s, ranks=[rank]
        )

    def throttle(rank: int, for_s: float) -> None:
        queue = f"dev {cluster.port(rank)} root"
        strike = partial(shell, f"tc qdisc add {queue} tbf rate 10mbit burst 15k limit 100k")
        with harness.fault("slow", "lone link at 10 Mbit/s", strike, ranks=[rank]):
            time.sleep(for_s)
            shell(f"tc qdisc del {queue}")

    hindrances = {one.__name__: one for one in (pause, cut, lose, throttle)}

    def abandon_amid(hindrance: str) -> None:
        until = now() + SPELL_S
        while now() < until:
            quitter, peer = draw.sample(range(harness.size), 2)
            harness.post(quitter, kind="abandon", when="started", after_s=draw.expovariate(30))
            time.sleep(draw.uniform(0, 0.05))
            hindrances[hindrance](peer, draw.uniform(0.03, 0.15))
        harness.wait(lambda: not any(harness.folder.glob("order-*")), "the last order")

    def outlast(hindrance: str) -> None:
        hindrances[hindrance](harness.victim(), 1.3 * cluster.deadline_s)

    episodes = [partial(abandon_amid, hindrance) for hindrance in hindrances]
    episodes += [partial(outlast, hindrance) for hindrance in ("pause", "cut", "cut", "throttle")]
    episodes += [partial(cluster.partition, "out", 1.3)]
    harness.play(episodes, share)
    cluster.ranks.finish()
