"""NA11: after `shrink_group`, an error names a healthy rank.

Promise: D21, D63; python.md, "`.rank` and `.server` name the culprit".

Five ranks under PyTorch answer an exit by `dist.shrink_group([error.rank])`. PyTorch numbers the
default group's ranks anew after each.
Trigger: rank 1 is killed, and then the process that began as rank 3, and is now rank 2. The error
    says 3, which is now a healthy process.
Control: rank 4 is killed first, so no number changes.
"""

import datetime
import signal
import time

import rig


def rank_main():
    import torch
    import torch.distributed as dist

    import graywire
    import graywire.torch

    graywire.torch.init_process_group(timeout=datetime.timedelta(seconds=4))
    while True:
        try:
            dist.all_reduce(torch.ones(4))
            rig.note("step", size=dist.get_world_size(), now=dist.get_rank())
            time.sleep(0.05)
        except graywire.StepFailed as error:
            rig.note("error", size=dist.get_world_size(), names=error.rank, text=str(error))
            dist.shrink_group([error.rank])


def trial(folder, control):
    job = rig.Job(folder, [0, 1, 2, 3, 4], store="own", join_timeout=60, watch_idle_links="false")
    job.start_all()
    job.until(lambda lines: sum(it["what"] == "step" for it in lines) > 50, 80)
    job.signal([4 if control else 1], signal.SIGKILL)
    lines = job.until(
        lambda lines: (
            (found := [it for it in lines if it["what"] == "step" and it["size"] == 4])[40:]
            and found
        ),
        30,
    )
    number = next(it["now"] for it in lines if it["rank"] == 3)
    job.signal([3], signal.SIGKILL)
    error = job.until(
        lambda lines: [it for it in lines if it["what"] == "error" and it["size"] == 4], 20
    )[0]
    goes_on = job.until(lambda lines: any(it.get("size") == 3 for it in lines), 10, needed=False)
    return (
        error["names"] != number,
        f'the default group\'s rank {number} was killed, the error was "{error["text"]}", '
        f"and the job {'went on' if goes_on else 'made no more steps'}",
    )


rig.main(trial, rank_main)
