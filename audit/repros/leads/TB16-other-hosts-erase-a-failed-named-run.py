"""A named run under torchrun on three hosts. After `train`, rank 0 raises as it saves.
Started again, it must go on from the last snapshot. In the control every rank raises."""

import hosts as rig

AFTER = f"""
if RANK == 0 or {rig.CONTROL}:
    time.sleep(2)
    raise OSError("the disk is full")
sys.exit()
"""


def trial(lab):
    hosts = lab.make(3, rig.trainer(steps=40, pace=0.01, after=AFTER))

    def start():
        for at, host in enumerate(hosts):
            command = "--nnodes=3", f"--node-rank={at}", "--master-addr=10.9.0.1", "job.py"
            host.start(*command, module="torch.distributed.run", GRAYWIRE_RUN="mine")

    start()
    rig.need(lambda: lab.events("returned") and lab.have_ended(), 90, "the end")
    rig.time.sleep(2)
    left, since = [len(it.records()) for it in hosts], rig.time.monotonic()
    start()
    first = rig.need(lambda: lab.events("step", since), 70, "the next start")[0].value
    return first == 0, f"the hosts kept {left} records, and the run went on from step {first} of 40"


rig.main(trial)
