#!/usr/bin/env python3
"""Rank 0 exits, and the job shrinks without it. An operator runs `graywire doctor` on the master and a spare host,
with the job's variables. Later a rank of the shrunk job is killed and restarted, and must be let in.

With --control nobody runs the doctor.
"""

from rig import CONTROL, GRAYWIRE, Job, World, main

RANK = """
import array, os, time, graywire
has_shrunk = "SHRUNK" in os.environ
comm = graywire.init(without_servers=[0]) if has_shrunk else graywire.init()
while True:
    try:
        if has_shrunk and (comm.failure or comm.must_resync):
            comm.resync(0)
        comm.all_reduce(array.array("q", [1] * 10))
        print("ok", comm.size, flush=True)
        time.sleep(0.05)
    except (graywire.StepFailed, graywire.ResyncNeeded, graywire.TimedOut, graywire.Fenced) as error:
        print("error", error, flush=True)
        if not has_shrunk:
            whole, comm, has_shrunk = comm, comm.shrink([0]), True
"""


def trial():
    with World(5) as world:
        job = Job(world, [0, 1, 2, 3], program=RANK, GRAYWIRE_JOIN_TIMEOUT=15)
        job.kill(0)
        del job.ranks[0]
        job.wait_for_steps()
        if not CONTROL:
            env = {**job.env, "WORLD_SIZE": 2, "GRAYWIRE_LAUNCH": "another-launch"}
            hosts = [world.hosts[0], world.hosts[4]]
            for doctor in [
                it.start(GRAYWIRE, "doctor", env={**env, "RANK": rank})
                for rank, it in enumerate(hosts)
            ]:
                doctor.wait(60)
        job.is_stepping(count=80)
        print(world.hosts[1].graywire("status").stdout)
        job.kill(3)
        job.start(3, 3, SHRUNK=1)
        goes_on = job.is_stepping(18)
        return (
            not goes_on,
            f"after one rank's restart the job goes on: {goes_on}; {job.ranks[3].text().splitlines()[-1:]}",
        )


main(trial)
