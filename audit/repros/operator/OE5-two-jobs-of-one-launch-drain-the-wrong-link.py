#!/usr/bin/env python3
"""One script exports a key and a launch, and starts two jobs on two ports. The second has only nic1.

`drain node1:nic1` must be refused. With --control each has a launch of its own.
It needs the rig of audit/repros/operator.
"""

import secrets

from rig import CONTROL, Job, World, main


def trial():
    with World(2) as world:
        env = {"GRAYWIRE_KEY": secrets.token_hex(16), "LENGTH": 65536}
        if not CONTROL:
            env["GRAYWIRE_LAUNCH"] = secrets.token_hex(8)
        Job(world, [0, 1], **env)
        Job(world, [0, 1], MASTER_PORT=29600, GRAYWIRE_INTERFACES="nic1", **env)
        answer = world.hosts[1].graywire("drain", "node1:nic1")
        sent, said = world.hosts[1].sent_during(1), (answer.stdout + answer.stderr).strip()
        return answer.returncode == 0 and sent["nic1"] > 2e6, f"{said}; bytes a second: {sent}"


main(trial)
