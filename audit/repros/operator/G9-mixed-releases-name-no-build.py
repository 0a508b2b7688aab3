#!/usr/bin/env python3
"""One host of three still has c8ec037e, whose command must be in OLD_GRAYWIRE. Each runs one rank of `graywire perf`.

Some error must speak of the builds. With --control all have the same build, and the job must run.
"""

import os
import re
import secrets

from rig import CONTROL, GRAYWIRE, World, main


def trial():
    commands = [GRAYWIRE, GRAYWIRE, GRAYWIRE if CONTROL else os.environ["OLD_GRAYWIRE"]]
    env = {"WORLD_SIZE": 3, "MASTER_ADDR": "10.0.0.1", "GRAYWIRE_JOIN_TIMEOUT": 10}
    env |= {"GRAYWIRE_KEY": secrets.token_hex(16), "GRAYWIRE_LAUNCH": secrets.token_hex(8)}
    with World(3) as world:
        ranks = [
            host.start(
                command, "perf", "all-reduce", "-b", "8", "-e", "64", env={**env, "RANK": rank}
            )
            for rank, (host, command) in enumerate(zip(world.hosts, commands, strict=False))
        ]
        if not any([it.wait(60) for it in ranks]):
            return not CONTROL, "the job ran"
        errors = [it.text().splitlines()[-1] for it in ranks]
        print(*errors, sep="\n")
        return not any(
            re.search("build|release|version|Graywire [0-9]", it) for it in errors
        ), errors[0]


main(trial)
