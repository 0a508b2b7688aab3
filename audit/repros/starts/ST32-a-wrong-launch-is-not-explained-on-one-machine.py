#!/usr/bin/env python3
"""A replacement with the job's key and a wrong launch must name the job's launch in its error.

The job is on one machine, with no MASTER_ADDR. --control gives all that machine's address.
"""

import rig


def trial():
    rig.program(
        "script.py",
        """
        import graywire
        try:
            comm = graywire.init()
            say("joined")
            time.sleep(60)
        except graywire.GraywireError as error:
            say("error", error)
    """,
    )
    host, job = rig.host(1), dict(GRAYWIRE_KEY=rig.os.urandom(16).hex(), WORLD_SIZE=2)
    job |= dict(MASTER_ADDR="10.9.0.1") if rig.CONTROL else {}
    ranks = [
        rig.start([*host, rig.PYTHON, "script.py"], RANK=it, GRAYWIRE_LAUNCH="right-5e1", **job)
        for it in (0, 1)
    ]
    rig.need(lambda: len(rig.record("joined")) == 2, 40, "the job's start")
    ranks[1].kill()
    rig.start(
        [*host, rig.PYTHON, "script.py"],
        RANK=1,
        GRAYWIRE_LAUNCH="wrong",
        GRAYWIRE_JOIN_TIMEOUT=5,
        **job,
    )
    rig.need(lambda: rig.record("error"), 30, "the replacement's timeout")
    is_named = "right-5e1" in " ".join(rig.record("error")[0])
    return not is_named, f"the error {'named' if is_named else 'did not name'} the job's launch"


rig.main(trial)
