"""Each rank names its own NIC.

Rank 1's replacement names the same store by its other address, and its NIC dies.

Its link must be drained through its sibling. With --control it names the store as the others do.
"""

import secrets
import subprocess

from rig import CONTROL, GRAYWIRE, Job, World, main, until


class OwnNics(Job):
    def start(self, rank, place, **env):
        super().start(rank, place, GRAYWIRE_INTERFACES=f"nic{rank % 2}", **env)


def trial():
    with World(4) as world:
        env = {"GRAYWIRE_KEY": secrets.token_hex(16), "GRAYWIRE_STORE": "10.0.0.4:7000"}
        serve = "store", "--listen", "0.0.0.0:7000", "--log", "log"
        store = world.start(
            3, GRAYWIRE, *serve, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        assert "serving" in store.stdout.readline()
        job = OwnNics(world, [0, 0, 1, 1, 2, 2], **env)
        job.kill(1)
        job.start(1, 0, **({} if CONTROL else {"GRAYWIRE_STORE": "10.1.0.4:7000"}))
        job.wait_for_steps()
        world.lose(0, 1, 1)
        until(lambda: world.status(1)["sick_links"], 20, "the verdict")
        return world.graywire(1, "drain", "node0:nic1")


main(trial)
