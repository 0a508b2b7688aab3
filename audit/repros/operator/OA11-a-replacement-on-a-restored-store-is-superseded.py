#!/usr/bin/env python3
"""The store is backed up, and rank 1 is replaced. Later it dies again, and the store is restored from that one backup.

The survivors reach the store 3 s after the new replacement, since their management ports are cut meanwhile. The job
must go on. With --control the store keeps its disk.
"""

import shutil
import time

from extras import store
from rig import CONTROL, GRAYWIRE, Job, World, main


def trial():
    with World(4) as world:
        process, env = store(world, 3)
        head, job = world.hosts[3], Job(world, [0, 1, 2], **env)
        shutil.copy(head.folder / "log", head.folder / "backup")
        job.kill(1)
        job.start(1, 1)
        job.wait_for_steps()
        process.kill()
        process.wait()
        job.kill(1)
        if not CONTROL:
            shutil.copy(head.folder / "backup", head.folder / "log")
        world.lose({"h0-manage": 1, "h2-manage": 1})
        job.start(1, 1)
        time.sleep(1)
        head.start(GRAYWIRE, "store", "--listen", env["GRAYWIRE_STORE"], "--log", "log", env=env)
        time.sleep(3)
        world.lose({})
        goes_on, new = job.is_stepping(20), job.ranks[1]
        ends = f"replacement {new.poll()} {new.text().splitlines()[-1:]}"
        return not goes_on, f"all step: {goes_on}; a wrong sum: {'WRONG' in job.remarks()}; {ends}"


main(trial)
