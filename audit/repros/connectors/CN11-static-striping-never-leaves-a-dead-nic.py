"""With GRAYWIRE_STRIPING=static, NCCL's plugin never leaves a dead NIC, and the job ends at the deadline.

Two hosts of two NICs run a ring, and one NIC dies. --control has the default striping.
--library runs ranks of the library instead, with GRAYWIRE_DETECTION=off, which the plugin always has.
"""

import sys

import rig


def trial(folder):
    world = rig.World(folder, 2, 2)
    env = {"GRAYWIRE_STRIPING": None if rig.CONTROL else "static", "GRAYWIRE_DEADLINE": 15}
    if "--library" in sys.argv:
        env["GRAYWIRE_DETECTION"] = "off"
        ranks = [
            world.role(host, "sums", **rig.job(host, 2, GRAYWIRE_SERVER=host, **env))
            for host in range(2)
        ]
    else:
        ranks = [world.role(host, "ring", host, 2, **env) for host in range(2)]
    assert rig.wait_for(lambda: rig.steps(ranks[0]) >= 50 or ranks[0].poll() is not None, 30)
    if not rig.steps(ranks[0]):
        assert "striping" in ranks[0].output().lower(), ranks[0].output()
        return False, "the setting was refused"
    world.lose(1, 0)
    before = rig.steps(ranks[0])
    rig.wait_for(lambda: rig.steps(ranks[0]) >= before + 20 or "ERROR" in ranks[0].output(), 60)
    print(rig.remarks(ranks[0], 1))
    done = rig.steps(ranks[0]) - before
    return done < 20, f"{done} steps after one NIC of two had died"


rig.main(trial, ring=rig.ring, sums=rig.sums)
