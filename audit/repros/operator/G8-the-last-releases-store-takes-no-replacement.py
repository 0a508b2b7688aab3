#!/usr/bin/env python3
"""The ranks are upgraded, and the `graywire store` that serves them is still of c8ec037e. A rank is killed and restarted.

Either the job must be refused at its start, or the replacement must join. OLD_GRAYWIRE must be that release's command.
With --control the store is of the ranks' build.
"""

import os
import secrets

from rig import CONTROL, GRAYWIRE, Job, World, main


def trial():
    command = GRAYWIRE if CONTROL else os.environ["OLD_GRAYWIRE"]
    with World(4) as world:
        key, address = secrets.token_hex(16), "10.0.0.4:7000"
        world.hosts[3].start(
            command, "store", "--listen", address, "--log", "store.log", env={"GRAYWIRE_KEY": key}
        )
        job = Job(
            world,
            [0, 1, 2],
            wait=False,
            GRAYWIRE_KEY=key,
            GRAYWIRE_STORE=address,
            GRAYWIRE_JOIN_TIMEOUT=20,
        )
        if not job.is_stepping(25) and all(it.poll() for it in job.ranks.values()) and not CONTROL:
            return False, f"the job is refused at its start: {job.remarks().splitlines()[-1]}"
        job.wait_for_steps()
        job.kill(2)
        job.start(2, 2)
        goes_on = job.is_stepping(25)
        print(job.remarks())
        return (
            not goes_on,
            f"the job started and stepped; after one rank's restart it goes on: {goes_on}",
        )


main(trial)
