"""BR4: a full etcd holds up a replacement, and nothing says so.

Promise: D231: with etcd too, "a store with a full disk or too few descriptors is logged as
    `store-impaired`".
D55: `status` names what holds a job up.

Trigger: Another tenant fills etcd's quota, which raises its NOSPACE alarm. A rank is then killed,
    and started again.
Control: etcd has room.
"""

import secrets

from rig import CONTROL, PYTHON, RANK, CannotRun, Job, lan, main, until
from stores import Etcd

WAIT_S = 30


def trial():
    hosts, _ = lan(6)
    etcd = Etcd(hosts[3:], options=["--quota-backend-bytes", 3_000_000])
    job = Job(hosts[:3], GRAYWIRE_STORE=etcd.address, GRAYWIRE_WATCH_IDLE_LINKS="false")
    if not CONTROL:
        until(
            lambda: (
                "space exceeded"
                in etcd.ctl("put", secrets.token_hex(4), input="x" * 500_000).stderr
            ),
            30,
            "a full etcd",
        )
    job.ranks[2].kill()
    job.ranks[2] = hosts[2].start(PYTHON, "-c", RANK, env=job.env | {"RANK": 2})
    if until(lambda: job.steps() >= 3, WAIT_S):
        return False, "the rank was replaced"
    if job.ranks[2].poll() is not None:
        raise CannotRun(f"the replacement has ended: {job.ranks[2].text()[-300:]}")
    status, is_up = hosts[1].status(), [it[2] for it in hosts[1].metrics() if it[0] == "store_up"]
    is_said = (
        "store-impaired" in job.remarks()
        or "etcd is full" in job.remarks()
        or bool(status["store_trouble"])
    )
    said = (
        f"it has printed {job.ranks[2].text()[:80]!r}, `status` says {status['problems']}, "
        f"and store_up is {is_up}"
    )
    return (
        not is_said,
        f"the replacement has waited {WAIT_S} s, "
        f"{'and that is' if is_said else 'with no store-impaired'} in the logs; {said}",
    )


main(trial)
