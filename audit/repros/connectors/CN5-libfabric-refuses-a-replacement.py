"""Under libfabric with GRAYWIRE_PORTS, a container that comes back after its host lost power is refused by its peer.

Two hosts of one NIC. Each rank has a PID namespace, as in a container, so its replacement has the same process id,
and therefore the same port. The second host loses power and comes back 5 s later. Which rank dials the other is a
race, and the job is started again until it is rank 1.
--control gives the replacement another process id. --udp keeps the id, and leaves libfabric out.
"""

import os
import sys
import time

import rig

IS_UDP = "--udp" in sys.argv


def trial(folder):
    def start(rank, pid):
        # The shell uses up process ids, as an entry script does.
        shell = ["sh", "-c", "/bin/true; " * (pid - 2) + '"$@"; exit', "sh"]
        command = [
            "unshare",
            "--pid",
            "--mount-proc",
            "--kill-child",
            *shell,
            os.environ["PYTHON"],
            sys.argv[0],
        ]
        env = rig.job(
            rank,
            2,
            GRAYWIRE_SERVER=rank,
            GRAYWIRE_DEADLINE=3,
            GRAYWIRE_JOIN_TIMEOUT=15,
            GRAYWIRE_PORTS=f"{first}-{first + 99}",
            GRAYWIRE_LAUNCH=first,
            MASTER_PORT=first + 100,
            GRAYWIRE_LIBFABRIC=None if IS_UDP else "tcp",
        )
        return world.run(rank, [*command, "--role", "sums"], **env)

    world = rig.World(folder, 2, 1)
    for attempt in range(12):
        first = 20000 + 200 * attempt
        ranks = [start(0, 10), start(1, 20)]
        assert rig.wait_for(lambda: rig.steps(ranks[0]) > 50, 40), ranks[0].output()
        if IS_UDP or attempt == 11 or not world.on(1, f"ss -Htn src 10.77.0.2:{first + 20}"):
            break
        for it in ranks:
            it.kill()
    print(f"start {attempt + 1} is used")
    rig.sh("ip link del h1r0; ip link del h1rm")
    ranks[1].kill()
    world.holders[1].kill()
    time.sleep(5)
    world.boot(1)
    new, began = start(1, 25 if rig.CONTROL else 20), time.monotonic()
    rig.wait_for(lambda: rig.steps(new) >= 50 or new.poll() is not None, 40)
    print(rig.remarks(ranks[0], 2), rig.remarks(new, 1), sep="\n")
    return rig.steps(
        new
    ) < 50, f"the replacement made {rig.steps(new)} steps in {time.monotonic() - began:.0f} s"


rig.main(trial, sums=rig.sums)
