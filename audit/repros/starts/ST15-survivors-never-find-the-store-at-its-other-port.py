#!/usr/bin/env python3
"""The master's container is restarted, and meanwhile another program has taken MASTER_PORT + 1.

The replacement's store takes MASTER_PORT, as documented. The two survivors must find it there.
--control leaves the port free.
"""

import rig


def trial():
    rig.program(
        "script.py",
        """
        import numpy, graywire
        try:
            comm = graywire.init(deadline=2)
        except Exception as error:
            say("no-start", sys.argv[1], repr(error))
            raise
        said = False
        while True:
            try:
                if comm.failure or comm.must_resync:
                    comm.resync(0)
                comm.all_reduce(numpy.ones(1))
                said = said or not say("stepping", sys.argv[1], comm.rank)
                time.sleep(0.05)
            except graywire.GraywireError:
                pass
    """,
    )
    hosts, box = (
        [rig.host(it) for it in (1, 2, 3)],
        ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"],
    )
    job = dict(
        GRAYWIRE_KEY=rig.os.urandom(16).hex(),
        GRAYWIRE_LAUNCH="3d07",
        MASTER_ADDR="10.9.0.1",
        WORLD_SIZE=3,
    )
    launch = lambda rank, age: rig.start(
        [*hosts[rank], *box, rig.PYTHON, "script.py", age],
        RANK=rank,
        GRAYWIRE_JOIN_TIMEOUT=25,
        **job,
    )
    ranks = [launch(it, "old") for it in range(3)]
    rig.need(lambda: len(rig.record("stepping")) == 3, 40, "the job's start")
    ranks[0].kill()
    rig.time.sleep(1)
    if not rig.CONTROL:
        rig.program(
            "other.py",
            "import socket; s = socket.create_server(('', 29501)); say('taken'); time.sleep(99)",
        )
        rig.start([*hosts[0], rig.PYTHON, "other.py"])
        rig.need(lambda: rig.record("taken"), 20, "the taking of the port")
    launch(0, "new")
    rig.need(
        lambda: rig.record("stepping", "new") or rig.record("no-start", "new"),
        60,
        "an end of the replacement's init",
    )
    has_joined = bool(rig.record("stepping", "new"))
    return not has_joined, f"the replacement {'joined' if has_joined else 'did not join'}"


rig.main(trial)
