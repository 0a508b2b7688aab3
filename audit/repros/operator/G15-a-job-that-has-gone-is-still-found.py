#!/usr/bin/env python3
"""Every rank of a job is killed, and its store runs on. `status --store` must not exit with 0, and `graywire_job_found`
must not be 1. With --control the commands are not given the store.
"""

import secrets

from rig import CONTROL, GRAYWIRE, Job, World, main


def trial():
    with World(4) as world:
        host, address, env = (
            world.hosts[3],
            "10.0.0.4:7000",
            {"GRAYWIRE_KEY": secrets.token_hex(16)},
        )
        host.start(GRAYWIRE, "store", "--listen", address, "--log", "store.log", env=env)
        Job(world, [0, 1, 2], GRAYWIRE_STORE=address, **env)
        world.kill_all_on(*world.hosts[:3])
        arguments = [] if CONTROL else ["--store", address]
        status = world.hosts[0].graywire("status", *arguments, env=env)
        print(status.stdout)
        is_found = (
            "graywire_job_found 1" in world.hosts[0].graywire("metrics", *arguments, env=env).stdout
        )
        return (
            status.returncode == 0 or is_found,
            f"no rank is left; status exits with {status.returncode}; job_found is 1: {is_found}",
        )


main(trial)
