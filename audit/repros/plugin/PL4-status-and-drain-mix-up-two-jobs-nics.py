"""PL4: `status` and `drain` mix up two jobs' NICs.

Promise: `status` and `drain` work for the plugin's jobs, on one machine's links (nccl.md).

Trigger: two NCCL jobs share two servers, one on nic0 and nic1, the other on nic2 and nic3. Neither
    has a MASTER_PORT or a SLURM_JOB_ID, as under mpirun. nic2 is drained and given back, and then
    nic0 dies.
Control: the jobs have different values of MASTER_PORT.
"""

import re
import time

from rig import CONTROL, Hosts, main, wait_for


def trial():
    with Hosts(2, 4) as hosts:
        ports = (29500, 29501) if CONTROL else (None, None)
        first = hosts.job(GRAYWIRE_INTERFACES="nic0,nic1", MASTER_PORT=ports[0], SLURM_JOB_ID=None)
        hosts.job(GRAYWIRE_INTERFACES="nic2,nic3", MASTER_PORT=ports[1], SLURM_JOB_ID=None)
        name = hosts.hosts[0].run("uname", "-n").strip() + ":nic2"
        status, said = hosts.graywire(0, "drain", name)
        print(said)
        idle = (
            [nic for nic, share in hosts.shares(0).items() if share < 2]
            if status == 0
            else "nothing: it was refused"
        )
        hosts.graywire(0, "undrain", name)
        time.sleep(1)
        hosts.lose(0, 0)
        assert wait_for(lambda: "nic0" in first[0].blamed(), 10), "nic0 was not named in the log"
        print(said := hosts.graywire(0, "status")[1])
        named = re.findall(r"where .*?\((nic\d)\)", said)
        assert named, said
        return idle != ["nic2"] or named != [
            "nic0"
        ], f"draining nic2 emptied {idle}; with nic0 dead, status names {named}"


main(trial)
