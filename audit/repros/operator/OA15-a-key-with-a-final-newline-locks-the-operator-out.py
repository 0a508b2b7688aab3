#!/usr/bin/env python3
"""The store, the ranks and `status --store` all have one GRAYWIRE_KEY, which ends in a newline, as a secret made from a file does.

With --control it has none.
"""

import secrets

from rig import CONTROL, Job, World, main


def trial():
    with World(2) as world:
        env = {"GRAYWIRE_KEY": secrets.token_hex(16) + ("" if CONTROL else "\n")}
        Job(world, [0, 1], **env)
        answer = world.hosts[1].graywire("status", "--store", "10.0.0.1:29501", env=env)
        return (
            answer.returncode != 0,
            f"status {answer.returncode}: {(answer.stdout + answer.stderr).splitlines()[0]}",
        )


main(trial)
