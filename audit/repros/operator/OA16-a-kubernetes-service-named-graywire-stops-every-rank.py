#!/usr/bin/env python3
"""A rank has the variables that Kubernetes sets for a service named graywire. With --control the service is named trainer."""

from rig import CONTROL, PYTHON, World, main


def trial():
    with World(1) as world:
        name = "TRAINER" if CONTROL else "GRAYWIRE"
        env = {
            f"{name}_SERVICE_HOST": "10.0.0.1",
            f"{name}_SERVICE_PORT": 9464,
            f"{name}_PORT": "tcp://10.0.0.1:9464",
        }
        answer = world.hosts[0].run(
            PYTHON,
            "-c",
            "import graywire; graywire.init().close()",
            env={**env, "RANK": 0, "WORLD_SIZE": 1},
        )
        return (
            answer.returncode != 0,
            f"status {answer.returncode}: {answer.stderr.splitlines()[-1:]}",
        )


main(trial)
