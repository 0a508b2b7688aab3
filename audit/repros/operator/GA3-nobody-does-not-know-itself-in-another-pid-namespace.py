#!/usr/bin/env python3
"""A pod with a user namespace runs as 65534. Each of its containers has its own PID namespace: two ranks, and `graywire status`.

They are one user, so the job must step and status must answer. With --control the user is 1000.
"""

import re

from rig import CONTROL, GRAYWIRE, PYTHON, RANK, World, main, until

POD = """
box="unshare --pid --fork setpriv --ambient-caps=-all --inh-caps=-all"
for rank in 0 1; do RANK=$rank $box "$PYTHON" -c "$PROGRAM" & done
sleep 8; $box "$TOOL" status; echo "status=$?"; wait
"""


def trial():
    with World(1) as world:
        user = 1000 if CONTROL else 65534
        env = dict(
            PYTHON=PYTHON,
            TOOL=GRAYWIRE,
            PROGRAM=RANK,
            WORLD_SIZE=2,
            MASTER_ADDR="127.0.0.1",
            GRAYWIRE_LAUNCH="90ab",
            GRAYWIRE_KEY="8c1f0e7a55d24b39a6f1c0de91b7e342",
        )
        pod = world.hosts[0].start(
            "unshare",
            f"--map-user={user}",
            f"--map-group={user}",
            "--keep-caps",
            "sh",
            "-c",
            POD,
            env=env,
        )
        status = until(lambda: re.search(r"status=(\d+)", pod.text()), 40, "status")[1]
        steps, rest = (
            pod.text().count("ok "),
            [it for it in pod.text().splitlines() if "ok" not in it and it.strip()],
        )
        return status != "0" or not steps, f"{steps} steps; {rest[-6:]}"


main(trial)
