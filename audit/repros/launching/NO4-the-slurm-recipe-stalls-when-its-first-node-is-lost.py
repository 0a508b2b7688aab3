"""NO4: the recipe for Slurm stalls when its first node is lost.

Promise: a spare replaces any host, "rank 0's and the endpoint's too" (D86), and the Slurm recipes
    outlive a silent node (D292).

Trigger: examples/spares.sh on a real Slurm, whose controller has a host of its own. The job's first
    node loses power.
The ranks log 4 KB in a step. (With fewer bytes the same comes later.)
Control: another node that has a place loses power.
"""

import time

from rig import CONTROL, main, need, until
from slurm import REPO, TRAIN, Slurm

STEPS = 400


def trial(lab):
    slurm = Slurm(lab, 3, TRAIN, more="SlurmdTimeout=15\nKillWait=5")
    job = slurm.submit("--nodes=3", REPO / "examples/spares.sh", "job.py", STEPS, 4000)
    need(lambda: len(lab.events("step", rank=0)) > 12, 90, "steps")
    first = next(it for it in slurm.nodes if it.name == slurm.show(job)["BatchHost"])
    (next(it for it in lab.places("step") if it is not first) if CONTROL else first).power_off()

    def idle():
        return time.monotonic() - lab.events()[-1].time

    until(lambda: slurm.has_ended(job) or idle() > 60, 170)
    last, nodes = lab.events("step")[-1].value, slurm.run("sinfo", "-h", "-o", "%N:%t").split()
    words = (
        f"the job is {slurm.state(job)} at step {last} of {STEPS}, "
        f"and has made none for {idle():.0f} s. The nodes are {nodes}"
    )
    return not lab.events("end"), words


main(trial)
