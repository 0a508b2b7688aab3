#!/usr/bin/env python3
"""A verdict is submitted to the switch's agent, and cleared at the host's. With --control it is cleared at the switch's."""

import time

from extras import linked, submit, verdicts
from rig import CONTROL, World, main, until


def trial():
    with World(1) as world:
        near, _ = linked(world)
        submit(world.switch, "h0-nic1", "--loss", 0.01, "--seconds", 600).check_returncode()
        until(lambda: verdicts(near, "nic1")[-1:] == ["sick"], 5, "the verdict")
        answer = (
            submit(world.switch, "h0-nic1", "--clear")
            if CONTROL
            else submit(world.hosts[0], "nic1", "--clear")
        )
        time.sleep(5)
        said = verdicts(near, "nic1")
        return (
            answer.returncode == 0 and said[-1] == "sick",
            f"status {answer.returncode}: {answer.stdout.strip()!r}; the agent has said {said}",
        )


main(trial)
