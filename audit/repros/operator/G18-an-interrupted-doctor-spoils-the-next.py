#!/usr/bin/env python3
"""With a standing store, a run of `doctor` is cancelled before its rank 0 has come. In the next, rank 0 comes first.

The network is sound, so every rank must exit with 0. With --control there is no earlier run.
"""

import secrets
import time

from rig import CONTROL, GRAYWIRE, World, main, until


def trial():
    with World(4) as world:
        address = "10.0.0.4:7000"
        env = {
            "WORLD_SIZE": 3,
            "GRAYWIRE_KEY": secrets.token_hex(16),
            "GRAYWIRE_STORE": address,
            "GRAYWIRE_INTERFACES": "nic0,nic1",
        }
        world.hosts[3].start(GRAYWIRE, "store", "--listen", address, "--log", "store.log", env=env)

        def start(rank):
            process = world.hosts[rank].start(
                GRAYWIRE, "doctor", "--wait", 10, env={**env, "RANK": rank}
            )
            time.sleep(0.5)
            return process

        for process in [] if CONTROL else [start(1), start(2)]:
            process.terminate()
            process.wait()
        ranks = [start(rank) for rank in range(3)]
        until(lambda: all(it.poll() is not None for it in ranks), 30)
        print(*(it.text() for it in ranks))
        return "paths reached" not in ranks[0].text() and any(
            it.poll() != 0 for it in ranks
        ), f"exit statuses after at most 30 s: {[it.poll() for it in ranks]}"


main(trial)
