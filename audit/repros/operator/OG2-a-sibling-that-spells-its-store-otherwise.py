"""Each rank names its own NIC.

Rank 1's replacement names the same store by its other address, and its NIC dies.

Its link must be drained through its sibling. With --control it names the store as the others do.
It needs the rig of audit/repros/operator.
"""

import secrets

from rig import CONTROL, GRAYWIRE, Job, World, main, until


class OwnNics(Job):
    def start(self, rank, place, **env):
        super().start(rank, place, GRAYWIRE_INTERFACES=f"nic{rank % 2}", **env)


def trial():
    with World(4) as world:
        env = {"GRAYWIRE_KEY": secrets.token_hex(16), "GRAYWIRE_STORE": "10.0.0.4:7000"}
        store = world.hosts[3].start(
            GRAYWIRE, "store", "--listen", "0.0.0.0:7000", "--log", "log", env=env
        )
        until(lambda: "serving" in store.text(), 10, "the store")
        job, operator = OwnNics(world, [0, 0, 1, 1, 2, 2], **env), world.hosts[1]
        job.kill(1)
        job.start(1, 0, **({} if CONTROL else {"GRAYWIRE_STORE": "10.1.0.4:7000"}))
        job.wait_for_steps()
        world.lose({"h0-nic1": 1})
        until(lambda: operator.status()["sick_links"], 20, "the verdict")
        answer = operator.graywire("drain", "node0:nic1")
        return answer.returncode != 0, (answer.stdout + answer.stderr).strip()


main(trial)
